# A sale that a restored leader lost stayed silent when its holders returned

**How it showed.** An outside tester (a model) restored a leader with its memory, and let the log be trimmed. The two holders then installed a snapshot over their committed sale (script `core-5`).

**Cause.** After a trim only eras are compared, and both histories had the one era of that leader. Set-aside files were judged in the same way.

**Fix.** To commit anything, a restored leader must hear peers that lack the lost entries. Their statuses show a new run, or a gap of over a second by their clocks. From format 5 it then begins a new era, from a digest of those clocks, since its random numbers were restored too.
One term's eras share their upper half, so that two leaders of a term still show.

Hashes in checkpoints were rejected: the holder's commit can be any index, so they would need one for each entry. The cost is that each return of a peer uses one of the 4,096 eras that a checkpoint keeps.

That left the loss silent if the holders took no more entries than the restored leader logged before it heard a peer. Those entries are the last of their era, and it logs them for at most three heartbeats.
So a checkpoint now keeps 16 bits of the hash of each era's last 256 entries, for the newest 2,048 such entries. That adds up to 6 KB to its record, and acts at once.

**Test.** `protocol.Consensus.BeginsAnEraWhenAPeersStatusDoesNotFollowOnFromItsLast` and `sim.Seeds/Histories.OfOneEraAreToldApartByItsLastEntries`. None of our rigs restores a process's memory.
