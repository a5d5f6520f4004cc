# How a backup gets its bytes, and knows that it has them all

**Completeness.** The first plan was to ask the leader for a checkpoint of what it has committed. A
leader that is cut off doesn't know it, and would hand over a backup without confirmed orders. So the
command first makes an ordinary read in each group, and accepts only a checkpoint at or past that
read's index. Any replica will then do, and it prefers a follower. The test cuts one off to show it.

**Transport.** The operator protocol remembers each call's answer for 10 s, and at most 4,096 calls. By
arithmetic, 60 KiB answers would stop at 25 MB/s and hold 250 MB on the replica. A TCP side channel
would need its own port and keys, and was not built. Reads of a frozen file change nothing, so they
skip that memory, as status calls do, and up to eight are in flight.

**Measured**, once, on loopback, on a 32-core VM with a load average of 45 from other work. For one group
with 118,161 orders (160 MB): `backup` took 2.2 s with its verification, `verify-backup` 1.0 s, and
`restore` into five replicas 4.3 s. Across a real network the window should cap a backup at 480 KiB a
round trip; that was not measured.

## Details that the manual leaves out

As they stood at 66795804.

- *Taking a backup.* The command copies a checkpoint of each group in turn, from a follower if it can.
- *Taking a backup (a backup fails when; what to do).* A group has no majority: Bring it back. If it never started, write it off. A group is
  recovered with a loss meanwhile: Take it again, once that group sells. The cluster file lacks a group: Use the newest file. If none has
  the group, write it off. A group did not hear from the command for 60 s, so that an event may have slipped away: Take it again.
- *Taking a backup.* That copy, `tessera-verify.unfinished-*`, holds buyers' payloads. If SIGKILL leaves it behind, the next run removes it.
- *Encrypting a backup.* Nothing readable goes into the backup's folder. So a single backup is first put together under `--scratch`, which
  needs room for all of it, and `verify-backup` unpacks it there.
- *Restoring.* Each group keeps its log format, and this machine's clock need not be right.
- *Restoring.* `restore` refuses a backup that lacks a group, as a very old one may. `--accept-loss` restores the rest and archives that
  group's events, except for copies in other groups, which may lack orders. Such a backup may also list a selling event as archived. It
  comes back live, and under its ID alone if its name is taken.
- *Standby clusters.* A refused write counts, and so do an event's arrival, `event move`, `group drain` and `group retire`. Reads, `status`,
  `backup`, `add-group`, pins and `group open` do not.
- *Dumping the log.* This prints a stopped replica's log as JSON lines, and changes nothing. A relative name in `marks-folder` starts from
  the data directory. The command stops at any damage and exits with 1. Without `--marks`, a last write that a crash cut short looks like
  damage too.
- *Dumping the log.* After a restore or a move, answers' positions are ahead of the log's by a fixed amount.
- *Dumping the log.* The log shows what was asked, not what came of it, and its last entries may never have committed. It reaches back only
  to about the last checkpoint, which is seconds at full load.
- *Dumping the log.* It needs room for a copy of the state in the temporary folder. Later purchases are in the log. An event that moved to
  the group after the checkpoint is missing, and the log has only the raw bytes of its earlier orders. Take those from its former group's
  files or from a backup.
