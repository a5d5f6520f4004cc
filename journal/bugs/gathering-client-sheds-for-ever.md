# A client that gathered its calls shed them for ever after a rush

An outside tester (a model) found it in 0.3.0. Its script was `library-7-gathering-client-sheds-for-ever-after-a-rush`.

**How it showed.** An `EmbeddedClient` polled 100 ms after each `submit`. After one rush, all its holds ended with `kShed`, though the group was idle.

**Cause.** An idle client believed a grant of any age, and forgot it only when it sent something. But a poll shed before it sent, and counted the time since `submit` as waiting. So nothing left, and no new grant came.

**Fix.** An idle client believes word of an overload for 500 ms, like any other. And a poll sheds only if the poll before it left calls waiting, so a call that the window has room for is sent. Always sending before shedding was rejected: in a rush it would spend the window on the calls that are already too late.

**Test.** `channel.OneWrite.IsFollowedByCallsThatAreSentThoughPolledLongAfterARush`.
