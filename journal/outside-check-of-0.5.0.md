# The promises of 0.5.0, checked from outside

An outside tester (a model) who wrote none of the code listed what the brief and the manual promise. It recorded every try and answer of clients under faults, and judged the records with checkers that share no code with the product.

## The records

Each has real processes in network namespaces: mostly two groups of five and two gateways, which are also killed and paused. Every kill loses unsynced writes. Events move throughout.

| Record | Load | Judged by |
|---|---|---|
| **Sales** | Library, single HTTP calls and batches, with hashed, counted and made-up IDs, and corrections | A model of the rules that must give every answer exactly, in the order of positions, which must agree with real time |
| **Shop** | Batches: packages, changed orders, waiting lists, freezes, and 1,800 quiet events whose random keys are retried late | The answers must account for every order and every change in the final feeds, no more and no less |
| **Rescue** | Purchases, while an operator follows or misreads the runbook of `recover`, in 22 cases | A purchase may be missing only where an accepted loss and its report cover it |

Each checker also got spoilt records: 37 kinds for Sales, 16 for Shop and 6 for Rescue. It caught them all.

## The promises

| Promise | How it was checked |
|---|---|
| No seat is sold twice, and no confirmed purchase vanishes | All three, with every order and payload read back |
| An answer is on three disks, and survives two losses or a power cut | Sales: the five logs are dumped after a cut. Wipes of two disks |
| Operations are linearizable | Sales, exactly. Shop, for each series as a whole |
| A retry takes effect once and gets its first answer, through any client or gateway | Sales across routes, byte for byte over HTTP. Shop, after moves and checkpoints. **Find 1** |
| Other content gets `id_reused`, and "not done" never takes effect | Sales and Shop |
| Answers resume within 3 s, and a minority is silent | Sales: kills, pauses, splits, one-way cuts, loss and late datagrams |
| A dead replier's calls get answers | Sales: a paused follower |
| No follower stalls over 2 s after a leader's restart | Sales, but by the replicas' own figure |
| An old, empty or rolled-back disk does not vote | Sales |
| A batch's item is as if it had come alone | Sales and Shop, also with broken connections |
| The rules of holds, best seats, refunds, channels and corrections; maps and feeds agree | Sales |
| Outages, moves and freezes age no hold | Sales, and Shop for freezes |
| A package is all or nothing, a series has one limit, and a change is one step | Shop |
| The draw follows its commitment, offers go in turn and keep to their cap, and no direct hold jumps the line | Shop. Each buyer joins once, so awaited places are not checked |
| An upgrade from 0.4.0 stops no sale | Sales, with 0.4.0's replicas, gateway and library, and then the switch |
| Keys rotate, and `replace` moves one to five machines, while it sells | Sales, and Shop for `replace` |
| `recover` without the flag loses nothing, even if cut short or run twice | All three. Rescue offers it stale copies, wiped disks, replaced or left-out machines, and old files. **Find 2** |
| With the flag each event has one seller, no number is used again, and a caller that has heard stays away from the missing machines | Rescue, also with two groups at once, a forgotten group, and before the switch |
| A backup has all that was confirmed before it, and a restore's numbers leap | Sales |
| Creating, renaming and archiving are safe to repeat | Sales |

**Not checked:** the rates and waits of the brief, which replica answers, and overload; HTTP/2, TLS, tokens' scopes and the web clients; the feed of orders, cancelling, erasure on disk and `backup --follow`;
zones, retiring groups, full disks and replicas that differ; the importer, the page and the packages; going back to 0.4.0; waiting lists after an accepted loss.
The loads were light, so a preloaded library made replicas' processors seem slower, which started and stopped their reader threads.

## Finds

1. **A counted key ran twice.** A gateway counted `tessera:CLIENT:COUNTER`, but the library and the command line hashed it. So a retry by the other route ran again, as 229 answers showed in a record of 25 s.
   [It is mended](../src/tessera/host/client/request.cpp), and the same load now passes.
2. **A second `recover` can stop the group that the first has just started.** Three machines run, one lends and one is off. The second command surveys before the new generation has a leader, waits for the silent machine, and then fences by those old answers.
   The generation has two vacancies, for which no machine can stand, so the advice to start them does not help. Only `--accept-loss` does, although every purchase is then still there. It repeats if the second command begins 0.8 s after the first says `Fencing`. It was open at ad01b730.

Nothing else was found, in runs on a4a1cefc to ad01b730.

## False alarms

The tester's load sent counted keys to a gateway of 0.4.0, which the changelog forbids, and a hold ran twice. Its checker also expected a hold's ID in the answer to leaving a list.

## After the last fix

The whole check ran again on 9d7db52d, the release's last change to the product. It checked 804,243 answers in 32 scenarios, and found nothing. The second `recover` that came too soon now passes.
