// Picking, holding and buying.
import {$, element, money, post, randomId} from './api.js';

export const seatName = ({section, row, seat}) => `${section}, row ${row}, seat ${seat}`;

export class Basket {
  #buyer = randomId();
  #picked = new Map();  // By seat number.
  #hold = null;
  #deadline = 0;        // By this browser's clock, which may differ from the cluster's.

  constructor(map) {
    this.map = map;
    $('hold').onclick = () => this.#holdPicked();
    $('hold-best').onclick = () => this.#holdBest();
    $('buy').onclick = () => this.#settle('purchase');
    $('release').onclick = () => this.#settle('release');
    setInterval(() => this.#tick(), 500);
  }

  open(path, manifest) {
    this.path = path;
    this.prices = new Map(manifest.tiers.map((tier) => [tier.name, tier.price]));
    const area = (text, value) => new Option(text, JSON.stringify(value));
    $('area').replaceChildren(area('Any section', {}),
                              ...manifest.sections.map(({name}) => area(name, {section: name})),
                              ...manifest.pools.map(({name}) => area(`${name} (standing)`, {pool: name})));
    this.#clear('');
  }

  toggle(seat) {
    if (this.#hold) return;
    if (!this.#picked.delete(seat.number) && this.map.states[seat.number] === 'f') {
      this.#picked.set(seat.number, {...seat, price: this.prices.get(seat.tier)});
    }
    this.#show('');
  }

  #holdPicked() {
    this.#take({seats: [...this.#picked.values()].map(({section, row, seat}) => ({section, row, seat}))});
  }

  #holdBest() {
    const wanted = {...JSON.parse($('area').value), count: Number($('party').value)};
    this.#take('pool' in wanted ? {standing: wanted} : {best: wanted});
  }

  #take(wanted) {
    this.#call('holds', {buyer: this.#buyer, ...wanted}, (hold) => {
      this.#hold = hold;
      this.#deadline = Date.now() + Date.parse(hold.expires_at) - Date.parse(hold.time);
      this.#picked = new Map(hold.seats.map((seat) => [this.map.numberOf(seat), seat]));
      this.#show('');
    });
  }

  #settle(action) {
    this.#call(`holds/${this.#hold.hold}/${action}`, {}, ({order, total}) => {
      this.#clear(order ? `Bought: order ${order}, ${money(total)}` : 'Released', 'good');
    });
  }

  async #call(suffix, body, then) {
    const path = this.path;
    const buttons = ['hold', 'hold-best', 'buy', 'release'].map($);
    for (const button of buttons) button.disabled = true;
    try {
      const answer = await post(`${path}/${suffix}`, body);
      if (path === this.path) then(answer);
    } catch (error) {
      if (path === this.path) this.#refused(error);
    }
    for (const button of buttons) button.disabled = false;
  }

  #refused({body, message}) {
    if (body?.status === 410) return this.#clear(message, 'bad');
    for (const seat of body?.seats ?? []) this.#picked.delete(this.map.numberOf(seat));
    this.#show(body?.outcome === 'not_done' ? message : `Outcome unknown: ${message}`, 'bad');
  }

  #clear(message, tone) {
    this.#hold = null;
    this.#picked.clear();
    this.#show(message, tone);
  }

  #show(message, tone = '') {
    const lines = [...this.#picked.values()].map((seat) => [seatName(seat), seat.price]);
    const standing = this.#hold?.standing;
    if (standing) lines.push([`${standing.count} × ${standing.pool}`, standing.count * standing.price]);
    $('basket').replaceChildren(
        ...lines.map(([name, price]) => element('li', '', element('span', '', name), money(price))));
    $('total').textContent = money(lines.reduce((sum, [, price]) => sum + price, 0));
    $('sum').hidden = $('hold').hidden = lines.length === 0;
    $('hint').hidden = lines.length > 0;
    $('choose').hidden = this.#hold !== null;
    $('checkout').hidden = this.#hold === null;
    $('message').textContent = message;
    $('message').className = tone;
    this.map.mine = new Set(this.#picked.keys());
    this.map.redraw();
    this.#tick();
  }

  #tick() {
    const left = Math.ceil((this.#deadline - Date.now()) / 1000);
    if (this.#hold && left <= 0) return this.#clear('The hold has expired', 'bad');
    const clock = `${Math.floor(left / 60)}:${String(left % 60).padStart(2, '0')}`;
    $('countdown').textContent = this.#hold ? `held for ${clock}` : '';
  }
}
