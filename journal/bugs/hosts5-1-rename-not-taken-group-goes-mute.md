# A replica that listened on every address took no rename

`hosts5-1-rename-not-taken-group-goes-mute`. An outside tester (a model) found it on real processes.

**How it showed.** The old names were Debian's 127.0.1.1, or did not resolve. After a rename the old names went to other machines, and the whole group stood
aside.

**Cause.** A new name counted as a rename only if it led to an address that the old name had led to.

**Fix.** It also counts if it leads to any address of a machine on which the replica listens on all, or has yet to listen.

**Tests.** `scenarios.names.a_name_that_never_resolved_can_be_corrected`.
