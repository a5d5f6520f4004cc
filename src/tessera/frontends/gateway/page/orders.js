// Finds orders again, by ID, reference or customer, and a customer's live holds.
import {buyerOf, get} from './api.js';
import {$, button, element, money, namesOf} from './view.js';

const kMostShown = 20;

// Null for what the event does not have.
function read(path) {
  return get(path).catch((error) => {
    if ([400, 404].includes(error.body.status) && error.body.code !== 'unknown_event') return null;
    throw error;
  });
}

async function search(path, text) {
  const [byId, byReference, buyer] = await Promise.all([
    text.startsWith('ord_') ? read(`${path}/orders/${encodeURIComponent(text)}`) : null,
    read(`${path}/references?reference=${encodeURIComponent(text)}`),
    // A text that can't be a customer here may still be a reference.
    buyerOf(text).then((number) => get(`${path}/buyers/${number}`), () => ({orders: [], holds: []})),
  ]);
  const theirs = await Promise.all(buyer.orders.slice(0, kMostShown).map((id) => get(`${path}/orders/${id}`)));
  const orders = new Map([byId, byReference, ...theirs].filter(Boolean).map((order) => [order.order, order]));
  return {orders: [...orders.values()], buyer};
}

export class Orders {
  #sale = null;
  #recent = '';
  #searches = 0;
  #text = null;  // Of the search that is shown.
  #found = [];   // The IDs of its orders.
  #waiting = false;

  constructor() {
    $('order-search').onsubmit = (event) => {
      event.preventDefault();
      this.#find($('order-text').value.trim());
    };
  }

  show(sale) {
    if (sale !== this.#sale) {
      this.#searches++;
      this.#text = null;
      this.#found = [];
      $('found').replaceChildren();
    }
    this.#sale = sale;
    // The till's own request may have changed what was found.
    const waiting = Boolean(sale?.state.pending);
    if (this.#waiting && !waiting && this.#text !== null) this.#find(this.#text);
    this.#waiting = waiting;
    $('order-text').disabled = $('order-find').disabled = !sale;
    const recent = sale?.state.orders ?? [];
    if (recent.join() === this.#recent) return;
    this.#recent = recent.join();
    $('recent').replaceChildren(...recent.map((order) => button(() => this.#find(order), order)));
  }

  // Takes the IDs of orders that have just had a refund.
  noteRefunds(orders) {
    if (orders.some((order) => this.#found.includes(order))) this.#find(this.#text);
  }

  async #find(text) {
    const sale = this.#sale;
    this.#text = text;
    const turn = ++this.#searches;
    const note = (words, tone = '') => element('li', tone, words);
    $('found').replaceChildren(note('Looking…'));
    let lines;
    try {
      const {orders, buyer} = await search(sale.path, text);
      if (turn === this.#searches) this.#found = orders.map(({order}) => order);
      lines = [...buyer.holds.slice(0, kMostShown).map((hold) => this.#holdLine(sale, hold, buyer.time, text)),
               ...orders.map((order) => this.#orderLine(sale, order))];
      if (Math.max(buyer.orders.length, buyer.holds.length) > kMostShown) lines.push(note(`Only the newest ${kMostShown} are shown.`));
      if (lines.length === 0) lines.push(note('This event has no such order, and nothing for such a customer.'));
    } catch (error) {
      lines = [note(error.message, 'bad')];
    }
    if (turn === this.#searches) $('found').replaceChildren(...lines);
  }

  #orderLine(sale, order) {
    const refunded = namesOf(order.refunded);
    return element('li', '',
                   element('b', '', [order.order, order.reference, money(order.total, sale.decimals)].filter(Boolean).join(' · ')),
                   element('time', '', new Date(order.purchased_at).toLocaleString('en-GB')),
                   element('p', '', namesOf(order)),
                   order.passed ? element('p', 'bad', `Passed on: ${namesOf(order.passed)}`) : '',
                   refunded && element('p', 'bad', `Refunded ${money(order.refunded.total, sale.decimals)}: ${refunded}`));
  }

  #holdLine(sale, hold, time, customer) {
    const open = () => {
      if (sale.busy) return sale.say('Buy or release the held places first.', 'bad');
      sale.adopt(hold, time, {customer, takenOver: true, message: ''});
      sale.checkHold();
    };
    return element('li', '', element('b', '', `Held · ${money(hold.total, sale.decimals)}`),
                   button(open, 'Put in basket'), element('p', '', namesOf(hold)));
  }
}
