// The operator's screen: the whole sale and each group, the hottest events, and whatever is in trouble.
import {get, inSight, sleep} from './api.js';
import {millis, Plot} from './plot.js';
import {Readings} from './readings.js';
import {$, count, element} from './view.js';

const kPollMs = 1000;
const kHottestShown = 8;

const makePlots = () => [
  new Plot('Rate', {rate: 'requests/s'}),
  new Plot('Wait, in ms', {p50: 'p50', p99: 'p99'}, millis),
  new Plot('Shed', {shed: 'calls/s'}),
  new Plot('Places', {sold: 'sold', held: 'held'}),
];

function replicaRow(replica, share) {
  const bar = element('div', 'bar');
  bar.style.width = `${share * 100}%`;
  const role = replica.ready === false ? 'not ready' : replica.role;
  const kind = replica.ready ? `${role} ${replica.reasons.length > 0 ? 'warn' : ''}` : 'down';
  const row = element('div', `replica ${kind}`, element('span', '', `${replica.replica} ${role}`),
                      element('div', 'track', bar), element('b', '', `${Math.round(share * 100)}%`));
  row.title = [replica.address, ...replica.reasons].join(': ');
  return row;
}

class GroupCard {
  #plots = makePlots();
  #head = element('div', '');
  element = element('div', 'card group', this.#head, ...this.#plots.map((plot) => plot.element));

  show(time, group) {
    const {word, level} = group.verdict;
    // A quiet group shows its shares since the start.
    const replies = group.replicas.map((replica) => (group.figures.rate >= 100 ? replica.step : replica)?.replies ?? 0);
    const total = replies.reduce((sum, part) => sum + part) || 1;
    const state = (group.state ?? 'open') === 'open' ? '' : `, ${group.state}`;
    this.element.dataset.level = level;
    this.#head.replaceChildren(element('h3', '', `Group ${group.group}${state}`, element('span', `pill ${level}`, word)),
                               ...group.replicas.map((replica, id) => replicaRow(replica, replies[id] / total)));
    for (const plot of this.#plots) plot.add(time, group.figures);
  }
}

function showHottest(groups, nameOf) {
  const events = groups.flatMap(({group, hottest = []}) => hottest.map((event) => ({...event, group})));
  events.sort((one, other) => other.requests_per_s - one.requests_per_s);
  const rows = events.slice(0, kHottestShown).map((event) => {
    const note = event.moving_to === undefined ? (event.pinned ? ', pinned' : '') : ` → ${event.moving_to}`;
    const cells = [nameOf(event.event), event.group + note, count(event.requests_per_s),
                   event.waiting === undefined ? '–' : count(event.waiting)];
    return element('tr', '', ...cells.map((cell) => element('td', '', cell)));
  });
  $('hottest').replaceChildren(...rows);
  $('none-hot').hidden = rows.length > 0;
}

const trouble = (level, name, reason) => element('li', level, element('b', '', name), ` ${reason}.`);

// What callers feel comes first.
function troublesIn(groups, warning, nameOf) {
  return [
    ...groups.filter(({verdict}) => verdict.reason).map(({group, verdict}) => trouble('bad', `Group ${group} is ${verdict.word}:`, verdict.reason)),
    ...groups.flatMap(({group, replicas}) => replicas.filter(({reasons}) => reasons.length > 0).map(
        ({replica, address, reasons}) => trouble('warn', `g${group}-r${replica} at ${address}:`, reasons.join('; ')))),
    ...groups.flatMap(({frozen = []}) => frozen.map((event) => trouble('warn', `${nameOf(event)}:`, 'its holds are frozen, so none expires until you thaw them'))),
    ...warning ? [trouble('warn', 'Gateway:', warning)] : [],
  ];
}

function showTroubles(troubles, calm) {
  $('troubles').replaceChildren(...troubles);
  $('no-trouble').textContent = troubles.length > 0 ? '' : calm;
  $('to-overview').dataset.level = troubles[0]?.className ?? '';
}

// `onFirst` learns whether the first read was answered, and so whether this is an operator's token.
export async function watchCluster(nameOf, signal, onFirst) {
  const readings = new Readings();
  const plots = makePlots();
  const cards = new Map();
  $('plots').replaceChildren(...plots.map((plot) => plot.element));
  for (let first = true; !signal.aborted; first = false, await sleep(kPollMs).then(inSight)) {
    let cluster;
    try {
      cluster = await get('cluster');
    } catch (error) {
      const forbidden = error.body?.status === 403;
      // Old figures must not pass for present ones.
      $('overview').dataset.stale = forbidden ? 'forbidden' : 'yes';
      $('cluster-note').textContent = forbidden ? 'Sign in with an operator token to see it.' : `${error.message} These figures are out of date.`;
      showTroubles([], 'Not known.');
      if (first) onFirst(false);
      if (forbidden) return;
      continue;
    }
    const time = Date.parse(cluster.time);
    const {groups, figures} = readings.add(cluster);
    for (const plot of plots) plot.add(time, figures);
    for (const group of groups) {
      if (!cards.has(group.group)) cards.set(group.group, new GroupCard());
      cards.get(group.group).show(time, group);
    }
    $('groups').replaceChildren(...groups.map(({group}) => cards.get(group).element));
    showHottest(groups, nameOf);
    showTroubles(troublesIn(groups, cluster.warning, nameOf), first ? 'Measuring…' : 'Every replica is ready, and keeps up.');
    const untimed = groups.some(({replicas}) => replicas.some(({ready, waits}) => ready && !waits));
    $('cluster-note').textContent = untimed ? 'Waits and stalls show only after "tessera upgrade finish".' : '';
    $('overview').dataset.stale = '';
    if (first) onFirst(true);
  }
}
