# A read-only marks volume cost the vote

`core2-5-a-read-only-marks-volume-costs-the-vote`

**Found by:** An outside tester (a model), on real processes at d131133.

**How it showed:** The replica chose another folder, found no mark there, and rejoined.

**Cause:** Any failure to reach the mark counted as "this directory has moved".

**Fix:** Only a mark that is absent, or that belongs to another user, counts so. Any other error stops the start, as
does a failed look at `marks-folder`.

**Test:** `a_read_only_marks_folder_costs_no_vote` and
`a_record_of_the_marks_folder_that_cannot_be_examined_stops_the_start` in tests/system/scenarios/disks_test.py.
