// Written by clients/generate from openapi.yaml. Change that file, and run it again.
import type {ReadOptions, Route, WriteOptions} from './request';

/** Store it as text, since the number of a series or a date passes 2^63 */
export type EventId = string;
/** A number below 2^64 */
export type Decimal = string;
export type Time = string;
export type OrderId = string;
/** In minor units */
export type Money = number;
export interface Seat {
  section: string;
  row: string;
  seat: string;
  tier: string;
  price: Money;
}
export interface ProblemRowsNotListedItem {
  section: string;
  row: string;
  first: string;
  last: string;
  count: number;
}
export interface ProblemErrorsItem {
  line?: number;
  message: string;
}
export interface Problem {
  type: string;
  title: string;
  status: number;
  detail?: string;
  code: "invalid" | "forbidden" | "id_reused" | "unknown_event" | "event_archived" | "name_taken" |
    "event_exists" | "unknown_seat" | "not_open" | "closed" | "paused" | "conflict" | "sold_out" |
    "no_adjacent" | "over_limit" | "unknown_hold" | "expired" | "released" | "already_purchased" |
    "not_in_hold" | "reference_taken" | "unknown_order" | "not_in_order" | "cursor_too_old" |
    "no_seats" | "order_refunded" | "placed_otherwise" | "sale_open" | "holds_live" |
    "orders_unseen" | "unknown_channel" | "mismatch" | "too_many" | "name_reused" | "group_closed" |
    "payloads_unseen" | "not_in_series" | "over_series_limit" | "other_venue" | "dates_live" |
    "other_buyer" | "cancelled" | "unknown_consumer" | "feed_unread" | "no_waiting_list" |
    "not_joined" | "already_joined" | "list_full" | "others_waiting" | "invalid_manifest" |
    "unauthorized" | "no_such_path" | "wrong_method" | "malformed_http" | "head_too_large" |
    "body_too_large" | "too_slow" | "too_many_connections" | "overloaded" | "payload_damaged" |
    "length_required" | "timed_out" | "unreachable" | "internal_error";
  /** After `unknown`, retry with the same key to find out */
  outcome: "not_done" | "unknown";
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  position?: Decimal;
  time?: Time;
  /** For `order_refunded` */
  order?: OrderId;
  /** The date that a package was refused for */
  part?: EventId;
  /** For `conflict`, every named seat that was not available */
  seats?: Array<Seat>;
  /** For `sold_out`, how many of the places asked for are only held. Absent if none */
  may_return?: number;
  /** For `feed_unread` */
  consumer?: string;
  /** For `mismatch`, how many of the event's seats a whole venue lacks */
  seats_not_listed?: number;
  /** The first 1,000 runs of those seats */
  rows_not_listed?: Array<ProblemRowsNotListedItem>;
  pools_not_listed?: Array<string>;
  /** For `invalid_manifest`, and a dry run's `mismatch` */
  errors?: Array<ProblemErrorsItem>;
}
export interface SeatLabelsItem {
  section: string;
  row: string;
  seat: string;
}
export type SeatLabels = Array<SeatLabelsItem>;
export interface Best {
  count: number;
  section?: string;
  tier?: string;
  allow_split?: boolean;
}
export interface StandingCount {
  pool: string;
  count: number;
}
/** For an exchange. This order's places do not count against the buyer's limits */
export interface CreateHoldReplaces {
  order: OrderId;
  /** If it is on another date of the series */
  event?: string;
}
/** Up to 16 KiB of your own text. A purchase's is kept with its order. */
export type Payload = string;
/** The payload as any bytes */
export type PayloadBase64 = string;
export interface Standing {
  pool: string;
  count: number;
  tier: string;
  price: Money;
}
/** It can't be guessed. Whoever has it can buy or release the hold. */
export type HoldId = string;
/** The hold's earliest end. It ends later by any outage of over 5 s, and by any time for which a
 * move or an operator has frozen it. A step of the cluster's clocks by over 5 s takes this time
 * along. */
export type Expiry = string;
export interface Held {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
  hold: HoldId;
  expires_at: Expiry;
}
export interface Wish {
  /** A date's name or ID */
  event: string;
  seats?: SeatLabels;
  best?: Best;
  standing?: StandingCount;
  channel?: string;
}
/** The name that `event` had within the last second. Only reads of one series, hold or order have
 * it, and they may lack it while group 0 is down. */
export type DateName = string;
export interface PartsItem {
  event: EventId;
  name?: DateName;
  order?: OrderId;
  seats?: Array<Seat>;
  standing?: Standing;
  total: Money;
}
/** Of a package. Each has its places while it is held, and then its order in that date */
export type Parts = Array<PartsItem>;
export interface Package {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
  hold: HoldId;
  expires_at: Expiry;
  parts: Parts;
}
export interface GetHoldAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
  hold: HoldId;
  buyer: Decimal;
  expires_at: Expiry;
}
/** Only if some of the order has been refunded since */
export interface PurchasedRefunded {
  places: number;
  amount: Money;
}
export interface Purchased {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  parts?: Parts;
  order: OrderId;
  total: Money;
  /** Only if some of the order has been refunded since */
  refunded?: PurchasedRefunded;
}
export interface ExtendHoldAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  expires_at: Expiry;
}
export interface Answer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
}
/** What an entry of a waiting list asks for */
export interface Wanted {
  best?: Best;
  standing?: StandingCount;
}
export interface EntryAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  buyer: Decimal;
  /** At the time of the read. Only `offered` comes with places, `total` and `expires_at` */
  state: "waiting" | "offered" | "expired" | "released" | "purchased" | "left" | "over_limit";
  /** The buyer joined before the draw */
  in_draw: boolean;
  wanted: Wanted;
  hold?: HoldId;
  seats?: Array<Seat>;
  standing?: Standing;
  total?: Money;
  expires_at?: Expiry;
  /** From 1, while it waits after the draw. It may be a little too high */
  place_in_line?: number;
  /** For `purchased` */
  order?: OrderId;
}
export interface WaitingListAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  /** Buyers who have ever joined */
  entries: number;
  waiting: number;
  /** Ever made */
  offers: number;
  live_offers: number;
  /** 0 is no cap */
  max_offers: number;
  /** The last offer's */
  cursor: Decimal;
  /** The SHA-256 of the secret */
  commitment: string;
  /** It decides the draw. Absent until then */
  secret?: string;
}
/** A hold that the waiting list has made */
export interface Offer {
  buyer: Decimal;
  /** At the time of the read. Only `offered` comes with places, `total` and `expires_at` */
  state: "waiting" | "offered" | "expired" | "released" | "purchased" | "left" | "over_limit";
  /** The buyer joined before the draw */
  in_draw: boolean;
  wanted: Wanted;
  hold: HoldId;
  seats?: Array<Seat>;
  standing?: Standing;
  total?: Money;
  expires_at?: Expiry;
  /** It is also the hold's `hold_number` in the changes */
  cursor: Decimal;
}
export interface ListOffersAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  offers: Array<Offer>;
  next: Decimal;
}
export interface RefundOrderAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  places: number;
  amount: Money;
}
/** Places that the order still has. As in a refund, `standing.count` is a running total: all that
 * the order is to have had refunded for `give_up`, or to have passed on for `pass_on`. */
export interface Tickets {
  seats?: SeatLabels;
  standing?: StandingCount;
}
/** Of an order's tickets. A seat's rises whenever it changes hands */
export type Version = number;
export interface OrderRef {
  event?: EventId;
  name?: DateName;
  order: OrderId;
  version: Version;
}
export interface OrderChanged {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  charged: Money;
  repaid: Money;
  /** To charge. Repay it if it is negative */
  difference: number;
  /** What the hold became */
  taken?: OrderRef;
  /** The new order of `to` */
  passed?: OrderRef;
}
export interface Places {
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
}
export interface OrderAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
  order: OrderId;
  buyer: Decimal;
  reference: string;
  /** All of a reference that is not UTF-8 */
  reference_base64?: string;
  purchased_at: Time;
  refunded: Places;
  parts?: Parts;
  /** The series' order of which it is a part */
  package?: OrderId;
  /** That order's reference, if it has one */
  package_reference?: string;
  version?: Version;
  /** What it has passed on */
  passed?: Places;
  /** Whose tickets it got. It is then no new sale */
  passed_from?: OrderRef;
  /** Whose exchange made it */
  replaces?: OrderRef;
  /** The purchase's payload if it is UTF-8 */
  payload?: string;
  /** Its payload has been erased */
  erased?: boolean;
  payload_base64?: PayloadBase64;
}
export interface Hold {
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
  hold: HoldId;
  buyer: Decimal;
  expires_at: Expiry;
}
export interface GetBuyerAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  /** What counts against the limit per buyer */
  places: number;
  holds: Array<Hold>;
  orders: Array<OrderId>;
}
export type SaleState = "open" | "not_open" | "closed" | "paused" | "cancelled";
/** Rises with each change of the event's manifest */
export type Revision = number;
export interface GetAvailabilityAnswerChannelsItem {
  name: string;
  sale: SaleState;
  free: number;
}
export interface GetAvailabilityAnswerDatesItem {
  free: number;
  held: number;
  sold: number;
  blocked: number;
  event: EventId;
  name?: DateName;
  sale: SaleState;
}
export interface Terms {
  /** 0 is no limit */
  max_per_buyer?: number;
  hold_ms?: number;
  /** The cap on extensions, from a hold's creation. Twice `hold_ms` if absent. */
  max_hold_ms?: number;
  opens_at?: Time;
  closes_at?: Time;
}
export interface Counts {
  free: number;
  held: number;
  sold: number;
  blocked: number;
}
export interface NamedCountsItem {
  free: number;
  held: number;
  sold: number;
  blocked: number;
  name: string;
}
export type NamedCounts = Array<NamedCountsItem>;
export interface GetAvailabilityAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  sale: SaleState;
  revision: Revision;
  channels: Array<GetAvailabilityAnswerChannelsItem>;
  /** A series' live dates, if it has any. Its `total` is their sum. */
  dates?: Array<GetAvailabilityAnswerDatesItem>;
  terms: Terms;
  total: Counts;
  sections: NamedCounts;
  tiers: NamedCounts;
  pools: NamedCounts;
}
export interface Tier {
  name: string;
  price: Money;
}
export interface ManifestSectionsItemRowsItem {
  label: string;
  tier: string;
  seats: Array<string>;
}
export interface ManifestSectionsItem {
  name: string;
  /** Best first. Each is an unbroken run of seats in physical order, so a row that an aisle or a
   * change of tier divides is listed once for each part. */
  rows: Array<ManifestSectionsItemRowsItem>;
}
export interface ManifestPoolsItem {
  name: string;
  tier: string;
  capacity: number;
  /** It is no total, though it has the name and the size of a section */
  more?: boolean;
}
export interface SeatRunsRunsItem {
  first: number;
  count: number;
}
/** Places in the manifest's order, and so in a seat map's `states`, from 0 */
export type SeatRunsRuns = Array<SeatRunsRunsItem>;
export interface ManifestChannelsItem {
  name: string;
  runs?: SeatRunsRuns;
  standing?: Array<StandingCount>;
  opens_at?: Time;
  closes_at?: Time;
}
export interface Manifest {
  tiers: Array<Tier>;
  /** Best first. Added seats come last, in further parts with their sections' names. */
  sections?: Array<ManifestSectionsItem>;
  pools?: Array<ManifestPoolsItem>;
  /** The currency's, which says how to show a price. 0 for yen */
  decimals?: number;
  /** The event was stored without its `decimals`, so 2 is a guess. `amend` states them */
  decimals_assumed?: boolean;
  terms?: Terms;
  channels?: Array<ManifestChannelsItem>;
}
export interface GetManifestAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  revision: Revision;
  manifest: Manifest;
}
export interface GetSeatMapAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  revision: Revision;
  cursor: Decimal;
  /** One letter a seat, in manifest order. Free, held, sold, blocked. */
  states: string;
  pools: NamedCounts;
}
/** It names no buyer and no hold ID */
export interface Change {
  /** Places in the manifest's order, and so in a seat map's `states`, from 0 */
  runs: Array<SeatRunsRunsItem>;
  /** The same seats by label, unless there are more than 256 */
  seats?: Array<Seat>;
  cursor: Decimal;
  kind: "held" | "extended" | "released" | "expired" | "sold" | "refunded" | "blocked" | "unblocked"
    | "paused" | "resumed" | "rewound" | "returned" | "amended" | "erased";
  /** For `amended`. Read the manifest and the map again. */
  revision?: Revision;
  time: Time;
  standing?: Standing;
  /** Ties together the changes of one hold */
  hold_number?: Decimal;
  /** Every live hold's deadline is this much later, after an outage, a move, a freeze or a step of
   * the clocks */
  returned_ms?: number;
  /** The clocks were set back this far, and every live hold's deadline with them */
  rewound_ms?: number;
  order?: OrderId;
  expires_at?: Expiry;
}
export interface ListChangesAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  changes: Array<Change>;
  next: Decimal;
}
export interface GetPublicSeatMapAnswer {
  event: EventId;
  version: string;
  revision: Revision;
  time: string;
  /** As in a seat map. A dot means the same state as in `after`. */
  states: string;
}
export interface Event {
  event: EventId;
  name: string;
  /** Where it is now. It lags a moment behind a move */
  group: number;
  expected_demand: number | bigint;
  archived: boolean;
  is_series?: boolean;
  /** Of which it is a date */
  series?: EventId;
}
export interface ListEventsAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  events: Array<Event>;
  next?: EventId;
}
export interface ChannelSummariesItem {
  name: string;
  seats: number;
  standing: Array<StandingCount>;
  opens_at?: Time;
  closes_at?: Time;
}
export type ChannelSummaries = Array<ChannelSummariesItem>;
export interface DryRunAnswer {
  name: string;
  sections: number;
  seats: number;
  standing: number;
  tiers: Array<Tier>;
  decimals?: number;
  decimals_assumed?: boolean;
  channels?: ChannelSummaries;
  ignored_columns: Array<string>;
  /** Above the header */
  ignored_lines?: Array<number>;
}
export interface CreatedAnswer {
  event: EventId;
  /** Of which it is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  name: string;
  /** Where it is now. It lags a moment behind a move */
  group: number;
  expected_demand: number | bigint;
  archived: boolean;
  is_series?: boolean;
}
/** With `none` an event has no such limit, and a channel has the event's */
export type TimeOrNone = Time | "none";
export interface AmendEventPricesItem {
  tier: string;
  price: Money;
}
export interface Amended {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  revision: Revision;
  added_seats: number;
  added_standing: number;
}
export interface AddedAnswerRowsItem {
  section?: string;
  row?: string;
  first?: string;
  last?: string;
  count?: number;
  tier?: string;
  price?: Money;
}
export interface AddedAnswerPoolsItem {
  name?: string;
  before?: number;
  capacity?: number;
  tier?: string;
  price?: Money;
}
export interface AddedAnswer {
  event?: EventId;
  dry_run: boolean;
  added_seats: number;
  added_standing: number;
  seats_already_there?: number;
  /** With another tier, price or channel. They stay as they are. */
  of_which_listed_otherwise?: number;
  /** With `only_new`. Give it as `confirm`, once you have read the rows. */
  confirmation?: Decimal;
  /** The first 1,000 runs of new seats */
  rows: Array<AddedAnswerRowsItem>;
  pools: Array<AddedAnswerPoolsItem>;
  channels?: ChannelSummaries;
  ignored_columns: Array<string>;
  /** Above the header */
  ignored_lines?: Array<number>;
}
export interface AreasItem {
  section: string;
  row?: string;
}
/** Whole sections or rows */
export type Areas = Array<AreasItem>;
export interface CoveredAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  /** How many it covers */
  places?: number;
  /** How many of those are held or sold */
  taken?: number;
}
export interface ListBlocksAnswerPoolsItem {
  pool: string;
  reason: string;
}
export interface ListBlocksAnswerBlocksItem {
  /** Places in the manifest's order, and so in a seat map's `states`, from 0 */
  runs: Array<SeatRunsRunsItem>;
  /** The same seats by label, unless there are more than 256 */
  seats?: Array<Seat>;
  reason: string;
}
export interface ListBlocksAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  /** All that are blocked, on every page */
  pools: Array<ListBlocksAnswerPoolsItem>;
  blocks: Array<ListBlocksAnswerBlocksItem>;
  next?: Decimal;
}
export interface GetFreezeAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  frozen: boolean;
}
export interface Entry {
  buyer: Decimal;
  /** At the time of the read. Only `offered` comes with places, `total` and `expires_at` */
  state: "waiting" | "offered" | "expired" | "released" | "purchased" | "left" | "over_limit";
  /** The buyer joined before the draw */
  in_draw: boolean;
  wanted: Wanted;
  hold?: HoldId;
  seats?: Array<Seat>;
  standing?: Standing;
  total?: Money;
  expires_at?: Expiry;
  /** From 1, while it waits after the draw. It may be a little too high */
  place_in_line?: number;
  /** For `purchased` */
  order?: OrderId;
}
export interface ExportEntriesAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  entries: Array<Entry>;
  next: Decimal;
}
export interface GetSeatAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  section: string;
  row: string;
  seat: string;
  state: "free" | "held" | "sold" | "blocked";
  buyer?: Decimal;
  hold?: HoldId;
  /** The hold is then the series' */
  in_package?: boolean;
  expires_at?: Expiry;
  order?: OrderId;
  reference?: string;
}
export interface CancelEventAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  places: number;
  amount: Money;
}
/** Stands for the orders as the pages of an export have shown them so far */
export type Seen = string;
/** Its places and total are as sold. Refunds and changes add to `refunded` and `passed`. */
export interface Order {
  seats: Array<Seat>;
  standing?: Standing;
  total: Money;
  order: OrderId;
  buyer: Decimal;
  reference: string;
  /** All of a reference that is not UTF-8 */
  reference_base64?: string;
  purchased_at: Time;
  refunded: Places;
  parts?: Parts;
  /** The series' order of which it is a part */
  package?: OrderId;
  /** That order's reference, if it has one */
  package_reference?: string;
  version?: Version;
  /** What it has passed on */
  passed?: Places;
  /** Whose tickets it got. It is then no new sale */
  passed_from?: OrderRef;
  /** Whose exchange made it */
  replaces?: OrderRef;
  /** The purchase's payload if it is UTF-8 */
  payload?: string;
  /** Its payload has been erased */
  erased?: boolean;
  payload_base64?: PayloadBase64;
}
export interface ExportOrdersAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  seen: Seen;
  orders: Array<Order>;
  next?: OrderId;
}
export interface ListConsumersAnswerConsumersItem {
  name: string;
  /** Those that it has not acknowledged */
  unread_records: number;
  /** The time of the oldest of those */
  oldest_unread?: Time;
}
export interface ListConsumersAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  consumers: Array<ListConsumersAnswerConsumersItem>;
  /** These did not answer, so their records are not counted */
  unread_groups: Array<number>;
}
/** Its `event` and `id` name it for good, and it never changes */
export interface FeedRecord {
  /** Absent for a restore of the cluster, which may have lost whole events */
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  id: Decimal;
  /** In the same event, or 0 */
  previous: Decimal;
  /** A change gives a record for each order that it takes from or makes. `restored` voids the
   * event's records between `previous` and `id`, and has no `time` or `order`. */
  kind: "purchased" | "refunded" | "exchanged" | "taken" | "transferred" | "received" | "restored";
  time?: Time;
  /** As it was just afterwards, without its payload */
  order?: Order;
}
export interface ReadFeedAnswer {
  event?: EventId;
  /** If the event is a date */
  series?: EventId;
  /** The request's place in the log. It orders all the requests of an event. */
  position: Decimal;
  /** The log's time, by which holds expire */
  time: Time;
  records: Array<FeedRecord>;
  /** These gave no page, so their records come later */
  unread_groups: Array<number>;
  receipt: string;
}
export interface GetClusterAnswerGroupsItemHottestItem {
  event: string;
  requests_per_s: number;
  bytes_per_s: number;
  pinned: boolean;
  moving_to?: number;
  /** The length of its waiting list, or of all its dates' lists */
  waiting?: number;
}
export interface ReplicaWaitsItem {
  from_us: number;
  to_us: number;
  calls: number;
}
export interface ReplicaStagesItem {
  stage: string;
  sum_us: number;
}
export interface Replica {
  replica: number;
  address: string;
  role: "leader" | "follower" | "candidate" | "learner" | "down";
  ready?: boolean;
  /** What is wrong with its disk, state, key or clocks */
  problem?: string;
  term?: number;
  applied?: number;
  /** The counters start again when this changes */
  run?: string;
  /** Requests applied */
  requests?: number;
  /** Batches of requests answered */
  replies?: number;
  /** About how many calls the group's clients have shed unsent */
  shed?: number;
  /** A sentence for each thing that is wrong with it */
  warnings?: Array<string>;
  commit?: number;
  synced?: number;
  /** Places in the group's events */
  sold?: number;
  held?: number;
  free?: number;
  /** Its Unix time when it gave these counters */
  clock_ms?: number;
  /** About how long its process has stood still under load. This and the next two need format 6 */
  stopped_us?: number;
  /** The calls that it has answered, by the time from their arrival to their answer */
  waits?: Array<ReplicaWaitsItem>;
  /** Where its batches have waited */
  stages?: Array<ReplicaStagesItem>;
}
export interface GetClusterAnswerGroupsItem {
  group: number;
  leader: number | null;
  /** This and the load come from the leader. A retired group has only this */
  state?: "waiting" | "open" | "draining" | "retiring" | "closed" | "retired";
  events?: number;
  /** Events that are moving to other groups */
  leaving?: number;
  requests_per_s?: number;
  bytes_per_s?: number;
  /** Up to ten events, busiest first */
  hottest?: Array<GetClusterAnswerGroupsItemHottestItem>;
  /** Up to ten events whose holds are frozen */
  frozen?: Array<string>;
  replicas: Array<Replica>;
}
export interface GetClusterAnswer {
  time: Time;
  /** Why the gateway has not taken its cluster file as it now stands */
  warning?: string;
  groups: Array<GetClusterAnswerGroupsItem>;
}
export interface GetHealthAnswer {
  status: "ok";
}
export interface ReadinessUnreachableItem {
  group: number;
  reason: string;
}
export interface Readiness {
  status: "ok" | "degraded";
  /** The groups in which no replica that hears a leader has answered for 4 s */
  unreachable: Array<ReadinessUnreachableItem>;
}

export interface CreateHoldFields extends WriteOptions {
  buyer: Decimal | bigint | number;
  seats?: SeatLabels;
  best?: Best;
  standing?: StandingCount;
  /** All the places come from this channel, within its own window */
  channel?: string;
  /** For an exchange. This order's places do not count against the buyer's limits */
  replaces?: CreateHoldReplaces;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const createHold: Route = {name: "createHold", method: "POST", path: ["/v1/events/", "/holds"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface HoldPackageFields extends WriteOptions {
  buyer: Decimal | bigint | number;
  parts: Array<Wish>;
  /** The best seats that are free on all the dates. The parts then ask for no seats */
  same_seats?: Best;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const holdPackage: Route = {name: "holdPackage", method: "POST", path: ["/v1/events/", "/packages"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface GetHoldFields extends ReadOptions {
}
const getHold: Route = {name: "getHold", method: "GET", path: ["/v1/events/", "/holds/", ""], query:
  [], body: "", parts: [], keyed: false, batched: true};

export interface ExtendHoldFields extends WriteOptions {
  /** From now. The event's `max_hold_ms` caps the deadline. */
  for_ms: number;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const extendHold: Route = {name: "extendHold", method: "POST", path: ["/v1/events/", "/holds/",
  "/extend"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface ReleaseHoldFields extends WriteOptions {
  seats?: SeatLabels;
  standing?: StandingCount;
  payload?: Payload;
  payload_base64?: PayloadBase64;
  /** Every place, instead of named ones */
  all?: boolean;
}
const releaseHold: Route = {name: "releaseHold", method: "POST", path: ["/v1/events/", "/holds/",
  "/release"], query: [], body: "application/json", parts: ["seats", "standing"], keyed: true,
  batched: true};

export interface PurchaseHoldFields extends WriteOptions {
  /** Your own name for the order, unique in the event */
  reference?: string;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const purchaseHold: Route = {name: "purchaseHold", method: "POST", path: ["/v1/events/", "/holds/",
  "/purchase"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface JoinWaitingListFields extends WriteOptions {
  buyer: Decimal | bigint | number;
  best?: Best;
  standing?: StandingCount;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const joinWaitingList: Route = {name: "joinWaitingList", method: "POST", path: ["/v1/events/",
  "/waiting-list"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface GetWaitingListFields extends ReadOptions {
}
const getWaitingList: Route = {name: "getWaitingList", method: "GET", path: ["/v1/events/",
  "/waiting-list"], query: [], body: "", parts: [], keyed: false, batched: true};

export interface GetEntryFields extends ReadOptions {
}
const getEntry: Route = {name: "getEntry", method: "GET", path: ["/v1/events/", "/waiting-list/",
  ""], query: [], body: "", parts: [], keyed: false, batched: true};

export interface LeaveWaitingListFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const leaveWaitingList: Route = {name: "leaveWaitingList", method: "POST", path: ["/v1/events/",
  "/waiting-list/", "/leave"], query: [], body: "application/json", parts: [], keyed: true, batched:
  true};

export interface ListOffersFields extends ReadOptions {
  after?: Decimal | bigint | number;
  limit?: number;
}
const listOffers: Route = {name: "listOffers", method: "GET", path: ["/v1/events/", "/offers"],
  query: ["after", "limit"], body: "", parts: [], keyed: false, batched: false};

export interface RefundOrderFields extends WriteOptions {
  seats?: SeatLabels;
  standing?: StandingCount;
  /** The seats join this channel */
  channel?: string;
  payload?: Payload;
  payload_base64?: PayloadBase64;
  /** Every place, instead of named ones */
  all?: boolean;
}
const refundOrder: Route = {name: "refundOrder", method: "POST", path: ["/v1/events/", "/orders/",
  "/refund"], query: [], body: "application/json", parts: ["seats", "standing"], keyed: true,
  batched: true};

export interface ChangeOrderFields extends WriteOptions {
  give_up?: Tickets;
  /** The seats that are given up join this channel */
  channel?: string;
  hold?: HoldId;
  /** If the hold is on another date of the series */
  hold_event?: string;
  pass_on?: Tickets;
  /** The buyer who gets `pass_on` */
  to?: Decimal | bigint | number;
  reference?: string;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const changeOrder: Route = {name: "changeOrder", method: "POST", path: ["/v1/events/", "/orders/",
  "/change"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface GetOrderFields extends ReadOptions {
}
const getOrder: Route = {name: "getOrder", method: "GET", path: ["/v1/events/", "/orders/", ""],
  query: [], body: "", parts: [], keyed: false, batched: true};

export interface FindOrderFields extends ReadOptions {
}
const findOrder: Route = {name: "findOrder", method: "GET", path: ["/v1/events/", "/references/",
  ""], query: [], body: "", parts: [], keyed: false, batched: true};

export interface FindOrderByQueryFields extends ReadOptions {
  reference: string;
}
const findOrderByQuery: Route = {name: "findOrderByQuery", method: "GET", path: ["/v1/events/",
  "/references"], query: ["reference"], body: "", parts: [], keyed: false, batched: true};

export interface GetBuyerFields extends ReadOptions {
}
const getBuyer: Route = {name: "getBuyer", method: "GET", path: ["/v1/events/", "/buyers/", ""],
  query: [], body: "", parts: [], keyed: false, batched: true};

export interface GetAvailabilityFields extends ReadOptions {
}
const getAvailability: Route = {name: "getAvailability", method: "GET", path: ["/v1/events/", ""],
  query: [], body: "", parts: [], keyed: false, batched: true};

export interface GetManifestFields extends ReadOptions {
}
const getManifest: Route = {name: "getManifest", method: "GET", path: ["/v1/events/", "/manifest"],
  query: [], body: "", parts: [], keyed: false, batched: false};

export interface GetSeatMapFields extends ReadOptions {
  /** Show as free what a hold in this channel could get. The feed has no such view. */
  channel?: string;
}
const getSeatMap: Route = {name: "getSeatMap", method: "GET", path: ["/v1/events/", "/seat-map"],
  query: ["channel"], body: "", parts: [], keyed: false, batched: false};

export interface ListChangesFields extends ReadOptions {
  after?: Decimal | bigint | number;
  limit?: number;
}
const listChanges: Route = {name: "listChanges", method: "GET", path: ["/v1/events/", "/changes"],
  query: ["after", "limit"], body: "", parts: [], keyed: false, batched: false};

export interface GetPublicSeatMapFields extends ReadOptions {
  /** The `version` that you have */
  after?: string;
}
const getPublicSeatMap: Route = {name: "getPublicSeatMap", method: "GET", path: ["/v1/public/",
  "/seat-map"], query: ["after"], body: "", parts: [], keyed: false, batched: false};

export interface ListEventsFields extends ReadOptions {
  after?: EventId;
  limit?: number;
}
const listEvents: Route = {name: "listEvents", method: "GET", path: ["/v1/events"], query: ["after",
  "limit"], body: "", parts: [], keyed: false, batched: false};

export interface CreateEventFields extends WriteOptions {
  name: string;
  manifest: Manifest;
  /** In any unit that all events share */
  expected_demand?: number | bigint;
  /** Without it, the group with the least expected demand if the event has one, and otherwise with
   * the fewest events */
  group?: number;
  /** The name or ID of the series of which it is a date */
  series?: string;
}
const createEvent: Route = {name: "createEvent", method: "POST", path: ["/v1/events"], query: [],
  body: "application/json", parts: [], keyed: true, batched: true};

export interface CreateEventDryRunFields extends WriteOptions {
  name: string;
  manifest: Manifest;
  /** In any unit that all events share */
  expected_demand?: number | bigint;
  /** Without it, the group with the least expected demand if the event has one, and otherwise with
   * the fewest events */
  group?: number;
  /** The name or ID of the series of which it is a date */
  series?: string;
}
const createEventDryRun: Route = {name: "createEventDryRun", method: "POST", path:
  ["/v1/events?dry_run=true"], query: [], body: "application/json", parts: [], keyed: true, batched:
  true};

export interface CreateSeriesFields extends WriteOptions {
  name: string;
  terms?: Terms;
  decimals?: number;
  expected_demand?: number | bigint;
  group?: number;
}
const createSeries: Route = {name: "createSeries", method: "POST", path: ["/v1/series"], query: [],
  body: "application/json", parts: [], keyed: true, batched: true};

export interface ImportEventFields extends WriteOptions {
  csv: string | Uint8Array;
  name: string;
  expected_demand?: number | bigint;
  group?: number;
  series?: string;
  max_per_buyer?: number;
  hold_ms?: number;
  max_hold_ms?: number;
  opens_at?: Time;
  closes_at?: Time;
  /** For places that the file gives no price */
  default_price?: Money;
  /** The currency's, for the file's `price` column and for showing prices */
  decimals?: number;
  /** The file's, such as `windows-1252` or `utf-16` */
  encoding?: string;
  /** Headings of columns that say nothing about the sale, with commas between them */
  ignore?: string;
  /** Each `price.TIER`, by the tier's name */
  prices?: Record<string, Money>;
}
const importEvent: Route = {name: "importEvent", method: "POST", path: ["/v1/imports"], query:
  ["name", "expected_demand", "group", "series", "max_per_buyer", "hold_ms", "max_hold_ms",
  "opens_at", "closes_at", "default_price", "decimals", "encoding", "ignore", "prices"], body:
  "text/csv", parts: [], keyed: true, batched: false};

export interface ImportEventDryRunFields extends WriteOptions {
  csv: string | Uint8Array;
  name: string;
  expected_demand?: number | bigint;
  group?: number;
  series?: string;
  max_per_buyer?: number;
  hold_ms?: number;
  max_hold_ms?: number;
  opens_at?: Time;
  closes_at?: Time;
  /** For places that the file gives no price */
  default_price?: Money;
  /** The currency's, for the file's `price` column and for showing prices */
  decimals?: number;
  /** The file's, such as `windows-1252` or `utf-16` */
  encoding?: string;
  /** Headings of columns that say nothing about the sale, with commas between them */
  ignore?: string;
  /** Each `price.TIER`, by the tier's name */
  prices?: Record<string, Money>;
}
const importEventDryRun: Route = {name: "importEventDryRun", method: "POST", path:
  ["/v1/imports?dry_run=true"], query: ["name", "expected_demand", "group", "series",
  "max_per_buyer", "hold_ms", "max_hold_ms", "opens_at", "closes_at", "default_price", "decimals",
  "encoding", "ignore", "prices"], body: "text/csv", parts: [], keyed: true, batched: false};

export interface AmendEventFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
  opens_at?: TimeOrNone;
  closes_at?: TimeOrNone;
  hold_ms?: number;
  /** 0 is twice `hold_ms` */
  max_hold_ms?: number;
  /** 0 is no limit */
  max_per_buyer?: number;
  expected_demand?: number | bigint;
  /** Only for an event that was stored without them */
  decimals?: number;
  prices?: Array<AmendEventPricesItem>;
}
const amendEvent: Route = {name: "amendEvent", method: "POST", path: ["/v1/events/", "/amend"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface RenameEventFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
  name: string;
}
const renameEvent: Route = {name: "renameEvent", method: "POST", path: ["/v1/events/", "/rename"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface AddSeatsFields extends WriteOptions {
  manifest: Manifest;
  /** The manifest has none of the event's seats. It needs `dry_run`, or `confirm`. */
  only_new?: boolean;
  /** The `confirmation` of a dry run with `only_new`, which it implies. It holds for that manifest,
   * until the event gains places. */
  confirm?: Decimal | bigint | number;
}
const addSeats: Route = {name: "addSeats", method: "POST", path: ["/v1/events/", "/seats"], query:
  ["only_new", "confirm"], body: "application/json", parts: [], keyed: true, batched: true};

export interface AddSeatsDryRunFields extends WriteOptions {
  manifest: Manifest;
  /** The manifest has none of the event's seats. It needs `dry_run`, or `confirm`. */
  only_new?: boolean;
  /** The `confirmation` of a dry run with `only_new`, which it implies. It holds for that manifest,
   * until the event gains places. */
  confirm?: Decimal | bigint | number;
}
const addSeatsDryRun: Route = {name: "addSeatsDryRun", method: "POST", path: ["/v1/events/",
  "/seats?dry_run=true"], query: ["only_new", "confirm"], body: "application/json", parts: [],
  keyed: true, batched: true};

export interface ImportSeatsFields extends WriteOptions {
  csv: string | Uint8Array;
  /** The manifest has none of the event's seats. It needs `dry_run`, or `confirm`. */
  only_new?: boolean;
  /** The `confirmation` of a dry run with `only_new`, which it implies. It holds for that manifest,
   * until the event gains places. */
  confirm?: Decimal | bigint | number;
  default_price?: Money;
  encoding?: string;
  ignore?: string;
  /** Each `price.TIER`, by the tier's name */
  prices?: Record<string, Money>;
}
const importSeats: Route = {name: "importSeats", method: "POST", path: ["/v1/events/", "/imports"],
  query: ["only_new", "confirm", "default_price", "encoding", "ignore", "prices"], body: "text/csv",
  parts: [], keyed: true, batched: false};

export interface ImportSeatsDryRunFields extends WriteOptions {
  csv: string | Uint8Array;
  /** The manifest has none of the event's seats. It needs `dry_run`, or `confirm`. */
  only_new?: boolean;
  /** The `confirmation` of a dry run with `only_new`, which it implies. It holds for that manifest,
   * until the event gains places. */
  confirm?: Decimal | bigint | number;
  default_price?: Money;
  encoding?: string;
  ignore?: string;
  /** Each `price.TIER`, by the tier's name */
  prices?: Record<string, Money>;
}
const importSeatsDryRun: Route = {name: "importSeatsDryRun", method: "POST", path: ["/v1/events/",
  "/imports?dry_run=true"], query: ["only_new", "confirm", "default_price", "encoding", "ignore",
  "prices"], body: "text/csv", parts: [], keyed: true, batched: false};

export interface SetAsideFields extends WriteOptions {
  seats?: SeatLabels;
  areas?: Areas;
  /** The channel's new total in each of these pools */
  standing?: Array<StandingCount>;
  /** Makes a new channel even without places */
  allow_empty?: boolean;
  opens_at?: TimeOrNone;
  closes_at?: TimeOrNone;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const setAside: Route = {name: "setAside", method: "POST", path: ["/v1/events/", "/channels/", ""],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface OpenChannelFields extends WriteOptions {
  seats?: SeatLabels;
  areas?: Areas;
  payload?: Payload;
  payload_base64?: PayloadBase64;
  /** Every place, instead of named ones */
  all?: boolean;
}
const openChannel: Route = {name: "openChannel", method: "POST", path: ["/v1/events/", "/channels/",
  "/open"], query: [], body: "application/json", parts: ["seats", "areas"], keyed: true, batched:
  true};

export interface ErasePayloadFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const erasePayload: Route = {name: "erasePayload", method: "POST", path: ["/v1/events/", "/orders/",
  "/erase-payload"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface BlockSeatsFields extends WriteOptions {
  seats?: SeatLabels;
  areas?: Areas;
  pools?: Array<string>;
  /** The same for `seats`, which must otherwise be free */
  even_taken?: boolean;
  reason?: string;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const blockSeats: Route = {name: "blockSeats", method: "POST", path: ["/v1/events/", "/block"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface UnblockSeatsFields extends WriteOptions {
  seats?: SeatLabels;
  areas?: Areas;
  pools?: Array<string>;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const unblockSeats: Route = {name: "unblockSeats", method: "POST", path: ["/v1/events/",
  "/unblock"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface ListBlocksFields extends ReadOptions {
  after?: Decimal | bigint | number;
}
const listBlocks: Route = {name: "listBlocks", method: "GET", path: ["/v1/events/", "/blocks"],
  query: ["after"], body: "", parts: [], keyed: false, batched: false};

export interface PauseSaleFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const pauseSale: Route = {name: "pauseSale", method: "POST", path: ["/v1/events/", "/pause"], query:
  [], body: "application/json", parts: [], keyed: true, batched: true};

export interface ResumeSaleFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const resumeSale: Route = {name: "resumeSale", method: "POST", path: ["/v1/events/", "/resume"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface FreezeHoldsFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const freezeHolds: Route = {name: "freezeHolds", method: "POST", path: ["/v1/events/", "/freeze"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface GetFreezeFields extends ReadOptions {
}
const getFreeze: Route = {name: "getFreeze", method: "GET", path: ["/v1/events/", "/freeze"], query:
  [], body: "", parts: [], keyed: false, batched: true};

export interface ThawHoldsFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const thawHolds: Route = {name: "thawHolds", method: "POST", path: ["/v1/events/", "/thaw"], query:
  [], body: "application/json", parts: [], keyed: true, batched: true};

export interface SetWaitingListFields extends WriteOptions {
  /** That may be live at once. 0 is no cap. Without it the cap stays */
  max_offers?: number;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const setWaitingList: Route = {name: "setWaitingList", method: "POST", path: ["/v1/events/",
  "/set-waiting-list"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface ExportEntriesFields extends ReadOptions {
  after?: Decimal | bigint | number;
  limit?: number;
}
const exportEntries: Route = {name: "exportEntries", method: "GET", path: ["/v1/events/",
  "/entries"], query: ["after", "limit"], body: "", parts: [], keyed: false, batched: false};

export interface GetSeatFields extends ReadOptions {
  section: string;
  row: string;
  seat: string;
}
const getSeat: Route = {name: "getSeat", method: "GET", path: ["/v1/events/", "/seat"], query:
  ["section", "row", "seat"], body: "", parts: [], keyed: false, batched: false};

export interface CancelEventFields extends WriteOptions {
  /** The ID of the event that the path names, so that no slip cancels one */
  event: EventId;
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const cancelEvent: Route = {name: "cancelEvent", method: "POST", path: ["/v1/events/", "/cancel"],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface ArchiveEventFields extends ReadOptions {
  /** From the last page of your export. Leave it out if there are no orders. */
  seen?: Seen;
  /** Even if that export left out payloads */
  discard_payloads?: boolean;
  /** Even while it sells, and without `seen` even if it has orders */
  force?: boolean;
}
const archiveEvent: Route = {name: "archiveEvent", method: "POST", path: ["/v1/events/",
  "/archive"], query: [], body: "application/json", parts: [], keyed: false, batched: true};

export interface ExportOrdersFields extends ReadOptions {
  after?: OrderId;
  limit?: number;
  payloads?: boolean;
  seen?: Seen;
}
const exportOrders: Route = {name: "exportOrders", method: "GET", path: ["/v1/events/", "/orders"],
  query: ["after", "limit", "payloads", "seen"], body: "", parts: [], keyed: false, batched: false};

export interface ListConsumersFields extends ReadOptions {
}
const listConsumers: Route = {name: "listConsumers", method: "GET", path: ["/v1/consumers"], query:
  [], body: "", parts: [], keyed: false, batched: false};

export interface AddConsumerFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const addConsumer: Route = {name: "addConsumer", method: "POST", path: ["/v1/consumers/", ""],
  query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface DropConsumerFields extends WriteOptions {
  payload?: Payload;
  payload_base64?: PayloadBase64;
}
const dropConsumer: Route = {name: "dropConsumer", method: "POST", path: ["/v1/consumers/",
  "/drop"], query: [], body: "application/json", parts: [], keyed: true, batched: true};

export interface ReadFeedFields extends ReadOptions {
  /** Of records from each group */
  limit?: number;
}
const readFeed: Route = {name: "readFeed", method: "GET", path: ["/v1/consumers/", "/feed"], query:
  ["limit"], body: "", parts: [], keyed: false, batched: false};

export interface AcknowledgeFeedFields extends ReadOptions {
  receipt: string;
}
const acknowledgeFeed: Route = {name: "acknowledgeFeed", method: "POST", path: ["/v1/consumers/",
  "/acknowledge"], query: [], body: "application/json", parts: [], keyed: false, batched: true};

export interface GetClusterFields extends ReadOptions {
}
const getCluster: Route = {name: "getCluster", method: "GET", path: ["/v1/cluster"], query: [],
  body: "", parts: [], keyed: false, batched: false};

export interface GetMetricsFields extends ReadOptions {
}
const getMetrics: Route = {name: "getMetrics", method: "GET", path: ["/metrics"], query: [], body:
  "", parts: [], keyed: false, batched: false};

export interface GetHealthFields extends ReadOptions {
}
const getHealth: Route = {name: "getHealth", method: "GET", path: ["/healthz"], query: [], body: "",
  parts: [], keyed: false, batched: false};

export interface GetReadinessFields extends ReadOptions {
  /** Give 503 unless it reaches every group */
  all?: boolean;
}
const getReadiness: Route = {name: "getReadiness", method: "GET", path: ["/readyz"], query: ["all"],
  body: "", parts: [], keyed: false, batched: false};

export abstract class Operations {
  protected abstract call<T>(route: Route, at: unknown[], fields?: object): Promise<T>;

  /** Hold named seats, the best available, or standing places. Give `seats` or `best`, either with
   * `standing` if wanted, or `standing` alone. */
  createHold(event: string, fields: CreateHoldFields): Promise<Held> {
    return this.call(createHold, [event], fields);
  }

  /** Hold places on several dates of a series, all or none. The path names the series, which is
   * also where the hold is extended, released and bought. A refusal that is due to one date names
   * it in `part`. */
  holdPackage(event: string, fields: HoldPackageFields): Promise<Package> {
    return this.call(holdPackage, [event], fields);
  }

  /** Read a hold. */
  getHold(event: string, hold: HoldId, fields?: GetHoldFields): Promise<GetHoldAnswer | Package |
      Purchased> {
    return this.call(getHold, [event, hold], fields);
  }

  /** Move a live hold's deadline. */
  extendHold(event: string, hold: HoldId, fields: ExtendHoldFields): Promise<ExtendHoldAnswer> {
    return this.call(extendHold, [event, hold], fields);
  }

  /** Release a hold, whole or in part. */
  releaseHold(event: string, hold: HoldId, fields: ReleaseHoldFields): Promise<Answer> {
    return this.call(releaseHold, [event, hold], fields);
  }

  /** Buy the held places. A second purchase of the hold, under any key, learns the same order, and
   * what has been refunded of it. If that is all of it, the answer is `order_refunded`. */
  purchaseHold(event: string, hold: HoldId, fields?: PurchaseHoldFields): Promise<Purchased> {
    return this.call(purchaseHold, [event, hold], fields);
  }

  /** Put a buyer in line for the best seats, or for standing places. Give `best` or `standing`. A
   * buyer has one entry. Those who join before the opening are ordered by a draw, and later ones by
   * arrival. */
  joinWaitingList(event: string, fields: JoinWaitingListFields): Promise<EntryAnswer> {
    return this.call(joinWaitingList, [event], fields);
  }

  /** Read the list's length, its cap and its draw. */
  getWaitingList(event: string, fields?: GetWaitingListFields): Promise<WaitingListAnswer> {
    return this.call(getWaitingList, [event], fields);
  }

  /** Read a buyer's place in line, or offer. */
  getEntry(event: string, buyer: Decimal | bigint | number, fields?: GetEntryFields):
      Promise<EntryAnswer> {
    return this.call(getEntry, [event, buyer], fields);
  }

  /** Take a buyer out of line, and release any live offer. */
  leaveWaitingList(event: string, buyer: Decimal | bigint | number, fields?:
      LeaveWaitingListFields): Promise<EntryAnswer> {
    return this.call(leaveWaitingList, [event, buyer], fields);
  }

  /** Read the holds that the waiting list has made, oldest first. */
  listOffers(event: string, fields?: ListOffersFields): Promise<ListOffersAnswer> {
    return this.call(listOffers, [event], fields);
  }

  /** Refund an order, whole or in part. A repeat frees nothing more. So `standing.count` is the
   * total to have been refunded, earlier refunds included. */
  refundOrder(event: string, order: OrderId, fields: RefundOrderFields): Promise<RefundOrderAnswer>
      {
    return this.call(refundOrder, [event, order], fields);
  }

  /** Give up places, buy a hold and pass tickets on, all or nothing. The hold and the passed
   * tickets each become a new order. The reference and the payload go to the first of those. */
  changeOrder(event: string, order: OrderId, fields?: ChangeOrderFields): Promise<OrderChanged> {
    return this.call(changeOrder, [event, order], fields);
  }

  /** Read an order. */
  getOrder(event: string, order: OrderId, fields?: GetOrderFields): Promise<OrderAnswer> {
    return this.call(getOrder, [event, order], fields);
  }

  /** Read an order by your own reference. */
  findOrder(event: string, reference: string, fields?: FindOrderFields): Promise<OrderAnswer> {
    return this.call(findOrder, [event, reference], fields);
  }

  /** Read an order by any reference, even `.` or `..`, which browsers take out of a path. */
  findOrderByQuery(event: string, fields: FindOrderByQueryFields): Promise<OrderAnswer> {
    return this.call(findOrderByQuery, [event], fields);
  }

  /** Read a buyer's holds and orders. */
  getBuyer(event: string, buyer: Decimal | bigint | number, fields?: GetBuyerFields):
      Promise<GetBuyerAnswer> {
    return this.call(getBuyer, [event, buyer], fields);
  }

  /** Read the state of the sale, and totals by section, tier and pool. */
  getAvailability(event: string, fields?: GetAvailabilityFields): Promise<GetAvailabilityAnswer> {
    return this.call(getAvailability, [event], fields);
  }

  /** Read the event's seats, prices and terms. */
  getManifest(event: string, fields?: GetManifestFields): Promise<GetManifestAnswer> {
    return this.call(getManifest, [event], fields);
  }

  /** Read the state of every seat. */
  getSeatMap(event: string, fields?: GetSeatMapFields): Promise<GetSeatMapAnswer> {
    return this.call(getSeatMap, [event], fields);
  }

  /** Read changes, oldest first. */
  listChanges(event: string, fields?: ListChangesFields): Promise<ListChangesAnswer> {
    return this.call(listChanges, [event], fields);
  }

  /** Read the seats' states of a public event, or those that have changed. For the events in a
   * gateway's `--public-events`. The answer is always compressed with gzip. It may be half a second
   * old, and a shared cache may keep it for a second more. */
  getPublicSeatMap(event: EventId, fields?: GetPublicSeatMapFields): Promise<GetPublicSeatMapAnswer>
      {
    return this.call(getPublicSeatMap, [event], fields);
  }

  /** List events, oldest first, and then each series with its dates. */
  listEvents(fields?: ListEventsFields): Promise<ListEventsAnswer> {
    return this.call(listEvents, [], fields);
  }

  /** Create an event. The same name and manifest give the same event, or `placed_otherwise` if that
   * has another `group` or `expected_demand` than is given. */
  createEvent(fields: CreateEventFields): Promise<CreatedAnswer> {
    return this.call(createEvent, [], fields);
  }

  /** Changes nothing, and only checks: Create an event. The same name and manifest give the same
   * event, or `placed_otherwise` if that has another `group` or `expected_demand` than is given. */
  createEventDryRun(fields: CreateEventDryRunFields): Promise<DryRunAnswer> {
    return this.call(createEventDryRun, [], fields);
  }

  /** Create a series, without dates. A series is an event without places, so the other operations
   * take it too. Its `max_per_buyer` counts all its dates together, and its other terms are those
   * of packages. */
  createSeries(fields: CreateSeriesFields): Promise<CreatedAnswer> {
    return this.call(createSeries, [], fields);
  }

  /** Create an event from a venue's spreadsheet. The file has one line for each seat, or for each
   * run of seats. A parameter `price.TIER` sets the price of that tier, in minor units. */
  importEvent(fields: ImportEventFields): Promise<CreatedAnswer> {
    return this.call(importEvent, [], fields);
  }

  /** Changes nothing, and only checks: Create an event from a venue's spreadsheet. The file has one
   * line for each seat, or for each run of seats. A parameter `price.TIER` sets the price of that
   * tier, in minor units. */
  importEventDryRun(fields: ImportEventDryRunFields): Promise<DryRunAnswer> {
    return this.call(importEventDryRun, [], fields);
  }

  /** Change the terms, prices or expected demand. It changes only what is given. Live holds keep
   * their prices and deadlines, but a higher `max_hold_ms` lets them be extended further. */
  amendEvent(event: string, fields?: AmendEventFields): Promise<Amended> {
    return this.call(amendEvent, [event], fields);
  }

  /** Give the event another name. Its former names go on finding it, and stay taken, until it is
   * archived. */
  renameEvent(event: string, fields: RenameEventFields): Promise<CreatedAnswer> {
    return this.call(renameEvent, [event], fields);
  }

  /** Add the seats and standing places that a manifest has and the event lacks. The manifest is the
   * whole venue: if it lacks a seat or a pool of the event, the answer is `mismatch`, and names
   * them. For new places alone, use `only_new` and `confirm`. A pool's capacity is its new total.
   * Nothing is removed or changed, and its terms are ignored. */
  addSeats(event: string, fields: AddSeatsFields): Promise<Amended> {
    return this.call(addSeats, [event], fields);
  }

  /** Changes nothing, and only checks: Add the seats and standing places that a manifest has and
   * the event lacks. The manifest is the whole venue: if it lacks a seat or a pool of the event,
   * the answer is `mismatch`, and names them. For new places alone, use `only_new` and `confirm`. A
   * pool's capacity is its new total. Nothing is removed or changed, and its terms are ignored. */
  addSeatsDryRun(event: string, fields: AddSeatsDryRunFields): Promise<AddedAnswer> {
    return this.call(addSeatsDryRun, [event], fields);
  }

  /** The same from a spreadsheet. A tier that the event has needs no price. A parameter
   * `price.TIER` replaces the file's price of that tier, in minor units. */
  importSeats(event: string, fields: ImportSeatsFields): Promise<Amended> {
    return this.call(importSeats, [event], fields);
  }

  /** Changes nothing, and only checks: The same from a spreadsheet. A tier that the event has needs
   * no price. A parameter `price.TIER` replaces the file's price of that tier, in minor units. */
  importSeatsDryRun(event: string, fields: ImportSeatsDryRunFields): Promise<AddedAnswer> {
    return this.call(importSeatsDryRun, [event], fields);
  }

  /** Set places aside for a channel, or change its window. A new name makes a channel. Only a hold
   * that names it gets its places. Those that are held or sold stay with their buyers, and come
   * back to it. `areas` pass over the seats of other channels, and `seats` do not. */
  setAside(event: string, channel: string, fields?: SetAsideFields): Promise<CoveredAnswer> {
    return this.call(setAside, [event, channel], fields);
  }

  /** Give a channel's places to the general sale. Without `seats` and `areas` it gives all of them,
   * and the channel ends. */
  openChannel(event: string, channel: string, fields: OpenChannelFields): Promise<CoveredAnswer> {
    return this.call(openChannel, [event, channel], fields);
  }

  /** Delete an order's payload for good, and keep the sale. */
  erasePayload(event: string, order: OrderId, fields?: ErasePayloadFields): Promise<Answer> {
    return this.call(erasePayload, [event, order], fields);
  }

  /** Take places off sale. Of `areas` and `pools` it takes the free places now. The others stay
   * with their buyers, and are blocked if they come free. */
  blockSeats(event: string, fields?: BlockSeatsFields): Promise<CoveredAnswer> {
    return this.call(blockSeats, [event], fields);
  }

  /** Put blocked places back on sale. */
  unblockSeats(event: string, fields?: UnblockSeatsFields): Promise<Answer> {
    return this.call(unblockSeats, [event], fields);
  }

  /** List blocked seats, with the reasons. */
  listBlocks(event: string, fields?: ListBlocksFields): Promise<ListBlocksAnswer> {
    return this.call(listBlocks, [event], fields);
  }

  /** Stop new holds. */
  pauseSale(event: string, fields?: PauseSaleFields): Promise<Answer> {
    return this.call(pauseSale, [event], fields);
  }

  /** Allow new holds again. */
  resumeSale(event: string, fields?: ResumeSaleFields): Promise<Answer> {
    return this.call(resumeSale, [event], fields);
  }

  /** Stop the event's holds from ageing, as while payments are down. It covers the whole of a
   * series. New holds and offers are still made, unless you pause too. */
  freezeHolds(event: string, fields?: FreezeHoldsFields): Promise<Answer> {
    return this.call(freezeHolds, [event], fields);
  }

  /** See whether the event's holds are frozen. */
  getFreeze(event: string, fields?: GetFreezeFields): Promise<GetFreezeAnswer> {
    return this.call(getFreeze, [event], fields);
  }

  /** Let holds age again, each with the time that it had left. */
  thawHolds(event: string, fields?: ThawHoldsFields): Promise<Answer> {
    return this.call(thawHolds, [event], fields);
  }

  /** Give the event a waiting list, for good, or change its cap on offers. */
  setWaitingList(event: string, fields?: SetWaitingListFields): Promise<WaitingListAnswer> {
    return this.call(setWaitingList, [event], fields);
  }

  /** Export the waiting list, in the order in which buyers first joined. */
  exportEntries(event: string, fields?: ExportEntriesFields): Promise<ExportEntriesAnswer> {
    return this.call(exportEntries, [event], fields);
  }

  /** See which hold or order has a seat. */
  getSeat(event: string, fields: GetSeatFields): Promise<GetSeatAnswer> {
    return this.call(getSeat, [event], fields);
  }

  /** End the sale for good, release every hold and refund every order. The answer sums up what this
   * call refunded. A series is cancelled date by date. */
  cancelEvent(event: string, fields: CancelEventFields): Promise<CancelEventAnswer> {
    return this.call(cancelEvent, [event], fields);
  }

  /** Delete the event's seats, orders and stored answers for good. Pause the sale, let its holds
   * end, and export the orders first. It is safe to repeat, and needs no key. */
  archiveEvent(event: string, fields?: ArchiveEventFields): Promise<Answer> {
    return this.call(archiveEvent, [event], fields);
  }

  /** Export orders, oldest first. */
  exportOrders(event: string, fields?: ExportOrdersFields): Promise<ExportOrdersAnswer> {
    return this.call(exportOrders, [event], fields);
  }

  /** List the consumers of the feed of orders, and how far each is behind. */
  listConsumers(fields?: ListConsumersFields): Promise<ListConsumersAnswer> {
    return this.call(listConsumers, [], fields);
  }

  /** Add a consumer, for which archiving then waits. There can be 32. Adding one again changes
   * nothing. */
  addConsumer(consumer: string, fields?: AddConsumerFields): Promise<Answer> {
    return this.call(addConsumer, [consumer], fields);
  }

  /** Forget a consumer, and how far it has read. */
  dropConsumer(consumer: string, fields?: DropConsumerFields): Promise<Answer> {
    return this.call(dropConsumer, [consumer], fields);
  }

  /** Read records of all events' orders that the consumer has not acknowledged. */
  readFeed(consumer: string, fields?: ReadFeedFields): Promise<ReadFeedAnswer> {
    return this.call(readFeed, [consumer], fields);
  }

  /** Say that the consumer has stored a page. It is safe to repeat, and needs no key. */
  acknowledgeFeed(consumer: string, fields: AcknowledgeFeedFields): Promise<Answer> {
    return this.call(acknowledgeFeed, [consumer], fields);
  }

  /** Read each replica's role and counters. */
  getCluster(fields?: GetClusterFields): Promise<GetClusterAnswer> {
    return this.call(getCluster, [], fields);
  }

  /** This gateway's counts and waits, for Prometheus. */
  getMetrics(fields?: GetMetricsFields): Promise<string> {
    return this.call(getMetrics, [], fields);
  }

  /** Check that the gateway itself is alive. */
  getHealth(fields?: GetHealthFields): Promise<GetHealthAnswer> {
    return this.call(getHealth, [], fields);
  }

  /** See which groups the gateway cannot reach. If it reaches none, the answer is a 503 with the
   * code `unreachable`. */
  getReadiness(fields?: GetReadinessFields): Promise<Readiness> {
    return this.call(getReadiness, [], fields);
  }
}
