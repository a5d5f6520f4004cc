# The feed of orders

Keeping a warehouse current took 3,026 calls for each idle sweep of 3,020 events, since only each event's own change feed or export could say what was new.

## Records

| Option | Verdict |
|---|---|
| A list in each group | Rejected unbuilt. Every purchase would write to something that tenants share, and moves, retirements and backups would each have to splice lists |
| The event's journal | Rejected unbuilt. It is cut after 4 million changes, most of them holds, and a refund's record lacks its order |
| A second table under each event | Rejected unbuilt. Every purchase would be encoded twice |
| **Derive them** | An event already keeps its orders in sequence. A refund or change now also notes the few fields that it overwrites, so any order can be shown as it was at any step |

So a purchase does nothing new, and the records move, are backed up and are deleted with their event. Orders from before format 6 are in the feed at no cost. Their earlier refunds left no note, so they show in the purchase.

Each leap of an event's numbering is a `restored` record, and the records' IDs leap with it. A restore can leap up to three times, so leaps with no order or edit between them share the last one's record.
An event that is created after a restore leaps at birth, so its first record voids nothing.
Events that a restore loses whole can say nothing, so group 0 gives one more record for the cluster.

## Places

A cursor in the consumer's hands would need a number for each of thousands of events. So each event keeps a bookmark for each consumer, and a group answers one read with whatever is unread among its events.
Bookmarks are not journal records, because each of those is a change that the public feed must show. Every round of a move copies them instead.

Only group 0 lists the consumers. A copy in each group would have to reach groups that are added later, and adding a consumer would need every group to be up.
The price is that a sweep needs group 0, and that the client must bring the list to an `Archive`. If group 0 is silent, the client names a consumer that has read nothing, so that no event with orders is archived.
An `Archive` without a list waits only for the consumers that have a bookmark in the event.

## What a review and a test changed

| Fault | Cure |
|---|---|
| A read waited 10 s for a silent group, and the web clients leave a gateway after 6 s. So one group that was down stopped the whole feed | Groups get 3 s. The others still give only a page in that time |
| A consumer that a restore had lost, once added again, was not told of that restore | Every new consumer gets the last one |
| A change that gave up and passed on tickets made two records of the old order, and the first showed half of it. An outside tester (a model) found this | It is one edit |
| After a restore of an early moment the consumer deleted the later records. A second restore, of a later moment, had bookmarks past those, so 7 orders of 16 never came again. The same tester found this | A leap rewinds the event's bookmarks. A late receipt from the lost cluster still skipped the repeats, so receipts now name the event's last leap. Asking consumers to notice the gap by `previous` would have cost less reading, but each could get it wrong |
| A dropped consumer's late receipt erased its namesake's bookmark, and bookmarks had no bound | A higher number stays, and an event keeps 64 |

## Cost

All on a machine with a load average near 100.

| | Before | After |
|---|---|---|
| `service_speed 400000 50 80`, instructions in `write` and `expect`, by Callgrind | 1,846 million | 1,845 million |
| `onsale.toml` at 15,000 a second, cores of five replicas, three runs in turn | 1.49, 1.53, 1.47 | 1.48, 1.55, 1.49 |
| Cancelling 250,000 orders, processor time, one run | 177 ms | 296 ms |

After a minute of `tour.toml` at 15,000 requests a second, one consumer read the group's 76,213 records through a gateway, in pages of 1,000, at 32,000 and at 45,000 a second. Its 67,185 orders equalled the exports.
An idle sweep of two groups took 2 to 6 ms.

The simulator's `--moves --feed` sells a series with packages, changes and cancellations amid moves, backups and retirements. Seeds 1 to 20,000 passed, with 32 million calls checked. The first 8,000 ran before receipts named a leap.

## Details that the manual leaves out

As they stood at 66795804.

- *The feed of orders.* Records come again until you acknowledge them, so store them by `event` and `id`, overwriting repeats. They ascend
  within an event, and `previous` names the one before.
- *The feed of orders.* A read takes one call to the catalogue, which must answer, and one to each group. It lists groups that stay silent
  for 3 s in `unread_groups`. Their records come later, as do those of an event in mid-move.
- *The feed of orders.* **After a restore,** each live event repeats its records, followed by one of the kind `restored`. If you read a
  restored cluster before its first write, that happens once more then. For each, delete that event's records between `previous` and `id`.
- *The feed of orders.* The same holds after a loss, for the events of that group and any that go back to an older copy. An event with no
  copy left answers `event_archived`, so you keep its records.
- *The feed of orders.* A bare `api::Archive`, or a program of an earlier release, waits only for consumers that have acknowledged some of
  that event.
- *Managing events.* `archive_event` waits for the consumers of the feed of orders, which you read with `read_feed`, `acknowledge` and
  `list_consumers`. While group 0 is silent it cannot know them, and deletes no orders.
