# An edit of the cluster file dropped its mode and owner

`hosts-6-rewritten-cluster-file-loses-its-mode`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** After `replace` under a umask of 027, replicas could not read the file and did not start.

**Cause.** The file was written afresh from its parsed values, and renamed over the old one.

**Fix.** `replace_text` follows a symbolic link and copies the owner and mode, or fails before anything has changed. A file with several hard links is written in place, since a rename would part it from them. `edit_cluster` rewrites only the lines of the groups that changed, so comments and settings stay.

**Test.** `scenarios.cluster_file.an_edit_keeps_mode_links_and_comments` and `config.ClusterFile.AnEditChangesOnlyItsGroupsText`.
