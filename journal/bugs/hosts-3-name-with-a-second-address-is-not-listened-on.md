# A replica did not listen on an address that its name had gained

An outside tester (a model) found it, as `hosts-3-name-with-a-second-address-is-not-listened-on`. With a second address
listed first under each name, no new client reached any replica.

**Cause.** The table in docs/hosts.md was applied once, at the start. A smaller rule applied afterwards.

**Fix.** `Whereabouts::find_binding` is the one rule, applied twice a second, also while founders wait. New sockets are
bound before the old ones close. A replica whose name leads to another machine now stands aside while it runs too, which
costs its vote if its own resolver is wrong. One on every address stays there, since callers may have older answers. A
caller still uses one address of a name at a time, so a name must list only addresses that reach the machine.

**Test.** `hosts.Names.ARunningReplicaListensOnAnAddressThatItsNameGains` and
`ARunningReplicaStandsAsideWhileItsNameLeadsElsewhere`.
