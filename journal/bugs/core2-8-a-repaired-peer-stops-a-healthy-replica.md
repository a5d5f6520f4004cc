# A repaired peer stopped a healthy replica

`core2-8-a-repaired-peer-stops-a-healthy-replica`. An outside tester (a model) found it on real processes.

**How it showed.** A replica whose state differed was rebuilt. Later, when it was the only peer heard, a healthy replica stopped for good
over the old difference.

**Cause.** A difference was forgotten only on a status with no sample, which a peer sends only as it starts. Those were lost.

**Fix.** A comparison belongs to one run of the peer. It costs nothing.

**Test.** `protocol.AgreementTest`.
