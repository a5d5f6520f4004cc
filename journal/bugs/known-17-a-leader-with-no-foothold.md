# A leader had no foothold to offer

Known issue 17, found by reading. No run had shown it.

**How it showed.** It takes seven replicas: a solid majority, a hollow one that lets the commit pass the solid one, one that installs a snapshot past it and
leads, and one still behind it. A group of five has only two for those three parts. In the script, four of eight seeds waited until the leader stepped
down for want of commits, which took 2.1 s, and over 3 s on one.

**Fix.** Such a leader hands over to a peer whose log reaches back to the solid commit, once a voter needs that foothold. It costs one election.

**Not covered.** If no fit heir has that log, the leader still steps down only after 1.5 s without a commit.

**Test.** `sim.Hollow.ALeaderWhoseLogStartsPastTheSolidCommit`, whose seeds 2 and 3 failed before.
