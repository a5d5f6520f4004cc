# `vouch` passed while the original led the group

An outside tester (a model) found it. Its script is `votes-8`.

**How it showed.** A copy was vouched for while its original led two others, and had sold since.

**Cause.** A leader in the same place was excused as one that had just stopped.

**Fix.** It now waits four election timeouts for that claim to lapse, and refuses if it has not. So a vouch straight after stopping a leader takes one election timeout longer.

**Test.** `scenarios.whose_vote.a_copy_of_the_leader_is_refused`.
