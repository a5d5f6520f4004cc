# Changing an event that sells

**Problem.** Everything rested on a manifest that never changed: stored results hold seat numbers, gateways cached labels for good, a total
was worked out from the tiers each time it was asked for, and holds expired in the order of their numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| Where do added seats go? | At the end, in a further part of their section | In their place. That renumbers seats which stored results, the feed and callers hold |
| How does a hold keep its price? | Each revision records how many holds came before it, so a hold's number finds its prices | A price in each hold, which fills its cache line already, and in each order |
| How does a gateway learn of a change? | Each result names the revision that it needs, and an unknown label causes one cheap read | A time to live, within which it would show wrong prices |
| A shorter hold time? | The first hold that overtakes others moves those to the sorted set, once | Putting new holds there, which slows the sale for as long as the old hold time |
| How do a channel's free places look? | Blocked. A release is followed by a `blocked` change | Free, or a fifth state. Either misleads every program that draws a map today |
| Who works out the difference? | The replica, from the whole file | The caller. Its retry would find nothing new, send other bytes, and get `id_reused` |

The last costs the apply thread. Adding a whole file of 249,600 seats held up the group for 193 to 277 ms while each seat was searched for. Trying the
next seat first, and checking only the limits of the result, made that 74 to 98 ms.

**A name that is used again.** A gateway finds the event by name, and only then is the key looked up, in that event. So a late retry would reach
the next event of the name as a new request. Keeping the archived event's keys, at 8 to 30 bytes each for good, fails anyway: a first try that timed out
before it was logged leaves no key. Nothing in a request tells the two apart, so a keyed write under a reused name is refused, and needs the ID.
A renamed event keeps its old names for the same reason, which also means that a cached name is wrong only once its event says that it is archived.

**Cost to the sale.** By callgrind on `service_speed 400000 50 8`, the first version took 290 more instructions a request, of 3,020. A search that carried
its section's next part took 80 of them, and prefetching the larger event 63. Both went, with the seldom-used state behind a pointer. 130 are left, mostly in decoding the longer commands.
That is less than the machine's noise:

| | Commit 14945a9 | With corrections |
|---|---|---|
| `service_speed 6000000 50 80`, µs to apply a request, seven runs in turn | 1.31 (1.17 to 1.45) | 1.32 (1.12 to 1.55) |
| `inventory_benchmark`, `onsale`, ns a request, six runs side by side on pinned cores | 810 (586 to 918) | 780 (659 to 960) |
| The same, three runs in turn, not pinned | 827, 864, 959 | 929, 942, 953 |

## Details that the manual leaves out

As they stood at 66795804.

- *Seats and places.* Commands give seats as ranges of numbers, in any order. A range that is empty, overlaps another or ends past 2^32 - 1
  is `invalid`. A result's ranges ascend, and are joined even across rows.
- *Operators' commands (command; refusals).* `SetAside`: `invalid` for a bad name or times. `unknown_channel` for a new channel without
  places or `allow_empty`, or whose name looks like another's. `too_many` for a 33rd. `sold_out` if its part of a pool is below what it has
  held and sold, or above what is free.
- *Operators' commands.* `Amend`, `AddSeats`, `SetAside` and `OpenChannel` begin a revision, unless one of the first two changes nothing. At
  most 100,000 / (4 + its tiers) of an event's revisions change its terms or prices. Its channels can change until it has 100,000 revisions,
  and it has at most 125,000.
- *The feed.* A change's places have the prices of their hold or order, or else those of the change's time. Blocks from before 0.2.0 show
  today's prices.
- *The feed (kind; when).* `blocked`, `unblocked`: Places leave or enter the general sale. For example, `blocked` follows the release of a
  channel's seats. Such a change may have no places.
- *More places.* The confirmation is valid for that file until the event gains places.
- *More places.* A pool's number is its new total, which cannot be lower than now. A pool that grows must list its present channels and no
  others. If it is blocked, so are its new places. A CSV file cannot spell the label `1.0`. If the event has such a label, use JSON or
  `--only-new`.
- *Channels.* A hold takes all its places from one channel or from the general sale, and the limit per buyer counts both.
- *Taking places off sale.* Unblocking a row or a section lifts every block in it, and its seats go back to their channels.
- *Names.* So under a name that has been used before, requests with any of those are refused with `name_reused`, as is archiving. The
  outcome of a write is then unknown, since an earlier try may have reached the earlier event. Use the event's ID; the refusal gives that of
  the newest.
- *Every request.* An archived event answers `event_archived`, even to a retry of `Archive`. `archive_event`, the gateway and the command
  line take that for success.
- *Creating an event.* A creation also finishes an archiving of its name that was cut short.
- *Exactly once.* From format 5 the catalogue files a creation's key under a digest of the key and the name, unless it already has the bare
  key. It also stores a change of name or expected demand with the position that it had in its event, and the one with the highest position
  stands. One from before the switch has no position, so any late retry overwrites it.
- *The command line.* `refund` without places takes the whole order. For a package, or with `--channel`, you must say so with `--all`.
  Standing counts in `refund` and `change` are running totals, so that a repeat takes nothing more. An empty argument is refused, because it
  usually comes from an unset variable. `--seats` cannot take the labels `--`, `++` and `%%`, so use the gateway for those.
