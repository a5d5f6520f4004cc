# A renumbered replica went mute

An outside tester (a model) found it, as `hosts-1-renumbered-replica-goes-mute-and-stays-ready`. A replica that listened
on every address could send nothing to its peers once its machine had a new address, and still showed as ready.

**Cause.** It remembered which local address each sender had used, and never forgot. A peer's echo of a path probe made
such an entry, and the kernel then refused the old source.

**Fix.** A source is noted only for callers, and is forgotten when the kernel refuses it. Peers are sent to from the
address that `Whereabouts::find_binding` gives. Refused sends are logged. It costs nothing.

**Test.** `hosts.Names.OneThatListensOnEveryAddressGoesOnSendingFromItsNewOne`.
