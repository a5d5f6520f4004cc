# Two `replace` at once lost one change

`hosts-5-two-replaces-lose-one-from-the-file`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** Both said that the cluster file had their change, and it had one.

**Cause.** Each saved the copy that it had read before its wait, with no lock, through one draft name.

**Fix.** `config::edit_cluster` locks the folder, reads the file, applies the change and replaces it. Each writer has a draft of its own. `replace` tries the edit before it changes the group, so a file that it cannot write shows first.

**Test.** `scenarios.cluster_file.replacements_side_by_side_are_all_kept`.
