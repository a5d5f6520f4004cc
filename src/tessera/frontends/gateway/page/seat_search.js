// Finds a seat by its name as a clerk types it: "Stalls A 7", "stalls, row A, seat 7" or "A7".
import {$, button, element, seatName} from './view.js';

const kMostShown = 8;
const kFillers = new Set(['section', 'row', 'seat']);
const kStateNames = {f: 'free', h: 'held', s: 'sold', b: 'blocked'};

// Unicode keeps each script's digits together, from 0 to 9. Some scripts' follow each other.
function valueOf(digit) {
  let below = 0;
  while (/\p{Nd}/u.test(String.fromCodePoint(digit.codePointAt(0) - below - 1))) below++;
  return below % 10;
}

// Its words and numbers, each with a space after it. Case, accents, leading zeros and the script of
// the digits don't count.
function keyOf(text) {
  const plain = text.normalize('NFKD').replace(/\p{M}/gu, '').replace(/\p{Nd}/gu, valueOf);
  const words = plain.toLowerCase().match(/\d+|\p{L}+/gu) ?? [];
  return words.filter((word) => !kFillers.has(word)).map((word) => `${word.replace(/^0+(?=\d)/, '')} `).join('');
}

export class SeatSearch {
  #keys = new Map();  // By label. A venue has few different ones.

  constructor(map, basket) {
    this.map = map;
    this.basket = basket;
    const form = $('seat-search');
    $('seat-text').oninput = () => this.#suggest();
    form.onsubmit = (event) => {
      event.preventDefault();
      const {exact} = this.#suggest();
      if (exact.length === 1) this.#choose(exact[0], true);
      else form.querySelector('button')?.focus();
    };
    form.onkeydown = (event) => {
      if (event.key === 'Escape') return this.#clear();
      const step = {ArrowDown: 1, ArrowUp: -1}[event.key];
      if (!step) return;
      event.preventDefault();
      const stops = [...form.elements];
      stops[stops.indexOf(event.target) + step]?.focus();
    };
  }

  reset() {
    this.#keys.clear();
    $('seat-text').value = '';
    $('matches').replaceChildren();
  }

  #keyOf(label) {
    if (!this.#keys.has(label)) this.#keys.set(label, keyOf(label));
    return this.#keys.get(label);
  }

  // A name may leave out the row of a seat whose own label's key passes `standsAlone`.
  #match(query, standsAlone) {
    const exact = [];
    const near = [];
    const start = query.trimEnd();
    const fits = (head) => query.startsWith(head) || (near.length < kMostShown && head.startsWith(start));
    for (const run of this.map.runs) {
      const [section, row] = [this.#keyOf(run.section.name), this.#keyOf(run.label)];
      const withRow = [section + row, row].filter(fits);
      const all = [...withRow, ...[section, ''].filter(fits)];
      run.seats.forEach((label, place) => {
        const own = this.#keyOf(label);
        const keys = (standsAlone(own) ? all : withRow).map((head) => head + own);
        if (keys.includes(query)) exact.push(this.map.seatOf(run, place));
        else if (near.length < kMostShown && keys.some((key) => key.startsWith(start))) near.push(this.map.seatOf(run, place));
      });
      if (exact.length >= kMostShown) break;
    }
    return {exact, near};
  }

  #suggest() {
    const query = keyOf($('seat-text').value);
    // A bare number is more likely a row than a seat, so it is tried as a seat last.
    let {exact, near} = query ? this.#match(query, (key) => !/^\d+ $/.test(key)) : {exact: [], near: []};
    if (query && exact.length + near.length === 0) ({exact, near} = this.#match(query, () => true));
    const lines = [...exact, ...near].slice(0, kMostShown).map((seat) => {
      const picked = this.basket.has(seat);
      const note = picked ? 'remove from basket' : kStateNames[this.map.states[seat.number]] ?? '';
      return element('li', '', button(() => this.#choose(seat, !picked), element('span', '', seatName(seat)), note));
    });
    if (query && lines.length === 0) lines.push(element('li', 'none', 'No seat has that name.'));
    $('matches').replaceChildren(...lines);
    return {exact};
  }

  // Leaves the seat in the basket, or out of it, wherever it was.
  #choose(seat, wanted) {
    this.map.reveal(seat);
    if (this.basket.has(seat) !== wanted) this.basket.toggle(seat);
    this.#clear();
  }

  #clear() {
    $('seat-text').value = '';
    $('matches').replaceChildren();
    $('seat-text').focus();
  }
}
