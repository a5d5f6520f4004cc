# A group that was added during a switch was written off with its sales

An outside tester (a model) found it, with the script `upgrade-6`.

**How it showed.** `upgrade finish` was cut short, and `add-group` founded a group in format 3 before group 0 switched by itself. The new group sold a seat without ever reaching group 0, and went down.
`group retire` wrote it off "with 0 live events", and a repeat of the creation sold the seat again.

**Cause.** From format 4 on, group 0 took every group that it had not heard from for one that waits to be accepted. Nobody had recorded that.

**Fix.** The command now needs proof that the group waits. From format 5, group 0 records the first group that was founded in that format. The group's own answer is proof too.
Without either, the command asks the other groups where each event is, as it did in format 3, and refuses without `--accept-loss` if one may be there. That part acts at once, in every format.

| Rejected | Why |
|---|---|
| `add-group` refuses once group 0 has pledged | It leaves the groups that 0.3.0 has already added, and a claim can still come just before the pledge |
| Look only at the catalogue | It lags behind moves, and a group that cannot reach group 0 never reports its arrivals |
| Write-offs in parts again | Group 0 could accept a waiting group between two parts. So the command retires the lost events, closes the group in one entry, and sends the parts afterwards |

It costs a write-off without proof the answers of all groups that have run. An event that has left the absent group unknown to group 0 must first be moved to group 0, and the refusal says so.

**Test.** `scenarios.write_offs.a_group_that_was_added_during_the_switch_and_has_sold_needs_accept_loss`, and `Enrolment.Group0KnowsWhichGroupsCannotHaveSold`.
