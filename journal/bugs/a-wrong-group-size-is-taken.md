# A cluster file with a wrong group size was taken

An outside tester (a model) found it. Its scripts are `guards-6` and `hosts-6`.

**How it showed.** With fewer replicas in the file, sound logs were set aside as damaged. With more, an emptied replica fetched snapshots for ever.

**Cause.** The size came from the checkpoint, or else from the file, and the two were never compared.

**Fix.** A founder's identity records the size, in a last byte that earlier releases skip. A start compares the file with that, with the checkpoint, and with any members in the log. An empty directory records no size, since its file may be the wrong one. It asks its peers first, and waits up to 300 ms for them.
If none is ready by then, it starts, asks on in the background, and exits when one names another size. To wait longer was rejected, since a moved replica needs the answer of an empty one before it can be ready.

**Test.** `scenarios.wrong_directory.a_cluster_file_with_another_group_size_is_refused` and `scenarios.blind_guards.an_empty_directory_learns_of_a_wrong_group_size_from_peers_that_start_later`.
