# Old word of a rush shed calls after it had ended

Found by `sim.Seeds/Rush.GoesOnAfterTheLeaderIsKilledInIt`, which failed one seed of 20, and its own after a change of timing.

**How it showed.** Two thin clients each shed a call over a second after the rush, while the group had room.

**Cause.** Each had heard nothing for 0.9 s since its last send, and could probe only once a second. A grant counted as recent for 16 such gaps.

**Fix.** A grant that is over 0.5 s old sheds nothing, unless the client is still shedding. All 20 seeds pass.

**Cost.** In a rush that goes on, such a client's call is refused only at the next word.

**Test.** `channel.CreditTest.OldWordOfARush*`.
