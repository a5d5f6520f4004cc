# A power cut soon after a copied state started lost the group

An outside tester (a model) found it. Its script is `disk-9`.

**How it showed.** Directories were copied, vouched for and started. A power cut 6 s after a sale cut the tables short on all five.

**Cause.** A start synced only what the replica itself could have left unsynced. It read the rest from the page cache.

**Fix.** A start and `vouch` first sync every file of the log, the state and `set-aside/`, and the folders up to the mount. `syncfs` is one call, but waits for whatever other programs have written, at every start. The cost is one sync for each file at a start, several at a time.

**Test.** `scenarios.vanished_files.a_fresh_copy_is_synced_before_it_counts` traces the syncs. Cutting a disk's power needs root, so only the script does that.
