# A restored cluster that sold showed an event as sold out by dead holds

An outside tester (a model) found it, with the script `estate-3`. It came with [the fix for standbys](holds-run-out-on-a-standby.md).

**How it showed.** All of an event's seats were held in the backup. The restored cluster sold in another group, and three hold times later the event still had none free. A shop that reads availability first never sent the write that would have ended it.

**Cause.** Each group stood by until its own first write, although a cluster takes over as a whole.

**Fix.** The leader of a restored group that has had a write sends one to every other group, until that answers. It is a write that each refuses, which counts in every release, so it needs no switch. `status` names a group whose holds stand still, and the restore's steps end with a write.

| Rejected | Why |
|---|---|
| The balancer does it, since it sees every group | It needs group 0 |
| A new step of format 5 | It would do the same, but only after the switch |
| `restore --standby`, and holds that age without it | Standbys that follow 0.3.0's manual would lose their holds again |
| A read starts the holds | The manual lets anyone read a standby |
| Reads show an overdue hold's seats as free | The next hold of those seats would be refused, or the first buyer would be |

**Cost.** Each new leader of a cluster that was ever restored sends one small write to every other group.

**What no fix reaches.** A restored cluster that gets only reads, in all its groups, sees the same calls whether it is a standby or has taken over. In the first case its holds must not age, and in the second they should. In doubt they live longer.

**Tests.** `scenarios.standby.*`. `scenarios.open_bugs.restored_holds_end_although_their_cluster_gets_only_reads` is expected to fail.
