// Signs in, and keeps the chosen event's map, totals and activity live.
import {$, changes, count, element, get, money, sleep} from './api.js';
import {Basket, seatName} from './basket.js';
import {watchCluster} from './cluster.js';
import {SeatMap} from './seat_map.js';

const kFeedLines = 14;
const kTotalsPollMs = 500;
const kEventsPollMs = 5000;
// Past this, reading the map again is quicker than catching up.
const kMaxLagMs = 3000;
const kStateAfter = {held: 'held', sold: 'sold', blocked: 'blocked',
                     released: 'free', expired: 'free', refunded: 'free', unblocked: 'free'};

const map = new SeatMap($('map'), {onPick: (seat) => basket.toggle(seat), onHover: showTip});
const basket = new Basket(map);
let watching = new AbortController();

function showTip(seat) {
  $('tip').hidden = !seat;
  if (seat) $('tip').textContent = `${seatName(seat)} · ${seat.tier} ${money(basket.prices.get(seat.tier))}`;
}

function showLink(text, good) {
  $('live').hidden = false;
  $('live').textContent = text;
  $('live').classList.toggle('good', good);
}

function feedLine({kind, runs, seats, standing, time}) {
  const seated = runs.reduce((sum, run) => sum + run.count, 0);
  const parts = [];
  if (seated) parts.push(seats ? seatName(seats[0]) + (seated > 1 ? ` +${seated - 1}` : '') : `${count(seated)} seats`);
  if (standing) parts.push(`${standing.count} × ${standing.pool}`);
  return element('li', '', element('i', kStateAfter[kind] ?? ''),
                 element('span', '', element('b', '', kind), ' ', parts.join(', ')),
                 element('time', '', new Date(time).toLocaleTimeString('en-GB')));
}

function apply(batch) {
  for (const {kind, runs} of batch) {
    if (!(kind in kStateAfter)) continue;
    for (const run of runs) map.states.fill(kStateAfter[kind][0], run.first, run.first + run.count);
  }
  if (batch.length > 0) map.redraw();
  $('feed').prepend(...batch.slice(-kFeedLines).reverse().map(feedLine));
  while ($('feed').children.length > kFeedLines) $('feed').lastChild.remove();
}

// A map and the changes after its cursor are the whole truth, so every recovery starts there.
async function followMap(path, signal) {
  const snapshot = await get(`${path}/seat-map`, signal);
  const clockOffset = Date.now() - Date.parse(snapshot.time);
  map.states = [...snapshot.states];
  map.redraw();
  for await (const batch of changes(path, snapshot.cursor, signal)) {
    apply(batch);
    if (Date.now() - clockOffset - Date.parse(batch.at(-1)?.time) > kMaxLagMs) return;
  }
}

async function readTotals(path, signal) {
  const {total, sale} = await get(path, signal);
  for (const [state, number] of Object.entries(total)) $(`count-${state}`).textContent = count(number);
  showLink(sale === 'open' ? 'on sale' : sale.replace('_', ' '), sale === 'open');
}

// Runs `step` again and again, until it returns true or the signal aborts.
async function repeat(step, pauseMs, signal) {
  for (; !signal.aborted; await sleep(pauseMs)) {
    try {
      if (await step()) return;
    } catch (error) {
      if (signal.aborted) return;
      const archived = error.body?.code === 'event_archived';
      showLink(archived ? 'archived' : 'reconnecting', false);
      if (archived) return;
    }
  }
}

function watchEvent(event) {
  watching.abort();
  watching = new AbortController();
  const signal = watching.signal;
  const path = `events/${event}`;
  sessionStorage.setItem('event', event);
  repeat(async () => {
    const {manifest} = await get(`${path}/manifest`, signal);
    map.show(manifest);
    basket.open(path, manifest);
    $('feed').replaceChildren();
    $('empty').hidden = manifest.sections.length > 0;
    $('empty').textContent = 'This event has standing places only.';
    repeat(() => followMap(path, signal), 200, signal);
    repeat(() => readTotals(path, signal), kTotalsPollMs, signal);
    return true;
  }, 1000, signal);
}

let lastListed = 'evt_0';

// Adds the events that are new since the last call.
async function listEvents() {
  const menu = $('events');
  const wasEmpty = menu.length === 0;
  for (let page; (page = await get(`events?after=${lastListed}`)).next; lastListed = page.next) {
    for (const {name, event, archived} of page.events) {
      if (!archived) menu.add(new Option(name, event, false, event === sessionStorage.getItem('event')));
    }
  }
  if (!wasEmpty) return;
  menu.hidden = menu.length === 0;
  $('empty').hidden = false;
  $('empty').textContent = menu.hidden ? 'No events yet. Import a venue, and it will appear here.' : 'Loading…';
  if (!menu.hidden) watchEvent(menu.value);
}

async function signIn() {
  try {
    await listEvents();
  } catch (error) {
    // If only the cluster is in trouble, this is the page on which to watch it.
    if (error.body?.outcome === undefined || error.body.status === 401) {
      $('sign-in').hidden = false;
      $('sign-in-error').textContent = error.message;
      return;
    }
  }
  $('sign-in').hidden = true;
  $('main').hidden = $('sign-out').hidden = false;
  watchCluster($('groups'), $('cluster-note'));
  repeat(listEvents, kEventsPollMs, new AbortController().signal);
}

$('events').onchange = () => watchEvent($('events').value);
$('zoom-in').onclick = () => map.zoom(1.6);
$('zoom-out').onclick = () => map.zoom(1 / 1.6);
$('zoom-fit').onclick = () => map.fit();
$('sign-out').onclick = () => {
  sessionStorage.clear();
  location.reload();
};
$('sign-in').onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', $('token').value.trim());
  signIn();
};

// A link may carry the token after #, which the browser sends to nobody.
const linked = new URLSearchParams(location.hash.slice(1)).get('token');
if (linked) {
  sessionStorage.setItem('token', linked);
  history.replaceState(null, '', location.pathname);
}
if (sessionStorage.getItem('token')) signIn();
else $('sign-in').hidden = false;
