# The thirteenth independent check

Three outside testers (models), which wrote none of the code, each recorded what clients sent and got at 3853cf51 while they threw faults, and checked the record against a model of their own.

| Part | Checked | Finds |
|---|---|---|
| The core | 15 runs in groups of 3, 5 and 7, directly and through gateways and relays: 2.07 million tries and 421 faults, with moves, drains, archives, failing disks, `vouch`, renames and eight restores. About 700 steps of the clocks | record7-1 to 3 |
| Clients | 245,000 calls through three gateways with 236 faults and moves, 38,000 retries, 192 orders on the page, and some 260 spreadsheets | clients7-1 to 4 |
| The operator | Six random runs of the manual's procedures with 75,000 orders, both upgrades, 37,000 retries, and 62 steps of the clocks amid 7,700 moves | operator7-1 to 5 |

No record showed a lost sale, a double sale or a changed answer to a retry. The finds came from scripts that were aimed after reading the code.

Two of the core's runs raised an alarm over what the manual states: a bare majority whose clocks disagree orders nothing, and a payload that is no purchase's is not copied again after a lost disk.
The checker's rule for steps forward was out of date, and its tester relaxed it in runs with wrong clocks. A sixteenth run, the only one with rushes, stopped on record7-3, and went unchecked.

Leads that did not repeat, or were not tried:

- Once, holds lived 2.3 s too long after four steps of the clocks with two replicas paused. Ten replays did not show it.
- After a reload, the page resumes only the chosen event's pending purchase (by reading). It was [fixed later](bugs/page-forgets-a-purchase-in-another-event.md).
- Once, under a reused name, an unkeyed hold's `sold_out` said `unknown`. [That is right](bugs/sold-out-is-unknown-under-a-reused-name.md).
- A rename's payload may stay in group 0's log after the event is archived.
