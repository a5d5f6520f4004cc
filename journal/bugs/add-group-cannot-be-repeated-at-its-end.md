# An `add-group` that was cut short at its end could not be repeated

An outside tester (a model) found it, with the script `backup-4`.

**How it showed.** The command had rewritten the cluster file, and was waiting for a name server. Its repeat said that the addresses overlap, and by then the operator had deleted the directories, as the manual says.

**Cause.** It always appended the group to the file.

**Fix.** If the file already ends with these addresses, it claims that number again and writes the directories. Group 0 refuses the claim once the group has begun. The command also prints its result before it waits for names.

**Test.** `scenarios.groups.an_add_group_that_was_cut_short_after_it_changed_the_file_can_be_repeated`.
