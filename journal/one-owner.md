# One object owns an event

**Problem.** `Inventory` had an event's seats, `Results` its stored results, and `Residences` its whereabouts, each in tables of its own. Moving, archiving and restoring
kept them in step by hand. Seven places dropped an event and then wrote its residence, and archiving dropped the seats in one class and the results in the service.
An outside reviewer (a model) named this as the reason why `TicketService::write` was 55 lines long. Series and a feed of orders would each have patched all those places again.

| Option | Why not |
|---|---|
| One class in front of the three | Each could still be called alone, and a request would still look its event up in each |
| An event also owns its unsaved outcomes | Today a checkpoint swaps one buffer, whose memory is recycled. It would have to visit every event, and each would need an arena. Not built |
| A `Tenant` owns all that is kept by event, and buffers that span events lie in its `Lane` | **Chosen** |

**The rule that replaced the pairs of calls.** Listing every change of residence showed that what becomes of the seats and results follows from the change alone. Becoming frozen stops
the holds. Becoming away, or beginning a new arrival, drops everything, unless the tenant was away already. A new epoch ends the shipping. So a tenant has no public call to drop anything,
and the steps of a move only say where it now is. Waking needs a time, so it has its own call, and `settle` aborts if it is asked to make a dormant event sell.

| Question | Choice |
|---|---|
| Whose are the results in a series | Each event's (`Show`), since dates are to be archived one by one. The residence is the tenant's |
| What a series still needs | A way to add a show, several IDs that lead to one tenant, and an item of a round that names its event. `Tenant::shipped` checks that there is only one |
| A write to an event that does not exist | It makes a tenant, since its refusal is stored. The sweep that evicts idle clients also lets go of tenants that have nothing |
| How to keep old rules | A `Quirk` is a name and the last format that had it. Most are one condition, so a second copy of the old code would be far longer |

**Erasure.** The rule is that a write asks for a wipe if it leaves the log with a payload that nothing in the group would delete. It is one function, but it has three cases.
Wiping at once for the catalogue's payloads would have made it two. But a crash before that wipe would lose it, and nothing stored says that one is due.

**That nothing changed.** The simulator is deterministic, so the builds before and after ran the same seeds. A patch that was not kept printed a hash of every datagram, every entry's
`sample_state` and `take_erasures`, and every eighth entry's `state_digest`. All were equal in 2,600 runs, of which 1,800 had moves, with backups, new groups and the switch among them.
One order differs, which no mover can bring about: an arrival's residence is now stored with its last item, and not after any further crates in the same step.

| For a request | Before | After |
|---|---|---|
| `service_speed 400000 50 80`, instructions in `write` and `expect`, by Callgrind | 4,289 | 4,206 |
| `service_speed 200000 0 80`, the same | 4,862 | 4,734 |
| `service_speed 8000000 50 80`, µs of apply | 0.82, 0.89, 0.86 | 0.94, 0.86, 0.91 |
| `service_speed 2000000 0 80`, the same | 1.06, 1.48, 1.14 | 1.16, 1.32, 1.25 |
| `inventory_benchmark`, on-sale, ns | 656, 573, 649 | 656, 435, 659 |
| The same with 10,000 events | 1,078, 991, 1,145 | 1,079, 1,174, 1,106 |

The times were taken in turn, at a load average of 40 to 95 on 32 cores, so they cannot show a difference under a tenth. Two later pairs, beside a full CI, were worse: 466 and 673 ns before, 721 and 715 after.
Only the instructions are exact, and they leave out cache misses.

**What went wrong on the way.**

- A checkpoint's freeze with 10,000 events rose from about 1.7 ms to 2.4, probably because each event was now one cache miss further away. With the tenants prefetched, one run had 2.0 ms against 1.9.
- The list of residences was first found by a walk over all tenants, which every `ReadGroup` would have paid for. The lane now keeps that list.
- An archived event took one ID in a set. It now takes a tenant, which is some 200 bytes.
