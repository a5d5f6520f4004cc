# On long paths thin clients kept leaving healthy relays

Found by an outside tester (a model), as `history-2-thin-clients-leave-healthy-relays-and-time-out`.

**How it showed.** With paths of 240 ms each way and 400 clients, each call was ordered three times, and one in a hundred timed out.

**Cause.** The second ask followed the first after 35 ms, so two were unanswered before any answer could be back. Whenever the other replica's answer came first, the relay was left. A send was also repeated after a path of at most 200 ms, and so reached the relay after it had been answered.

**Fix.** An ask counts against the relay only once another replica has spoken since, which needs no estimate of the path. The repeat waits for the whole measured path. A dead relay is sometimes left one ask later.

**Test.** `sim.Seeds/Answers.FromAFarRelayAreWaitedFor`.
