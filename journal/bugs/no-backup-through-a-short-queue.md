# No backup could be taken through a link with a short queue

An outside tester (a model) found it, with the script `operator-1`.

**How it showed.** Behind a link of 20 Mbit/s whose queue held 10 ms, `status` and exports worked. But `backup` skipped every replica with "no answer".

**Cause.** A read asked for 60 KiB, which the replica sends in one burst. The queue dropped the same end of it each time. On a slow link with a long queue, the repeats that the client asked for every 50 ms filled the link by themselves.

**Fix.** Pieces that do not arrive within a second are asked for again at a quarter of the size. They double again after 256 rounds. The client also does not ask again while an answer's parts are arriving.
Asking only for the missing parts was rejected, since a replica of 0.3.0 could not answer that.

**Test.** `scenarios.far_backups.*`.
