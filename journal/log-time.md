# Clocks that were ahead

**Problem.** Log time was the median of the clocks, and never ran backwards. That survives one wrong clock, but all five usually share one source. After a day's error was corrected, log time stood still for a day:
no hold expired, a sale that opened in 12 hours was selling, `status` was content, and a restore kept the wrong time.

| Option | Verdict |
|---|---|
| Limit how fast log time may advance | No. After a day's outage a true jump looks the same, and holds would outlive their deadlines |
| An operator's command to set it back | No. Somebody has to notice first |
| Follow the median back | No. With three replicas heard, two clocks would decide |
| Step back once a majority of all the places is over 5 s behind, to the latest of those clocks | **Chosen.** The leader writes an entry at once, so an idle group follows too |

The 5 s are more than a status is ever late by, so a slow path cannot look like a clock set back. A smaller error is waited out, as before. In `sim.Seeds/Clocks` two corrected clocks change nothing, and
log time is right within 100 ms of the third.

A hold granted during the error has a deadline a day away, so stepping back alone would leave it for a day. The step is therefore a record in each event with live holds, which moves their deadlines back with it: no time
passes in the step. Holds that expired early, and times that were already reported, stay as they are.

The price is that times are no longer ordered, so only positions are. The checker has to be told of each step, since answers do not show every entry.
