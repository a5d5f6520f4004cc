# A corrected file got a verdict that its key did not store

An outside tester (a model) found it. Its script was `venues-5-corrected-file-gets-an-answer-that-no-key-stores`.

**How it showed.** A file with an event's seats but other runs was imported under that event's name. It got `event_exists` with another position at each retry. Through a gateway of 0.3.0 it got 201.

**Cause.** The key stores the reservation, which matches by 0.3.0's reading. The event's own group then compares the whole manifests, at each try and under no key.

**Fix.** That refusal now has the reservation's position and time.

**Still open.** 0.3.0 cannot see what the files differ in, so it calls the import a repeat, and leaves nothing that shows which release asked first. Calling it a repeat here too would tell an operator that the corrected runs are on sale. Neither answer changes a seat.

**Tests.** `scenarios.previous_imports.a_file_with_other_runs_gets_the_same_refusal_at_each_retry`. `both_releases_answer_alike` is expected to fail.
