# Rebooted replicas went by members that only a vanished learner had

The simulator found it, with `--rollbacks` on seed 603132.

**How it showed.** All three replicas were up, each with a voter's disk, and two waited for the third until they were restarted. Nothing was lost.

**Cause.** The third had been wiped, and had logged an entry that emptied its own place, which the leader then lost in a power cut. It testified, and was rolled back to its earlier disk.
The others still went by the members in the best log that they had heard of, in which that disk had no vote.

**Fix.** They forget the word of a learner that had the best log, once its place answers from another disk. That is as safe as never having heard it.

**Tests.** `protocol.Unproven.GoesByNoMembersThatOnlyAVanishedLearnerHad`, and that seed in `sim.Seeds`.
