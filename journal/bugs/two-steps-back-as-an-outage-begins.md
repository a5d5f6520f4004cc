# Two steps back at the start of an outage lengthen holds

`two-steps-back-as-an-outage-begins`. An outside tester's (a model's) fuzzer showed it on real processes. It is open.

**How it showed.** Clocks went back 8 s as all five were cut off from each other, and 14 s more a second later. Three were then restarted. Holds gained 14 to 19
s. None ended early.

**Cause.** It was not traced. The simulator shows it on one seed of eight, so it depends on who has seen the first step when the cut comes.

**Fix.** None. The fixes of [last11-1](last11-1-older-look-shortens-a-step-forward.md) to 3 were tried on it, and left it as it was.

**Tests.** `sim.Seeds/ClockStepMisses` is expected to fail.
