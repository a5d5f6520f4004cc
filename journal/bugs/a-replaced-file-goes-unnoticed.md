# A file that was replaced under a running replica went unnoticed

**How it showed.** An outside tester (a model) renamed an earlier copy of an older segment over it, under all five replicas. They went on confirming, and were all damaged at their next start (script `copies-5`).
A deleted file was noticed, but only up to 2 s later.

**Cause.** The check asked only whether each name existed, and rested between its runs.

**Fix.** The replica remembers the inode, size and time of each older segment, and the inode and size of each table, blob file and volume. At each sync it reads the change times of the two folders, and checks all files if one has moved.
The newest segment holds some space past its end, as the mark does, so a copy over it fails the next sync.

`inotify` was rejected: a user has only 128 instances by default, and it sees nothing that another host does to a shared volume. We first compared the times of state files too.
But a flipped bit is then taken for a replacement, and a majority that has one each exits, where it could have mended itself.

The cost is three more system calls for each sync, and a check of all files whenever a checkpoint or a compaction changes a name, at about 2 us a file. Each segment in use takes 256 KiB more.

**What is left.** A write into an older file changes no name, and shows only after the rest: milliseconds for a small state, and at most 2 s. A write into the newest segment that does not truncate it shows at the next start.

**Test.** `scenarios.replaced_files.*`, `scenarios.vanished_files.one_deleted_table_stops_its_replica` and `rocks.Damage.AFileThatIsReplacedOrCutFailsTheNextCommit`.
