# A rejoin deleted another program's files

An outside tester (a model) found it. Its scripts are `hosts-5` and `votes-5`.

**How it showed.** `--data` named a folder with a `state/` of its own. The replica set that aside and deleted it, without a word.

**Cause.** Files of which nothing could be read held nothing that the group lacked.

**Fix.** A start refuses `state/` or `segments/` without an identity. A set-aside folder stays if it has a file whose name no replica uses, or a damaged state and no entry to judge it by. Each deletion is logged.

**Test.** `scenarios.wrong_directory.another_programs_files_are_left_alone`.
