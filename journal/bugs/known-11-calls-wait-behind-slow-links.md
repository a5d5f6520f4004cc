# Behind slow links, calls wait over 3 s after answers have resumed

Known issue 11, from the independent checks. **Open.**

**How it shows.** The majority needs two followers at 20 Mbit/s, under 30 MB/s. Answers resume in time, but a tenth of the calls that are
made in the first 2 s and answered wait over 4.5 s. Most others are shed.

**Cause.** Eleven twelfths of the load cannot be served at all, so no rule answers every call in 3 s. The excess could be refused sooner,
but nothing is shed in an outage, and what piled up then is served at the links' rate.

**Tried.** Only the measurement. Shedding sooner in an outage would fail calls that a healthy majority answers in time.

**Test.** `sim.KnownIssues.BehindSlowLinksAnswersResume`, which asserts the miss.
