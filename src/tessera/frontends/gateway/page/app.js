// Signs in, and keeps the chosen event's map, totals and activity live.
import {get, inSight, isOutage, kReplaced, session, sleep} from './api.js';
import {Basket} from './basket.js';
import {EventMenu} from './event_menu.js';
import {Orders} from './orders.js';
import {watchCluster} from './overview.js';
import {Sale} from './sale.js';
import {kTabKey} from './tab.js';
import {SeatMap} from './seat_map.js';
import {SeatSearch} from './seat_search.js';
import {$, button, count, element, money, seatName} from './view.js';

const kFeedLines = 14;
const kTotalsPollMs = 500;
const kChangesPollMs = 200;
const kEventsPollMs = 5000;
// After this many changes in a row that are this late, reading the map again is quicker than
// catching up. It leaves a gap in the activity, so a mere pause must not cause it.
const kMaxLateChanges = 200;
const kMaxLagMs = 3000;
const kNoEvent = {tiers: [], sections: [], pools: []};
const kStateAfter = {held: 'held', sold: 'sold', blocked: 'blocked',
                     released: 'free', expired: 'free', refunded: 'free', unblocked: 'free'};

const map = new SeatMap($('map'), {onPick: (seat) => basket.toggle(seat), onHover: showTip});
const basket = new Basket(map);
const menu = new EventMenu();
const orders = new Orders();
const search = new SeatSearch(map, basket);
// By event. One that is out of sight still waits for its answer.
const sales = new Map();
const troubles = new Map();  // The problem of each repeated step that is failing.
let signedIn = new AbortController();
let watching = null;

function showTip(seat) {
  $('tip').hidden = !seat;
  if (seat) $('tip').textContent = `${seatName(seat)} · ${seat.tier} ${money(seat.price, basket.sale.decimals)}`;
}

function showLink(text, good) {
  $('live').hidden = false;
  $('live').textContent = text;
  $('live').classList.toggle('good', good);
}

function noteTrouble(step, problem) {
  if (problem) troubles.set(step, problem);
  else troubles.delete(step);
  const [first] = troubles.values();
  $('trouble').hidden = !first;
  if (!first) return;
  $('trouble').textContent = `${first.message} What you see may be out of date. The page keeps trying. ` +
      (isOutage(first) ? 'A hold stands still while the ticket servers are down.' : 'A hold can expire meanwhile.');
}

function showNote(text) {
  $('empty').hidden = !text;
  $('empty').textContent = text;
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
  basket.followMap();
  const refunded = batch.filter(({kind}) => kind === 'refunded').map(({order}) => order);
  if (refunded.length > 0) basket.sale.checkOrder();
  orders.noteRefunds(refunded);
  $('feed').prepend(...batch.slice(-kFeedLines).reverse().map(feedLine));
  while ($('feed').children.length > kFeedLines) $('feed').lastChild.remove();
}

// A map and the changes after its cursor are the whole truth, so every recovery starts there.
// `known` keeps the manifest from one call to the next.
async function followMap(event, known, signal, working) {
  const path = `events/${event}`;
  const snapshot = await get(`${path}/seat-map`, signal);
  if (snapshot.revision !== known.revision) {
    const {manifest, revision} = await get(`${path}/manifest`, signal);
    if (revision !== snapshot.revision) return;
    Object.assign(known, {manifest, revision});
  }
  showEvent(saleOf(event, known.manifest), known.manifest, snapshot.states);
  showNote(known.manifest.sections.length > 0 ? '' : 'This event has standing places only.');
  const clockOffset = Date.now() - Date.parse(snapshot.time);
  for (let cursor = snapshot.cursor, late = 0; late <= kMaxLateChanges && !document.hidden;) {
    const {changes: batch, next} = await get(`${path}/changes?after=${cursor}`, signal);
    working();
    const amended = batch.findIndex(({kind}) => kind === 'amended');
    apply(amended < 0 ? batch : batch.slice(0, amended));
    if (amended >= 0) return;
    cursor = next;
    late = Date.now() - clockOffset - Date.parse(batch.at(-1)?.time) > kMaxLagMs ? late + batch.length : 0;
    if (batch.length < kMaxLateChanges) await sleep(kChangesPollMs);
  }
}

function showTotals({total, sale}) {
  for (const [state, number] of Object.entries(total)) $(`count-${state}`).textContent = count(number);
  showLink(sale === 'open' ? 'on sale' : sale.replace('_', ' '), sale === 'open');
}

// Runs `step` again and again, until the signal aborts. A step that lasts says
// when it is working again, through its argument.
async function repeat(step, pauseMs, signal) {
  const working = () => noteTrouble(step, null);
  signal.addEventListener('abort', working);
  for (; !signal.aborted; await sleep(pauseMs).then(inSight)) {
    try {
      await step(working);
      working();
    } catch (error) {
      if (signal.aborted) return;
      if (error.body?.code === 'event_archived') return showArchived();
      noteTrouble(step, error);
    }
  }
}

// A correction must not disturb the clerk's work, so only another event starts afresh.
function showEvent(sale, manifest, states = '') {
  const loaded = manifest !== kNoEvent;
  if (loaded && basket.loaded && sale === basket.sale) {
    map.amend(manifest);
  } else {
    map.show(manifest);
    search.reset();
  }
  map.states = [...states];
  $('seat-text').disabled = manifest.sections.length === 0;
  basket.open(sale, manifest, loaded);
  orders.show(sale);
  showUnfinished();
  showTip(null);
}

function showNoEvent(sale, link, note) {
  showEvent(sale, kNoEvent);
  $('feed').replaceChildren();
  for (const total of $('totals').querySelectorAll('dd')) total.textContent = '–';
  showLink(link, false);
  showNote(note);
}

function showArchived() {
  watching.abort();
  const sale = sales.get(menu.chosen) ?? saleOf(menu.chosen, {decimals_assumed: true});
  sale.noteArchived();
  showNoEvent(sale, 'archived', 'This event has been archived.');
}

// Points to each other event whose request is under way, or has ended out of the clerk's sight.
function showUnfinished() {
  const shown = basket.sale;
  if (shown?.state.unseen && !shown.state.pending) shown.update({unseen: false});
  // One of them may be under the pointer, or have the keyboard, so it stays when its text changes.
  const earlier = [...$('elsewhere').children];
  const notes = Sale.unfinished().filter((event) => event !== menu.chosen && sales.has(event)).map((event) => {
    const news = sales.get(event).state.pending ? 'waiting for the answer' : 'see how it ended';
    const note = earlier.find(({value}) => value === event) ?? button(() => (chooseView('office'), watchEvent(event)), '');
    note.value = event;
    note.firstChild.data = `${menu.nameOf(event)}: ${news}`;
    return note;
  });
  if (notes.length !== earlier.length || notes.some((note, at) => note !== earlier[at])) $('elsewhere').replaceChildren(...notes);
}

function addSale(event, decimals) {
  const sale = new Sale(event, decimals, (changed) => {
    if (changed === basket.sale) {
      basket.show();
      orders.show(changed);
    }
    showUnfinished();
  });
  sales.set(event, sale);
  return sale;
}

function saleOf(event, manifest) {
  // A guess could show a price at a hundredth of its worth. An amendment may have stated them since.
  const decimals = manifest.decimals_assumed ? null : manifest.decimals;
  if (sales.has(event)) return Object.assign(sales.get(event), {decimals});
  return openSale(event, decimals);
}

function openSale(event, decimals) {
  const sale = addSale(event, decimals);
  if (sessionStorage.getItem('replaced')) sale.say(kReplaced, 'bad');
  sessionStorage.removeItem('replaced');
  sale.resume();
  return sale;
}

// Nothing of the event before may stay in sight, or within reach, while this one loads.
function watchEvent(event) {
  watching?.abort();
  watching = new AbortController();
  const signal = watching.signal;
  menu.choose(event);
  if (inOverview()) return;
  for (const other of Sale.unfinished()) {
    if (other !== event && !sales.has(other)) addSale(other).resume();
  }
  // In an outage the event does not load, and its sale may have a purchase whose outcome is unknown.
  showNoEvent(sales.get(event) ?? (Sale.isStored(event) ? openSale(event) : null), 'loading', 'Loading…');
  const known = {};
  repeat((working) => followMap(event, known, signal, working), kChangesPollMs, signal);
  repeat(async () => {
    try {
      const sale = sales.get(event);
      const shut = sale?.state.shut;
      const totals = await get(`events/${event}`, signal);
      if (basket.loaded) showTotals(totals);
      if (shut && shut === sale.state.shut && totals.sale === 'open') sale.say('');
    } catch (error) {
      if (!signal.aborted) showLink('offline', false);
      throw error;
    }
  }, kTotalsPollMs, signal);
}

// Watches the first event, if the tab has none yet.
async function listEvents(signal) {
  try {
    await menu.read(signal);
  } catch (error) {
    if (!watching) throw error;
    // This says nothing about the watched event, which has its own reads.
    $('events-note').hidden = signal.aborted;
    return;
  }
  $('events-note').hidden = true;
  showUnfinished();
  if (watching) return;
  if (menu.first) watchEvent(menu.first);
  else showNote('No events yet. Import a venue, and it will appear here.');
}

const inOverview = () => sessionStorage.getItem('view') === 'overview';

function showView() {
  $('overview').hidden = !inOverview();
  $('main').hidden = inOverview();
  $('to-overview').ariaPressed = inOverview();
  $('to-office').ariaPressed = !inOverview();
  document.body.classList.toggle('overview', inOverview());
}

// The overview follows no event, since a busy one's feed is a load of its own.
function chooseView(view) {
  const was = inOverview();
  sessionStorage.setItem('view', view);
  if (was === inOverview()) return;
  showView();
  if (menu.chosen) watchEvent(menu.chosen);
}

function showSignIn(complaint) {
  signedIn.abort();
  watching?.abort();
  watching = null;
  sessionStorage.removeItem('token');
  $('overview').hidden = $('views').hidden = true;
  $('main').hidden = $('sign-out').hidden = $('elsewhere').hidden = $('events').hidden = $('events-note').hidden = $('live').hidden = true;
  $('sign-in').hidden = false;
  $('sign-in-error').textContent = complaint;
  $('token').focus();
}

// The page opens at once, since in an outage it is the place to watch. A bad token closes it again.
function signIn() {
  signedIn = new AbortController();
  const signal = signedIn.signal;
  $('sign-in').hidden = true;
  $('views').hidden = $('sign-out').hidden = $('elsewhere').hidden = false;
  showView();
  showEvent(null, kNoEvent);
  showNote('Loading…');
  // An operator starts at the overview, unless this tab has been selling.
  const isNewTab = !menu.chosen;
  watchCluster((id) => menu.nameOf(id), signal, (isOperator) => {
    if (isOperator && isNewTab && !signal.aborted && !sessionStorage.getItem('view')) chooseView('overview');
  });
  if (menu.chosen) watchEvent(menu.chosen);
  repeat(() => listEvents(signal), kEventsPollMs, signal);
}

// Reloads the page with `added` and the stored entries that `keep` passes, given the key and its sale's state.
function startAfresh(keep, added = {}) {
  signedIn.abort();
  watching?.abort();
  // Only as the page goes, since until then a sale may still save itself.
  addEventListener('pagehide', () => {
    for (const [key, text] of Object.entries(sessionStorage)) {
      if (key !== kTabKey && !keep(key, Sale.stateIn(key, text))) sessionStorage.removeItem(key);
    }
    Object.assign(sessionStorage, added);
  });
  location.reload();
}

session.addEventListener('refused', (/** @type {CustomEvent} */ {detail}) => {
  const kept = [...sales.values()].some((sale) => sale.busy || sale.state.picked.length > 0);
  showSignIn(kept ? `${detail} Your basket is kept.` : detail);
});
$('to-overview').onclick = () => chooseView('overview');
$('to-office').onclick = () => chooseView('office');
$('events').onchange = () => watchEvent($('events').value);
$('zoom-in').onclick = () => map.zoom(1.6);
$('zoom-out').onclick = () => map.zoom(1 / 1.6);
$('zoom-fit').onclick = () => map.fit();
// A hold, or a purchase whose answer has not been seen, must not be forgotten with the rest.
$('sign-out').onclick = () => {
  sessionStorage.removeItem('token');
  startAfresh((key, {hold, pending, unseen}) => key === 'cluster' || hold || pending || unseen);
};
// A cluster that was restored from a backup may have the hold. No other knows its ID.
session.addEventListener('replaced', () => {
  startAfresh((key, {hold}) => key === 'token' || key === 'view' || hold, {replaced: 'yes'});
}, {once: true});
$('sign-in').onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', $('token').value.trim());
  $('token').value = '';
  signIn();
};

// A link may carry the token after #, which the browser sends to nobody.
function takeLinkedToken() {
  const linked = new URLSearchParams(location.hash.slice(1)).get('token');
  if (!linked) return false;
  sessionStorage.setItem('token', linked);
  history.replaceState(null, '', location.pathname);
  return true;
}

// A link to the page that is open loads nothing.
addEventListener('hashchange', () => takeLinkedToken() && $('views').hidden && signIn());
takeLinkedToken();
if (sessionStorage.getItem('token')) signIn();
else showSignIn('');
