# A retirement deleted the last copy of lost sales

`backup6-2-retirement-deletes-the-last-copy-of-lost-sales`. An outside tester (a model) found it on real processes. The fix of [operator3-4](operator3-4-retired-group-keeps-erased-payloads.md) caused it.

**How it showed.** A replica kept orders that its group lacked in `set-aside/`. After the group had retired, it deleted those too as it stopped.

**Cause.** It sets its files aside in order to delete them, and then deleted every such folder.

**Fix.** Folders that were there before stay, and `group retire` names their replica. No erasure reaches them, as before.

**Tests.** `scenarios.groups.a_retirement_is_finished_in_another_file_once_the_group_has_stopped`.
