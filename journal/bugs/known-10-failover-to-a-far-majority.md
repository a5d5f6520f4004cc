# Calls wait over 3 s when the majority is far away

Known issue 10, from the independent checks. **Open.**

**How it shows.** Two of the three survivors of a power cut are 248 ms away, under 8,000 calls a second. Answers resume after 2.3 to 2.4 s, and none of 37 seeds of
`FarFollowers.MakeTheMajorityAfterAPowerCut` missed in this round. But the calls of the first second wait 3.2 to 4.4 s at the median.

**Cause.** The 3 s hold six round trips. [The election, the foothold and the first repairs](../far-followers.md) take nearly five, and the calls that piled up need their own.

**Tried.** Only the measurement. The one saving known, a leader that pushes bodies, was rejected there for what it does to slow links.

**Test.** `sim.KnownIssues.WhenTheMajorityIsFar`, which asserts the miss.
