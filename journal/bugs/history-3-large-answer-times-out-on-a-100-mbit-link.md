# A large answer timed out behind a short queue

Found by an outside tester (a model), as `history-3-large-answer-times-out-on-a-100-mbit-link`.

**How it showed.** An export of 4 MiB always timed out on a link of 100 Mbit/s that queues 64 KB, and on a clean path of 240 ms each way.

**Cause.** A parcel came in bursts of 128 KiB, and the client asked for more only on a burst's last piece. A short queue dropped that piece each time, and the probe timer that stood in had backed off to 200 ms. After three idle asks the client threw away what it had, and it pulled every copy that its probes had started. Between replicas with large datagrams a piece was 63 KB, sent in slices, and hardly ever passed that queue whole.

**Fix.** `channel/pull.h` sizes each round by what the last one carried, on a timer of its own. A client pulls one copy at a time, and keeps its pieces until the body ends. Pieces are at most 16 KiB, and replicas drop the parcel that has been unused for longest, not the oldest. The replicas' `PullWindow` was no use here: it follows a rate, and knows no loss. The export now takes 1 s. An answer of 16 to 63 KB now costs a digest and a kept copy also where datagrams are large.

**Test.** `sim.Seeds/Answers.ThatAreLarge*` and `ThatSeveralReplicasOfferAreFetchedFromOne`, and `ThatAreLargeComeInPiecesThatFitAShortQueue` for the pieces.
