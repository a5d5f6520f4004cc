# A replier test failed once, and two runs shed a little

Known issue 39, from the journal of the fault tests. **Not reproduced.**

**How it showed.** One of 25 trial runs had a request that was shed or never answered, after two failed set-ups. Its log is gone. Also, `faults.toml` at 100,000 requests a second shed 0.7% and 2.2% in two runs.

**Tried.** Five runs of `faults.Replier` at a load average of 60, in which set-ups failed too. All passed. A failed set-up holds the commit for 500 ms, and calls that had waited through a stall
[used to be shed](history-known-a-a-stall-sheds-the-calls-of-thin-clients.md), which would explain it. That is a guess.

`faults.toml` was not run at that rate, which needs more cores than could be spared.

**Test.** None beyond those.
