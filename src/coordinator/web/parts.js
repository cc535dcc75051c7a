// Names come from carriers and banks, so they reach the page only as text nodes and attribute values.

const MOST_NAMES = 4;
const WORDS = {
  peer_down: 'peer down', in_use: 'in use', failing_link: 'on a failing link', silent: 'not reporting',
};
const FAULTS = {
  down: 'had no connection', silent: 'gave no answer', lost: 'lost symbols', corrupt: 'carried forged symbols',
  slow: 'was slow',
};

export const faultWords = (fault) => FAULTS[fault] ?? fault;
export const byId = (id) => document.getElementById(id);
export const words = (name) => WORDS[name] ?? name;
export const whole = (number) => Math.round(number).toLocaleString('en');
export const digits = (number) => number.toLocaleString('en', {maximumSignificantDigits: 3});
export const count = (number, one, many = `${one}s`) => `${whole(number)} ${number === 1 ? one : many}`;
export const perGb = (dollars) => `$${dollars.toFixed(4)}/GB`;
export const rate = (mbps) => (mbps >= 1000 ? `${digits(mbps / 1000)} Gbit/s` : `${mbps.toFixed(1)} Mbit/s`);

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${digits(bytes / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

export function duration(seconds) {
  if (seconds < 90) return `${Math.max(1, Math.round(seconds))} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function some(names, all = names.length) {
  const rest = all - MOST_NAMES;
  return names.slice(0, MOST_NAMES).join(', ') + (rest > 0 ? ` and ${rest} more` : '');
}

/** `make('p.bad', 'text', child)`. Children that are false or missing are left out. */
export function make(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function swatch(state) {
  const element = make(`span.swatch.${state}`);
  if (state !== 'draining') element.style.background = `var(--${state})`;
  return element;
}

export const stateLabel = (state, prefix = '') => make('span.state', swatch(state), prefix + words(state));
export const sessionPath = (from, to) => `${encodeURIComponent(from)}/${encodeURIComponent(to)}`;

function linkTo(path, ...children) {
  const link = make('a', ...children);
  link.href = `#${path}`;
  return link;
}

export const nodeLink = (name) => linkTo(encodeURIComponent(name), name);
export const sessionLink = ({from, to}) =>
  linkTo(sessionPath(from, to), make('span.name', `${from} →`), ' ', make('span.name', to));

/** A key tells `show` that two elements stand for one thing, wherever it has moved in its list. */
export function keyed(key, element) {
  element.dataset.key = key;
  return element;
}

/** Each column is its title, or a `th`. */
export function table(columns, rows) {
  const head = make('tr', columns.map((column) => (column instanceof Node ? column : make('th', column))));
  return make('table', make('thead', head), make('tbody', rows));
}

function isHeld(node) {
  const selection = getSelection();
  return node.contains(document.activeElement) || (!selection.isCollapsed && selection.containsNode(node, true));
}

function morph(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    if (old.data !== fresh.data) old.data = fresh.data;
    return old;
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    const value = fresh.getAttribute(name);
    if (name === 'open' || value === old.getAttribute(name)) continue;
    if (value === null) old.removeAttribute(name);
    else old.setAttribute(name, value);
  }
  patch(old, [...fresh.childNodes]);
  return old;
}

function patch(parent, children) {
  const kind = (node) => `${node.nodeName} ${node.dataset?.key ?? ''}`;
  const spare = new Map();
  for (const node of [...parent.childNodes].reverse()) {
    if (!spare.has(kind(node))) spare.set(kind(node), []);
    spare.get(kind(node)).push(node);
  }
  const wanted = children.map((fresh) => {
    const old = spare.get(kind(fresh))?.pop();
    return old ? morph(old, fresh) : fresh;
  });
  for (const node of [...spare.values()].flat()) node.remove();
  // Moving an element drops its focus and selection, so the others move round it.
  let cursor = parent.firstChild;
  for (const node of wanted) {
    if (node === cursor || (node.parentNode === parent && isHeld(node))) cursor = node.nextSibling;
    else parent.insertBefore(node, cursor);
  }
}

const shown = new Map();

/** Changes only what differs, so that focus, selection and scrolling survive. */
export function show(id, data, render) {
  const text = JSON.stringify(data);
  if (shown.get(id) === text) return;
  shown.set(id, text);
  patch(byId(id), [render(data)].flat().filter(Boolean));
}
