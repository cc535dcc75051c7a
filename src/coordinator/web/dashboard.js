'use strict';

// Names come from carriers and banks, so they reach the page only as text nodes and attribute values.

const REFRESH_MS = 2000;
const PATIENCE_MS = 8000;
const MOST_NAMES = 4;
const MOST_LABELLED_BANKS = 8;
const WORDS = {
  peer_down: 'peer down', in_use: 'in use', failing_link: 'on a failing link',
  down: 'had no connection', silent: 'gave no answer', lost: 'lost symbols', corrupt: 'carried forged symbols',
  slow: 'was slow',
};
const ADVICE = {none: 'planning', stripes: 'on stripes while plans are refined', final: 'plans final'};

const byId = (id) => document.getElementById(id);
const words = (name) => WORDS[name] ?? name;
const whole = (number) => Math.round(number).toLocaleString('en');
const digits = (number) => number.toLocaleString('en', {maximumSignificantDigits: 3});
const count = (number, one, many = `${one}s`) => `${whole(number)} ${number === 1 ? one : many}`;
const perGb = (dollars) => `$${dollars.toFixed(4)}/GB`;
const rate = (mbps) => (mbps >= 1000 ? `${digits(mbps / 1000)} Gbit/s` : `${mbps.toFixed(1)} Mbit/s`);

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${digits(bytes / 1000 ** power)} ${['B', 'kB', 'MB', 'GB', 'TB'][power]}`;
}

function duration(seconds) {
  if (seconds < 90) return `${Math.max(1, Math.round(seconds))} s`;
  return seconds < 5400 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function some(names) {
  const rest = names.length - MOST_NAMES;
  return names.slice(0, MOST_NAMES).join(', ') + (rest > 0 ? ` and ${rest} more` : '');
}

/** `make('p.bad', 'text', child)`. Children that are false or missing are left out. */
function make(selector, ...children) {
  const [tag, ...classes] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean));
  return element;
}

function swatch(state) {
  const element = make(`span.swatch.${state}`);
  if (state !== 'draining') element.style.background = `var(--${state})`;
  return element;
}

const stateLabel = (state, prefix = '') => make('span.state', swatch(state), prefix + words(state));
const sessionPath = (from, to) => `${encodeURIComponent(from)}/${encodeURIComponent(to)}`;

const shown = new Map();

/** Leaves a part alone while its data is the same, so that focus, selection and scrolling survive. */
function show(id, data, render) {
  const text = JSON.stringify(data);
  if (shown.get(id) === text) return;
  shown.set(id, text);
  byId(id).replaceChildren(...[render(data)].flat().filter(Boolean));
}

function closeAnswer({close, silent, older}) {
  const [tone, headline] = {
    on_course: ['good', 'Yes, on course'],
    unknown: ['warn', 'Cannot tell'],
    late: ['bad', 'Not by the deadline'],
    blocked: ['bad', 'No, it is blocked'],
  }[close.outlook];
  const backlog = `${size(close.pending_bytes)} in ${count(close.pending_batches, 'batch', 'batches')} waiting`;
  return [
    make(`p.headline.${tone}`, headline),
    close.blocked_sessions > 0 && make('p.bad', `${count(close.blocked_sessions, 'session')} cannot move`),
    make('p', close.pending_batches > 0 ? backlog : 'Nothing waiting'),
    make('p.faint', `Moving ${rate(close.mbps)}`,
        close.seconds_to_drain > 0 && close.blocked_sessions === 0 && `, clear in ${duration(close.seconds_to_drain)}`),
    'seconds_to_deadline' in close && make('p.faint', `Deadline in ${duration(close.seconds_to_deadline)}`),
    silent.length > 0 && make('p.warn', `No report from ${some(silent)}`),
    older.length > 0 && make('p.warn', `Older map at ${some(older)}`),
  ];
}

function costAnswer(costs) {
  if (!(costs.gb > 1e-6 && costs.optimum > 0)) return make('p.headline.faint', 'No billed traffic');
  const schemes = [['Billed', costs.billed], ['Optimum', costs.optimum], ['Three copies', costs.three_copies]];
  const most = Math.max(...schemes.map(([, dollars]) => dollars));
  const bars = schemes.filter(([, dollars]) => dollars > 0).flatMap(([name, dollars]) => {
    const bar = make(name === 'Billed' ? 'div.bar.billed' : 'div.bar');
    bar.style.width = `${100 * dollars / most}%`;
    return [make('span.faint', name), bar, make('span.number', perGb(dollars / costs.gb))];
  });
  const overOptimum = costs.billed / costs.optimum;
  return [
    make(overOptimum > 1.15 ? 'p.headline.warn' : 'p.headline', `${overOptimum.toFixed(2)} × optimum`),
    make('div.bars', bars),
    costs.three_copies > 0 && make('p.faint', `${whole(100 * costs.billed / costs.three_copies)}% of three copies`),
  ];
}

function protectionAnswer({total, slowed, states}) {
  const exposed = total - states[0].sessions;
  const present = states.filter((entry) => entry.sessions > 0);
  return [
    exposed > 0 ? make('p.headline.warn', `${whole(exposed)} not protected`) :
                  make('p.headline.good', `All ${whole(total)} protected`),
    make('div.legend', present.map((entry) => stateLabel(entry.state, `${whole(entry.sessions)} `))),
    slowed > 0 && make('p.warn', `${whole(slowed)} slowed for want of capacity`),
  ];
}

function blameAnswer({suspects, failingLinks, relays}) {
  const inUse = relays.filter((relay) => relay.in_use).length;
  return [
    suspects > 0 ? make('p.headline.bad', count(suspects, 'suspect')) : make('p.headline.good', 'No suspects'),
    make(failingLinks > 0 ? 'p.warn' : 'p', count(failingLinks, 'failing link')),
    make('p.faint', `${whole(inUse)} of ${count(relays.length, 'relay')} in use`),
  ];
}

function sessionTable(sessions, lastTitle, lastCell) {
  const rows = sessions.map((session) => {
    const link = make('a', `${session.from} → ${session.to}`);
    link.href = `#${sessionPath(session.from, session.to)}`;
    return make('tr', make('td', link), make('td', stateLabel(session.state)),
        make('td.number', session.pending_bytes ? size(session.pending_bytes) : '–'), lastCell(session));
  });
  const head = make('tr', make('th', 'Session'), make('th', 'State'), make('th.number', 'Waiting'), lastTitle);
  return make('table', make('thead', head), make('tbody', rows));
}

function unprotectedList({sessions, all}) {
  if (all === 0) return make('p.faint', 'None. Every session would survive its z failures.');
  const why = (session) => {
    if (session.cut?.length > 0) return `Limited by ${some(session.cut)}`;
    return {unknown: 'Its gateway has not reported it', peer_down: `${session.to} does not answer`,
      stalled: 'No progress for 10 s', forked: 'The banks\' chains disagree'}[session.state];
  };
  return [
    sessionTable(sessions, make('th', 'Why'), (session) => make('td.faint', why(session))),
    all > sessions.length && make('p.faint', `The worst ${sessions.length} of ${whole(all)}. The grid shows them all.`),
  ];
}

const busiestList = (sessions) =>
  sessionTable(sessions, make('th.number', 'Mbit/s'), (session) => make('td.number', session.mbps.toFixed(1)));

const openSuspects = new Set();

function accusation(suspect) {
  const charges = Object.entries(suspect.links_by_fault).map(([fault, links]) => `${count(links, 'link')} ${words(fault)}`);
  const rest = Object.values(suspect.links_by_fault).reduce((sum, links) => sum + links, -suspect.evidence.length);
  const details = make('details',
      make('summary', make('strong.bad', suspect.relay), ` ${charges.join(', ')}`,
          make('span.faint', ` · ${count(suspect.banks.length, 'bank')}`)),
      make('p.faint', `Carrier ${suspect.carrier || 'unknown'}. Named by ${some(suspect.banks)}.`),
      make('ul', suspect.evidence.map((link) => make('li', `${link.from} → ${link.to} ${words(link.fault)}`,
          make('span.faint', `, ${duration(link.age_seconds)} ago`))),
      rest > 0 && make('li.faint', `and ${whole(rest)} more`)));
  details.open = openSuspects.has(suspect.relay);
  details.ontoggle = () => (details.open ? openSuspects.add(suspect.relay) : openSuspects.delete(suspect.relay));
  return details;
}

function suspectList(suspects) {
  if (suspects.length === 0) return make('p.faint', 'None. A relay is named when over z neighbours implicate it.');
  return suspects.sort((a, b) => b.banks.length - a.banks.length).map(accusation);
}

function relayMap(relays) {
  const carriers = new Map();
  for (const relay of relays) {
    const mark = swatch(relay.draining && relay.state !== 'suspect' ? 'draining' : relay.state);
    mark.title = `${relay.name}: ${words(relay.state)}${relay.draining ? ', draining' : ''}`;
    if (!carriers.has(relay.carrier)) carriers.set(relay.carrier, make('div.swatches'));
    carriers.get(relay.carrier).append(mark);
  }
  return [
    make('div.legend.faint', ['idle', 'in_use', 'draining', 'failing_link', 'suspect'].map((state) => stateLabel(state))),
    make('div.carriers', [...carriers.keys()].sort().flatMap((name) => [make('span', name || '–'), carriers.get(name)])),
  ];
}

/** A canvas, since a hundred banks have ten thousand sessions. */
function drawGrid(banks, {grid, states}) {
  const canvas = byId('grid');
  const cell = Math.ceil(720 / Math.max(banks.length, 1));
  const gap = Math.min(6, Math.ceil(cell / 10));
  canvas.width = canvas.height = cell * banks.length;
  const context = canvas.getContext('2d');
  const style = getComputedStyle(canvas);
  const colours = states.map((entry) => style.getPropertyValue(`--${entry.state}`));
  grid.forEach((row, from) => [...row].forEach((digit, to) => {
    if (digit === ' ') return;
    context.fillStyle = colours[digit];
    context.fillRect(to * cell, from * cell, cell - gap, cell - gap);
  }));
  if (banks.length <= MOST_LABELLED_BANKS) {
    Object.assign(context, {font: '24px system-ui', fillStyle: style.color, textAlign: 'center', textBaseline: 'middle'});
    banks.forEach((bank, place) => context.fillText(bank, (place + 0.5) * cell, (place + 0.5) * cell, cell - 2 * gap));
  }

  const sessionAt = (event) => {
    const from = Math.floor(banks.length * event.offsetY / canvas.clientHeight);
    const to = Math.floor(banks.length * event.offsetX / canvas.clientWidth);
    const entry = states[grid[from]?.[to]];
    return entry && {from: banks[from], to: banks[to], state: entry.state};
  };
  canvas.onmousemove = (event) => {
    const session = sessionAt(event);
    canvas.title = session ? `${session.from} → ${session.to}: ${words(session.state)}` : '';
  };
  canvas.onclick = (event) => {
    const session = sessionAt(event);
    if (session) location.hash = sessionPath(session.from, session.to);
  };
}

function showOverview(view) {
  const {sessions, relays, banks} = view;
  byId('summary').textContent = `${count(banks.length, 'bank')} · ${count(relays.length, 'relay')} · ` +
      `map version ${view.map_version} · ${ADVICE[view.advice]}`;
  show('close', {close: view.close, silent: view.silent_banks, older: view.banks_on_older_maps}, closeAnswer);
  show('cost', view.costs, costAnswer);
  show('protection', {total: sessions.total, slowed: sessions.slowed, states: sessions.states}, protectionAnswer);
  show('blame', {suspects: view.suspects.length, failingLinks: view.failing_links, relays}, blameAnswer);
  show('unprotected', {sessions: sessions.unprotected, all: sessions.total - sessions.states[0].sessions}, unprotectedList);
  show('suspects', view.suspects, suspectList);
  show('busiest', sessions.busiest, busiestList);
  show('relays', relays, relayMap);
  show('pick-from', banks, () => banks.map((bank) => new Option(bank, bank)));
  show('pick-to', banks, () => banks.map((bank, place) => new Option(bank, bank, false, place === 1)));
  drawGrid(banks, sessions);
}

function sessionFacts(session) {
  const {plan} = session;
  const facts = [
    ['State', stateLabel(session.state)],
    ['Must survive', count(session.z, `bad ${session.unit}`)],
    ['Plan', plan ? `${plan.kind}, ${count(plan.links, 'link')}${session.standing_by ? ', standing by' : ''}` : 'none'],
    ['Thinnest cut', plan?.thinnest_cut.length > 0 &&
        `without ${plan.thinnest_cut.join(', ')}, ${count(plan.symbols_left, 'symbol')} left of ${plan.source_symbols} needed`],
    ['Limited by', session.cut?.join(', ')],
    ['Reserved', 'reserved_mbps' in session && `${rate(session.reserved_mbps)} of ${rate(session.declared_mbps)}`],
    ['Slowed by', session.slowed_by],
    ['Rate now', 'mbps' in session && rate(session.mbps)],
    ['Waiting', 'pending_bytes' in session && size(session.pending_bytes)],
    ['Generations resent', 'resent_generations' in session && whole(session.resent_generations)],
    ['Billed', 'billed_per_gb' in session && perGb(session.billed_per_gb)],
    ['This plan', plan && perGb(plan.per_gb)],
    ['Optimum', 'optimum_per_gb' in session && perGb(session.optimum_per_gb)],
    ['Three copies', session.three_copies_per_gb > 0 && perGb(session.three_copies_per_gb)],
  ];
  return make('dl.facts', facts.filter(([, value]) => value)
      .map(([name, value]) => make('div', make('dt', name), make('dd', value))));
}

class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function get(path) {
  const token = sessionStorage.getItem('token');
  const headers = token ? {Authorization: `Bearer ${token}`} : {};
  const response = await fetch(`v1/${path}`, {headers, signal: AbortSignal.timeout(PATIENCE_MS)});
  const body = await response.json();
  if (!response.ok) throw new Refusal(response.status, body.message);
  return body;
}

async function refreshSession() {
  const path = location.hash.slice(1);
  const dialog = byId('session');
  if (!path || document.querySelector('main').hidden) return dialog.close();
  const session = await get(`sessions/${path}`).catch((error) => ({fault: error.message}));
  if (path !== location.hash.slice(1)) return;
  byId('session-title').textContent = session.fault ? 'Cannot show this session' : `${session.from} → ${session.to}`;
  show('session-facts', session, session.fault ? () => make('p.bad', session.fault) : sessionFacts);
  show('session-drawing', session.plan?.svg ?? '',
      (svg) => svg && new DOMParser().parseFromString(svg, 'image/svg+xml').documentElement);
  if (!dialog.open) dialog.showModal();
}

let lastUpdate = null;

async function refresh() {
  const main = document.querySelector('main');
  try {
    const view = await get('overview');
    main.hidden = false;
    byId('sign-in').hidden = true;
    showOverview(view);
    lastUpdate = new Date().toLocaleTimeString();
    main.classList.remove('stale');
    byId('freshness').replaceChildren(make('span.faint', `Updated ${lastUpdate}`));
    await refreshSession();
  } catch (error) {
    if (error.status === 401) {
      main.hidden = true;
      byId('sign-in').hidden = false;
      byId('sign-in-fault').textContent = sessionStorage.getItem('token') ? 'That token is not the operator\'s.' : '';
      return;
    }
    main.classList.add('stale');
    byId('freshness').replaceChildren(
        make('strong.bad', 'The coordinator does not answer.', lastUpdate && ` These figures are from ${lastUpdate}.`));
  }
}

async function keepRefreshing() {
  if (!document.hidden) await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', byId('token').value.trim().replace(/[^!-~]/g, '?'));
  refresh();
};
byId('picker').onsubmit = (event) => {
  event.preventDefault();
  location.hash = sessionPath(byId('pick-from').value, byId('pick-to').value);
};
byId('session').onclose = () => history.replaceState(null, '', location.pathname);
window.onhashchange = refreshSession;
keepRefreshing();
