# The fourteenth independent check

Outside testers (models), which wrote none of the code, recorded what clients sent and got while they threw faults, and checked each record against a model. Later ones tried the fixes of what the earlier ones had found.

| Part | At | Checked | Finds |
|---|---|---|---|
| The core | 0af3c20f | Five runs with 2.3 million tries, 334 faults and 16 restores. 360 rounds of steps of the clocks | record9-1 to 4 |
| Clients | 0af3c20f | 4 million calls of the library, five runs through gateways, 462 orders on the page, 8,400 keyed corrections and 130 spreadsheets | clients9-1 to 6, and two leads that were real |
| The operator | 0af3c20f | Nine runs with 98,000 purchases and 60 restores, both upgrades, and 1,500 disk errors and kills | operator9-1 to 4 |
| The core's fixes | 13ffd440 | 44 faults, 182 rounds of clocks, 11 failovers across two sites and 28 power cuts | core10-1 and 2 |
| The other fixes | 13ffd440 | 59 backups amid moves and kills, 778 retries across the upgrade, and 4,478 garbled labels | groups10-1 to 4 |
| The fixes of those | 2149a80e | 209 rounds of clocks, 80 replacements, 31 moves and 23 logs for `vouch`. It found no changed test less strict | last11-1 to 3 |
| The record again | 2149a80e | Seeds 11000 to 11007: 591,000 tries, 177 faults, 520 moves and 15 restores. Its checker caught all 65 forgeries | record11-1 |
| The record once more | 2e51f677 | Seeds 12001 to 12004: 322,000 tries and 122 faults. 108 rounds of clocks | record12-1 |

No record showed a lost sale, a double sale or a changed answer to a retry. Three of the core's five runs, with 180 clients and 1% loss at load averages of up to 65, shed calls or missed a time limit, once by 0.6 s. That was not traced.
Five of the finds were brought by the fixes before them.

## Other checks

- 20,000 seeds from 4,100,000 with `--rollbacks` had [one failure](bugs/replaced-machine-keeps-a-rebooted-learner-waiting.md) at 13ffd440. At 8cfb8dac 20,000 from 4,200,000 pass, and so do 3,000 with `--relays`.
- 20,000 seeds from 4,300,000 with `--moves --tours` had [four failures](bugs/late-step-of-a-retired-group-begins-an-arrival.md) at 8cfb8dac. All pass at 9d6efafd.
- At 2e51f677 `make demo` and `make test` pass from a fresh clone, for a user who is not root. One test needs root, and skips itself.
- At 9d6efafd 96 of the testers' 102 scripts hold, at a load average of 60. history-known-12, -24 and -a show, and are known issues. moves-6 and core2-13 [cannot tell](changed-tests.md).
  The recorder fails unless its model [knows today's feed](independent-check-12.md), and disk-6 ran with today's size of a disk.
- CI passed on dc949024 and 0af3c20f, one after the other. It retries no test.

## Leads that nobody followed

- `vouch` may miss a lost newest segment of a log that has grown past its budget, since nothing says how many files it had.
- After a retirement that did not mark the cluster file, `cluster up` fails and advises `vouch`. Repeating `group retire` mends it.
- A `log_bytes` that fits with under 16 KiB to spare can still block starts once it is lowered.
- Where only the clients' paths are slow, a rush causes hand-overs, and answers stay slow for 8 s.
- Events that move into a group while it is being written off time out, and fail backups, until the command is repeated.
- `Tessera-Group` on a retried creation names the event's birthplace.
- JSON with no `Content-Length` is still taken for no body if it comes after the head, or begins with a byte-order mark.
- With 400 thin clients, 1% loss and syncs of 1.4 s, on a crowded machine, a leader handed over, and calls waited up to 12 s.
- One run shed 1,777 calls in its last 3 s, as the machine's load average rose to 60.
- No tester reached the memory limit of a hollow replica, so only the simulator has tried [that fix](bugs/hollow-replica-paces-committed-entries.md).
