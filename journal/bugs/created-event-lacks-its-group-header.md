# Answers about a new or archived event lacked `Tessera-Group`

Found by a model that compared the manual with the promises of d131133.

**How it showed.** The answers to creating and archiving an event had no such header, and nor had `event_archived` from a gateway that lacked the event's labels.

**Cause.** The header came from the event whose labels the call had read, and these calls have none.

**Fix.** They take the group from the reply.

**Test.** `test_so_do_those_about_a_new_or_archived_event` in `gateway.metrics_test`.
