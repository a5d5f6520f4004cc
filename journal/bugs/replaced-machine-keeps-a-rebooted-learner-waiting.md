# A replaced machine that ran on kept a rebooted learner waiting for good

**How it showed.** One of 20,000 random seeds, 4100266, ended with a learner in a group of three that never caught up. No answer was wrong.

**Cause.** The old machine knew later members than the learner, so the learner could not rule it out. Its successor knew the same ones, and the first that was
heard kept the place. The learner then asked a witness that did not count, and took no entry that would have told it.

**Fix.** Of two machines that know the same members, the one whose name has been left gives way.

**Tests.** `protocol.RosterTest.AReplacedMachineThatKnowsLaterMembersGivesWayToItsSuccessor`, and `sim.Seeds.OneWhoseLearnerAskedTheOldMachinePasses`.
