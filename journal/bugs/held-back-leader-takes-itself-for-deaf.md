# A leader that was held back took itself for deaf

**Found** by the simulator, on seed 4 of `Hollow.ASnapshotThatNeverEndsFillsNobodysMemory`, and on no other of 160.

**How it showed.** Two hollow replicas had slowed the group to about an entry a second. The leader handed over because "clients are not heard", and a second passed with nothing applied.

**Cause.** Bodies lapse from a pool after 3 s. Followers that still had them offered them again, and the leader fetched them. Once three quarters of what it ordered had come that way, it concluded that it did not hear clients.

**Fix.** A leader does not judge its hearing in a period in which whole bodies lapsed from its pool, as it already did not when the pool was full. Its heir would be held back alike.

**Test.** That script, which now also checks that no leader calls itself deaf. The miss is too rare for one seed to be sure to show it.
