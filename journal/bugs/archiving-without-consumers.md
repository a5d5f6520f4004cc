# Archiving and dates, where the shelved work met the fixes of 0.4.0

A reviewer (a model) found the first by reading. The others came from looking for its like. None was released.

**How it showed.**
1. `event archive` deleted orders that a new consumer of the feed had not read.
2. After an archiving of a series that was cut short, a new date took its name in the catalogue and could never get seats.
3. A date without a key was "not done" when the client could not address its series' group, though an earlier try may have created it. So was an acknowledgement that never left the client.
4. `hold --replaces ord_1` took that order in whichever event now had the name.

**Cause.** The shelved work and 0.4.0 had each rewritten archiving. One named the consumers. The other undid half a creation, and treated every call as a possible repeat. Dates and the feed were written before those rules existed.

**Fix.** One `Archiving` does all three. A date's look at its series is a step of `Naming`, which finishes a series' archiving as it does that of a name's last bearer. The command line has one kind of command for writes that are repeated without a key.

**A choice.** While group 0 is silent, the consumers are unknown. The shelved code then archived in a group that had not switched, since such a group refuses the list. But group 0 switches first, so a consumer may exist. Now no orders are deleted. The caller loses nothing: the last step needs group 0, so the outcome was `unknown` anyway.

**Tests.** `tests/host/client/steps_test.cpp` and `tests/system/scenarios/tours_test.py`. Nine of the former and four of the latter failed before the fix.
