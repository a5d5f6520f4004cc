# Behind slow links, purchases wait over 3 s after answers have resumed

Known issue 11, from the independent checks. **Open, and no fix is possible.**

**How it shows.** The majority needs two followers at 20 Mbit/s, under 30 MB/s. Answers resume after 1 s, but a tenth of the calls that are
made in the first 2 s and answered wait over 4.5 s.

**Cause.** They are the purchases. In the run that was traced, each of 8,933 other calls was answered or shed within 3 s, while 623 of 910 purchases waited longer.
In another, an ordinary call took 3.08 s.

**Why none can work.** The purchases alone are 455 a second of 8,000 bytes, or 3.6 MB/s, and the links carry 2.5. Their queue grows whatever is done.
A purchase is never shed for its wait, since its hold would be lost. It ends at its caller's deadline, and 896 of the 910 were answered before that. Shedding them at 3 s would only sell less.

**Test.** `sim.KnownIssues.BehindSlowLinksAnswersResume` asserts the miss, and that 99% of the other calls end in 3 s.
