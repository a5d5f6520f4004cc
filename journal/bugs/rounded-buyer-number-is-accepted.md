# A rounded number merged two buyers

An outside tester (a model) found it at 620845a.

**How it showed.** A JavaScript shop sent two customers' 64-bit IDs as numbers. Both arrived as 720000000000000000, and the second customer got `over_limit`.

**Cause.** The gateway took any whole JSON number below 2^64.

**Fix.** The one function that reads numbers stops at 2^53 - 1, for every field. 2^53 itself is refused, since 2^53 + 1 rounds to it. Refusing every numeric `buyer` would have broken shops whose small numbers do no harm.

**Test.** `test_a_number_that_may_have_been_rounded_is_refused`.
