# A written-off group that was given the new file kept selling

`backup6-1-written-off-group-with-the-new-file-keeps-selling`. An outside tester (a model) found it on real processes.

**How it showed.** The group's hosts got the file that calls it retired while it ran. It heard of its write-off twenty times a second, and sold on.

**Cause.** A replica writes to its own group through a client, which follows the file and refuses calls to a retired group. That refusal was also taken for group 0's answer.

**Fix.** A replica's client always calls its own group, and only an answer counts. It costs nothing.

**Tests.** `scenarios.groups.a_written_off_group_that_is_given_the_new_file_stops_selling`.
