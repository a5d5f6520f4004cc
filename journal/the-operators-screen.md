# How the operator's screen learns that a group stalls

A group that was stopped for 60% of the time looked well on the page: every replica answered `status` within its second, said `ready`, and applied all that it was offered. The page had no waits at all.

## Where the waits come from

| Option | Why not, or why |
|---|---|
| The gateway's own histogram | It misses library programs and other gateways |
| The replicas' stage histograms, which exist | Percentiles of stages cannot be added up, and their buckets double, so 17 ms and 32 ms look alike |
| A probe that the gateway sends through each log | It sees what a caller sees, but only as one caller, and it keeps an idle cluster awake |
| **One more histogram in the replier, of a body's whole wait** | One addition for each body, beside the seven that it had. Four buckets to a doubling |

Only an entry knows how many calls it has, so each of its bodies counts for an equal part.

## Why waits are not enough

A replica's clock for a body starts when it reads the datagram. While the whole group is stopped, bodies wait in the kernel, and afterwards they are served in a millisecond.
With all three replicas stopped for 60% of the time, in stops of 10 to 30 ms, the replicas' p50 was 2.1 ms, against 1.6 ms in the group beside it. So the stop must be measured by itself.

| Option | Why not, or why |
|---|---|
| The kernel's receive timestamps | A cost for each datagram, on the request's path |
| The leader's list of stalling followers | It compares replicas with each other, so it misses a group that stops as one |
| How late the main loop's 250 ms timer is | Four samples a second are too few for stops of 2 to 10 ms |
| **A thread that naps for 20 ms on average, and notes whether it wakes late** | Fifty wakings a second, and none once the replica has been idle for 5 s |

Adding up only the lateness would count a stop of 5 ms by chance, and then only in part. The first try napped for 10 to 30 ms, and counted a late waking's whole nap.
That read high for stops of about a nap's length, since each nap began just as the process ran again. Exponential naps have no such memory. A stop of length S is then met with the chance
1 - e^(-S/m), for a mean nap m, and counting m plus the lateness gives exactly S on average.

| Stops by SIGSTOP, over 6 s on a crowded machine | Stopped | First try | Exponential |
|---|---|---|---|
| None | 0% | 3% | 2% |
| 2 to 10 ms | 32% | 32% | 32% |
| 2 to 10 ms | 60% | 50% | 50% |
| 20 to 60 ms | 59 to 63% | 75% | 62% |
| 600 ms | 62% | 65% | 62% |

Short stops read low, since a waking counts as late only after 1 ms.

## Against the benchmark's own count

A stuttering group of three on one core was offered 90,000 calls a second for 10 s. The benchmark counted 527,145 calls shed, and the replicas' counters, which the page plots, 526,001 to 527,145.
The page's p50 was 44 to 70 ms. The callers' median was 98 ms, of which 46% was in their own queue and on the way.

## What it still misses

Waits leave out the network and the caller's queue, and sheds leave out a gateway's own refusals. The page says so. A group that clients cannot reach shows only as a rate that falls.

## Details that the manual leaves out

As they stood at 66795804.

- *The box office page.* Click seats on the map, or type a name such as `Stalls A 7` in *Find a seat*, in the digits of any script. To take
  a seat out, click it again, or choose it in that list. Type the customer's `buyer` number, so that the limit also counts what they bought
  on your site. Other text, such as an e-mail address, is put in lower case and stands for
- *The box office page.* If someone else changes the seats, the prices or the hold meanwhile, the page updates the basket and says so. If
  the hold was cut during the purchase, or was bought elsewhere or perhaps by a copy of the tab, the page shows the order in red. Check that
  order before you charge.
- *The box office page.* Each event has its own basket, which survives a reload and the Back button. If an answer does not come, the page
  says that the outcome is unknown, and retries until it is known. "The ticket servers are not answering" means that the event's group has
  no majority. A hold stands still meanwhile, so its countdown stops too. If the gateway cannot be reached, the countdown goes on, since the
  hold may. "The list of events may be out of date" does not by itself stop the sale.
