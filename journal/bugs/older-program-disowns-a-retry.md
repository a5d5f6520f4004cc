# A program of 0.2.0 said "not done" to a retry that had been done

Outside testers (models) found this on real processes. One script was `upgrade-4`.

**How it showed.** A later gateway imported a file with an odd and an even side. The caller retried under the same key through a gateway of 0.2.0, and got `id_reused` and `not_done`. Its retry of a refused addition got another error, or a 500.

**Cause.** The releases make different commands of one call, and 0.2.0 cannot read every answer that a later one stores.

**Fix.** Replicas no longer serve callers of 0.2.0, in any format. Those alone seal without a salt and count from 0. Each gets the notice of another wire version, which is the only refusal that it can explain to its user.
Its calls time out, a write as `unknown`. Its command line and library say that the replica speaks version 4, but its gateway gives no reason for a 504. Any logged refusal would make it say "not done". The replica logs the caller's address and release. The table of callers that cannot open a salt is gone.

| Rejected | Why |
|---|---|
| Match 0.2.0's commands in the replicas | That was built for additions. But only 0.2.0's very bytes match for a file with two sides, and those sell opposite seats as neighbours. Nor can it show the fields of a later refusal |
| Refuse it only from the switch on | The false answer comes before the switch too. And its sales would stop just when there is no way back |
| Refuse only its imports | It keeps code for a release that is two behind, and each later change would have to be tried against it |

**Cost.** Programs of 0.2.0 must be upgraded before the replicas. Until a group's last replica is upgraded, the others still serve them.

A caller still skips sequence numbers until a group has format 4. That guards today's command line while it backs up replicas of 0.2.0, whose answers do not name their body.

**Test.** `scenarios.older_data.its_caller_is_told_of_another_version_and_not_served`, with a datagram that 0.2.0 sent.
