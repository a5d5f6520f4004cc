# Holds stood still after an outage that the clocks had hidden

**How it showed.** Two of 20,000 seeds of `--lists` failed the oracle's `log time`: 4304 gave holds 71 ms too much, and 9734 gave them 114 ms. No list was involved.

**Cause.** In both, a group is paused for under 8 s while all clocks go back by 8 s. Log time then waits for the clocks, so the outage takes none of it.
But a `CommitWatch` kept its note of the outage until an entry had a later time, and so flagged an ordinary gap.

| Seed | Who kept the note |
|---|---|
| 4304 | The leader, through entries 130 to 144, which committed while its clocks were 129 to 39 ms behind the log. Entry 145 came 110 ms later |
| 9734 | A follower's log, through entries 170 to 182. That follower then won an election, and flagged its first entry |

**Fix.** Both watches drop the note in any turn in which the agreed clocks, with their doubt, are not past the log's time. An outage that goes on sets it again at the next turn.
Only a leader's choice changes. A flag that is in a log means what it did.

| Option | Verdict |
|---|---|
| Drop the note when a later entry commits | No. A leader that does not know the time yet also logs entries with the old one, and the gap is then still to come |
| Ask the clocks only in the leader | No. It leaves the second case, as the test shows |

Known issues 64 and 65 have other causes. In those, a new leader does not know what was last committed.

**Test.** `sim.Seeds/HoldTime.PassesAtOnceAfterAnOutageThatTheClocksHid`. Both seeds pass with this fix alone. Later changes to the shoppers gave them other histories.
