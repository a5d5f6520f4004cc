// Brings a seat map up to date with the changes after its cursor.
import type {Change, Counts, Decimal, EventId, Manifest, NamedCounts, Revision} from './api';

/** An event's places at one cursor, as the general sale sees them. */
export interface LiveMap {
  event: EventId;
  cursor: Decimal;
  revision: Revision;
  manifest: Manifest;
  /** One letter a seat, in the manifest's order: free, held, sold or blocked. */
  states: string;
  pools: NamedCounts;
}

/** The states that a change's places leave and enter, or null if it moves none. */
const MOVES: Record<string, [keyof Counts, keyof Counts] | null | undefined> = {
  held: ['free', 'held'], released: ['held', 'free'], expired: ['held', 'free'],
  sold: ['held', 'sold'], refunded: ['sold', 'free'],
  blocked: ['free', 'blocked'], unblocked: ['blocked', 'free'],
  extended: null, paused: null, resumed: null, rewound: null, returned: null, erased: null,
};

/** Returns nothing if the map must be read again, as after `amended` or a kind from a later release. */
export function advance(map: LiveMap, changes: Change[]): LiveMap | undefined {
  const states = new TextEncoder().encode(map.states);
  const pools = map.pools.map((pool) => ({...pool}));
  for (const {kind, runs, standing} of changes) {
    const move = MOVES[kind];
    if (move === undefined) return undefined;
    if (move === null) continue;
    const [from, to] = move;
    for (const {first, count} of runs) states.fill(to.charCodeAt(0), first, first + count);
    if (standing === undefined) continue;
    const pool = pools.find(({name}) => name === standing.pool)!;
    pool[from] -= standing.count;
    pool[to] += standing.count;
  }
  return {...map, cursor: changes.at(-1)!.cursor, states: new TextDecoder().decode(states), pools};
}
