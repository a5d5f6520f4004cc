// What the page's parts share for showing things.

/** @type {(id: string) => any} */
export const $ = (id) => document.getElementById(id);
export const count = (number) => Math.round(number).toLocaleString('en');
export const seatName = ({section, row, seat}) => `${section}, row ${row}, seat ${seat}`;

// Prices are in minor units, and a manifest names no currency.
export const money = (minor, decimals) => decimals === null ? `${minor.toLocaleString('en')} minor units` :
  (minor / 10 ** decimals).toLocaleString('en', {minimumFractionDigits: decimals, maximumFractionDigits: decimals});

// Strings become text nodes, so a label is never read as markup.
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

export function button(onClick, ...children) {
  return Object.assign(element('button', '', ...children), {type: 'button', onclick: onClick});
}

// Leaves alone a menu that has these options already, since it may be open.
export function setOptions(menu, options) {
  const textOf = (list) => JSON.stringify([...list].map(({text, value}) => [text, value]));
  if (textOf(menu.options) !== textOf(options)) menu.replaceChildren(...options);
}

// The name and the price of each seat, and of the standing places, of a hold or an order.
export function placesOf({seats, standing = null}) {
  const places = seats.map((seat) => ({name: seatName(seat), price: seat.price}));
  if (standing) places.push({name: `${standing.count} × ${standing.pool}`, price: standing.count * standing.price});
  return places;
}

export const namesOf = (places) => placesOf(places).map(({name}) => name).join('; ');
export const totalOf = (places) => placesOf(places).reduce((sum, {price}) => sum + price, 0);
