// One event's sale in this tab: what is picked, held and bought. It is saved at each step, so a
// reload loses nothing, not even a request whose answer has not come.
import {buyerOf, get, post, randomId, sleep} from './api.js';
import {money, seatName} from './view.js';

const kRetryMs = 1000;
const kOrdersKept = 10;

export class Sale {
  #checking = false;

  // `event` is its ID. `onChange` hears of every change.
  constructor(event, decimals, onChange) {
    this.path = `events/${event}`;
    this.decimals = decimals;
    this.onChange = onChange;
    this.state = JSON.parse(sessionStorage.getItem(this.path)) ?? {
      customer: '',
      reference: '',
      picked: [],
      hold: null,
      deadline: 0,    // By this browser's clock, which may differ from the cluster's.
      pending: null,  // The request whose outcome is not known yet.
      orders: [],     // IDs, the newest first.
      message: '',
      tone: '',
    };
  }

  // Takes an entry of the tab's storage.
  static isUnfinished(key, text) {
    const state = key.startsWith('events/') ? JSON.parse(text) : {};
    return Boolean(state.hold || state.pending);
  }

  // Finds out what became of the request or the hold that a reload left behind.
  resume() {
    if (this.state.pending) this.#settlePending();
    else this.checkHold();
  }

  update(changes) {
    Object.assign(this.state, changes);
    sessionStorage.setItem(this.path, JSON.stringify(this.state));
    this.onChange(this);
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
    this.#send('purchase', `holds/${this.state.hold.hold}/purchase`, reference ? {reference} : {});
  }

  release() {
    this.#send('release', `holds/${this.state.hold.hold}/release`, {});
  }

  // Takes over a hold as a read or the hold's own answer gives it, at the cluster's `time`.
  adopt(hold, time, changes = {}) {
    const deadline = Date.now() + Date.parse(hold.expires_at) - Date.parse(time);
    this.update({...changes, hold, deadline, picked: []});
  }

  // Only the cluster can say that a hold has expired: it may have been extended, or bought.
  async checkHold() {
    const id = this.state.hold?.hold;
    if (!id || this.state.pending || this.#checking) return;
    this.#checking = true;
    const current = () => this.state.hold?.hold === id && !this.state.pending;
    try {
      const answer = await get(`${this.path}/holds/${id}`);
      if (current() && answer.order) this.#bought(answer);
      else if (current()) this.adopt(answer, answer.time);
    } catch (error) {
      if (current() && [404, 410].includes(error.body.status)) this.#refused(error);
    }
    this.#checking = false;
  }

  #send(action, suffix, body) {
    if (this.state.pending) return;
    this.say('', '', {pending: {action, suffix, body, key: randomId() + randomId()}});
    this.#settlePending();
  }

  // Repeats the request under its key until the outcome is known, however long that takes.
  async #settlePending() {
    const {action, suffix, body, key} = this.state.pending;
    for (; ; await sleep(kRetryMs)) {
      let answer;
      try {
        answer = await post(`${this.path}/${suffix}`, body, key);
      } catch (error) {
        if (error.body.outcome === 'not_done') return this.#refused(error);
        const doubt = `It is not known whether the ${action} went through.`;
        if (error.body.code === 'event_archived') return this.#end(`The event has been archived. ${doubt}`, 'bad');
        this.say(`${error.message} ${doubt} Do not sell these places again: the page keeps asking.`, 'bad');
        continue;
      }
      if (action === 'purchase') return this.#bought(answer);
      if (action === 'release') return this.#end('Released', 'good');
      this.adopt(answer, answer.time, {pending: null, message: ''});
      // The answer to a retry is the first one, and may be minutes old.
      return this.checkHold();
    }
  }

  #bought({order, total}) {
    const orders = [order, ...this.state.orders.filter((other) => other !== order)].slice(0, kOrdersKept);
    this.#end(`Bought: order ${order}, ${money(total, this.decimals)}`, 'good', {orders, customer: '', reference: ''});
  }

  #refused({body, message}) {
    if (body.code === 'already_purchased') {
      this.say(message, 'bad', {pending: null});
      return this.checkHold();
    }
    if (body.status === 410 || body.code === 'unknown_hold') return this.#end(message, 'bad');
    const taken = (body.seats ?? []).map(seatName);
    if (taken.length > 0) message = `${taken.join('; ')} ${taken.length > 1 ? 'are' : 'is'} not available any more.`;
    if (body.code === 'over_limit') message = 'That would take this customer over the limit of places for each buyer.';
    this.say(message, 'bad', {pending: null, picked: this.state.picked.filter((seat) => !taken.includes(seatName(seat)))});
  }

  #end(message, tone, changes = {}) {
    this.say(message, tone, {...changes, hold: null, pending: null, picked: []});
  }
}
