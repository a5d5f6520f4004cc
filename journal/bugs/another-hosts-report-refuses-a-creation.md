# One host's report of a silent group refused another host's creation

A developer (a model) found it by reading, and then showed it on real processes.

**How it showed.** One gateway could not reach group 1, and created events. Another could, and named that group. Within a few tries it got `group_closed`, which its key then kept.

**Cause.** Before a creation, a client tells the catalogue which groups it found closed or silent. The catalogue went by the last report, whoever had sent it.

**Fix.** From format 5 a reservation says that its sender has just found the named group open, and then only a retirement refuses it. That field is no part of the request's content, so any retry gets the first answer.
It costs such a creation one more read of group 0, for its format.

| Rejected | Why |
|---|---|
| The client tries again after `group_closed` | A key keeps its refusal |
| The client refuses a closed group by itself | "Not done" takes a logged refusal |
| Report again just before the reservation | It only narrows the gap |

**Tests.** `scenarios.placing.*`, and `scenarios.previous_imports.a_creation_that_names_a_group_is_retried_through_either_release`.
