// Draws up to 250,000 seats on a canvas. A manifest has no geometry, so sections go on shelves.

const kSectionGap = 3;  // All lengths are in seats.
const kTitleHeight = 1.8;
const kMaxScale = 44;   // Pixels for each seat.
const kDragPixels = 5;
const kReadableScale = 26;  // Seats show their labels from 24.
const kTitlePixels = 16;

// Runs with the same label are one row, with an aisle between them.
function layOutSection(section, first) {
  const rows = [];
  for (const run of section.rows) {
    if (rows.at(-1)?.label !== run.label) rows.push({label: run.label, runs: [], width: -1});
    const row = rows.at(-1);
    row.runs.push({...run, first, x: row.width + 1});
    row.width += run.seats.length + 1;
    first += run.seats.length;
  }
  const width = rows.reduce((most, row) => Math.max(most, row.width), 6);
  return {name: section.name, rows, width, height: rows.length + kTitleHeight, end: first};
}

// Places the sections on shelves of at most `limit`, and returns the size of the whole.
function shelve(sections, limit) {
  const shelves = [];
  for (const section of sections) {
    if (!shelves.length || shelves.at(-1).width + kSectionGap + section.width > limit) {
      shelves.push({sections: [], width: -kSectionGap, height: 0});
    }
    const shelf = shelves.at(-1);
    section.x = shelf.width + kSectionGap;
    shelf.sections.push(section);
    shelf.width = section.x + section.width;
    shelf.height = Math.max(shelf.height, section.height);
  }
  const width = Math.max(1, ...shelves.map((shelf) => shelf.width));
  let height = 0;
  for (const shelf of shelves) {
    for (const section of shelf.sections) {
      section.x += (width - shelf.width) / 2;
      section.y = height;
    }
    height += shelf.height + kSectionGap / 2;
  }
  return {width, height};
}

export class SeatMap {
  states = [];       // One letter for each seat, as the API gives them.
  mine = new Set();  // Seat numbers.
  runs = [];         // Every unbroken run, in the manifest's order.
  #prices = new Map();
  #sections = [];
  #view = {x: 0, y: 0, scale: 1, least: 1};
  #drawAsked = false;
  #moved = false;    // By the clerk, since it was last fitted.
  #pointedAt = false;
  #grown = false;    // Since it was last fitted.

  constructor(canvas, {onPick, onHover}) {
    this.canvas = canvas;
    const style = getComputedStyle(canvas);
    const colour = (name) => style.getPropertyValue(`--${name}`);
    this.colours = {f: colour('free'), h: colour('held'), s: colour('sold'), b: colour('blocked'),
                    mine: colour('mine'), text: colour('dim'), ink: colour('page'), well: colour('well')};
    new ResizeObserver(() => this.fit()).observe(canvas);
    this.#listen(onPick, onHover);
  }

  show(manifest) {
    this.#take(manifest);
    this.states = [];
    this.mine.clear();
    this.fit();
  }

  // Takes a later manifest of the same event. No seat moves under the pointer, or in a view that the
  // clerk has chosen, so added seats lie below the others until the map is next fitted.
  amend(manifest) {
    const before = this.#sections;
    this.#take(manifest);
    let y = before.reduce((most, section) => Math.max(most, section.y + section.height + kSectionGap / 2), 0);
    this.#sections.forEach((section, place) => {
      Object.assign(section, {x: before[place]?.x ?? 0, y: before[place]?.y ?? y});
      if (place >= before.length) y += section.height + kSectionGap / 2;
    });
    this.#grown ||= this.#sections.length > before.length;
    this.#fitAddedSeats();
    this.redraw();
  }

  #fitAddedSeats() {
    if (this.#grown && !this.#moved && !this.#pointedAt) this.fit();
  }

  #take(manifest) {
    let seats = 0;
    this.#sections = manifest.sections.map((section) => {
      const laid = layOutSection(section, seats);
      seats = laid.end;
      return laid;
    });
    this.runs = this.#sections.flatMap((section) => section.rows.flatMap((row, place) =>
      row.runs.map((run) => ({...run, section, left: (section.width - row.width) / 2 + run.x, top: kTitleHeight + place}))));
    this.#prices = new Map(manifest.tiers.map((tier) => [tier.name, tier.price]));
  }

  fit() {
    this.#moved = this.#grown = false;
    const {clientWidth, clientHeight} = this.canvas;
    this.canvas.width = clientWidth * devicePixelRatio;
    this.canvas.height = clientHeight * devicePixelRatio;
    const scaleAt = (limit) => {
      const {width, height} = shelve(this.#sections, limit);
      return Math.min(0.97 * clientWidth / (width + 3), 0.95 * clientHeight / (height + 1), kMaxScale * 0.7);
    };
    const limits = Array.from({length: 70}, (_, step) => 8 * 1.1 ** step);
    const best = limits.reduce((one, other) => scaleAt(other) > scaleAt(one) ? other : one);
    const scale = scaleAt(best);
    const {width, height} = shelve(this.#sections, best);
    this.#view = {scale, least: scale, x: (clientWidth - width * scale) / 2, y: (clientHeight - height * scale) / 2};
    this.redraw();
  }

  zoom(factor, x = this.canvas.clientWidth / 2, y = this.canvas.clientHeight / 2) {
    const view = this.#view;
    const scale = Math.min(kMaxScale, Math.max(view.least, view.scale * factor));
    view.x = x - (x - view.x) * scale / view.scale;
    view.y = y - (y - view.y) * scale / view.scale;
    view.scale = scale;
    this.#moved = true;
    this.redraw();
  }

  // Brings the seat to the middle, large enough to read.
  reveal(seat) {
    const run = this.#runOf(seat);
    const view = this.#view;
    if (view.least >= kReadableScale) return;
    this.#moved = true;
    view.scale = Math.max(view.scale, kReadableScale);
    view.x = this.canvas.clientWidth / 2 - (run.section.x + run.left + seat.number - run.first + 0.5) * view.scale;
    view.y = this.canvas.clientHeight / 2 - (run.section.y + run.top + 0.5) * view.scale;
    this.redraw();
  }

  seatOf(run, place) {
    return {number: run.first + place, section: run.section.name, row: run.label, seat: run.seats[place],
            tier: run.tier, price: this.#prices.get(run.tier)};
  }

  // The seat at today's price.
  priced(seat) {
    return {...seat, price: this.#prices.get(seat.tier)};
  }

  isFree(seat) {
    return this.states[seat.number] === 'f';
  }

  numberOf(seat) {
    const run = this.#runOf(seat);
    return run && run.first + run.seats.indexOf(seat.seat);
  }

  #runOf({section, row, seat}) {
    return this.runs.find((run) => run.label === row && run.section.name === section && run.seats.includes(seat));
  }

  redraw() {
    if (this.#drawAsked) return;
    this.#drawAsked = true;
    requestAnimationFrame(() => {
      this.#drawAsked = false;
      this.#draw();
    });
  }

  #seatAt(pixelX, pixelY) {
    const x = (pixelX - this.#view.x) / this.#view.scale;
    const y = (pixelY - this.#view.y) / this.#view.scale;
    for (const run of this.runs) {
      if (Math.floor(y - run.section.y - run.top) !== 0) continue;
      const place = Math.floor(x - run.section.x - run.left);
      if (place >= 0 && place < run.seats.length) return this.seatOf(run, place);
    }
    return null;
  }

  #listen(onPick, onHover) {
    const canvas = this.canvas;
    let press = null;
    canvas.addEventListener('pointerdown', (event) => {
      press = {x: event.offsetX, y: event.offsetY, view: {...this.#view}, dragged: false};
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener('pointermove', ({offsetX, offsetY}) => {
      if (!press) {
        const seat = this.#seatAt(offsetX, offsetY);
        canvas.classList.toggle('on-seat', seat !== null);
        return onHover(seat);
      }
      press.dragged ||= Math.hypot(offsetX - press.x, offsetY - press.y) > kDragPixels;
      if (!press.dragged) return;
      this.#moved = true;
      this.#view.x = press.view.x + offsetX - press.x;
      this.#view.y = press.view.y + offsetY - press.y;
      this.redraw();
    });
    canvas.addEventListener('pointerup', (event) => {
      const seat = press?.dragged === false && this.#seatAt(event.offsetX, event.offsetY);
      press = null;
      if (seat) onPick(seat);
    });
    canvas.addEventListener('pointerenter', () => this.#pointedAt = true);
    canvas.addEventListener('pointerleave', () => {
      this.#pointedAt = false;
      this.#fitAddedSeats();
      onHover(null);
    });
    canvas.addEventListener('wheel', (event) => {
      event.preventDefault();
      this.zoom(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
    });
  }

  #draw() {
    const context = this.canvas.getContext('2d');
    const {x, y, scale} = this.#view;
    const {clientWidth, clientHeight} = this.canvas;
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    context.clearRect(0, 0, clientWidth, clientHeight);
    context.textAlign = 'center';
    context.textBaseline = 'middle';
    for (const section of this.#sections) {
      const left = x + section.x * scale;
      const top = y + section.y * scale;
      if (left > clientWidth || left + section.width * scale < 0) continue;
      section.rows.forEach((row, place) => {
        const rowTop = top + (kTitleHeight + place) * scale;
        if (rowTop + scale < 0 || rowTop > clientHeight) return;
        this.#drawRow(context, row, left + (section.width - row.width) / 2 * scale, rowTop);
      });
    }
    this.#drawTitles(context);
  }

  // Titles keep their size at any scale, and stay in sight while any of their section is. One that
  // would cover another waits for a closer look.
  #drawTitles(context) {
    const {x, y, scale} = this.#view;
    const {clientWidth, clientHeight} = this.canvas;
    context.font = `600 ${scale >= 8 ? 14 : 11}px system-ui, sans-serif`;
    const drawn = [];
    for (const section of this.#sections) {
      const left = Math.max(0, x + section.x * scale);
      const right = Math.min(clientWidth, x + (section.x + section.width) * scale);
      const top = y + section.y * scale;
      if (left >= right || top > clientHeight || top + section.height * scale < kTitlePixels) continue;
      const natural = context.measureText(section.name).width;
      const width = Math.min(natural, Math.max(right - left, 0.7 * natural));
      // Without room above its rows, it would seem to belong to the section there as much.
      const line = scale * kTitleHeight < kTitlePixels / 2 ? (section.height + kTitleHeight) / 2 : kTitleHeight / 2;
      const box = {x: (left + right) / 2, y: Math.max(kTitlePixels / 2, top + scale * line), width};
      const covers = (other) => Math.abs(other.y - box.y) < kTitlePixels && Math.abs(other.x - box.x) < (other.width + width) / 2;
      if (drawn.some(covers)) continue;
      drawn.push(box);
      context.fillStyle = this.colours.well;
      context.fillRect(box.x - width / 2 - 2, box.y - kTitlePixels / 2, width + 4, kTitlePixels);
      context.fillStyle = this.colours.text;
      context.fillText(section.name, box.x, box.y, width);
    }
  }

  #colourOf(seat) {
    return this.colours[this.mine.has(seat) ? 'mine' : this.states[seat]];
  }

  #drawRow(context, row, left, top) {
    const scale = this.#view.scale;
    if (scale >= 12) {
      context.font = `${Math.min(12, scale * 0.62)}px system-ui, sans-serif`;
      context.fillStyle = this.colours.text;
      context.fillText(row.label, left - scale * 0.7, top + scale / 2, scale * 1.2);
    }
    for (const run of row.runs) {
      for (let place = 0; place < run.seats.length; place++) {
        const x = left + (run.x + place) * scale;
        const colour = this.#colourOf(run.first + place);
        context.fillStyle = colour;
        if (scale >= 5) {
          this.#drawSeat(context, x, top, run.seats[place]);
          continue;
        }
        // Too small to tell apart, so equal neighbours are one stroke.
        const start = place;
        while (place + 1 < run.seats.length && this.#colourOf(run.first + place + 1) === colour) place++;
        context.fillRect(x, Math.floor(top), (place - start + 1) * scale, Math.ceil(scale));
      }
    }
  }

  #drawSeat(context, x, y, label) {
    const scale = this.#view.scale;
    context.beginPath();
    context.roundRect(x + scale * 0.1, y + scale * 0.1, scale * 0.8, scale * 0.8, scale * 0.22);
    context.fill();
    if (scale < 24) return;
    context.fillStyle = this.colours.ink;
    context.fillText(label, x + scale / 2, y + scale / 2, scale * 0.7);
  }
}
