"""A hold outlives an outage, whatever the machine's clocks make of it, and otherwise ends on time.

A time namespace that holds the monotonic clocks back is what a replica sees of a wall clock that
was set forward, or of a frozen virtual machine.
"""

import subprocess
import sys
import time
from datetime import datetime

import scenario
from rig import Cluster
from scenario import promise

GAP_S = 7


def hold_for(cluster, seconds):
    cluster("event", "create", "gala", "--grid", "1x1x1", "--hold-time", f"{seconds}s")
    return cluster.json("hold", "gala", "--buyer", 1, "--best", 1)["hold"]


def expect_a_hold_to_gain_an_outage_with(**offsets):
    prefix = ["unshare", "--time", "--fork", *(f"--{clock}={s}" for clock, s in offsets.items())]
    cluster = Cluster.up(log_bytes=16 << 20)
    hold = hold_for(cluster, 600)

    def deadline():
        return datetime.fromisoformat(cluster.json("show-hold", "gala", hold)["expires_at"])

    began = time.monotonic()
    before = deadline()
    cluster.stop()
    time.sleep(GAP_S)
    for replica in range(3):
        cluster.start(0, replica, prefix=prefix)
    cluster.wait_ready()
    gained = (deadline() - before).total_seconds()
    promise(gained >= GAP_S, "the outage aged the hold")
    promise(gained <= time.monotonic() - began, "the hold gained more than the outage")


def test_clocks_that_are_set_while_all_are_stopped_cost_a_hold_nothing():
    expect_a_hold_to_gain_an_outage_with(monotonic=-GAP_S, boottime=-GAP_S)


def test_a_suspension_costs_a_hold_nothing():
    expect_a_hold_to_gain_an_outage_with(monotonic=-GAP_S)


def test_a_start_in_a_time_namespace_that_is_an_hour_on_costs_a_hold_nothing():
    expect_a_hold_to_gain_an_outage_with(boottime=3600)


def test_a_hold_ends_in_a_group_that_gets_no_request():
    cluster = Cluster.up(log_bytes=16 << 20)
    hold_for(cluster, GAP_S - 1)
    time.sleep(GAP_S)
    promise("hold" in cluster.json("hold", "gala", "--buyer", 2, "--best", 1), "the hold lives on")


if subprocess.call([*scenario.UNSHARE, "--time", "true"]) != 0:
    print("This machine allows no time namespaces.")
    sys.exit(scenario.SKIPPED)
scenario.main()
