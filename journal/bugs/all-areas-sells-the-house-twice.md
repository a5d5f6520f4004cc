# `All areas` after a single line sold the house twice

An outside tester (a model) found it while trying the fixes for 0.4.0.

**How it showed.** `Floor,1500` and `All areas,1500` loaded. 0.3.0 refused that.

**Cause.** The new rule for totals ignored names, and two lines of one size are no sum.

**Fix.** One line is enough if the name sounds like a whole. Refusing every two areas of one size would refuse most festivals.

**Test.** `manifest.Totals.AWholeMayHaveOnlyOneLineToSum`.
