# Two seeds failed once, and were not traced

Known issue 38, found by reading the list of failed seeds. Both were replayed on a build of efc5869, where they fail `progress` again.

| Seed | Trace | Mended by |
|---|---|---|
| 194400 | The check's own call was shed 11 µs after it was made, and never retried. The group was whole 0.2 s after the healing | d82501c, which retries it. It was the simulator's fault |
| 176610 | Five leaders in turn handed over with "clients are not heard", every 0.4 s, though all was healed. Followers kept needing snapshots, and the check's calls were still open after 3 s | The same commit, by which a leader with a full pool no longer takes itself for deaf |

For the second, the match with that commit is by the symptom: I did not show that the pools were full. Both seeds pass today, with another story.

**Test.** `sim.Seeds.ThoseThatOnceFailedPass`.
