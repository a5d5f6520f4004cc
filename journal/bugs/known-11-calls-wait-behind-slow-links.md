# Behind slow links, purchases wait over 3 s after answers have resumed

Known issue 11, from the independent checks. **Open: the one fix that works breaks another promise.**

**How it shows.** The majority needs two followers at 20 Mbit/s, under 30 MB/s. Answers resume after 1 s, but a tenth of the calls that are
made in the first 2 s and answered wait over 4.5 s.

**Cause.** They are the purchases. In the run that was traced, each of 8,933 other calls was answered or shed within 3 s, while 623 of 910 purchases waited longer.
In another, an ordinary call took 3.08 s. The purchases alone are 455 a second of 8,000 bytes, or 3.6 MB/s, and the links carry 2.5.
So their queue in the client grows, and a purchase is never shed for its wait.

**Tried, and dropped.** Each change was to `channel/backlog.cpp`, and held only while the group said that it was full. Callers retry within 50 ms, and wait 5 s for each try.
The figures are for seeds 1 to 3. The tries are those of the first 10 s after the failure.

| Change | Purchases answered in 15 s | Tries that took over 3 s | Timed out | Shed |
|---|---|---|---|---|
| None | 1,762, 1,724, 1,677 | 1,002, 933, 981 | 165, 61, 42 | 0 |
| Refuse a new purchase at once, if the oldest has waited 1 s | 1,663, 1,688, 1,629 | 811, 841, 959 | 244, 180, 240 | 28,000 to 48,000 |
| Shed a purchase that has waited 1 s | 1,663, 1,696, 1,687 | 0, 0, 119 | 0 | 2,500 to 3,300 |
| Shed one that has waited 2 s | 1,720, 1,690, 1,659 | 0, 0, 91 | 0 | 900 to 1,100 |

The refusal comes too late for those that queued during the failover, and turns callers' retries into a spin.
Shedding at 2 s nearly keeps the limit, and sells 2% less. But no buyer has seats sooner for it, since the links carry no more.
And the released manual promises that a purchase is not shed for its wait, so a program may give one a long timeout and no retry. That program would lose sales that it makes today.
A caller who wants to hear within 2 s can have that now, with a timeout of 2 s.

**Test.** `sim.KnownIssues.BehindSlowLinksAnswersResume` asserts the miss, and that [the other calls are shed](full-link-passes-for-a-longer-path.md) before they time out.
