# Streams without a cursor each read a whole seat map

Found by an outside tester (a model), as `clients-8-streams-that-start-now-time-out`.

**How it showed.** Of 9,900 viewers who opened a stream at once, up to 2,200 got 504, and reads of another event waited seconds.

**Cause.** The gateway read one map for each viewer through the sale's client, to learn the cursor. A body yielded 17 maps, and the rest were packed again only at the next probe.

**Fix.** Such viewers share the paced reads of `SeatMaps`, which has a client of its own. Reads that find no room in a parcel are sent again at once. A stream may open a few milliseconds later.

**Test.** `test_streams_that_start_now_share_their_reads` in `gateway.api_test`. `sim.Seeds/Answers.ThatOverfillAParcelAreAskedForAgainAtOnce` shows the wait for the probe.
