# A client that had begun to shed went on without a leader

An outside tester (a model) found it in 0.3.0.

**How it showed.** By reading, and then in a unit test: if a group lost its leader or fell silent in a rush, a busy client shed every call for as long as the outage lasted. The manual says that calls then wait until their timeout.

**Cause.** Having just shed a call made the last grant count as current, and that made the client shed the next call.

**Fix.** Shedding ends with the first word that the group has no leader. In silence it ends once the grant is out of date: after 500 ms, or 16 gaps between probes where clients are so many that each hears the group seldom. The cost is that such a client holds the calls of an outage, up to its 64 MiB, and sheds the excess afterwards.

**Test.** `channel.InARush.*`.
