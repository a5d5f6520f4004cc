# `recover` trusted cluster files, silence and hard links

An outside tester (a model) sold a seat twice in four ways, before the release. Each time, `recover` took the lack of news for a fact.

| What happened | Cause | Repair | Test |
|---|---|---|---|
| Group 0 lost the adding of a group. A place with an old cluster file joined late, took the lead, and finished the settlement without that group | The command checked the founders' files once, and each settler counted the groups in its own | The lossy build records the operator's count in group 0's catalogue, which every settler asks | `TheOperatorsFileBindsEverySettler` |
| Copies made with `cp -al` were lent and counted, and the originals then started unfenced | A hard link has the mark's birth, but a fence is a new file in one folder | A mark with a second name is a doubt | `DoubtsAMarkWhileItHasAHardLink` |
| Machines that an accepted loss had left out were recovered with "Nothing was lost", while the other group was down | The other groups' silence counted as "no later generation" | It is a gap, unless a majority of one other group answers with its files. Lenders do, so a whole site can still move. With the flag the group settles | `NorIsItWhileThoseGroupsAreSilent`, `until_another_group_runs_or_lends` |
| As the first, but the operator's file was old too | Nobody who was asked knew of the added group, though it kept calling | A replica names its group whenever it asks another for whereabouts. `recover` refuses if any machine knows of a group that the operator's file lacks | `lacks_a_group_which_has_called` |

**What stayed open** was known issue 87, until [one rule](../witnesses.md) replaced the last two repairs' reliance on gossip. The last repair needs the added group to reach a machine that the survey asks, since that machine's last start.
The third needs a machine that remembers the later generation. That memory is the file of whereabouts, which a lender lacks if it runs with another state directory.

Rejected for now: making a settled group unsettled again when it meets a group that it does not know. Both have sold by then, and [the argument](../settlement.md#the-argument) needs a group whose epochs have not risen since its loss.
A sound repair would read the bars in the other groups' states, also in a lender's. `status` does not compare the groups' events.
