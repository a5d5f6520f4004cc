# A foothold cost a replica a state that nobody could give it again

An outside tester (a model) found it in the [fix for damaged states](every-state-is-damaged.md), before any release. Its scripts were `damage-1` and `damage-4`.

**How it showed.** A sound replica that had missed one sale started beside a damaged majority, and was hollow for good, so no state was ever mended. A damaged replica that was behind never went back to its own state. Both began over 1,000 snapshots a second.

**Cause.** A replica took a foothold without asking whether any peer could make it whole afterwards. And it asked peers for snapshots that had said that they were damaged.

**Fix.** If no peer that reaches the foothold has a sound state, a replica that has a state declines it while all of those are hollow, or while one has the entries that it lacks. No damaged peer is a snapshot's source.
A first attempt counted any sound peer, and two sound replicas of five then each relied on the other.

| Option | Verdict |
|---|---|
| Always decline without a sound peer | No. A group that needs the replica would stop selling |
| Wait longer than the damaged replicas do | No. How long a state takes to load has no bound |

So a replica that the quorum needs, and whose entries are gone, still goes hollow beside damaged peers. One that fetches entries instead keeps the quorum waiting for as long as that takes.

**A hole in that fix.** An outside tester (a model) started the replica that was behind 8 s before its peers (`operator-1-a-damaged-replica-that-starts-first-never-goes-back-to-its-state`). It took the foothold, and was never ready again.
It counts as having a state for 5 s from its start, and those had run out while it was alone. They now begin when it hears a majority or a sound peer, and it goes back to its state after 2 s of that.
Counting the state for as long as it is put aside was rejected, since one that cannot load would then decline a foothold that the group needs.

**Test.** `scenarios.damaged_footholds`.
