# A renamed replica did not follow its new name

`hosts4-7-renamed-replica-does-not-follow-its-new-name`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** It stayed on its old address, where its deleted name had last led.

**Cause.** The first fix of hosts4-2 tried the new name only while the old one led elsewhere.

**Fix.** The rule in [hosts4-2](hosts4-2-renamed-replica-goes-mute-when-its-old-name-is-reused.md) replaced that.

**Test.** `scenarios.names.a_renamed_replica_outlives_its_old_name`.
