// One session, one node, the list of nodes, the bill and the timeline.

import {accusation, historyWords, linkWords} from './overview.js';
import {
  byId, count, duration, keyed, make, nodeLink, perGb, rate, show, size, stateLabel, table, whole,
} from './parts.js';

const MOST_LISTED_NODES = 200;
const MOST_NAMES_IN_A_ROW = 3;
const HOLDS = {
  peer: 'the other gateway, which does not answer', cut: 'too few working routes', receiver: 'the other bank\'s store',
  pace: 'its links\' rates', window: 'late answers', gateway: 'its gateway\'s other sessions',
};

const factList = (facts) =>
  make('dl.facts', facts.filter(([, value]) => value).map(([name, value]) => keyed(name, make('div', make('dt', name), make('dd', value)))));

function margin(plan) {
  if (!('delivers' in plan)) return 'not known';
  if (plan.lacks_a_gateway) return 'nothing: one of its gateways is down';
  return plan.delivers ? `${plan.survives} more, for the batches that it has accepted` : 'nothing: this plan does not deliver';
}

function sessionFacts(session) {
  const {plan} = session;
  return factList([
    ['State', [stateLabel(session.state), session.closing && ', closing']],
    ['Why', session.why],
    ['Must survive', 'unit' in session && count(session.z, `bad ${session.unit}`)],
    ['Survives now', plan && margin(plan)],
    ['Slack', session.spare_failures >= 0 && `${count(session.spare_failures, `more ${session.unit}`)} may fail before new batches are refused`],
    ['Failed', plan?.failed.join(', ')],
    [session.current ? 'Plan' : 'Plan, as advised', plan ? `${plan.kind}, ${count(plan.links, 'link')}${session.standing_by ? ', standing by' : ''}` : 'none'],
    ['Thinnest cut', plan?.thinnest_cut.length > 0 && !plan.lacks_a_gateway &&
        `without ${plan.thinnest_cut.join(', ')}, ${count(plan.symbols_left, 'symbol')} left of ${plan.source_symbols} needed`],
    ['Reserved', 'reserved_mbps' in session && `${rate(session.reserved_mbps)} of ${rate(session.declared_mbps)}`],
    ['Slowed by', session.slowed_by],
    ['Rate now', session.current && rate(session.mbps)],
    [session.current ? 'Waiting' : 'Waiting, as last reported', 'pending_bytes' in session && size(session.pending_bytes)],
    ['Held back by', session.current && HOLDS[session.held_by]],
    ['Generations resent', 'resent_generations' in session && whole(session.resent_generations)],
    ['Billed without packet headers, last ten minutes', 'billed_over_optimum' in session &&
        `${perGb(session.billed_per_gb)}, ${session.billed_over_optimum.toFixed(2)} × the optimum of that time`],
    ['Compression, last ten minutes', 'times_smaller' in session && `${session.times_smaller.toFixed(1)} times smaller`],
    ['This plan in full, now', plan && perGb(plan.per_gb)],
    ['Optimum now', 'optimum_per_gb' in session && perGb(session.optimum_per_gb)],
    ['Three copies now', session.three_copies_per_gb > 0 && perGb(session.three_copies_per_gb)],
  ]);
}

function drawing({svg, failed, rateMbps}) {
  if (!svg) return [];
  const picture = new DOMParser().parseFromString(svg, 'image/svg+xml').documentElement;
  // The legend's three dots come last.
  for (const dot of [...picture.querySelectorAll('circle')].slice(0, -3)) {
    if (failed.includes(dot.textContent)) dot.classList.add('failed');
  }
  return [picture, make('p.caption', `The links show what they would carry at the reserved rate of ${rate(rateMbps)}, not the rate now.`,
      failed.length > 0 && ' A solid red relay has failed.')];
}

/** The link that led to another page has gone, and would take the keyboard's focus with it. */
function showTitle(title) {
  const heading = byId('session-title');
  if (heading.textContent !== title) heading.focus();
  heading.textContent = title;
  document.title = `${title} · relaymesh`;
}

export function showSession(session) {
  const {plan} = session;
  showTitle(`${session.from} → ${session.to}`);
  show('session-facts', session, sessionFacts);
  show('session-drawing', {svg: plan?.svg, failed: plan?.failed, rateMbps: plan?.drawn_mbps}, drawing);
}

const mapWords = (node) => ('map_version' in node ? `${node.map_version}${node.has_this_map ? '' : ', not this one'}` : '–');
const servingState = (node) => (node.state === 'up' && node.unserved_shards > 0 ? make('span.bad', 'not serving') : stateLabel(node.state));
const nodeState = (node) => [servingState(node), node.suspect && make('span.bad', ' suspect'),
  node.has_spare === false && make('span.warn', ' no spare'), node.problem && make('span.bad', ' has a problem'),
  node.draining && ' draining', node.closing && ' closing'].filter(Boolean);

function memberTable(members) {
  return table(['Member', 'State', 'Sessions', 'Version', 'Map', 'Problem'], members.map((member) => keyed(member.member,
      make('tr', make('td', `${member.member}`), make('td', stateLabel(member.state)), make('td', `${member.sessions ?? '–'}`),
          make('td', member.version ?? '–'), make('td', mapWords(member)), make('td.bad', member.problem)))));
}

function nodeFacts(node) {
  return [
    factList([
      ['State', nodeState(node)],
      ['Problem', node.problem],
      ['Carrier', node.carrier],
      ['Region', node.region],
      ['Address', node.address],
      ['Version', node.version],
      ['Map', mapWords(node)],
      ['Last heard', 'heard_seconds_ago' in node ? `${duration(node.heard_seconds_ago)} ago` : 'never'],
      ['Sessions crossing', node.kind === 'relay' && whole(node.sessions_crossing)],
      ['Accused', node.history && historyWords(node.history)],
    ]),
    node.accused && accusation(node.accused),
    node.members && memberTable(node.members),
    table(['Neighbour', 'Link'], node.neighbours.map((link) => keyed(link.to, make('tr', make('td', nodeLink(link.to)),
        make(link.faults.length > 0 ? 'td.bad' : (link.differs_from_map ? 'td.warn' : 'td'), linkWords(link)))))),
  ];
}

export function showNode(node) {
  showTitle(node.name);
  show('session-facts', node, nodeFacts);
  show('session-drawing', {}, drawing);
}

export function showFault(message) {
  showTitle('Cannot show this');
  show('session-facts', message, () => make('p.bad', message));
  show('session-drawing', {}, drawing);
}

/** Those in trouble come first. */
export function showNodes(nodes, search) {
  const isWell = (node) => node.state === 'up' && node.has_this_map && !node.suspect && !node.problem && node.has_spare !== false;
  const found = nodes.filter((node) => [node.name, node.carrier, node.region].some((text) => text.toLowerCase().includes(search)));
  found.sort((a, b) => isWell(a) - isWell(b));
  show('nodes', found, () => [
    table(['Node', 'State', 'Version', 'Map', make('th.number', 'Links up')], found.slice(0, MOST_LISTED_NODES).map((node) =>
      keyed(node.name, make('tr', make('td', nodeLink(node.name)), make('td', nodeState(node)), make('td', node.version ?? '–'),
          make(node.has_this_map ? 'td' : 'td.warn', mapWords(node)),
          make('td.number', 'links' in node ? `${node.links_up} of ${node.links}` : '–'))))),
    found.length === 0 && make('p.faint', 'No node matches.'),
    found.length > MOST_LISTED_NODES && make('p.faint', `and ${whole(found.length - MOST_LISTED_NODES)} more, which a search finds`),
  ]);
}

function billTable(title, rows) {
  const money = (dollars) => make('td.number', `$${dollars.toFixed(dollars < 1 ? 6 : 2)}`);
  const line = (row) => keyed(row.name, make('tr', make('td', row.name || '–'), make('td.number', size(row.ip_bytes)),
      money(row.ip_dollars), money(row.dollars)));
  const columns = ['Sent', 'Cost', 'Without headers'].map((column) => make('th.number', column));
  return table([title, ...columns], rows.sort((a, b) => b.dollars - a.dollars).map(line));
}

export function showBill(bill) {
  show('bill', bill, () => (bill.fault ? make('p.bad', bill.fault) : [
    ...bill.missing.map((lack) => make('p.warn', `Missing: ${lack}`)),
    ...bill.notes.map((note) => make('p.faint', `Note: ${note}`)),
    make('p.faint', 'As carriers count it, with an estimate of packet headers.'),
    billTable('Carrier', bill.carriers),
    billTable('Bank', bill.banks),
  ]));
}

/** All that the row's own words only count. */
function episodeInFull({kind, nodes = [], waited = []}) {
  const list = (title, items) => keyed(title, make('details', make('summary', `All ${whole(items.length)} ${title}`), make('p.faint', items.join(', '))));
  return [
    (nodes.length > MOST_NAMES_IN_A_ROW || ['carrier', 'region'].includes(kind)) && list('that failed', nodes),
    waited.length > MOST_NAMES_IN_A_ROW &&
        list('that waited', waited.map(({bank, sessions, seconds}) => `${bank} (${count(sessions, 'session')}, ${duration(seconds)})`)),
  ];
}

/** The bars span the time from the first record, so that a short history is not lost in a day's width. */
export function showTimeline(past) {
  show('timeline', past, () => {
    if (past.fault) return make('p.bad', past.fault);
    const {episodes} = past;
    const opensWithGap = episodes[0]?.kind === 'gap' && episodes[0].start === past.from;
    const [first, last] = [opensWithGap ? episodes[0].end : past.from, past.to].map(Date.parse);
    const percent = (time) => 100 * Math.max(Date.parse(time) - first, 0) / Math.max(last - first, 1);
    const rows = episodes.map((episode) => {
      const bar = make(`div.span.${episode.waited?.length > 0 ? 'waits' : episode.kind}`);
      bar.style.left = `${percent(episode.start)}%`;
      bar.style.width = `${percent(episode.end) - percent(episode.start)}%`;
      return keyed(`${episode.start} ${episode.what}`, make('div.episode',
          make('p', make('span.faint', `${episode.start.slice(5, 19).replace('T', ' ')} `), episode.what,
              episode.kind !== 'map' && make('span.faint', ` · ${episode.length}`)),
          make('div.track', bar), episode.effect && make('p.faint', episode.effect), episodeInFull(episode)));
    });
    return [...rows.reverse(), rows.length === 0 && make('p.faint', 'Nothing failed.'),
      past.earlier_episodes > 0 && make('p.faint', `and ${whole(past.earlier_episodes)} earlier`)];
  });
}
