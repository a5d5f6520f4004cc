# A group sells only once group 0 has accepted it

**Problem.** Group 0 lets an operator write off a group that it has never heard from. But a group sold before it was heard, so it could be
written off while it ran. Five fixes had added *bans* (the other groups refuse its events), *forfeits* (it stops once it hears) and *returns*
(backups fail once it has been heard). Two scenarios still lost sales, and [late4-3](bugs/late4-3-written-off-group-sells-outside-every-backup.md) shows that no such patch can reach a group that is cut off.

| Option | Why not |
|---|---|
| A lease from group 0 | Sales would need group 0, and safety would rest on clocks |
| Tell each new group of every ban | It mends one of the two scenarios |
| No write-offs | A group that never started would block every backup |
| A new group waits until its own log holds group 0's acceptance | **Chosen.** It costs a first start without group 0, when no event could be created anyway |

The last had been rejected, because every group would wait after an upgrade or a restore. That assumed a stored mark for "accepted". The mark is for "waiting"
instead, and only a log's first entry sets it, from format 4 on. So the switch changes nothing in a running group, and its stored bytes stay those of 620845a.
`restore` clears the mark. Both have group 0 record every live group, and `upgrade finish` does so before it switches any. It passes over a written-off group, which
stays at format 3, and so can move no event to the others.

| Question | Rejected | Chosen |
|---|---|---|
| Who asks group 0 | The leader's existing note. It ran in the server, out of the simulator's sight, and an operator's key could forge the answer | Two steps of the mover, `Enlist` and `Enrol`. They are sealed, followers send them too, and the simulator already repeats, delays and strikes steps |
| What a caller hears meanwhile | `group_closed`. That is a final "not done", yet after a write-off the same creation succeeds in group 0 | "On its way here", which is never stored. Clients of 620845a already wait on that |
| How a client sees the wait | A new field in `Located`, which clients of 620845a could not decode | A state that is shown and never stored. They take it for "not open", as the balancer does |
| A creation, a move or a retirement that races the enrolment | Deciding at once. Moves and retirements did at first, and two older tests failed: a move was undone, and a healthy group was written off | The caller asks again for some seconds |

**A wrong guess.** At first the write-off was to keep its parts, each archiving some events, with the last closing the group. But group 0 could accept the group
between two parts, and an event that it had archived could then be created there and sell. So from format 4 a write-off is one entry, and archives nothing. An event that was reserved in the group is created in group 0.

**Another.** Scripts that wait for `status` were thought safe from that race. But a replica samples its group's state four times a second, so it could be ready and still show `open` from before
its first entry. A group that has applied nothing now shows `waiting`.

**Write-offs before the switch** still work as they did. Making them wait would deadlock a cluster with a group that never started, since the switch needs every group.

**What is left.** A group that was written off under the old rules cannot learn of it while it is cut off. This release [has it wait](bugs/written-off-group-of-format-3-sells-on.md), but an earlier one sells on. Bans, forfeits and returns stay in `compat` for such groups.

## Details that the manual leaves out

As they stood at 66795804.

- *A group that is not there.* A group of format 3 confirms no sale either until it has reached group 0 once, and `status` says so
  meanwhile. But under an earlier release it did not wait, so it may have sold. Group 0 can rule that out only for groups that were founded
  in format 5. For any other that does not answer, every group that has run must answer, and no event may be frozen on its way there. If the
  group may have live events, the command refuses, and `--accept-loss` archives them.
- *A group that is not there.* If the group really is of format 3: Start it only with this release. Under an earlier one it sells to hosts
  that have an older cluster file, until it reaches group 0. If it does start, `backup` and `upgrade finish` fail until it has retired. With
  a file that lists it, pause, export and archive its events, including those that have moved on, and move out any that came after the
  write-off. If it is gone again, repeat `group retire` with `--accept-loss`.
- *A group that is not there.* Release 0.3.0's `upgrade finish` could record a waiting group as accepted. To write such a group off, first
  run this release's `upgrade finish`, which switches all groups that answer. If the group does not answer, every other group must, and no
  event may ever have been placed there. If group 0 has tried to move an event there, the group must run, since only its own answer then
  shows that it still waits. If such a group turns up later, it gets no event, and retires by itself. One that still runs 0.3.0 may stay
  open, and `backup` then fails until you upgrade it, or run `group retire` with a file that lists it.
- *If `upgrade finish` fails.* It passes over a silent group that is on record as accepted but has never reached group 0. It then switches
  the others and fails, so that you can start that group or write it off.
- *After a loss.* Group 0 also writes off a new group that it has no record of accepting, and that still waits.
