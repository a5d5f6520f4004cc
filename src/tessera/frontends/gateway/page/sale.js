// One event's sale in this tab: what is picked, held and bought. It is saved at each step, so a
// reload loses nothing, not even a request whose answer has not come.
import {buyerOf, get, isOutage, post, randomId, sleep, wasLeft} from './api.js';
import {thisTab} from './tab.js';
import {money, namesOf, seatName, totalOf} from './view.js';

const kRetryMs = 1000;
// Less than this is the network's doing, and would only make the countdown stutter.
const kDeadlineSlackMs = 1000;
const kOrdersKept = 10;
const kMaxReferenceBytes = 128;
const kArchived = 'The event has been archived, and the places in the basket are gone.';

const deadlineOf = (hold, time) => Date.now() + Date.parse(hold.expires_at) - Date.parse(time);
// A gateway whose cluster file lacks the event's group says "unknown_event" by itself, with no position.
const isGone = ({body}) => [404, 410].includes(body.status) && (body.code !== 'unknown_event' || 'position' in body);
const areSame = (one, other) => namesOf(one) === namesOf(other) && totalOf(one) === totalOf(other);
// The tab that sold it may be this one's original, or this one before it crashed.
const soldEarlier = (receipt) => `This tab was copied or reopened, and the hold was bought before that, as ${receipt}. ` +
                                 'The customer may have paid already: check that, and do not charge twice.';
const putBack = (seats) => seats.length > 0 ? `Not held, and taken out of the basket: ${namesOf({seats})}.` : '';
const notAvailable = (names) => `${names.join('; ')} ${names.length > 1 ? 'are' : 'is'} not available any more.`;

export class Sale {
  archived = false;
  unheard = true;  // The last read of the hold got no answer, so its deadline may have moved.
  inOutage = false;  // That was for an outage, so it has.

  #checking = false;

  // `event` is its ID. Without `decimals` it takes those that it had. `onChange` hears of every change.
  constructor(event, decimals, onChange) {
    this.path = `events/${event}`;
    this.onChange = onChange;
    this.state = JSON.parse(sessionStorage.getItem(this.path)) ?? {
      customer: '',
      reference: '',
      area: '{}',
      picked: [],
      hold: null,
      takenOver: false,  // The hold was made elsewhere.
      deadline: 0,    // By this browser's clock, which may differ from the cluster's.
      heard: 0,       // When the cluster last told of the hold, by the same clock.
      pending: null,  // The request whose outcome is not known yet.
      unseen: false,  // The basket has not shown the last request's outcome yet.
      orders: [],     // IDs, the newest first.
      message: '',
      tone: '',
      sold: null,     // The order, its receipt and the tab, while the message tells of a sale.
      shut: null,     // The refused request's key, while the message says that the sale is not open.
    };
    this.decimals = decimals === undefined ? this.state.decimals ?? null : decimals;
    const {sold} = this.state;
    if (sold && sold.tab !== thisTab) Object.assign(this.state, {message: soldEarlier(sold.receipt), tone: 'bad', sold: null});
  }

  // Takes an entry of the tab's storage.
  static stateIn(key, text) {
    return key.startsWith('events/') ? JSON.parse(text) : {};
  }

  static isStored(event) {
    return sessionStorage.getItem(`events/${event}`) !== null;
  }

  // The events whose stored sale the clerk has yet to hear the end of.
  static unfinished() {
    const isUnfinished = ({pending, unseen}) => pending || unseen;
    return Object.entries(sessionStorage).filter(([key, text]) => isUnfinished(Sale.stateIn(key, text)))
        .map(([key]) => key.split('/')[1]).sort();
  }

  // Finds out what became of the request or the hold that a reload left behind.
  resume() {
    if (this.state.pending) this.#settlePending();
    else this.checkHold();
  }

  #save(changes) {
    if (wasLeft) return;
    Object.assign(this.state, 'message' in changes && {sold: null, shut: null}, changes, {decimals: this.decimals});
    sessionStorage.setItem(this.path, JSON.stringify(this.state));
  }

  update(changes) {
    this.#save(changes);
    if (!wasLeft) this.onChange(this);
  }

  say(message, tone = '', changes = {}) {
    this.update({...changes, message, tone});
  }

  get busy() {
    return this.state.hold !== null || this.state.pending !== null;
  }

  toggle(seat, free) {
    if (this.state.pending) return;
    if (this.state.hold) return this.say('Buy or release the held places first.', 'bad');
    const others = this.state.picked.filter(({number}) => number !== seat.number);
    if (others.length < this.state.picked.length) return this.say('', '', {picked: others});
    if (!free) return this.say(`${seatName(seat)} is not available.`, 'bad');
    this.say('', '', {picked: [...others, seat]});
  }

  // `current` gives a picked seat as it is now, or null if it is not free.
  repick(current) {
    if (this.busy) return;
    const before = this.state.picked;
    const picked = before.map(current).filter(Boolean);
    if (areSame({seats: before}, {seats: picked})) return;
    const lost = before.filter((seat) => !current(seat)).map(seatName);
    const repriced = before.some((seat) => current(seat) && current(seat).price !== seat.price);
    const news = [lost.length > 0 && notAvailable(lost), repriced && this.#newPrice(before, totalOf({seats: picked}))];
    this.say(news.filter(Boolean).join(' '), 'bad', {picked});
  }

  // A request that is under way finds out for itself.
  noteArchived() {
    this.archived = true;
    if (this.state.pending) this.update({});
    else if (this.state.hold || this.state.picked.length > 0) this.#end(kArchived, 'bad');
  }

  async take(wanted) {
    try {
      // Without a customer, each sale is to a new one.
      const buyer = this.state.customer.trim() ? await buyerOf(this.state.customer) : randomId();
      if (!this.busy) this.#send('hold', 'holds', {buyer, ...wanted});
    } catch (error) {
      this.say(error.message, 'bad');
    }
  }

  buy() {
    const reference = this.state.reference.trim();
    const bytes = new TextEncoder().encode(reference).length;
    if (bytes > kMaxReferenceBytes) {
      return this.say(`Shorten the reference: it takes ${bytes} bytes, and may take ${kMaxReferenceBytes}. ` +
                      'A letter outside A to Z takes two or more. Nothing is bought yet.', 'bad');
    }
    // Whoever made the hold may be buying it too. The order keeps the payload of the purchase that made it.
    const proof = this.state.takenOver ? {payload: `box office ${randomId()}`} : {};
    this.#send('purchase', `holds/${this.state.hold.hold}/purchase`, {...reference && {reference}, ...proof});
  }

  release() {
    this.#send('release', `holds/${this.state.hold.hold}/release`, {});
  }

  // Takes over a hold as a read or the hold's own answer gives it, at the cluster's `time`.
  adopt(hold, time, changes = {}) {
    const held = hold.seats.map(seatName);
    const message = putBack(this.state.picked.filter((seat) => !held.includes(seatName(seat))));
    this.unheard = this.inOutage = false;
    this.update({...changes, ...message && {message, tone: 'bad'}, hold, deadline: deadlineOf(hold, time), heard: Date.now(), picked: []});
  }

  // Others may refund the order that the message tells of.
  async checkOrder() {
    const {sold} = this.state;
    for (; sold?.order && sold === this.state.sold; await sleep(kRetryMs)) {
      try {
        const refunded = this.#refundsOf(await get(`${this.path}/orders/${sold.order}`));
        if (sold !== this.state.sold || refunded === sold.refunded) return;
        return this.say(`Sold as ${sold.receipt}.${refunded}`, 'bad', {sold: {...sold, refunded}});
      } catch (error) {
        if (isGone(error)) return;
      }
    }
  }

  // Others may extend, cut, release or buy the hold, and only the cluster can say that it has expired.
  async checkHold() {
    const id = this.state.hold?.hold;
    if (!id || this.state.pending || this.#checking) return;
    this.#checking = true;
    const current = () => this.state.hold?.hold === id && !this.state.pending;
    try {
      const answer = await this.#readHold();
      this.unheard = this.inOutage = false;
      if (current()) {
        this.#save({heard: Date.now()});
        this.#follow(answer);
      }
    } catch (error) {
      this.unheard = true;
      this.inOutage = isOutage(error);
      if (current() && isGone(error)) this.#refused(error);
      else this.update({});
    }
    this.#checking = false;
  }

  // The hold, or the order that it has become.
  async #readHold() {
    const answer = await get(`${this.path}/holds/${this.state.hold.hold}`);
    return answer.order ? get(`${this.path}/orders/${answer.order}`) : answer;
  }

  // Takes what #readHold gave. If that is not what the basket shows, it says so, ends a purchase that
  // has not been sent, and returns false.
  #follow(answer) {
    const {hold, deadline} = this.state;
    if (answer.order) {
      this.#boughtBefore(answer);
      return false;
    }
    if (!areSame(hold, answer)) {
      const message = `The hold was changed elsewhere, and is not bought yet. The total is now ${this.#money(answer.total)}, ` +
                      `not ${this.#money(hold.total)}.`;
      this.adopt(answer, answer.time, {pending: null, message, tone: 'bad'});
      return false;
    }
    if (Math.abs(deadlineOf(answer, answer.time) - deadline) > kDeadlineSlackMs) this.adopt(answer, answer.time);
    return true;
  }

  #send(action, suffix, body) {
    if (this.state.pending) return;
    this.say('', '', {unseen: true, pending: {action, suffix, body, key: randomId() + randomId(), unsent: action === 'purchase'}});
    this.#settlePending();
  }

  // Goes on with the request until its outcome is known, however long that takes.
  async #settlePending() {
    for (; ; await sleep(kRetryMs)) {
      try {
        return await this.#tryPending();
      } catch (error) {
        const {action, unsent, answer} = this.state.pending;
        if (unsent ? isGone(error) : !answer && error.body.outcome === 'not_done') return this.#refused(error);
        const doubt = unsent ? 'The purchase has not been sent yet.' :
                      answer ? `The hold is now order ${answer.order}, but it is not known whether it was sold here.` :
                               `It is not known whether the ${action} went through.`;
        if (error.body.code === 'event_archived') return this.#end(`The event has been archived. ${doubt}`, 'bad');
        if (answer && isGone(error)) return this.#end(`${error.message} ${doubt}`, 'bad');
        this.say(`${error.message} ${doubt} Do not sell these places again: the page keeps asking.`, 'bad');
      }
    }
  }

  // Each step is safe to repeat, and is noted in `pending` once it is past.
  async #tryPending() {
    const {action, suffix, body, key, unsent} = this.state.pending;
    const note = (changes) => this.update({pending: {...this.state.pending, ...changes}});
    if (unsent) {
      if (!this.#follow(await this.#readHold())) return;
      note({unsent: false});
    }
    const answer = this.state.pending.answer ?? await post(`${this.path}/${suffix}`, body, key);
    if (action === 'release') return this.#end('Released', 'good');
    if (action === 'hold') return this.#held(answer, body.seats ? this.state.picked : null);
    note({answer});
    const order = await get(`${this.path}/orders/${answer.order}`);
    if (await this.#madeHere(order)) this.#bought(order);
    else if (this.state.pending.inherited) this.#end(soldEarlier(this.#receipt(order)) + this.#refundsOf(order), 'bad');
    else this.#boughtBefore(order);
  }

  // Every purchase of a hold is answered with its one order, whoever made that.
  async #madeHere(order) {
    const {suffix, body, answer, claimant, inherited} = this.state.pending;
    if (order.purchased_at !== answer.time || order.reference !== (body.reference ?? '')) return false;
    if (!order.erased && (order.payload ?? order.payload_base64) !== body.payload) return false;
    // A tab's copy sends the same purchase. So each buys again, which changes nothing, under a key
    // that all tills share. Only the first to use that key can have it.
    const copied = claimant !== undefined && claimant !== thisTab;
    this.update({pending: {...this.state.pending, claimant: thisTab, inherited: inherited || copied}});
    try {
      await post(`${this.path}/${suffix}`, {...body, payload: thisTab.padStart(20, '0')}, `page/${this.state.hold.hold}`);
    } catch (error) {
      if (error.body.code === 'id_reused') return false;
      if (error.body.code !== 'order_refunded') throw error;
    }
    return true;
  }

  #held(hold, picked) {
    const repriced = picked && totalOf({seats: picked}) !== hold.total;
    this.adopt(hold, hold.time, {pending: null, message: repriced ? this.#newPrice(picked, hold.total) : '', tone: 'bad'});
    // The answer to a retry is the first one, and may be minutes old.
    this.checkHold();
  }

  #bought(order) {
    const shown = this.state.hold;
    const orders = [order.order, ...this.state.orders.filter((other) => other !== order.order)].slice(0, kOrdersKept);
    const receipt = this.#receipt(order);
    const refunded = this.#refundsOf(order);
    const changes = {orders, sold: {order: order.order, receipt, refunded, tab: thisTab}};
    if (areSame(shown, order)) return this.#end(`Bought: ${receipt}${refunded && `.${refunded}`}`, refunded ? 'bad' : 'good', changes);
    this.#end(`The hold was changed elsewhere just before the purchase, so do not charge ${this.#money(shown.total)}. ` +
              `Only this was sold, as ${receipt}: ${namesOf(order)}.${refunded}`, 'bad', changes);
  }

  #boughtBefore(order) {
    if (this.state.orders.includes(order.order)) {
      return this.#end(`This hold was sold at this till, as ${this.#receipt(order)}.${this.#refundsOf(order)} ` +
                       'That sale stands: do not charge twice.', 'bad');
    }
    const reference = order.reference ? `the reference ${order.reference}` : 'no reference';
    this.#end(`This hold had already been bought, as order ${order.order} with ${reference}.${this.#refundsOf(order)} ` +
              'Nothing was sold now, so do not charge for it.', 'bad');
  }

  #receipt({order, total}) {
    return `order ${order}, ${this.#money(total)}`;
  }

  #refundsOf({refunded}) {
    return namesOf(refunded) && ` Refunded since: ${namesOf(refunded)}.`;
  }

  #newPrice(seats, total) {
    return `The price has changed. The total is now ${this.#money(total)}, not ${this.#money(totalOf({seats}))}.`;
  }

  #money(minor) {
    return money(minor, this.decimals);
  }

  #refused({body, message}) {
    if (body.code === 'already_purchased') {
      this.say(message, 'bad', {pending: null});
      return this.checkHold();
    }
    if (body.code === 'event_archived') return this.#end(kArchived, 'bad');
    if (body.status === 410 || (isGone({body}) && ['unknown_hold', 'unknown_event'].includes(body.code))) return this.#end(message, 'bad');
    const taken = (body.seats ?? []).map(seatName);
    if (taken.length > 0) message = notAvailable(taken);
    if (body.code === 'over_limit') message = 'That would take this customer over the limit of places for each buyer.';
    const shut = ['paused', 'not_open', 'closed'].includes(body.code) ? this.state.pending?.key : null;
    this.say(message, 'bad', {shut, pending: null, picked: this.state.picked.filter((seat) => !taken.includes(seatName(seat)))});
  }

  // However a sale ends, nothing of its customer may reach the next one.
  #end(message, tone, changes = {}) {
    this.say(message, tone, {...changes, hold: null, takenOver: false, pending: null, picked: [], customer: '', reference: ''});
  }
}
