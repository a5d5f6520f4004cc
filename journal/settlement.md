# Settling after a loss

**Problem.** A group R that is [recovered](recover.md) from an old log has forgotten moves that the others remember. It may sell an event that
left it, deny one that came, and give out numbers again. `restore` solves this offline, with every group stopped. Here the others must go on selling and moving.

[The manual](../docs/state.md#settling-after-a-loss) has the steps. This entry has the argument, and what was changed from the first design.

## The argument

A **word** is a stake's epoch and the group that it names. A frozen copy names its target at the next epoch, unless its own group is unsettled.
A group is **sound** if it answered, is settled, and has not closed while group 0 is unsettled.

1. **After the bars, no event enters or leaves an unsettled group.** Such a group takes no step of a move. A step from its earlier generation lacks the loss, and is refused.
   A step to that generation names the loss, and is refused there. Moves towards it that had not frozen are ended by the bar.
   A `Leave` or `Undo` that rests on an earlier answer may still come. That answer was true, so it is safe, and it only fails a `Revive`.
2. **The reading counts only if the survey before it equals the survey after it.** So each group that is unsettled in the ruling was so throughout, and all had barred all losses first.
   Without the second look, a group could settle and receive an event in mid-reading, and a stale copy elsewhere would be started beside it.
3. **If the event lives among sound groups, the highest word names one.** The group that had it at the bar keeps a word above all that name unsettled groups, and later words name only sound ones. R yields.
4. **Otherwise no copy can change but by a `Leave`, an `Undo` or a `Revive`.** The newest whole copy becomes the home, if its stake is unchanged. R drops its own copy only after that.
   Two settlers choose differently only if the newer copy was dropped between their readings, and then the `Revive` of that one fails. A loss could bring it back, so a ruling is refused wherever a later loss is known.
5. **An unsettled group's epochs never rise,** except by a ruling. Calling off its moves at once would raise its word to e + 2, above the e + 1 at which the event may be selling.

A round keeps nothing. The findings are logged before the rulings, since the next round cannot see what this one mended.

## What differs from the first design

| First design | As built | Why |
|---|---|---|
| A step names the generations of all answers that it rests on | It carries its sender's list of losses | Point 1. The list is empty until the first loss, so groups of two formats still talk |
| The offline build leaps the index | Positions leap inside the service, as a standby's do | `recover` needs one call, and holds stand still for free |
| A creation carries its catalogue entry | Group 0 lists the event without a name, and refuses its manifest until it has one | It also covers events that older programs created, and clients need not know a group's format. It costs a rename |
| Only ruled events get a new epoch | All of R's do, those without a record by one number for the group | The lost part can turn up in a later recovery, with failed attempts that no other group heard of |
| `Rule` | `Revive`, `Redirect` and `Relist` | Only the first needs a condition, and only the second needs `entered` (hole 1) |

`restore` shares the stakes, the choice of the newest copy, `settle_in`, the enrolment and the leaps. It keeps its own rulings, since its copies stand still and it may refuse a backup.

Rejected: halting all moves during a settlement. The reading would be a snapshot, but a settler that died would leave other groups' frozen events unsold.

## What the seeds found

`tessera-sim --losses` makes the loss itself, from any earlier checkpoint of any generation, and leaves the old machines running in four cases of ten.

- **The balancer drained a group while it was unsettled,** since it reported `waiting` together with its events. The orders were put off, and ran once it had settled.
- **A caller waited for ever** in about 1 seed of 100. It remembered a move of which no group had any trace, and believed no lower epoch. I first blamed the size of the leap of epochs, which was wrong:
  an event that exists nowhere has no epoch to raise. A caller now believes a group that says it has the event, if it asked after its last news.
- **Series outrun the clock.** Each takes 1.024 s of serial numbers, so two losses of group 0 within seconds can give one ID twice. The seeds now wait for the clock, and known issue 76 says so.

In their final form 800 seeds were run, and all pass. That is far short of the 20,000 that were wanted: each takes about 0.6 s. The forms before it ran about 7,000 more, most of them the same numbers, and found the faults above and the limits below.
The seeds notice a missing leap in about one of two, missing rulings within the first few, and a missing bar in about one of twelve. The last took an operator who gives the old machines orders: before that, a hundred seeds missed it.

## Two failures, traced afterwards

- **"The settlements takes over 40000 ms"** in seed 35, on c5228882 with other timings, looked like a stuck settlement. It was the caller that waited for ever, above, and those builds lacked its mend, 3db50193.
  All groups had settled, but the story waits for open calls under the same name. These were for an event that had moved from group 3 to group 0, after which both lost it.
  With only that mend added, the same build passes. A script now plays this case too, and fails without the mend.
- **Groups of one ended without a leader** because the fault "wipe" emptied their only replica, and no operator came to recover it. The replica was right to wait.
  Of 33 seeds with only such groups 20 failed, each after a wipe. The fault now spares a group of one, whose lost disk the story's own losses already play. `--losses --replicas 1` runs them, and 30 are a test.

Then 7,000 fresh seeds ran on the product of 201c0d9c, from 100000, and 1,800 with groups of one. Six failed, and the story excuses none of them.
Four are known issue 88, below, and fail with "the catalogue's news": 100239, 103481, 104894, and 1275 with groups of one. 104743 is known issue 89, and 105301 is 90.
Each was traced by reading its trace, and has its cause played by a script.

## Cost

With 100,000 events in one group and no move, a settlement takes 22 steps and 0.85 s of processor time, for both groups and the settler together, in a build with `-O1`. That includes the leap of every event.
If group 0 has lost all 100,000 listings, it takes 216 steps and 0.66 s.

## Still open

Known issues 88, 89 and 90, and the two points on unfenced machines, have since been [mended or narrowed](witnesses.md).

- Known issue 76 is not of this kind. Dates have 16 bits and series 31, which no leap fits. Only a limit on how fast they are created would end it.
- Known issue 85: a date's number does not tell its age, so no group can refuse its late creation.
- Known issue 88: a group keeps one `Loss` for group 0, so a second loss replaces the IDs that the first skipped, and a creation that has waited through both is taken.
  One wider range would refuse the reservations made between the two. The mend is a list of ranges, which `note_loss` carries on from the recovered state. That changes what is stored and sent.
- Known issue 89: point 3 takes a sound group to have every event that it was sent. That fails if it lost the arrival and settled, and the source's lost part turns up afterwards.
  The source then points to the target, and the target to the birthplace. A mend would end the trail where an unsettled group's word names a sound group whose own stake is older, and rule there.
  The script needs no unfenced machines. In seed 104743 the target settled with some: a power cut had started a group again that was about to be recovered.
- Known issue 90: group 0 does not list a lost event again if that is archived. If a later loss undoes the archiving, that group's settler reads no digests, and cannot list it either.
- A group that is added after the settlement has no bar, so unfenced machines with a majority could move an event to it.
- A settler that has not heard of another group's recovery can take that group's old majority for it, if no third group remembers the bar. The two new generations then never settle with each other.
  6 of 2,000 seeds drew that, all with two groups, and left callers without an answer or the catalogue wrong. Nothing in a settlement can see it, so it is part of known issue 15.
  The seeds now stop all old machines once every group has had a loss.
- A ruling is final. If a settler finds no copy, or only an old one, and a later loss brings a newer copy back, that copy is dropped: the operator may have acted on the report.
- If group 0 loses a bequest, it loses the stored refusals in it, and an event that the retired group archived can come back from an older copy.
- The seeds do not run the real `Recoverer`, whose simulator has one group. Tests on real processes join the two.

## Details that the manual leaves out

As they stood at 66795804.

- *After a loss (in the lost part; now; what to do).* Group 0 listed it: It sells, under the name `unnamed-ID`: Rename it. Until then a new
  event with its manifest gets `placed_otherwise`, since that may be a retry.
- *Settling after a loss.* `recover` marks a state that may lack entries as **unsettled**. Such a group puts off all but `Locate`,
  `ReadGroup` and the steps below, which a **settler** beside its leader sends. If one fails, it begins again. Step: Log: Effect. `Bar`:
  Every group's: Records each group's last loss, and ends unfrozen moves to those groups. `ReadStakes`: Every group's: Gives a page of its
  **stakes**: its copies, its forwarding records, and the catalogue's entries. `Bar`: Every group's: Shows that no group has had a loss,
  settled, closed or joined during the reading. `Report`: Its own: Keeps the findings for the operator. `Revive`: The new home's: Starts the
  newest whole copy, or archives an event that has none, unless that stake has changed. `Redirect`: Its own: Drops its copies of events that
  are elsewhere, and forwards. `Relist`: Group 0's: Makes the catalogue agree. `Reopen`: Its own: Makes its epochs and numbers leap, and
  sells.
- *Settling after a loss.* Every step names the losses that its sender knew of. One from before its own group's loss gets no answer, nor
  does one that reaches a group's earlier generation. So after the bars no event enters or leaves an unsettled group. If an event lives
  elsewhere, the group that had it then keeps a record with a higher epoch than any that names the unsettled one, however it moves during
  the reading. Otherwise all its copies stand still, and only a `Revive` can start one. Two settlers choose the same copy, unless it has
  been dropped or started between their readings. Then the late `Revive` is refused, as is any ruling from before another loss.
- *Settling after a loss.* Group 0's loss records how many groups the operator's cluster file lists, so a settler with an older file waits.
  It also names the serial numbers that it may have given out. No group creates such an event afterwards, since a retry would create it
  again under another ID.
- *Identifiers.* Only the IDs of series and dates can fall short, and only from the second restore on.
