# An edit of the cluster file dropped its ACL, or failed too late

A reviewer (a model) found it by reading.

**How it showed.** After `add-group`, a user whom an ACL had let read the file no longer could. If the file was mounted by itself, as containers do, the command failed after it had taken the group's number.

**Cause.** An edit renames a new file into place. That file got only the owner and the mode, and a rename cannot replace a mount.

**Fix.** The new file gets the extended attributes too, and a mounted file is written in place, like one with several names. That is not atomic. Whether the file can be replaced is tried before the command does anything else.

**Tests.** `scenarios.cluster_file.an_edit_keeps_the_access_list` and `scenarios.cluster_file.a_mounted_file_is_edited_or_refused_at_once`.
