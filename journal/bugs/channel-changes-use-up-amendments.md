# Changes of channels used up the amendments

An outside tester (a model) found this on real processes: `sale-known-H8`.

**How it showed.** After 2,272 seats had been set aside one by one, an event of 40 tiers could change no price.

**Cause.** Every revision kept a full list of prices, and so counted against one bound.

**Fix.** From format 5 on, only revisions that change terms or prices count against it. Channels have a bound of their own, of 100,000.
Past the old bound a revision omits prices that have not changed, in the state and in answers. A gateway of 0.3.0 cannot price the holds of such an event. Omitting them always would have broken it for every event, and beginning no revision would have left gateways with stale channels.

**Tests.** `ChannelChanges.LeaveRoomForAmendmentsAndKeepEveryHoldsPrice`.
