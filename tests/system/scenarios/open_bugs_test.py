"""Bugs that are still open. docs/known-issues.md describes each."""

import time

import scenario
from data_files import SMALL_LOG, selling
from rig import Cluster, addresses, settings, tessera
from scenario import promise, system, within


@scenario.known_issue
def test_a_replaced_older_segment_stops_its_replica():
    cluster = selling(replicas=1)
    web = cluster.gateway()
    segment = cluster.data(0, 0) / "segments/0000.seg"
    system("cp", "-a", segment, "earlier.seg")
    for _ in range(100):  # Past the end of that segment, and well short of a trim.
        web("POST", f"/v1/events/gala/holds/hold_{0:016}/purchase", {"payload": "x" * 16_000})
    replica = cluster.processes[0, 0].may_exit()
    system("mv", "earlier.seg", segment)
    time.sleep(3)
    cluster("hold", "gala", "--buyer", 1, "--best", 1, check=False)
    promise(replica.poll() == 1, "it goes on confirming")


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
