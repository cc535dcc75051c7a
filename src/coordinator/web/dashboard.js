// Asks the coordinator, and says when it does not answer.

import {showBill, showFault, showNode, showNodes, showSession, showTimeline} from './details.js';
import {showOverview} from './overview.js';
import {byId, make, sessionPath, show} from './parts.js';

const REFRESH_MS = 2000;
const SLOW_REFRESH_MS = 10000;
const PATIENCE_MS = 8000;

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

/** The address ends in one name for a node, and two for a session. Null for anything else. */
function namesIn(path) {
  try {
    const names = path.split('/').map(decodeURIComponent);
    return names.length <= 2 && !names.some((name) => ['', '.', '..'].includes(name)) ? names : null;
  } catch {
    return null;
  }
}

async function refreshDialog() {
  const path = location.hash.slice(1);
  const dialog = byId('session');
  if (!path) return dialog.close();
  const names = namesIn(path);
  const [kind, showIt] = names?.length === 1 ? ['nodes', showNode] : ['sessions', showSession];
  try {
    if (!names) throw new Refusal(404, 'This address names no session or node.');
    const page = await get(`${kind}/${names.map(encodeURIComponent).join('/')}`);
    if (path !== location.hash.slice(1)) return;
    showIt(page);
  } catch (error) {
    if (error.status !== 404) throw error;
    showFault(error.message);
  }
  if (!dialog.open) dialog.showModal();
}

async function refreshNodes() {
  if (!byId('all-nodes').open) return;
  const {nodes} = await get('nodes');
  showNodes(nodes, byId('search').value.trim().toLowerCase());
}

let billAskedAt = -Infinity;

/** A token may open the dashboard and not the ledger, so a refusal here is only shown. */
async function refreshBill() {
  if (!byId('all-costs').open || performance.now() - billAskedAt < SLOW_REFRESH_MS) return;
  billAskedAt = performance.now();
  showBill(await get('bill/today').catch((error) => ({fault: error.message})));
}

let timelineAskedAt = -Infinity;

/** It is read from the disk, so nothing else waits for it. */
async function refreshTimeline() {
  if (performance.now() - timelineAskedAt < SLOW_REFRESH_MS) return;
  timelineAskedAt = performance.now();
  showTimeline(await get('history').catch((error) => ({fault: error.message})));
}

let lastUpdate = null;

function showFreshness(isStale) {
  document.body.classList.toggle('stale', isStale);
  if (isStale) document.title = 'No answer · relaymesh';
  const notice = () => make('strong.bad', 'The coordinator does not answer.', lastUpdate && ` These figures are from ${lastUpdate}.`);
  show('freshness', [isStale, lastUpdate], () => (isStale ? notice() : make('span.faint', `Updated ${lastUpdate}`)));
  show('session-freshness', [isStale, lastUpdate], () => isStale && notice());
}

function askForToken() {
  document.querySelector('main').hidden = true;
  byId('session').close();
  byId('sign-in').hidden = false;
  byId('sign-in-fault').textContent = sessionStorage.getItem('token') ? 'That token is not the operator\'s.' : '';
  byId('freshness').hidden = true;
}

async function refresh() {
  try {
    const view = await get('overview');
    document.querySelector('main').hidden = byId('freshness').hidden = false;
    byId('sign-in').hidden = true;
    showOverview(view);
    refreshTimeline();
    await Promise.all([refreshDialog(), refreshNodes(), refreshBill()]);
    lastUpdate = new Date().toLocaleTimeString();
    showFreshness(false);
  } catch (error) {
    if (error.status === 401 || error.status === 403) askForToken();
    else showFreshness(true);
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
byId('session').onclose = () => {
  if (byId('sign-in').hidden && location.hash) history.pushState(null, '', location.pathname);
};
byId('search').oninput = () => {
  byId('all-nodes').open = true;
  refreshNodes().catch(() => showFreshness(true));
};
window.onhashchange = byId('all-nodes').ontoggle = byId('all-costs').ontoggle = refresh;
keepRefreshing();
