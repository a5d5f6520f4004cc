# A group that moved back to replaced addresses never elected

`operator3-10-group-moved-back-to-replaced-addresses-never-elects`. An outside tester (a model) found it on real processes.

**How it showed.** Each machine was replaced, and the directories later went back to the first addresses. All ran, and none heard another.

**Cause.** A name that a place had left was taken for the sign of an old cluster file, for good.

**Fix.** A machine that was replaced has no vote, so a *voter* under such a name has moved back. It then believes its own file, its peers
answer it where it is, and the leader logs the name again, which changes no vote.

**Test.** `scenarios.moving_back`.
