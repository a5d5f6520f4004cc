# A copy takes a stay that a power cut undid for another copy's (open)

A developer (a model) traced it in seeds 216, 292 and 569 of `tessera-sim --vouched-moves --rollbacks --host-changes --upgrade`. It has nothing to do with the upgrade, loses no sale, and has not been shown on real processes.

**How it showed.** A moved replica with the newest files said that it was left behind, and rejoined.

**Cause.** A start after a reboot tells its peers of its new stay while its own disk still syncs it. Here the machine lost power within that sync, and the files were then moved without another start.
The copy hears of a later stay of its own, which is just what it would hear if its original had booted since the copy was made. So it stays behind.

**Why it stays.** It is safe, and a second vouch without `--accept-loss` ends it. To sync a stay before telling it would mend it, but [adds a sync to every reboot](../lines-of-stays.md#options), and so to the recovery from every power cut.

**Test.** `LeftBehind.ACopyIsExpectedToTakeAStayThatAPowerCutUndidForAnothers` in the simulator.
