# What a recovery can know, and from whom

**Problem.** `recover` could leave two groups selling one event (known issue 87), in two ways. Group 0 lost the adding of a group, and the operator's file lacked it too.
Or machines that an earlier `--accept-loss` had left out were recovered with "Nothing was lost". [Four repairs](bugs/recover-trusted-files-and-silence.md) had each added a source of news: files, calls, gossip. None was sure to have it.

## What cannot be known

The first idea was two quorums that meet inside the group: all five places log a new group, and a lossy recovery must hear one voter. It fails.
A minority cannot rule out that the majority replaced it, and then did anything. And a loss can be accepted from copies, so that no original hears of it.
In both cases the survivors' disks are bit for bit those of a world in which nothing happened. So **a group is never a witness to its own lost part**, and no rule among its machines can make it one.

That leaves the other groups, and the operator.

## The rule

1. **Every other group logs a fact before it takes effect.** There are two facts: a group exists, and a group has accepted a loss.
   A loss was already logged so, by the settlement's `Bar`. Now `add-group` logs the number in every group that has begun, before it writes a directory.
   A group that begins later gets both from group 0's acceptance, before it sells. A group that loses them gets them back as it settles.
2. **A recovery reads another group's log,** not what its hosts have heard. A **witness** is a settled, open group of which a majority testifies.
   A replica testifies while it is ready, from its applied state. A lender does if its files are a sound voter's and it is not fenced. It first applies its whole log in memory.
   A fact that was committed is on a majority, and so on one of those.
3. **Without a witness it assumes nothing.**

| Question | With a witness | Other groups are listed, and none is one | No other group is listed |
|---|---|---|---|
| Did a loss leave these machines out? | It refuses if so | It needs `--accept-loss`, and settles | It says that it speaks only for them, and see point 4 |
| Has group 0 lost a group? | It refuses a file that lacks one | It refuses without `--group-count` | The same |

4. **Only an accepted loss outranks an accepted loss.** A lossy generation's number comes from the clock. Any other lies just above the highest that its machines know.
   So a recovery from machines that were left out gives them nothing that they would not have by booting: callers and groups that know of the loss never go to it, and the first that it meets fences it.
   Before, it took the clock's number, so the whole cluster turned to it. If the loss shows only after the fences, the command draws a second charter.

A witness to the count must have begun in format 6 or been told a count since, and group 0's best log must be from after its switch. So before the switch the operator's count is always needed, which is the guard that [format 5 lacked](wire-before-the-switch.md).

## Attacks

| Attack | Result |
|---|---|
| The witness lost the fact, and is unsettled | It is no witness. Settled, it has heard every group's account |
| It was added after the loss, or started after a later group was added | The acceptance briefs it. That also gives it the bar against machines that were left out |
| It is the fenced earlier generation of a group that has moved | A fenced holder does not testify |
| It has yet to switch when a group is added | It refuses the claim, and never counts until it is told. The first version made `add-group` refuse, which three tests of half-switched clusters rightly caught |
| The witness is recovered with a loss before group 0 has settled | Group 0's founding state has the checked count |
| A loss is founded while a recovery without one is under way | The loss outranks it |
| The flag is given, but is not needed | The number stays low, and the command says that nothing was lost |
| The left-out machines are recovered and sell for days, and then the loss's machines boot | **This broke the first version.** By its low number the second recovery was given up in silence, where the two had stopped each other before. A lineage now records when it began, and a loss gives up only what began before it |
| A lossy try is cut short, and its repeat needs no flag | That must pass the first charter, and so can outrank a loss that nobody knows of. The two stop each other when they meet |
| The operator's count is false | **Two groups sell the event,** and `status` says so. It is the operator's word, as a `vouch` is. The refusal does not print the number, so that it cannot be pasted |
| The witness is itself a set of machines that a loss left out, and the file lists those | **It misleads.** That is known issue 15, twice over |
| A group was written in format 5, and first starts after a loss | It cannot log the briefing. It misleads only as the one witness that answers, and point 4 still holds |

## Rejected

- **A lease from group 0.** It alone would protect a forgotten group with no word from anybody, but every sale would depend on group 0.
- **Every recovery settles.** A whole site could not move group by group, and a lone group gains nothing.
- **The generation in the cluster file.** It helps only with the present file, and the cases here have an old one. The operator's host now reads its own saved whereabouts instead.

## What it costs

A lone group's `--accept-loss` needs `--group-count 1`. After the switch `add-group` needs every group. A lender in a cluster of several takes as long as a start.
A charter that reached one machine and was then passed over is higher than the next recovery's half of the time, where the clock used to decide. That machine stays fenced until the command is repeated.

## The smaller ones

- **15.** A lossy build records the losses that the other groups testify to, so its settler's steps are refused by the machines that those left out. If no machine that knows answers, it can still settle with them. The seeds used to stop old machines once every group had had a loss, and now do so only then.
- **88.** Group 0's loss keeps the ranges of IDs that earlier ones skipped. They are taken from the recovered state, and not merged between histories: a later log may list reservations that an earlier loss skipped.
- **89.** An unsettled group's record is from before the bars. If it names a sound group that knows less, that group has lost the event, and the trail ends with the record.
- **Its mirror,** which loss seed 300697 found. An event's birthplace loses the creation and settles, and then a log turns up in which the event has arrived elsewhere. The birthplace denied it to callers, and could have created it again.
  The settler now gives such a group a forwarding record first. If the event has been created there meanwhile, that step is refused, and the next round keeps the new one.
- **90.** Every settler reads the digests, and lists again an event that stands still in its own group or is revived.
- **85, 76, 86 and 12** have other causes, and stay.

## Twenty thousand seeds

On 25f2cc7c all 20,000 seeds of `--recoveries` pass, and 19,998 of `--losses`. The other two are known issue 112. They were read only from their traces, and are not mended.

- **19310.** Group 0 archives an event, loses that, and moves the revived event to group 2. It is then recovered from a log that has the archiving, and tells callers that the event is archived.
- **4011.** A series is archived in a group that then retires. Three other groups have losses, and the series arrives again from an older copy and answers. Whether it could then sell a seat twice was not examined.
