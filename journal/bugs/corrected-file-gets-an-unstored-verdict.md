# A corrected file got a verdict that its key did not store

An outside tester (a model) found it. Its script was `venues-5-corrected-file-gets-an-answer-that-no-key-stores`.

**How it showed.** A file with an event's seats but other runs was imported under that event's name. It got `event_exists` with another position at each retry. Through a gateway of 0.3.0 it got 201.

**Cause.** The key stores the reservation, which matches by 0.3.0's reading. The event's own group then compares the whole manifests, at each try and under no key.

**Fix.** That refusal now has the reservation's position and time.

The key does show which release asked first, since 0.3.0 states no file. So after `event_exists` the client asks, with a reservation that can only match. If it was 0.3.0, the client sends that release's manifest, and so gets its answer. At first it asked only if the retried file was read otherwise, but the event's may be that one (`aisles-5-a-201-of-0.3.0-for-the-plain-file-is-not-done-at-its-retry`).

**Still open.** Under two keys, 0.3.0 says 201 and this release refuses. No fix is possible: 0.3.0 sends the very bytes of a true repeat, and calling it a repeat here too would tell an operator that the corrected runs are on sale.
One key can still get both answers where the catalogue knows too little: if the event or the key is from before the switch, which stores no file's digest, or if this release asked first and the catalogue saw no difference, as when only the currency differs or only the event has an aisle. Neither answer changes a seat.

**Tests.** `scenarios.previous_imports.a_file_with_other_runs_gets_the_same_refusal_at_each_retry` and `a_file_that_only_one_release_takes_for_a_repeat_keeps_its_first_answer`. `both_releases_answer_alike` is expected to fail.
