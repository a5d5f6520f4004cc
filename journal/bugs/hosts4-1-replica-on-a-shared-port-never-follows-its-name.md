# A replica on a shared port never followed its name

`hosts4-1-replica-on-a-shared-port-never-follows-its-name`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** After the manual's renumbering it stayed on the address that was gone.

**Cause.** While its name had two addresses it wanted every address, which another replica's port forbade. It then "stayed" on every address, by what it had wanted.

**Fix.** The link, which knows where it listens, decides whether to stay.

**Test.** `scenarios.names.a_replica_on_a_shared_port_follows_its_name`.
