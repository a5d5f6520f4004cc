# The rest of an operator's large answer was served to any role

An outside tester (a model) found it by reading. The asker had to know the answer's digest, which only the operator's key opens, so nobody has shown it on real processes.

**Cause.** A replica kept a large answer under its body and its digest, and forgot who had asked.

**Fix.** It keeps the role too, and tells any other caller that the answer is gone.

**Test.** `protocol.KeptParcels.OnlyAnOperatorGetsAnOperators`.
