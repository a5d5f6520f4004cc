// A figure's present value over a plot of its last two minutes.
import {count, element} from './view.js';

const kSpanMs = 120_000;
// Readings further apart are not joined: the tab was out of sight, or the gateway was silent.
const kLongestStepMs = 4000;

const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
export const millis = (ms) => ms < 9.95 ? ms.toFixed(1) : count(ms);

function shape(tag, attributes) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}

// The least of 1, 2, 5, 10 and so on that is not below `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 5, 10].find((step) => power * step >= value);
}

export class Plot {
  #readings = [];
  #top = element('small', 'top');
  #lines;
  #text;

  // `lines` gives a label for each figure that it plots. `text` writes a figure's value.
  constructor(title, lines, text = count) {
    this.#text = text;
    const drawing = shape('svg', {viewBox: '0 0 1000 100', preserveAspectRatio: 'none', role: 'img', 'aria-label': title});
    this.#lines = Object.entries(lines).map(([figure, label]) => ({
      figure, label, value: element('b', '', '–'),
      area: drawing.appendChild(shape('path', {class: `area ${figure}`})),
      line: drawing.appendChild(shape('path', {class: `line ${figure}`})),
    }));
    const values = this.#lines.map(({figure, label, value}) => element('span', figure, value, element('small', '', ` ${label}`)));
    this.element = element('figure', 'plot', element('figcaption', '', title), element('p', '', ...values),
                           element('div', '', drawing, this.#top));
  }

  add(time, figures) {
    this.#readings = this.#readings.filter((old) => old.time > time - kSpanMs && old.time < time);
    this.#readings.push({time, ...Object.fromEntries(this.#lines.map(({figure}) => [figure, figures[figure]]))});
    const top = roundUp(Math.max(1, ...this.#readings.flatMap((reading) => this.#lines.map(({figure}) => reading[figure] ?? 0))));
    this.#top.textContent = compact.format(top);
    for (const {figure, value, area, line} of this.#lines) {
      value.textContent = figures[figure] === null ? '–' : this.#text(figures[figure]);
      const runs = this.#runsOf(figure).map((run) => run.map((reading) =>
        [1000 * (1 - (time - reading.time) / kSpanMs), 100 * (1 - reading[figure] / top)].map((at) => at.toFixed(1))));
      // The first point comes twice, so that a lone reading shows as a dot.
      line.setAttribute('d', runs.map((run) => `M${run[0]} L${run.join(' ')}`).join(' '));
      area.setAttribute('d', runs.map((run) => `M${run[0][0]},100 L${run.join(' ')} V100 Z`).join(' '));
    }
  }

  #runsOf(figure) {
    const runs = [[]];
    for (const reading of this.#readings) {
      if (reading[figure] === null || reading.time - runs.at(-1).at(-1)?.time > kLongestStepMs) runs.push([]);
      if (reading[figure] !== null) runs.at(-1).push(reading);
    }
    return runs.filter((run) => run.length > 0);
  }
}
