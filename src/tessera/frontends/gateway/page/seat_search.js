// Finds a seat by its name as a clerk types it: "Stalls A 7", "stalls, row A, seat 7" or "A7".
import {$, button, element, seatName} from './view.js';

const kMostShown = 8;
const kFillers = new Set(['section', 'row', 'seat']);
const kStateNames = {f: 'free', h: 'held', s: 'sold', b: 'blocked'};

// Its words and numbers, each with a space after it. Case, accents and leading zeros don't count.
function keyOf(text) {
  const words = text.normalize('NFKD').replace(/\p{M}/gu, '').toLowerCase().match(/\d+|\p{L}+/gu) ?? [];
  return words.filter((word) => !kFillers.has(word)).map((word) => `${word.replace(/^0+(?=\d)/, '')} `).join('');
}

export class SeatSearch {
  #runs = null;  // With their keys. Made at the first search of an event.

  constructor(map, onPick) {
    this.map = map;
    this.onPick = onPick;
    const form = $('seat-search');
    $('seat-text').oninput = () => this.#suggest();
    form.onsubmit = (event) => {
      event.preventDefault();
      const {exact} = this.#suggest();
      if (exact.length === 1) this.#pick(exact[0]);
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

  reset(enabled) {
    this.#runs = null;
    $('seat-text').disabled = !enabled;
    $('seat-text').value = '';
    $('matches').replaceChildren();
  }

  #match(query) {
    this.#runs ??= this.map.runs.map((run) => ({run, row: keyOf(run.label), section: keyOf(run.section.name)}));
    const exact = [];
    const near = [];
    for (const {run, row, section} of this.#runs) {
      const heads = [section + row, row].filter((head) => query.startsWith(head) || head.startsWith(query.trimEnd()));
      if (heads.length === 0 || (near.length >= kMostShown && !heads.some((head) => query.startsWith(head)))) continue;
      run.seats.forEach((label, place) => {
        const keys = heads.map((head) => head + keyOf(label));
        if (keys.includes(query)) exact.push(this.map.seatOf(run, place));
        else if (near.length < kMostShown && keys.some((key) => key.startsWith(query.trimEnd()))) near.push(this.map.seatOf(run, place));
      });
      if (exact.length >= kMostShown) break;
    }
    return {exact, near};
  }

  #suggest() {
    const query = keyOf($('seat-text').value);
    const {exact, near} = query ? this.#match(query) : {exact: [], near: []};
    const lines = [...exact, ...near].slice(0, kMostShown).map((seat) => element('li', '',
        button(() => this.#pick(seat), element('span', '', seatName(seat)), kStateNames[this.map.states[seat.number]] ?? '')));
    if (query && lines.length === 0) lines.push(element('li', 'none', 'No seat has that name.'));
    $('matches').replaceChildren(...lines);
    return {exact};
  }

  #pick(seat) {
    this.map.reveal(seat);
    this.onPick(seat);
    this.#clear();
  }

  #clear() {
    $('seat-text').value = '';
    $('matches').replaceChildren();
    $('seat-text').focus();
  }
}
