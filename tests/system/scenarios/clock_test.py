"""A restarted group tells its outage from a step of the clocks.

A time namespace holds the monotonic clocks back. To a replica that is the same as a wall clock that
has been set forward.
"""

import subprocess
import sys
import time
from pathlib import Path

import scenario
from rig import Cluster
from scenario import promise

GAP_S = 7


def deadline_moves_if_these_miss_an_outage(*clocks):
    prefix = ["unshare", "--time", "--fork", *(f"--{clock}=-{GAP_S}" for clock in clocks)]
    cluster = Cluster.up(log_bytes=16 << 20)
    cluster("event", "create", "gala", "--grid", "1x2x2", "--hold-time", "600s")
    hold = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)["hold"]
    before = cluster.json("show-hold", "gala", hold)["expires_at"]
    looks = Path("/dev/shm").glob
    scenario.eventually(lambda: sum(one.stat().st_size > 0 for one in looks("*/*.look")) == 3)
    cluster.stop()
    time.sleep(GAP_S)
    for replica in range(3):
        cluster.start(0, replica, prefix=prefix)
    cluster.wait_ready()
    return cluster.json("show-hold", "gala", hold)["expires_at"] > before


def test_clocks_that_are_set_while_all_are_stopped_cost_a_hold_nothing():
    moved = deadline_moves_if_these_miss_an_outage("monotonic", "boottime")
    promise(moved, "the step counts as time")


def test_a_suspension_is_no_step():
    promise(not deadline_moves_if_these_miss_an_outage("monotonic"), "the hold lives too long")


if subprocess.call([*scenario.UNSHARE, "--time", "true"]) != 0:
    print("This machine allows no time namespaces.")
    sys.exit(scenario.SKIPPED)
scenario.main()
