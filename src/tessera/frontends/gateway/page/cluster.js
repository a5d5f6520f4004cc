// Each group's leader, rate and reply shares, from the growth of the replicas' counters, and its hottest events.
import {get, inSight, sleep} from './api.js';
import {count, element} from './view.js';

const kPollMs = 1000;
const kHottestShown = 3;

// A replica that restarted counts from 0 again.
const growth = (now, before, counter) => now.run && now.run === before?.run ? now[counter] - before[counter] : 0;

function replicaRow(replica, share) {
  const bar = element('div', 'bar');
  bar.style.width = `${share * 100}%`;
  const isUnready = replica.ready === false;
  const row = element('div', `replica ${isUnready ? 'down' : replica.role}`,
                      element('span', '', `${replica.replica} ${isUnready ? 'not ready' : replica.role}`),
                      element('div', 'track', bar), element('b', '', `${Math.round(share * 100)}%`));
  row.title = [replica.address, replica.problem].filter(Boolean).join(': ');
  return row;
}

function eventRow(event, nameOf) {
  const note = event.moving_to === undefined ? (event.pinned ? ' (pinned)' : '') : ` → group ${event.moving_to}`;
  return element('div', 'hot', element('span', '', nameOf(event.event) + note),
                 element('b', '', `${count(event.requests_per_s)}/s`));
}

function groupCard(group, before, seconds, nameOf) {
  const grown = (counter) => group.replicas.map((replica, id) => growth(replica, before?.replicas[id], counter));
  const rate = seconds > 0 ? Math.max(...grown('requests')) / seconds : 0;
  // A quiet group shows its shares since the start.
  const replies = rate >= 100 ? grown('replies') : group.replicas.map((replica) => replica.replies ?? 0);
  const total = replies.reduce((sum, part) => sum + part) || 1;
  const leader = group.leader === null ? element('span', 'bad', 'no leader')
                                       : element('span', '', `leader ${group.leader}`);
  const state = (group.state ?? 'open') === 'open' ? '' : `, ${group.state}`;
  const card = element('div', 'card group',
                       element('h3', '', `Group ${group.group}${state}`, leader),
                       element('p', 'rate', count(rate), element('small', '', ' requests/s')),
                       ...group.replicas.map((replica, id) => replicaRow(replica, replies[id] / total)),
                       ...(group.hottest ?? []).slice(0, kHottestShown).map((event) => eventRow(event, nameOf)));
  return {card, rate};
}

export async function watchCluster(groups, note, nameOf, signal) {
  for (let before = null; !signal.aborted; await sleep(kPollMs).then(inSight)) {
    try {
      const now = await get('cluster');
      const seconds = (Date.parse(now.time) - Date.parse(before?.time)) / 1000;
      const cards = now.groups.filter((group) => group.replicas.length > 0)
                        .map((group) => groupCard(group, before?.groups[group.group], seconds, nameOf));
      groups.replaceChildren(...cards.map(({card}) => card));
      const rate = cards.reduce((sum, card) => sum + card.rate, 0);
      note.textContent = `${count(rate)} requests/s. Bars show each replica's share of replies.`;
      before = now;
    } catch (error) {
      groups.replaceChildren();
      const forbidden = error.body?.status === 403;
      note.textContent = forbidden ? 'Sign in with an operator token to see it.' : error.message;
      if (forbidden) return;
    }
  }
}
