# Zones

**Problem.** Nothing kept three replicas of a group out of one zone, and no command said whether a machine could be stopped.

| Question | Rejected | Chosen |
|---|---|---|
| Where a zone is kept | In the group's members. That needs a switch, and the protocol has no use for it | In the cluster file alone |
| How it is written | A second list, which a hand edit could put out of step | `HOST:PORT@ZONE`, in the file and in commands. Earlier releases refuse either form |
| A file with a majority in one zone | Refusing to load it. An operator who wrote down the truth would stop the cluster | Only the commands that place replicas refuse. `replace` checks only the new zone, so that a bad spread can be mended |
| A majority at one address | Refusing it. One forwarded address may lead to five machines | A warning |

**Where zones met 0.4.0.** That release taught an outdated cluster file to learn the replacements that it had missed. The new address then kept the old machine's zone, and `can-stop` said yes to stopping three of five. Such a replica's zone is now `unknown`, which counts as every zone.
`add-group` could also write zones during an upgrade, after which no replica could go back. `init` and `add-group` now refuse them before format 6.

**What `can-stop` counts.** We expected replicas that come back without a proof to need a count of their own. They need n − q + 1 witnesses, which for an odd n is just a quorum.
So if a ready majority stays, they can return. The danger lies with those that stay: if one of a bare majority keeps no proof, its restart stops the group until the others are back. That is exit code 2.

## Losing a zone

`RATE=5000 zones_test.py test_five_groups_lose_each_of_three_zones_under_load` kills each zone in turn, deletes its proofs and starts it again, during 20 s of the on-sale with 1% loss.
All 25 replicas and the load shared two cores of a busy machine, with the data in memory. Every answer was right. The benchmark called its own timing late, so no run is `valid`.

| Requests a second | Longest silence of a group, in each run | Shed | Shed without a fault |
|---|---|---|---|
| 5,000 | 272, 308 and 271 ms | 0, 0 and 0 | Not run |
| 10,000 | 294 and 267 ms | 139 and 74 | 0 and 0, with median waits of 42 and 56 ms |
| 20,000 | 300 and 295 ms | 3,904 and 872 | 90, with a median wait of 3.5 s |

At 10,000, a zone's return alone shed 0, 187 and 103, and took 1.3 to 1.5 s. We suspect the nine starts on cores that were already full, but did not take that cause away.

## Details that the manual leaves out

As they stood at 66795804.

- *Zones (exit code; meaning).* 0: Each of their groups keeps a ready majority, which also lets them return from a reboot. 2: A group would
  have no replica to spare, and one of the rest keeps no proof. Its restart would stop sales until the others return. 3: Sales would stop.
