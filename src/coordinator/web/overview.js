// The first page.

import {
  byId, count, digits, duration, faultWords, keyed, make, nodeLink, perGb, rate, sessionLink, sessionPath, show, size,
  some, stateLabel, swatch, table, whole, words,
} from './parts.js';

const MOST_LABELLED_BANKS = 8;
const MOST_UNSCROLLED_SESSIONS = 3;
const ADVICE = {none: 'planning', stripes: 'on stripes while plans are refined', final: 'plans final'};
const OUTLOOKS = {
  on_course: ['good', 'Yes, on course'],
  unknown: ['warn', 'Cannot tell'],
  late: ['bad', 'Not by the deadline'],
  blocked: ['bad', 'No, it is blocked'],
  missed: ['bad', 'Missed the deadline'],
};

const pairs = (sessions) => sessions.map(({from, to}) => `${from} → ${to}`);

function closeAnswer({close, silent, overdue, undated}) {
  const [tone, headline] = OUTLOOKS[close.outlook];
  // A batch's bytes leave the count a moment before it does.
  const bytes = close.pending_bytes > 0 ? `${size(close.pending_bytes)} in ` : '';
  const backlog = `${bytes}${count(close.pending_batches, 'batch', 'batches')} waiting`;
  const known = silent.length + close.unreported_sessions > 0 ? ', as last reported' : '';
  const clears = close.seconds_to_drain > 0 && close.blocked_sessions + close.unproven_sessions === 0 && !known &&
      close.pending_batches > 0 && close.outlook !== 'unknown';
  return [
    make(`p.headline.${tone}`, headline),
    close.overdue_sessions > 0 && make('p.bad', `Batches from before it still wait in ${count(close.overdue_sessions, 'session')}: ${some(overdue, close.overdue_sessions)}`),
    close.blocked_sessions > 0 && make('p.bad', `${count(close.blocked_sessions, 'session')} cannot move`),
    close.undated_sessions > 0 && make('p.warn', `After a restart, it is not known whether batches missed the last deadline in ${count(close.undated_sessions, 'session')}: ${some(undated, close.undated_sessions)}`),
    close.absent_banks.length > 0 && make('p.warn', `Batches cannot reach ${some(close.absent_banks)}`),
    make('p', close.pending_batches > 0 ? backlog + known : (known ? 'No backlog is known' : 'Nothing waiting')),
    close.unproven_sessions > 0 && make('p.warn', `${count(close.unproven_sessions, 'backlog')} not seen to move`),
    make('p.faint', `Moving ${rate(close.mbps)}`, clears && `, clear in ${duration(close.seconds_to_drain)}`),
    'seconds_to_deadline' in close && close.outlook !== 'missed' &&
        make('p.faint', `Deadline in ${duration(close.seconds_to_deadline)}`),
    silent.length > 0 && make('p.warn', `No report from ${some(silent)}`),
    silent.length === 0 && close.unreported_sessions > 0 && make('p.warn', `No report of ${count(close.unreported_sessions, 'session')}`),
  ];
}

function costAnswer(costs) {
  const partial = costs.partial && make('p.warn', 'Partial: it lacks what the coordinator has not heard');
  if (!(costs.enough && costs.optimum > 0)) {
    return [make('p.headline.faint', 'Too little to judge'), make('p.faint', 'A price needs delivered batches'), partial];
  }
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
    make('p.faint', 'Without packet headers, which the bill adds'),
    costs.three_copies > 0 && make('p.faint', `${whole(100 * costs.billed / costs.three_copies)}% of three copies`),
    costs.saved_gb > costs.gb / 100 && make('p.faint', `Before that, compression saved ${whole(100 * costs.saved_gb / (costs.gb + costs.saved_gb))}%`),
    partial,
  ];
}

function protectionAnswer({total, slowed, states, uncollected, atRisk}) {
  const exposed = total - states[0].sessions;
  const present = states.filter((entry) => entry.sessions > 0);
  return [
    exposed > 0 ? make('p.headline.warn', `${whole(exposed)} not protected`) :
                  make(atRisk?.length > 0 ? 'p.headline.warn' : 'p.headline.good', `All ${whole(total)} protected`),
    atRisk?.length > 0 && make('p.warn', `One failure from refusal: ${some(atRisk.map(({bank}) => bank))}`),
    !atRisk && make('p.faint', 'Their slack is not counted yet'),
    make('div.legend', present.map((entry) => stateLabel(entry.state, `${whole(entry.sessions)} `))),
    slowed > 0 && make('p.warn', `${whole(slowed)} slowed for want of capacity`),
    uncollected > 0 && make('p.faint', `${count(uncollected, 'batch', 'batches')} stored and not yet collected`),
  ];
}

function blameAnswer({suspects, accused, failingLinks, relays, nodes}) {
  const inUse = relays.filter((relay) => relay.in_use).length;
  const [down, unknown] = ['down', 'unknown'].map((state) => relays.filter((relay) => relay.state === state).map(({name}) => name));
  const carriers = [...new Set(relays.map(({carrier}) => carrier))].filter((carrier) => {
    const own = relays.filter((relay) => relay.carrier === carrier);
    return carrier && own.length > 1 && own.every(({state}) => state === 'down');
  });
  const headline = [suspects.length > 0 && count(suspects.length, 'suspect'), down.length > 0 && `${whole(down.length)} down`];
  return [
    headline.some(Boolean) ? make('p.headline.bad', headline.filter(Boolean).join(', ')) :
      make(accused.length + unknown.length > 0 ? 'p.headline.warn' : 'p.headline.good',
          accused.length > 0 ? `${whole(accused.length)} accused` : 'No suspects'),
    suspects.length > 0 && make('p.bad', `Suspect: ${some(suspects)}`),
    accused.length > 0 && make('p.warn', `Accused by one bank: ${some(accused)}`),
    carriers.length > 0 && make('p.bad', `Every relay of ${some(carriers)} is down`),
    down.length > 0 && make('p.bad', `Down: ${some(down)}`),
    unknown.length > 0 && make('p.warn', `No word of ${some(unknown)}`),
    make(failingLinks > 0 ? 'p.warn' : 'p', count(failingLinks, 'failing link')),
    make('p.faint', `${whole(inUse)} of ${count(relays.length, 'relay')} in use`),
    nodes.on_older_maps.length > 0 && make('p.warn', `Older map at ${some(nodes.on_older_maps)}`),
  ];
}

/** `more` gives the lines that go under a session's own, across the table. */
function sessionTable(sessions, more, lastTitle, lastCell) {
  const rows = sessions.flatMap((session) => {
    const path = sessionPath(session.from, session.to);
    const note = more(session) && make('td.faint', more(session));
    if (note) note.colSpan = 4;
    return [
      keyed(path, make(note ? 'tr.joined' : 'tr', make('td', sessionLink(session)),
          make('td', stateLabel(session.state), session.closing && make('span.faint', ' closing')),
          make('td.number', session.pending_batches > 0 ? size(session.pending_bytes) : '–'), lastCell?.(session))),
      note && keyed(`${path}/why`, make('tr', note)),
    ];
  });
  return table(['Session', 'State', make('th.number', 'Waiting'), lastTitle].filter(Boolean), rows);
}

function unprotectedList({sessions, all}) {
  if (all === 0) return make('p.faint', 'None. Every session would survive its z failures.');
  return [
    all > sessions.length ? make('p.faint', `The worst ${sessions.length} of ${whole(all)}. The grid shows them all.`) :
      all > MOST_UNSCROLLED_SESSIONS && make('p.faint', `${whole(all)} in all. Scroll for the rest.`),
    sessionTable(sessions, (session) => session.why),
  ];
}

function remains(session) {
  if (!session.current || !('uncollected_batches' in session)) return 'One of its gateways has not reported it';
  if (session.pending_batches + session.uncollected_batches === 0) return 'Empty: it can leave the map';
  return `${whole(session.pending_batches)} pending, ${whole(session.uncollected_batches)} not collected`;
}

const busiestList = (sessions) => sessionTable(sessions, () => '', make('th.number', 'Mbit/s'),
    (session) => make('td.number', session.mbps.toFixed(1)));

export function accusation(suspect, tone = 'bad') {
  const charges = Object.entries(suspect.links_by_fault).map(([fault, links]) => `${count(links, 'link')} ${faultWords(fault)}`);
  const rest = Object.values(suspect.links_by_fault).reduce((sum, links) => sum + links, -suspect.evidence.length);
  return keyed(suspect.relay, make('details',
      make('summary', make(`strong.${tone}`, nodeLink(suspect.relay)), ` ${charges.join(', ')}`,
          make('span.faint', ` · ${count(suspect.banks.length, 'bank')}`)),
      make('p.faint', `Carrier ${suspect.carrier || 'unknown'}. Named by ${some(suspect.banks)}.`),
      make('ul', suspect.evidence.map((link) => make('li', `${link.from} → ${link.to} ${faultWords(link.fault)}`,
          make('span.faint', `, ${duration(link.age_seconds)} ago`))),
      rest > 0 && make('li.faint', `and ${whole(rest)} more`))));
}

const spell = ({first, last}) => `${first.slice(5, 16).replace('T', ' ')} to ${last.slice(11, 16)}`;
export const historyWords = (past) =>
  `${some(past.spells.map(spell).reverse())} UTC: its links ${past.faults.map(faultWords).join(', ')}, say ${some(past.banks)}`;

function suspectList({suspects, unconfirmed}) {
  return [
    suspects.length === 0 && make('p.faint', 'None. It takes two banks, each with the word of over z neighbours.'),
    ...suspects.sort((a, b) => b.banks.length - a.banks.length).map((suspect) => accusation(suspect)),
    unconfirmed.length > 0 && make('h3', 'Accused by one bank only'),
    ...unconfirmed.map((suspect) => accusation(suspect, 'warn')),
  ];
}

function historyList(recent) {
  if (recent.length === 0) return make('p.faint', 'None.');
  const forged = (past) => past.faults.includes('corrupt');
  return recent.sort((a, b) => forged(b) - forged(a) || b.last.localeCompare(a.last)).map((past) =>
    keyed(past.relay, make('p', nodeLink(past.relay), make('span.faint', `${past.carrier && ` of ${past.carrier}`}, ${historyWords(past)}`))));
}

/** What is wrong with a link, or else what was measured. */
export function linkWords(link) {
  if (link.faults.length > 0) return `${link.faults.map(faultWords).join(', ')}, by the word of ${some(link.reporters)}`;
  const measures = [
    'round_trip_ms' in link && `round trip ${digits(link.round_trip_ms)} ms (map ${digits(link.map_round_trip_ms)})`,
    'mbps' in link && `${rate(link.mbps)} (map ${rate(link.map_mbps)})`,
    link.loss > 0 && `${digits(100 * link.loss)}% lost`,
  ];
  return measures.filter(Boolean).join(', ') || (link.up ? 'up' : 'not reported');
}

function linkList(links) {
  const list = (kind, tone) => [
    ...links[kind].map((link) => keyed(`${kind}/${sessionPath(link.from, link.to)}`,
        make('p', nodeLink(link.from), ' → ', nodeLink(link.to), make(`span.${tone}`, ` ${linkWords(link)}`)))),
    links[`${kind}_total`] > links[kind].length && make('p.faint', `and ${whole(links[`${kind}_total`] - links[kind].length)} more`),
  ];
  if (links.failing_total + links.differing_total === 0) return make('p.faint', 'None, but for those of nodes that are down or accused.');
  return [...list('failing', 'bad'), ...list('differing', 'warn')];
}

function relayMap(relays) {
  const carriers = new Map();
  for (const relay of relays) {
    const mark = nodeLink(relay.name);
    const drains = relay.draining && ['idle', 'in_use'].includes(relay.state);
    mark.replaceChildren(swatch(drains ? 'draining' : relay.state));
    mark.title = `${relay.name}: ${words(relay.state)}${relay.draining ? ', draining' : ''}`;
    mark.tabIndex = -1;
    if (!carriers.has(relay.carrier)) carriers.set(relay.carrier, make('div.swatches'));
    carriers.get(relay.carrier).append(mark);
  }
  const states = ['idle', 'in_use', 'draining', 'starting', 'failing_link', 'suspect', 'unknown', 'down'];
  return [
    make('div.legend.faint', states.map((state) => stateLabel(state))),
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

export function showOverview(view) {
  const {sessions, relays, banks, nodes} = view;
  const facts = [view.mesh, count(banks.length, 'bank'), count(relays.length, 'relay'), `map version ${view.map_version}`,
    ADVICE[view.advice], Object.keys(nodes.versions).length > 0 && `running ${some(Object.keys(nodes.versions))}`];
  if (!location.hash) document.title = `${OUTLOOKS[view.close.outlook][1]} · relaymesh`;
  show('summary', facts, () => make('span', facts.filter(Boolean).join(' · ')));
  show('problems', nodes.problems, (problems) => problems.map(({node, problem}) => make('p.bad', nodeLink(node), `: ${problem}`)));
  show('close', {close: view.close, silent: view.silent_banks, overdue: pairs(sessions.overdue), undated: pairs(sessions.undated)}, closeAnswer);
  show('cost', view.costs, costAnswer);
  show('protection', {total: sessions.total, slowed: sessions.slowed, states: sessions.states, atRisk: sessions.at_risk,
    uncollected: view.close.uncollected_batches}, protectionAnswer);
  // A relay that is down is also accused, which adds nothing.
  const [suspects, unconfirmed] = [view.suspects, view.unconfirmed_suspects].map((list) => list.filter(({relay}) => !nodes.down.includes(relay)));
  const names = (list) => list.map(({relay}) => relay);
  show('blame', {suspects: names(suspects), accused: names(unconfirmed), failingLinks: view.links.failing_total, relays, nodes}, blameAnswer);
  show('unprotected', {sessions: sessions.unprotected, all: sessions.total - sessions.states[0].sessions}, unprotectedList);
  byId('at-risk').parentNode.hidden = !sessions.at_risk?.length;
  show('at-risk', sessions.at_risk ?? [], (rows) => rows.map(({bank, sessions: number}) =>
    keyed(bank, make('p', nodeLink(bank), make('span.faint', ` ${count(number, 'session')}`)))));
  byId('closing').parentNode.hidden = sessions.closing.length === 0;
  show('closing', sessions.closing, (closing) => sessionTable(closing, remains));
  show('suspects', {suspects, unconfirmed}, suspectList);
  show('history', view.recent_suspects, historyList);
  show('links', view.links, linkList);
  show('busiest', sessions.busiest, busiestList);
  show('relays', relays, relayMap);
  show('pick-from', banks, () => banks.map((bank) => new Option(bank, bank)));
  show('pick-to', banks, () => banks.map((bank, place) => new Option(bank, bank, place === 1, place === 1)));
  drawGrid(banks, sessions);
}
