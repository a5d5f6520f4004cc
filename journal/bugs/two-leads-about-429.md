# Two leads about 429, which needed no change

From outside testers (models), who had read the code.

**A 429 does not refresh a gateway's entry for a name.** That is so, and it mends itself. On real processes, eight names went to new events in an idle
group, while the group of their archived events shed 63% of its calls. Each name got 0 to 4 answers of 429, then one call got through, and all later
ones went to the new event. A look-up for each 429 would send the whole excess of every rush to group 0.

**A page of changes with very long labels may always get 429.** By the code, no: an answer that is alone in its room may be of any size. It is refused
only while other large answers are on their way out. `gateway.Rooms.AnAnswerLargerThanItsRoom*` now shows that rule. No such page was tried on real processes.
