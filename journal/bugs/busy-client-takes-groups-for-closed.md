# A busy client took healthy groups for closed

An outside tester (a model) found it, with the script `stress-4`.

**How it showed.** A program packed 350 large events before its next `poll`. All that named group 1 got `group_closed`, and all others went to group 0.

**Cause.** The client gives each group a second or five to say that it is open. That time ran while the question had not left the process. A question that was shed counted as silence too.

**Fix.** Only the time in which the client polls counts, and it asks again until the group has had that much. A shed question refuses no creation that names the group.
Beginning the survey in `poll` was rejected, since the caller may be just as busy after that one. While a survey is under way, `poll` asks to be called every 50 ms.

**Test.** `Surveys.*` in `tests/host/client`.
