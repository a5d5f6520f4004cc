# A retired replica that was killed, or whose disk was full, kept its payloads

It is what the fix of [operator3-4](operator3-4-retired-group-keeps-erased-payloads.md) left, and was known from then on.

**How it showed.** After `group retire`, a replica was killed, or was stopped with a full disk. Its log still held buyers' payloads, which no erasure would reach.

**Cause.** It deleted its files only at a planned stop. And it did so by setting them aside first, which writes files.

**Fix.** Once every replica in reach has heard of the retirement, the command has them stop serving and delete their files, and waits for each to say that it has. They only remove files,
which takes no space. The process stays until it is stopped. A replica whose group has a backup's lease serves until 2 s after that has ended, and the command waits for that.

**Cost.** To a host with the older cluster file the group is down from the command's end, where it was only once the operator had stopped it. Its first call for an event that it
last knew there takes 200 ms more, and a creation a second more. A backup whose lease reaches the group in its last quarter second fails, and says that it could not be copied.

A replica that is down meanwhile keeps its files, and the command names it. The cluster file is no reason to delete them, since it says the same of a group that was written off.

**Tests.** In `scenarios.groups`, `a_retired_group_leaves_no_payload_behind`, which now kills a replica, and `a_retired_replica_whose_disk_is_full_leaves_no_payload_behind`.
`BackupAmidChanges.TheRetirementOfAnEmptyGroupWaitsForIt` has the wait for a backup.
