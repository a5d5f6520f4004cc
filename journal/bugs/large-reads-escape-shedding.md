# Large reads escaped shedding, and went before purchases

An outside tester (a model) found it in 0.3.0. Its script was `stress-2-large-reads-are-not-shed-and-go-before-purchases`.

**How it showed.** After a rush of seat maps for 4 s, reads were answered for 10 s more. Purchases through the same client waited up to 1.7 s.

**Cause.** A read that its parcel had no room for joined the calls whose bodies were lost. Those go first, and are never shed.

**Fix.** Such a read waits among the unsent calls again, by its age. Urgent reads and repeated writes still go first. Charging a read by its answer's size was rejected, since the client does not know that size beforehand.

**Test.** `channel.OneWrite.IsFollowedByAReadWithoutRoomThatYieldsToAPurchaseAndIsShed`.
