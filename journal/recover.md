# One way to move a replica, and one to recover a group

An untested design. `vacate` and `vouch` guess which copy is the replica, and [sold seats twice](bugs/call-off-lets-two-groups-sell-one-event.md).
Figures are for five places: three means a quorum, and four one more. A group of one needs one fence.

## Invariants

1. Copied files never vote, and never count as a fence.
2. A fenced incarnation never again votes, acknowledges or testifies.
3. With enough fences, the next generation has every confirmed request, and earlier ones commit nothing more.
4. After a loss, a group sells only once it has settled. Each event then has one home, and no number comes again.
5. A client never returns to a lower generation.

## Records and messages

All need format 6, by `kGenerationsFormat`. A **generation** has 64 bits: the greater of the clock's seconds and the highest seen plus one, then 32 random bits. Today's is 0. It enters the identity and `CheckpointMeta`.

| Name | Where | Holds |
|---|---|---|
| Sealed header, version 4 | Datagrams of generations above 0 | The generation, which so enters the key |
| `Membership::successor` | Log | Place, name, the newcomer's incarnation, and the one that it replaces |
| `Charter` | Fences | Generation, and each place's name and fresh incarnation |
| `Fence` | `DATA/fence`, and beside the mark | Incarnation, log's end, every charter taken, and the incarnations that those gave this directory |
| `Whereabouts` | To clients, and between groups | Group, generation, `since`, names. Ordered by generation, then `since` |
| `Survey`, `PutFence{charter}` | Operator messages | Both answer with the fence, generation, log's end, chain, members, stays, state's index, whether mark and proof hold, and a fresh incarnation |
| `Build{generation, tail_from, lossy}`, `Found{charter, builder}` | Operator messages | Repeated until done |

A replica drops datagrams of other generations, and answers lower ones with its `Whereabouts`. If a higher one comes under the replica key, it fences itself. Operator messages ignore generations.

## `replace`

Start the newcomers on empty directories. `tessera replace --group 0 0=a:7000 3=b:7000` then takes the places in turn:

1. Survey the newcomer and the leader. If the leader has that place, hand over.
2. Send `Replace{place, old incarnation, name, new incarnation}`. The leader logs the successor, unless the place has another voter by now, or another successor is being admitted.
3. The newcomer catches up as a learner. Peers keep it in an eighth roster slot. It gets cores, appends and a spill, but no duty, and counts in nothing.
4. Once it has synced the leader's commit, the leader empties the place, and then fills it, as today. It first hears anew from the newcomer and three proven others.
5. Report success only when the new incarnation is ready at the new address. Rewrite the cluster file.

The old machine then only answers with `Whereabouts`. Copied files are set aside, so they do not yet shorten step 3.

**Cut short,** the successor is in the log, and any leader finishes. A new `Replace` overwrites a silent successor.
**Two operators** are ordered by the log. A repeat is recognized by incarnation, never by address.

## `recover`

`tessera recover --group 0 a:7000,b:7000,... [--accept-loss] [--from ADDRESS]`. Addresses may stay.

Every `serve` answers as a **holder**, even while it waits or has diverged. For a stopped replica, run `tessera recover --lend DATA` on its host, which is the holder alone.
It also reads set-aside files, a backup's group, and a directory that 0.4.0 left in mid-move: vacated, with a `.moved` record or a claim, or left behind.
`serve` refuses the last kind unchanged. All three supply a log, but never count: another copy may have run.

1. **Survey** the old and new addresses, and any that their members and charters name. If the newest generation has a leader at the new addresses, go to 6.
   Refuse, with nothing changed, if under three new places answer, if the catalogue has closed the group, or if too few could be fenced and the flag is missing.
2. **Fence** all of them, with a charter that names the fresh incarnations. Silent places stay vacant. A holder refuses if it has a higher charter.
   Otherwise it stops its replica, drains its log, pledges format 6, and syncs both copies of the fence. Its proof follows the fence from then on, in place of the mark. Then it answers.
   If an answer names another charter, fence those addresses too.
3. **Choose** the best log of these answers, by generation, term and index, and count the fences again. If too few count, print the last entry's time and the missing machines, and require `--accept-loss`.
   Logs whose chains contradict a commit also need `--from`, which picks the history.
4. **Build.** The holder with the furthest sound state on that history copies the best log's tail, since that log's owner may be hollow. It applies all of it in a scratch folder, committed or not.
   It writes one checkpoint, with the charter's generation and members, in format 6. If lossy, it also calls `note_restore` and `index_after`, and marks the state **unsettled**.
5. **Found.** Each newcomer pulls that checkpoint by the backup's transport, sets its old files aside, and writes its identity last. It then starts with a proof, and three elect a leader.
   Only the process that drew an incarnation may install it, once, and not after a higher charter. So no rollback founds it twice, and founders need not wait for all five.
6. **Wait** until the group sells, print the settlement, and rewrite the cluster file.

**Cut short** in 2, the old group sells on if three are unfenced. Until 5, no log has changed. In 5, a founder's log becomes the best.
Each time, a repeat draws a higher generation. In 6, the leader finishes by itself. There is no call-off.

### How many fences are enough

A fence **counts** if its directory has its own mark, its log reaches that mark, and its incarnation votes in the best log's members.
It is **proven** if it also has its proof, and no answer shows a later stay. Enough is **three proven fences, or any four that count**.
The same must hold for each charter between the best log's generation and ours, by that charter's incarnations.

**Without reboots.** Three fences are three votes for the best log, in a term higher than any other. Raft's elected leader has every entry that any lower term commits, whenever it does so.
So the best log has all that was confirmed, and nothing beyond it can commit. Its uncommitted tail had unknown outcomes, so it may take effect.

**With reboots.** One machine may have been rolled back, and nothing shows which. Of four fences three are honest, and the argument holds for those.
Three would fail: C, D and E confirm a sale, C is rolled back, and A, B and C are fenced. A [stale proof](stale-proofs.md) shows in the other two answers, as it does at a start.

**A rollback after the fence** leaves three unfenced machines at most. The one that went back has no proof, and needs three witnesses. Only two will testify.

**During a change of members.** Votes are counted by the candidate's own members, so the same argument applies. It needs today's rules: one change at a time, after the term's no-op, and always a quorum of three.
A vacant place and a successor count for nothing. Nor do fences of replicas that were since removed.

**Two operators.** Their counted sets are both electing quorums, so they share an honest holder. If the higher charter came first there, the lower is refused, and its operator stops.
Otherwise the higher operator learns the lower charter, and must fence enough of its places too. Those either give their log, or will never found. So generations that commit form one chain.

## Settlement

A recovery without loss is only an election, so nothing is settled and no number leaps. After a loss, group R is unsettled: it puts off all sales, ages no hold, runs no mover, and gives no verdict on a move.
It does answer other settlers, so none deadlock. A **settler** beside R's leader works through `MoverPorts`, and each new leader begins afresh.

1. **Bar.** Every other group logs `Bar{R, generation}`. Each step of a move now names the generations of its sender and of the groups whose answers it rests on. A step that names a barred one gets no verdict.
   Ask the groups that the cluster file, the catalogue or any answer names. Group 0 answers for retired ones. The command first switches them to format 6.
2. **Read** their stakes (`ReadStakes`, in pages) once all have barred. Read group 0 last, because it inherits. R also takes over their bars.
3. **Rule** on each tenant. A group's **word** is its epoch and the group that it names. A frozen copy names its target, at its epoch plus one.

   - If the highest word names another group, and exceeds R's, R drops any copy and forwards. At a tie, the move ends as usual.
   - If it names R, the newest whole copy in R, or frozen towards R, becomes the home.
   - Without such a copy, the event is archived and reported as lost. One that was only reserved stays so.

   `Rule{event, home, epoch, expected residence}` goes to the home first, and then to R and the catalogue. It calls `settle_in`, which thaws and leaps. If the residence has changed, the settler reads again.
   A new home's epoch is 2^20 above the highest word, to pass those that only clients remember. A live copy that the catalogue has as archived is paused, and reported.
4. **Reopen.** R's numbers leap by [the clock](restored-identifiers.md), and it sells.

**At most one seller.** After the bars, nothing enters or leaves R. If an event lives elsewhere, the group that had it then keeps a word for good, above every word that names R.
So however it moves during the reading, R yields. Otherwise every copy is frozen or in R, and only a `Rule` can start one.
Two settlers choose the same copy, unless it has since been dropped, which fails the late `Rule`, or started, which gives a higher word. A settler of a barred generation is refused.

**At least one.** Every tenant whose highest word names R gets a home, unless it arrived in the lost part and its source has erased it.

**The catalogue.** From format 6, a creation carries its catalogue entry, which the tenant keeps, renames and ships. If R is group 0, `Relist` enters those that it lacks, with their homes, and the groups that it forgot.
So a retried creation finds its event. Older events are listed by ID alone. Group 0's `Bar` also names the serial numbers that it skips, and no group creates those afterwards, or a late creation could double its seats.

**Series** are one tenant, so their dates follow the ruling. `rule_on_date` makes the catalogue agree, and `Relist` enters lost dates first.

**The feed of orders** needs no new record. Each leap gives `restored`, and rewinds the bookmarks. For a lost event, group 0 gives its record without an `event`. Consumers that group 0 lost must be added again.

## How clients find a group

Each leader tells every group its committed `Whereabouts`. A group that is told of its own later generation fences itself.
A client asks the other groups after 200 ms of silence, and every 5 s if idle. Replaced and fenced machines answer too.

A charter is only a hint, since it may never be founded. A client raises its generation when a running replica shows it, directly or through another group. It then drops lower ones, and sends its open requests again under their IDs.
Clients, gateways and replicas save what they learn beside the cluster file, or under `--learned`, and start from the newer. A gateway's `/readyz` and log name each group that it cannot reach.
Upgrade callers before any `recover`.

## `vouch`

It becomes an operator message to a running replica that waits for witnesses, and names that run. The replica takes it only with its own mark, no fence, and no sign of being short.
It writes its own proof.

## Work, by folder

First push the records, and two ports. `OperatorPorts` sends a message, sets a timer, and draws a number. `HolderPorts` stops the replica, reads and writes the fence, builds, fetches and installs.
The simulator runs the real `Replacer`, `Recoverer`, `Holder` and settler, with fences on `FakeDisk`.

| Who | Builds | Deletes |
|---|---|---|
| 1 | `replication/{wire,peers,consensus,transfers}`: the successor, `Replacer`, `vouch` | Lines, deeds, claims, `Proof::kMoved`, `record_moves_back`. `compat` still reads lines |
| 2 | `host/{storage,server,admin}`: the fence, `Holder`, building, founding, `--lend`. | `vacate`, both `vouch` files, `idle_note`, `other_groups`, most of `other_replicas`, move records |
| 3 | `tickets`: the settler, sharing `settlement.cpp` with `restore`; `tests/sim/cluster` | |
| 4 | New `replication/recovery`: `Recoverer`. `host/{net,client}`, `replication/channel`, `frontends`: generations, `Whereabouts`, commands, `/readyz` | `--vacated`, `--stopped`, `--stopped-groups`, the runbook for moving data |

Each retells their part's tests. Plant these bugs: three unproven fences, an ignored charter, a forgotten fence, no `Bar`, no `Rule`, no leap.

## Rejected

- **A fence with one successor for good.** Split fences, or a dead successor, block the group.
- **A new identity without fences.** An old majority still sells.
- **A lease from group 0.** Every sale would depend on it.
- **Settling offline, as `restore` does.** The other groups keep moving events.
- **A joint quorum during `replace`.** Two processes could stand for one place, and votes name only places.

## Unsure, or still open

- **`replace` has a gap.** The place is vacant for about two commits. Two more failures just then stop the group until one returns.
- **`--accept-loss` has a price.** Unfenced hosts can sell to clients that have heard nothing new. So can two lossy recoveries that share no holder, until the lower hears of the higher.
- **An event with no copy left has no seller.** Nothing imports one event from a backup.
- **Settling waits for every group,** since any may have R's events. One with no files and no backup blocks it.
- **Group 0 can lose a bequest,** and so revive an event that a retired group archived. It also misses a group that no file or answer names.
- **A lone group's client** cannot find it if it was stopped throughout the move, and all old machines are off.
- Disks carried to other hosts need `--accept-loss`. So does a repeat whose earlier newcomers have died.
- The minute for 1 GB is unmeasured.
- Known issue 12 and the fault on XFS need fixes of their own.

## Holes that a second reader (a model) found

These come from reading the code, and none was run. R is the recovered group. S and T are others.

### Sales lost, or sold twice

1. **A ruling erases an unrelated event.** S is frozen towards a silent T, at epoch e. R forwards with that word, and `settle_in` sets `entered` to e + 1.
   S sends `Inquire`, R answers "arrived", and S deletes the only copy.
   *Repair:* `Rule` carries the stakes' highest `entered`, apart from the epoch.
2. **An unseen generation is overwritten without the flag.** A lossy recovery fences only A. Generation 1 sells, and moves an event to S. B to E boot, and an operator with an old file recovers from them.
   Four count, and none knows a charter, so nothing is settled. Generation 1 fences itself, its sales vanish, and both R and S sell the event.
   *Repair:* the survey asks the other groups for R's `Whereabouts`, and treats that as a charter. A generation lists its ancestors, and one that meets a non-descendant stops both.
3. **Stale originals count.** Under 0.4.0, four places moved by `vouch`, one at a time, without `vacate`. The originals keep their marks and incarnations, so recovering from them passes as lossless. A cloned machine also counts twice.
   *Repair:* count places, let a later stay disqualify any fence, and survey the names that other groups know.
4. **Two settlers destroy the last copy.** An event goes from R to S, the catalogue notes it, and both groups lose that part. R drops its whole copy, since the highest word names S. S has none, and archives the event.
   *Repair:* drop only once another group shows a whole copy or an archive. Otherwise the newest whole copy anywhere becomes the home.
5. **A waiting group opens itself.** `note_restore` clears `waits`. Recover a waiting R with loss while group 0 writes it off. A creation that was reserved there now succeeds in both.
   *Repair:* keep `waits`.
6. **The feed deletes real orders.** An unsettled R puts off only sales, and `note_restore` leaps at its first fresh entry. So its stale copy of an event that now lives in S gives `restored`.
   The consumer deletes S's orders, which never come again.
   *Repair:* put off every request for a tenant, feed pages and backups too.

### Numbers used twice

7. **A lost creation.** R created an event and sold `ord_1`, both in the lost part. The catalogue cannot tell that from "only reserved", so nothing is reported, and a retried creation sells `ord_1` again.
   `note_created` would leap, but needs the catalogue's newest ID, which the offline build lacks.
   *Repair:* Reopen logs that ID. Report such events as possibly lost.
8. **A thaw outside R.** An event arrived from S in the lost part, and was amended. S thaws it. `settle_in` leaps neither revisions nor positions, which `restore` leaves to the whole group. So revisions repeat, and positions can fall.
   *Repair:* `Rule` calls `leap_revisions`, and raises `lead` by the clock.

### Stuck

9. **Format 6 is out of reach.** A machine of S dies for good, with its address, before the switch. The switch needs every voter's pledge, and `replace` needs the switch. R's settlement then waits for S too.
   *Repair:* keep today's emptying of a place in format 5.
10. **A lost retirement.** Group 3 retires and deletes its data. Group 0 loses that part, and waits for 3's bar for ever. `write_off` refuses a group that has begun.
    *Repair:* under `--accept-loss`, close the groups that the cluster file marks as retired, and write off waiting ones.
11. **A late `PutFence`.** Only a higher charter refuses it. So a duplicate fences its own founder, and a slow operator fences replicas that joined a later generation and hold no charter.
    *Repair:* a charter must exceed the holder's generation. A repeat changes nothing.
12. **Fenced machines never return.** Recover in place, and stop after two fences. The repeat finds a leader, skips to 6, and succeeds with three voters. Machines that were silent likewise boot into a fence.
    *Repair:* a fenced holder that hears a leader naming its address rejoins. Step 6 checks every place.
13. **Step 5 cannot be repeated.** In place, three holders set their files aside, and lose power before writing the identity. Those files never count, so an intact group needs `--accept-loss`. An empty newcomer has no mark, so it never counts either.
    *Repair:* install by one rename. A newcomer's fence serves as its mark.
14. **`restore` keeps bars.** A backup copies R before a recovery, and S after it. The restored S bars R for good, and its `Whereabouts` fence R.
    *Repair:* `restore` clears generations, bars and `Whereabouts`.

### Claims, the issue, and simplifications

- The feed does need a new record. The one without an `event` follows group 0's own `leapt_at`, which R's loss leaves unchanged.
- Beyond the admitted gaps, `replace` cannot move a group of one, since it empties the only place. Dates' IDs can still repeat (known issue 76). Nothing shows that the source shrinks.
- Drop "three proven", and always require four. That removes proofs that follow fences. It costs the flag when two machines are gone.
- Log `Rule` in pages, or thousands of tenants will spend the minute.
