// Shows the chosen event's sale, and takes the clerk's steps in it.
import {$, element, money, placesOf, setOptions, totalOf} from './view.js';

const kTickMs = 500;
const kLinesInSight = 6;
const kMostSeated = 62;
const kMostStanding = 256;

export class Basket {
  sale = null;
  loaded = false;  // Until its event has loaded, a sale is only shown.

  #stepTaken = false;

  constructor(map) {
    this.map = map;
    const steps = {
      'hold': () => this.sale.take({seats: this.sale.state.picked.map(({section, row, seat}) => ({section, row, seat}))}),
      'hold-best': () => this.#holdBest(),
      'buy': () => this.sale.buy(),
      'release': () => this.sale.release(),
    };
    // No button ever takes another's place, and a double click is one click.
    for (const [id, step] of Object.entries(steps)) $(id).onclick = ({detail}) => void (detail > 1 || step());
    for (const id of ['customer', 'reference', 'area']) {
      $(id).oninput = $(id).onchange = () => this.sale?.update({[id]: $(id).value});
    }
    setInterval(() => this.#tick(), kTickMs);
    this.show();
  }

  open(sale, manifest, loaded) {
    this.sale = sale;
    this.loaded = loaded;
    const area = (text, value) => new Option(text, JSON.stringify(value));
    const sections = new Set(manifest.sections.map(({name}) => name));
    const areas = [area('Any section', {}), ...[...sections].map((name) => area(name, {section: name})),
                   ...manifest.pools.map(({name}) => area(`${name} (standing)`, {pool: name}))];
    setOptions($('area'), areas);
    if (loaded) sale.checkOrder();
    this.followMap();
    this.show();
  }

  // Picked seats are nobody's yet, so they go by what the map says now.
  followMap() {
    if (this.loaded) this.sale.repick((seat) => this.map.isFree(seat) ? this.map.priced(seat) : null);
  }

  // Whether the seat is picked and not yet held.
  has(seat) {
    const {hold, picked} = this.sale.state;
    return !hold && picked.some(({number}) => number === seat.number);
  }

  toggle(seat) {
    this.sale.toggle(this.map.priced(seat), this.map.isFree(seat));
  }

  show() {
    const sale = this.sale;
    const {picked = [], hold = null, pending = null, customer = '', reference = '', area = '{}', message = '', tone = ''} =
        sale?.state ?? {};
    const places = placesOf(hold ?? {seats: picked});
    const amount = (minor) => sale ? money(minor, sale.decimals) : '';
    $('basket').replaceChildren(
        ...places.map(({name, price}) => element('li', '', element('span', '', name), amount(price))));
    $('total').textContent = amount(totalOf(hold ?? {seats: picked}));
    $('lines').textContent = places.length > kLinesInSight ? ` of ${places.length} lines` : '';
    $('hint').hidden = places.length > 0;
    for (const [id, value] of Object.entries({customer, reference, area})) {
      if ($(id).value !== value) $(id).value = value;
    }
    for (const id of ['customer', 'party', 'area', 'hold-best']) $(id).disabled = !this.loaded || sale.archived || sale.busy;
    for (const id of ['reference', 'buy', 'release']) $(id).disabled = !this.loaded || !hold || pending !== null;
    $('hold').disabled = !this.loaded || picked.length === 0 || sale.busy;
    // A disabled button drops the keyboard. It goes to a field, where a key held down does no harm.
    if (this.#stepTaken && !pending && document.activeElement.matches('body, :disabled')) {
      $(hold ? 'reference' : 'customer').focus({preventScroll: true});
    }
    this.#stepTaken = pending !== null;
    $('message').textContent = message;
    $('message').className = tone;
    this.map.mine = new Set((hold?.seats ?? picked).map((seat) => this.map.numberOf(seat)));
    this.map.redraw();
    this.#showCountdown();
  }

  #holdBest() {
    const wanted = {...JSON.parse($('area').value || '{}'), count: Number($('party').value)};
    $('party').max = 'pool' in wanted ? kMostStanding : kMostSeated;
    if (!$('party').reportValidity()) return;
    this.sale.take('pool' in wanted ? {standing: wanted} : {best: wanted});
  }

  #tick() {
    this.#showCountdown();
    this.followMap();
    if (!document.hidden) this.sale?.checkHold();
  }

  #showCountdown() {
    const {hold = null, pending = null, deadline = 0, heard = Date.now()} = this.sale?.state ?? {};
    const {unheard = false, inOutage = false} = this.sale ?? {};
    const left = Math.max(0, Math.ceil((deadline - (inOutage ? heard : Date.now())) / 1000));
    const clock = `${Math.floor(left / 60)}:${String(left % 60).padStart(2, '0')}`;
    const inDoubt = left > 0 ? `held for at least ${clock}` : 'the hold may have expired';
    const held = inOutage ? `held for ${clock} at last look` : unheard ? inDoubt : `held for ${clock}`;
    $('countdown').textContent = pending ? 'waiting for the answer' : hold ? held : '';
  }
}
