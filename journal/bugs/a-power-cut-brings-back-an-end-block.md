# A power cut brought back an end block

A developer (a model) found it by reading. It came in with f33f1c3c, and was in no release.

**How it showed.** A segment began, sales in it were confirmed, and the power failed. `vouch` took a copy that lacked that segment and the mark.

**Cause.** To take a sync off the log's path, the writer erased the end block of the segment before without syncing it.

**Fix.** The sync is back. To erase first and share the new segment's sync was rejected, since a sync of one file promises nothing for another. The cost is one more sync for each segment, which is 64 MiB by default.

**Test.** `storage.Vouch.NoticesThatTheNewestFileIsGoneAfterAPowerCutOnceItWasReported`.
