# A counted key ran twice between a gateway and the library

**What happened.** A hold with the key `tessera:CLIENT:COUNTER` went through a gateway, and was then repeated with `tessera hold --key` or `client::id_from_key`. It took a second set of seats.
The web clients make such keys, and report them when an outcome is unknown, so this is how an operator would settle one. No release had the bug.

**Why.** The gateway read that form as a counted ID, in a function of its own. The library hashed every key, and so gave another ID.

**How it was found.** An outside tester (a model) repeated calls through other doors than their first, and checked the record.

**The fix.** `client::id_from_key` reads the form, and every door calls it. `gateway.batch_test` repeats a gateway's call from the command line.
