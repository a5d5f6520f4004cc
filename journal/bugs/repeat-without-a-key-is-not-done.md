# The repeat of an unknown creation or archiving was called "not done"

An outside tester (a model) found it. Its scripts were `clients-4-repeat-of-an-unknown-creation-is-not-done` and `clients-5-repeat-of-an-unknown-archiving-is-not-done`.

**How it showed.** A creation ended as unknown. Its repeat, while the group was still down, said "not done", and the event then sold. The gateway said the same of an archiving that had deleted its event.

**Cause.** A call without a key counts as its request's only try, so a failed look-up proved that nothing had been done. But the manual tells callers to repeat these two without a key.

**Fix.** The library calls each creation and archiving that gets no answer unknown, and the gateway treats both as keyed once it has read them.
Doing so only where the catalogue shows an earlier try was rejected, since the catalogue may be what is silent. The cost is that a true first try is unknown too when group 0 is down.

The gateway also looked for an earlier release's event only if a refused file came with a key (the script `venues-4`). It now does so without one too, as the command line does.

A wrong token is refused before the call is read, so its 401 or 403 still said "not done", as after a change of tokens between two tries. We found that by reading. It is now unknown for these three operations, as it is for a call with a key. A refusal for want of room was unknown already.

**Tests.** `gateway.guards_test` (`each_operation_needs_the_documented_role`), `scenarios.previous_imports.a_repeat_without_a_key_finds_its_event_though_the_file_is_now_refused` and `scenarios.creations.a_repeat_without_a_key_is_unknown_while_a_group_is_down`.
