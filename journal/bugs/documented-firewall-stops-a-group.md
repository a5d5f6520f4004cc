# The documented firewall stopped a second group

An outside tester (a model) found it in 0.3.0. Its script was `hosts-3-the-documented-firewall-stops-a-second-group-and-the-cluster-view`.

**How it showed.** Behind a stateless firewall that opened only the listed ports, group 1 never began to sell. Behind any such firewall, `GET /v1/cluster` called every replica down.

**Cause.** The table left out that replicas call each other as clients, from ephemeral ports, and that gateways ask P + 1 for statuses.

**Fix.** The table lists both. Fixed ports for those clients were rejected, since they would change every host's layout of ports.

**Test.** `scenarios.deploying.a_stateless_firewall_needs_only_the_listed_ports` builds its rules from the table.
