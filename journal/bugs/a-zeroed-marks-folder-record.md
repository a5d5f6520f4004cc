# A zeroed `marks-folder` stopped every start

An outside tester (a model) found it. Its script is `disk-8`.

**How it showed.** Each start exited with half a message.

**Cause.** Any bytes were taken for a path.

**Fix.** A record that no replica could have written counts as none. The replica then looks in its default place, and rejoins if the mark is not there. A checksum would have made the file unreadable to 0.3.0.

**Test.** `scenarios.wrong_directory.a_zeroed_record_of_the_marks_folder_stops_no_start`.
