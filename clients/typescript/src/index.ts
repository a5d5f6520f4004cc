import {Change, Decimal, Offer, Operations} from './api';
import {Engine} from './engine';
import {NotDone} from './errors';
import {Feeds, pagesOf} from './feed';
import {Gateways} from './gateways';
import {checkTimeout, makeRequest, Route} from './request';
import {advance, LiveMap} from './seat_map';

export * from './api';
export {NotDone, TesseraError, Unknown} from './errors';
export type {Trouble} from './errors';
export {newKey} from './keys';
export type {ReadOptions, WriteOptions} from './request';
export type {LiveMap} from './seat_map';

export interface Options {
  /** URLs. In a list of n lists, the one at index `group % n` serves a group while any of it works. */
  gateways: string | readonly string[] | readonly (readonly string[])[];
  token: string;
  /** For all tries of a call together. The default is 20,000. */
  timeoutMs?: number;
  /** How often a call that was shed is sent again, each time after a second or so. The default is 2. */
  overloadRetries?: number;
  /** The certificates to trust, as PEM, in place of Node's. */
  ca?: string | Uint8Array;
}

export interface FollowOptions {
  /** Ends the loop, even while nothing changes. */
  signal?: AbortSignal;
}

/** Make one for each process, and keep it. A call gives its answer, or fails as `NotDone` or `Unknown`. */
export class Client extends Operations {
  readonly #engine: Engine;
  readonly #feeds = new Set<AbortController>();

  constructor({gateways, token, timeoutMs = 20_000, overloadRetries = 2, ca}: Options) {
    super();
    this.#engine = new Engine(new Gateways(gateways, token, ca), checkTimeout(timeoutMs), overloadRetries);
  }

  protected call<T>(route: Route, places: unknown[], fields?: object): Promise<T> {
    return new Promise((resolve, reject) =>
      this.#engine.submit(makeRequest(route, places, fields), resolve, reject));
  }

  /** Each change after the cursor `after`, or else from the loop's start, once and in order. */
  async* followChanges(event: string, {after, signal}: FollowOptions & {after?: Decimal | bigint | number} = {}):
      AsyncGenerator<Change, void, undefined> {
    if (after === undefined) ({event = event, cursor: after} = await this.getSeatMap(event));
    for await (const page of this.#pages('changes', event, after, signal)) yield* page;
  }

  /** Each offer of the waiting list after the cursor `after`, or else from its first, once and in order. */
  async* followOffers(event: string, {after, signal}: FollowOptions & {after?: Decimal | bigint | number} = {}):
      AsyncGenerator<Offer, void, undefined> {
    // By its ID, since a cursor must not follow the name to another event.
    if (after === undefined) ({event = event} = await this.getWaitingList(event));
    for await (const page of this.#pages('offers', event, after ?? 0, signal)) yield* page;
  }

  /** The event's map as it is now, and a new one whenever changes have arrived. */
  async* followSeatMap(event: string, {signal}: FollowOptions = {}): AsyncGenerator<LiveMap, void> {
    let map: LiveMap | undefined;
    while (map === undefined) {
      map = await this.#readMap(event);
      event = map.event;
      yield map;
      try {
        for await (const page of this.#pages('changes', event, map.cursor, signal)) {
          map = advance(map, page);
          if (map === undefined) break;
          yield map;
        }
      } catch (error) {
        if (!(error instanceof NotDone && error.code === 'cursor_too_old')) throw error;
        map = undefined;
      }
    }
  }

  /** Ends the feeds, refuses new calls, and waits for the open ones. An idle client keeps no process alive. */
  close(): Promise<void> {
    for (const feed of this.#feeds) feed.abort();
    return this.#engine.close();
  }

  async #readMap(name: string): Promise<LiveMap> {
    for (;;) {
      const {event = name, manifest, revision} = await this.getManifest(name);
      const {cursor, states, pools, revision: now} = await this.getSeatMap(event);
      if (now === revision) return {event, cursor, revision, manifest, states, pools};
    }
  }

  async* #pages<F extends keyof Feeds>(kind: F, event: string, after: unknown, signal?: AbortSignal): AsyncGenerator<Feeds[F][]> {
    if (signal?.aborted || this.#engine.closing) return;
    const feed = new AbortController();
    const end = () => feed.abort();
    signal?.addEventListener('abort', end);
    this.#feeds.add(feed);
    try {
      yield* pagesOf(this.#engine, kind, event, after, feed.signal);
    } finally {
      this.#feeds.delete(feed);
      signal?.removeEventListener('abort', end);
    }
  }
}
