# `--listen 0.0.0.0` needed netlink

`hosts4-3-listen-on-all-needs-netlink`

**Found by.** An outside tester (a model), in this release's own fixes.

**How it showed.** Under a filter of address families the replica waited for good.

**Cause.** It listed the machine's addresses before it heeded `--listen`.

**Fix.** With `--listen`, a failure to list them costs only the choice of a source address.

**Test.** `scenarios.names.listening_on_all_needs_no_list_of_addresses`.
