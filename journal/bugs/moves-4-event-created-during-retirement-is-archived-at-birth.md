# An event that was created while a group retired was archived at birth

`moves-4-event-created-during-retirement-is-archived-at-birth`. An outside tester (a model) found it on real processes.

**How it showed.** A creation 0.3 s after `group retire` got `event_archived` for good, and its name counted as reused. No fault was needed.

**Cause.** A client went by its last survey of the groups for a second, so the catalogue placed the event in the retiring group. The bequest then archived all that was reserved and not yet created.

**Fix.** Each creation waits for a survey that began after it. Only a group's silence is remembered. That costs a creation two round trips when it follows
another within a second. A creation may still be under way, or have been interrupted, when its group closes, so group 0 now adopts such a reservation,
and the event is created there. A backup keeps it waiting there. Bequests that d131133 logged keep their old effect.

What remains: a creation that overlaps `group drain` can end in the drained group, and is then moved out. The answer to an adopted creation names the first group, since it is the stored one.

**Tests.** `MoveScripts.AnEventThatWasReservedInAGroupThatHasRetiredIsCreatedInTheHeir`, `scenarios.moves.a_group_gets_no_event_from_the_moment_that_it_is_drained`.
