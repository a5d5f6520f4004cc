# Using 0.3.0 from its manual alone

An outside tester (a model) who had not read the code followed the manual, and then tried to break what
this release adds. It had the README, `docs/`, `openapi.yaml`, the examples and the program's help. All runs used real
processes on one machine, with light load, on a2de86d4 and on the features' branches as they were written.
They are no substitute for [a check under load](independent-check-19.md).

## The manual

The tutorial worked word for word. So did three runbooks, on eight replicas that each had their own address, cluster file
and key folder: restarting a group, replacing a machine, and waiting after a reboot.

A tour was sold from the command line, and over HTTP with the Python and TypeScript clients: a series, packages, both limits,
an exchange, a transfer, a refund to a channel, and a cancelled date. The Python client was imported from its folder,
because the machine had neither a package index nor `wheel`. The manual says that installing needs one of them.

| Stumble | What became of it |
|---|---|
| The series' example changed `ord_1`, but never bought it | The example buys it |
| A refund's standing count is a running total, and a change's is not. Nothing said so | The page says so |
| The promises said that no operation spans two events | Corrected |
| The upgrade said that old gateways go on selling. They do, but answer 500 for a changed order, a package's order and a cancelled event's totals | The upgrade says so |
| `--proofs` does not make its folder, and the replica then keeps no proof. Its log and `can-stop` both say so | The page says that it must exist |

## What was tried

| Feature | Tried | Wrong answers |
|---|---|---|
| Series and changes | Ways around the limits by `replaces` and by passing to oneself; 1,000 dates and packages of 128; retries after a move, an archiving and a reused name; a restore and a retirement | None |
| Cancelling | Live packages; an exchange out of a cancelled date; orders that 620845a made. 20 buyers made 4,543 attempts while the series moved, both leaders were killed and a date was cancelled: charges less refunds equalled the seats sold | None |
| Zones, `can-stop` | 10 layouts and 19 argument lists; paused, waiting and replaced replicas; a group that never started; an outdated cluster file; replicas of 620845a | None |
| Rotating keys | Steps out of order; hosts left out; a backup, a move and a new group in between; 11 ways to save a key file. 742 holds during a rotation all succeeded, the slowest with its release in 35 ms | None |
| Scopes | Nine scopes against 15 operations and a batch; 11 ways to write a token's line | None |
| The following backup | Moves, a new and a retired group, a rotation, a paused command, a copy made while it ran, damaged files, an erasure, a restored cluster in the old one's place, and the rolling upgrade from 620845a | None |
| The feed of orders | Receipts that were cut, stale, another consumer's or another cluster's; orders of 256 seats; references that are not UTF-8; restores to a time | One, below |

## A gap in the feed after two restores

An operator restores a point that proves too early. The consumer reads the `restored` records and deletes what came later, as it should.
The operator then restores a later point of the same backup. In that point the consumer had already acknowledged those records, so they never came again:
its copy differed from the exports in 7 orders of 16, and nothing said so.

The tester proposed that consumers look for a missing `previous`, and start over. The fix asks nothing of them: after a restore, each event repeats its records.
The same steps then left no difference. Nor did 54 rounds of random sales, changes, moves, archivings and partial reads, with restores from any of the last four backups,
in which the copy was compared with the exports 29 times. The same seeds gave no difference after the last fix to receipts either.

A relative of it: a refund under format 3 has no record of its own, so a restore from before it gives the same record with other content. Consumers now overwrite repeats.

## Messages that misled, and were mended

- A gateway that had missed a rotation answered a bare 504 and logged nothing. Both now name the retired key.
- When one replica had a wrong key file, `status` blamed the seven others. It now names that one.
- A following backup that lacked its `trail` was said to lack another file, and a damaged point came without a way past it.
- A receipt from before a restore that named a lost event got an unknown outcome at every try. It is now done, and acknowledges nothing.
- A new date with another `--group` than its series was refused as an event that exists, `add-seats` on a series blamed the upgrade,
  and a package with an unknown date did not say which.

## Left as they were

- A date may have other decimals than its series, so a package's total can add yen to cents. The manual asks for one currency.
- `status` does not warn when zones that were written into the file by hand put a majority in one zone. `can-stop --zone` would refuse that zone.
- `can-stop` takes no commas between replicas, although `keys switch --without` does.
