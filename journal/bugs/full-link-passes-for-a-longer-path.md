# A full link passed for a longer path, and the window opened again

**Found** by the simulator, on other seeds of `KnownIssues.BehindSlowLinksAnswersResumeButPurchasesWaitOver3s`.

**How it showed.** The majority needed two followers at 20 Mbit/s, under 30 MB/s. On 2 seeds of 48 the group was silent for 3.1 s, and on 4 over 1% of the calls that are no purchases timed out.

**Cause.** A follower whose door is shut fetches at its link's pace, which keeps its queue level. `Detour` takes a delay that stays level while the window is cut for a longer path, and gives back the window from before the fault.
Sixteen clients then sent 3.5 MB at once, which is 1.4 s of those links.

**Fix.** No delay is tried while the quorum's doors are shut. On 48 seeds the longest silence was then 1.3 s, and 99% of those calls ended within 2.3 to 3.8 s.

**The script's last assertion was wrong.** It wanted 99% of them to end within 3 s, which nothing promises, and which failed on 15 seeds of 48 before this fix and 10 after.
A client excuses a wait of three times the outage before it sheds, and the outage there is 0.8 to 1.3 s. So the assertion held only where the outage was about a second or less.
The script now holds 90% of the calls to three times the silence, and 99% to 4.5 s, which is short of their timeout.

**Test.** That script, which now also checks that no delay is taken for a longer path. Without the fix it fails on 2 seeds of 4.
