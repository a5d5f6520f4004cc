# An unkeyed hold's `sold_out` said `unknown`

Seen once by an outside tester (a model), under a name that an archived event had had. It is no wrong answer.

**How it showed.** It repeats whenever the gateway still remembers the archived event under that name. Only the first write does it.

**Cause.** That write goes to the archived event and gets `event_archived`. The gateway looks the name up again, and the new event refuses.
The first answer proves nothing: a body can be ordered twice, once before the archive and once after. So the whole is `unknown`.

**Fix.** The manual now says so.

**Test.** `scenarios.answers.a_purchase_that_first_met_the_archived_event`. A hold has since become [not done](refusal-under-a-cached-name-is-unknown.md).
