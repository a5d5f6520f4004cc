// Follows an event's changes or offers from gateway to gateway, without a gap or a repeat.
import type {Change, Offer} from './api';
import {isPassing, pauseMs} from './call';
import type {Engine} from './engine';
import {NotDone, Trouble} from './errors';
import {linesOf, problemOf} from './gateways';
import {parse} from './json';
import {makeRequest, Route} from './request';

// A gateway writes to a quiet stream every 5 s, but may wait as long again for a silent group.
const SILENCE_MS = 12_000;

/** What each feed is made of. */
export interface Feeds {
  changes: Change;
  offers: Offer;
}
const NAMES = {changes: 'followChanges', offers: 'followOffers'};

/** Yields the items that have arrived together, until `signal` ends it. */
export async function* pagesOf<F extends keyof Feeds>(engine: Engine, feed: F, event: string, after: unknown,
                                                      signal: AbortSignal): AsyncGenerator<Feeds[F][]> {
  const route: Route = {name: NAMES[feed], method: 'GET', path: ['/v1/events/', `/${feed}/stream`],
    query: ['after'], body: '', parts: [], keyed: false, batched: false};
  let failingSince: number | undefined;
  for (let tries = 1; !signal.aborted; tries++) {
    const {target, home} = makeRequest(route, [event], {after});
    const gateway = engine.gatewayFor(home);
    let problem: Trouble | undefined;
    try {
      const response = await gateway.send({method: 'GET', target, silenceMs: SILENCE_MS, signal});
      if (response.headers['content-type']?.startsWith('text/event-stream')) {
        failingSince = undefined;
        for await (const lines of linesOf(response)) {
          const page = lines.filter((line) => line.startsWith('data:')).map((line) => parse(line.slice(5)));
          if (page.at(-1)?.code) problem = page.pop();
          if (page.length === 0) continue;
          after = page.at(-1).cursor;
          tries = 1;
          yield page;
        }
      } else {
        problem = await problemOf(response);
      }
      problem ??= gateway.fail('the stream has ended');
    } catch (error) {
      if (signal.aborted) return;
      problem = gateway.fail(error);
    }
    failingSince ??= performance.now();
    if (!isPassing(problem) || performance.now() > failingSince + engine.timeoutMs) {
      throw new NotDone(route.name, problem);
    }
    await new Promise((wake) => setTimeout(wake, pauseMs(tries)));
  }
}
