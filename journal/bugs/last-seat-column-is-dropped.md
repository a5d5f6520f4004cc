# A last-seat column was dropped beside a count

An outside tester (a model) found this on real processes: `sale-1`.

**How it showed.** `Low seat,High seat,Quantity` with `1,9,5` sold the seats 1 to 5.

**Cause.** A loose heading gave way to a plain one, and nobody looked at its cells again.

**Fix.** A column that gives way, or that only sounds like one of ours, is a rival, and must agree with what was read on every line (`rivals.cpp`).
Reading `High seat` as the last seat would have mended one heading, and changed what an accepted file means. The cost: a sheet with two different prices for a seat is refused.

**Tests.** `Columns.OneThatIsNotReadMustAgreeWithThoseThatAre`.
