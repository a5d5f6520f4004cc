# Releases disowned each other's imports

An outside tester (a model) found this on real processes: `upgrade-4`, and a known issue of 0.3.0.

**How it showed.** A gateway of 0.2.0 said "not done" to the retry of an import that 0.3.0 had made, and gave a refused addition another answer.

**Cause.** The two releases made different commands of one call.

**Fix.** After the switch, a command states the digest of what 0.3.0 makes of its file. The stored result, the catalogue and the event each keep it, so that release's retry gets the first answer.
Before the switch only 0.3.0's very bytes could match, and those sell false pairs for the event's life. So a keyed import that 0.3.0 reads otherwise is refused until then.

Programs of 0.2.0 are [refused](older-program-disowns-a-retry.md), so `upgrade-4`, which expects one to repeat an answer, no longer applies.

**Tests.** `scenarios.previous_imports.*`.
