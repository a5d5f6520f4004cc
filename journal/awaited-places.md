# Seats that a bot retakes singly

**Problem.** An outside tester (a model) kept a pair of seats from a waiting list for good. It held them singly, and released and retook each in turn. All who waited wanted two, so no entry ever fitted.
The same works through the list itself, with two accounts that join again and again for one seat.

## The rule

At the moment of the retake nobody fits. So any rule must refuse somebody on behalf of an entry that does not fit, and the question is whom.

| Option | Verdict |
|---|---|
| Refuse the buyer who gave the seat up | No. A second account defeats it |
| Allow only whole releases | No. Two holds of one seat defeat it |
| Refuse all direct holds while anybody waits | No. An entry for 62 seats would close the house, and single seats between sold ones would not sell |
| Let a seat rest after it is given up | No. The bot needs only a longer turn, unless the seat rests until its neighbour is free too. That delays every offer at an opening, when whole rows are held |
| Grant the hold, but let it end with its neighbour's | No. It blocks nobody, but an honest buyer gets an offer with seconds left |
| Protect only seats that have been held before | Not built. It needs a stored bit for each seat, and has no meaning for standing places |
| **An entry awaits each free place that it could use if the held ones came back** | **Chosen.** It follows from the seats' states, so nothing is stored |

An awaited place goes to no direct hold. The neighbouring holds then end, and the entry gets its offer. Or they are bought, and the place is anybody's again. A purchase is the only way left to keep a seat.

| For the way through the list | Verdict |
|---|---|
| Give an awaited place to no later entry | No. An entry that does not fit would block the line |
| Refuse a second join while somebody awaits a place | No. In a rush that is always so, and a buyer whose card failed could not try again |
| Pass a second entry over for good, as for a limit | No. One awaited seat would empty the line of all such buyers |
| **A buyer who has had an offer does not fit while its places are awaited by an earlier entry** | **Chosen.** It is treated as the direct hold that it stands for, and keeps its turn |

So every buyer ID has one first offer that no entry can hold up, and a bot pays a new identity for each hold time. Such buyers have queues of their own, by a bit in the entry that a replay derives.
An entry that is put off in this way locks no direct hold. If it did, three accounts could lock a half-empty house with one awaited seat in its best section.
The price is that it does not look for other seats than the best, just as a direct hold does not.

Nearly any change can end such a wait: a purchase, a block, or an entry that leaves. Resetting bids for each would be easy to get wrong, and replicas would then differ.
So its scope keeps its bid, and is looked at in every round until the neighbouring holds end. That cost grows with the venue's sections, and not with the list. It was not timed.

The product, the checker's model and the reference in `list_model_test` each find awaited seats in another way, and agreed at their first meeting. The simulator's shoppers now have the bot, with both tricks.
With it, seeds 1 to 2,500 of `--lists` passed, and so did the 2,000 of the first 20,000 that step the clocks.
`drawn-onsale.toml` passed once under `chaos`, with 30 faults and payments stopped for 9 s, at 8,000 a second on two cores, where the generator fell behind. Bots had 6.98% of the entries, 7.72% of the draw and 7.89% of the seats.

## Offers in a whole group

A budget for the group would still make an event's offers depend on its neighbours, which the checker cannot follow. Running rounds late changes nothing, since shops read their streams every 100 ms.
But the manual's advice, to spread lists over groups, was impossible for the likeliest case, a tour. A series moves as one, so its dates now share 100 entries a millisecond.
With 10, a bot that joins and leaves 10,000 times a second could starve all later dates. Known issue 103 stays for separate events.

## A draw that a restore reopens

Known issue 102 stays. The restored state cannot know that the lost history showed the secret, so any remedy would strike every restore before a draw.

| Option | Why not |
|---|---|
| Choose a new secret | It breaks the published commitment, and lets an operator draw again |
| Step up a chain of hashes, so that the commitment still holds | Every lot must be worked out again, and auditors need a second formula |
| Close the draw, or refuse joins until an operator acts | A failover during days of registration would shut honest fans out |
| Show the secret only from the latest opening that was ever set | It closes the hole. But a sale that is opened by hand, from a date far ahead, could never be audited |

The secret helps only a buyer who can choose an ID before paying for the identity. One who already has many accounts gets the same lots by joining with all.

## Memory

One replica with `warm_bytes = 0` took 5.2 million requests of `crowded-list.toml` at 100,000 a second, with payloads of 16 bytes.

| Who joins | Peak resident (KiB) | Resident heap after a restart (KiB) |
|---|---|---|
| Five million buyers, two runs | 842,732 and 846,172 | 303,752 |
| 1,000 buyers, again and again | 564,124 | 64,904 |
| **Bytes an entry** | **57.1 and 57.8** | **48.9** |

The control must write as much. With 1,000 buyers who read their entries instead, the difference is 95 bytes, since every write also has a stored result, and up to 256 MiB of those stay in memory.
The earlier reading of 66 also had a sale and a backlog in it, and a heap that is touched ahead in steps of 32 MiB.

## What an event without a list pays

Callgrind counted `service_speed 3000000 48 16`, the on-sale mix, at 66795804 as released. The other build had the checks for a list, a freeze and rounds compiled out, and the count in `sold_out`. Both granted the same 896,175 holds.

| Instructions a request | With | Without |
|---|---|---|
| `write` | 1,813 | 1,779 |
| `expect` and `begin_entry` | 807 | 808 |
| **The service in all** | **2,621** | **2,587** |

That is 1.3% of the service's work, which is only a part of a replica's. No timing here could tell 2% from noise.
