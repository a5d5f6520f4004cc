# The eighteenth check: a tour, from the manual and then against it

An outside tester (a model) checked build 80bcfcb2 on three cores of one machine, with data in memory.

## As a newcomer

The tutorial's commands ran as written. The tester wrote a tour of 20 dates on two groups from the manual and openapi.yaml alone, for the Python client installed outside the checkout.
It had a package, both limits, an exchange, a gift, a reissue, a waiting list, a move, and a date added and archived. It ran at the first try, and its sums were right.
A shorter tour in TypeScript and the runbooks came after the tester had read the source. Backup and restore, a new group, removing a group, replacing a machine and the switch all worked as written.

| The manual did not say | Now in |
|---|---|
| `pip install` fails without a package index, since it fetches setuptools. Only the offline form was tried | web-clients.md |
| A package's refund cannot name a channel, and standing places ignore one | series.md |
| A series' closing time does not close its dates, and its pause is not in their feeds | series.md |
| Moving a date moves the series. Archived dates count towards the 1,000 | series.md |
| A reissued ticket leaves its package, and a package's order does not show what was passed on | series.md |
| The sale token allows packages and changes, which wait for the switch | gateway.md, upgrading.md |
| A local restore has five replicas in each group, unless you give `--replicas` | backup.md |
| The tutorial did not lead to the clients | tutorial.md |

## Finds

Each has a test that failed on that build.

| Find | What became of it |
|---|---|
| A retried exchange was `not_done` after its other date's name was reused | [Fixed](bugs/retry-meets-an-archived-date.md) |
| It never settled after that date was archived | Fixed, in the same place |
| A package's refusal named the live series as archived or unknown, not the date | Fixed, in the same place |
| A package's retry does not settle after one of its dates is archived | Open: known issue 14 |
| One hand-written form of counted key ran twice across the switch | [Fixed](bugs/key-without-a-draw-runs-twice.md) |
| In TypeScript, `{seats: undefined}` refunded the whole order | Fixed. It is refused, as `None` is in Python. So it is for a release and for opening a channel |
| Over HTTP/2, curl 7.88 gave error 92 in place of the refusal: for 18 of 100 small calls with a wrong token, and for each large body | Fixed, as below |
| Any `invalid` package or change, such as one for 63 seats, told the user to run `upgrade finish`, on a cluster that was never upgraded | The detail now gives both causes. It cannot choose, since a retry after the switch must get the same bytes |

The gateway reset a stream as soon as its early answer had left. The standard allows that, but Debian's curl then drops the answer. Now a connection's only stream gets a second to end by itself.
Others are still reset at once, because a connection may keep only 16 refused streams. So curl with `--parallel` may still lose a refusal.

## What held

Ten threads of the Python client made 5,475 writes to a series of four dates: packages, exchanges, gifts and refunds, with standing places and a channel.
Meanwhile the series moved back and forth, a backup ran beside a move, all three replicas of its group were killed, the leader changed, and the group was retired.

- The callers' charges less their repayments came to 2,712,600, and so did the exports. Each package equalled the sum of its parts.
- No seat was in two orders, each seat's versions rose, and no buyer ended over a limit. Maps that followed the feed equalled fresh ones.
- 1,200 sampled retries got their first answers.
- After a restore the exports passed the same checks, a sample of earlier retries got their first answers, and versions leapt ahead.

The first run of this scratch check failed by the tester's mistake: it subtracted passed tickets from a package, whose order does not show them. The corrected check compares the same sums exactly, without that term.

Of 100 buyers who raced for the same seats on 20 dates, one won, as did one of 50 racing gifts and refunds of a seat. A series took 1,000 dates, and moved with a package of 256 orders and 32,896 places,
whose refund was exact. Erased payloads of a package and an exchange were not in the next backup, and a kept one was. Format 3 refused every new operation, and kept those answers after the switch.
About 70 malformed or oversized batches, HTTP/2 requests, packages, keys and requests for public maps crashed nothing, and no cut body became a whole refund.

## Left as it is

- A batch that starts with a byte-order mark has its first line refused as not JSON.
- An answer's seats cannot be sent back as they are, since `tier` and `price` are unknown fields there.
- The web clients put each key on a strand with its own draw even before the switch, so each such write stays in its event's set of whole clients. This was read in the source, and the memory was not measured.

Not tried: TLS, a real cache in front of public maps, gateways killed under load, replicas of 0.2.0, and rates above a few hundred writes a second.
