"""Bugs that are still open. docs/known-issues.md describes each."""

import scenario
from data_files import SMALL_LOG
from rig import Cluster, addresses, settings, tessera
from scenario import promise, within


@scenario.known_issue
def test_restored_holds_end_although_their_cluster_gets_only_reads():
    old = Cluster.up(replicas=1, **SMALL_LOG)
    old("event", "create", "gala", "--grid", "1x1x1", "--hold-time", "4s")
    old("hold", "gala", "--buyer", 1, "--best", 1)
    old("backup", "backup")
    old.stop()
    tessera("restore", "backup", "restored", "--group", addresses(0, 1), *settings(**SMALL_LOG))
    new = Cluster("restored")
    new.start_all()
    promise(within(7, lambda: new.json("availability", "gala")["total"]["free"]), "it is sold out")


scenario.main()
