# A backup saved an outdated copy of a moved event

`backup2-1-backup-saves-an-outdated-copy-of-a-moved-event`. An outside tester (a model) found it on real processes.

**How it showed.** A killed backup's lease kept a frozen copy in the source. The next backup's file lacked the target, so it took that copy for the event, without a confirmed order.

**Cause.** A frozen copy is the newest only if its target was copied too, and a stake did not name the target.

**Fix.** The backup asks for [the roster](../roster-of-groups.md) first, and a stake names its peer, which must be among the copied groups or have retired.

**Tests.** `BackupAmidChanges.AFrozenCopyDoesNotStandInForAGroupThatTheFileLacks`.
