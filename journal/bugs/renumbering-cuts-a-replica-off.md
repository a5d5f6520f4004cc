# Renumbering as documented cut a replica off

An outside tester (a model) found it in 0.3.0. Its script was `hosts-13-renumbering-as-documented-leaves-the-replica-unreachable`.

**How it showed.** The operator listed both addresses under the name, and removed the old one from the machine. Nobody reached the replica until the name changed again.

**Cause.** Callers keep to one address while the name lists it. The manual's "remove the old one" meant from the name, but did not say so.

**Fix.** The manual has the four steps in order, with their waits. Trying a name's next address after a silence was rejected: silence has many causes, and each would move traffic to an address that may lead nowhere.

**Test.** `scenarios.deploying.a_machine_sells_after_each_step_of_its_renumbering` takes the steps from the manual.
