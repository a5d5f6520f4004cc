// The menu of events. It needs group 0, which a sale does not, so it may lag while the sale goes on.
import {get} from './api.js';
import {$, setOptions} from './view.js';

export class EventMenu {
  #events = [];
  #names = new Map();  // Also those of series, which the menu leaves out.

  // The ID of the tab's event, or null. Only the clerk changes it, once there is one.
  get chosen() {
    return sessionStorage.getItem('event');
  }

  get first() {
    return this.#events.find(({archived}) => !archived)?.event;
  }

  choose(event) {
    if (event !== this.chosen) sessionStorage.removeItem('event-name');
    sessionStorage.setItem('event', event);
    this.#show();
  }

  nameOf(id) {
    return this.#names.get(id) ?? id;
  }

  // Any event may have been renamed or archived, so this reads them all.
  async read(signal) {
    const events = [];
    for (let page, after = 'evt_0'; (page = await get(`events?after=${after}`, signal)).next; after = page.next) {
      events.push(...page.events);
    }
    this.#names = new Map(events.map(({event, name}) => [event, name]));
    this.#events = events.filter((event) => !event.is_series);  // Its dates have the seats.
    this.#show();
  }

  #show() {
    const chosen = this.chosen;
    const shown = this.#events.filter(({event, archived}) => !archived || event === chosen);
    const listed = shown.find(({event}) => event === chosen);
    if (listed) sessionStorage.setItem('event-name', listed.name);
    else if (chosen) shown.push({event: chosen, name: sessionStorage.getItem('event-name') ?? chosen});
    const menu = $('events');
    setOptions(menu, shown.map(({event, name, archived}) => new Option(archived ? `${name} (archived)` : name, event)));
    if (menu.value !== chosen) menu.value = chosen;
    menu.hidden = shown.length === 0;
  }
}
