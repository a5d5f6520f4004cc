# A key without a draw ran twice across the switch

Found by an outside tester (a model). No release had it.

**How it showed.** A hold under the hand-written key `tessera:d7a35c91000000000000000000000000:1` got one seat before `upgrade finish`, and its retry got another after it.
The clients' own keys were safe: the key must have a strand's mark and end in 64 zero bits.

**Cause.** An event knows which clients [were filed whole](strand-id-runs-twice-after-a-restore.md) by their draw. One without a draw has the very name of a strand, so its result was taken for a clone's.

**First fix.** The gateway hashed such a key like any free-form one, which left a C++ caller exposed. We had assumed that the store must tell the two apart, with a mark that replicas of 0.2.0 would not write.

**Fix.** It need not. An ID without a draw is on no strand, so both formats file it alike, and the gateway's special case is gone. A real strand of that name finds the place taken, as by a copy of itself, and goes beside it.

**Tests.** `AnIdWithAStrandsMarkAndNoDrawRunsOnceAcrossTheSwitch`, and `AcrossTheSwitch` in `gateway.series_test`. The random test of copies on a strand now counts its draws from 1, since 0 is none.
