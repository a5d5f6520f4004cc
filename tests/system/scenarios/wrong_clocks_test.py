"""Clocks that cannot be told apart decide no sale, and a group that they stop says so."""

import os
import signal
import struct
import time
from datetime import datetime, timezone

import scenario
from machines import hold, selling, start, stop
from rig import Web
from scenario import BIN, PATIENCE_S, eventually, promise, within


def set_lag(machine, wall_s, since_boot_s=0):
    with open(os.open(machine.home / "lag", os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(struct.pack("qq", wall_s, since_boot_s))


def start_with_lag(machine, wall_s):
    set_lag(machine, wall_s)
    machine.cluster.processes[machine.name] = machine.cluster.spawn(
        machine.name, *machine.words("serve"), program="unshare", env=os.environ | {
            "LD_PRELOAD": str(BIN / "libslow_clock.so"), "CLOCK_LAG": str(machine.home / "lag")})


def four_after_a_power_cut(lag_s):
    cluster, machines = selling()
    for machine in machines:
        machine.reboot()
    for machine in machines[:2]:
        start_with_lag(machine, lag_s)
    start(*machines[2:4])
    cluster.leader()
    return cluster, machines[:4]


def amend(cluster, flag, seconds):
    """Returns that time, which is so far from now."""
    at = int(time.time()) + seconds
    cluster("event", "amend", "gala", flag, datetime.fromtimestamp(at, timezone.utc).isoformat(),
            "--timeout", "20s")
    return at


def test_four_whose_clocks_are_seconds_apart_sell_but_not_after_the_close():
    cluster, _ = four_after_a_power_cut(3)
    promise(hold(cluster, timeout="20s").returncode == 0, "four of five run, and nothing sells")
    promise("are 3s apart" in cluster("status", check=False).stdout, "status does not warn")
    amend(cluster, "--closes-at", 0)
    late = hold(cluster, seat=4)
    promise("The sale has closed" in late.stdout + late.stderr, f"slow clocks decided: {late}")


def test_four_whose_clocks_are_seconds_apart_open_a_sale_neither_early_nor_late():
    cluster, _ = four_after_a_power_cut(3)
    amend(cluster, "--opens-at", 0)
    answer = hold(cluster)
    promise(answer.returncode == 0, f"slow clocks decided: {answer}")
    amend(cluster, "--opens-at", 3600)
    assert hold(cluster, seat=4).returncode != 0


def test_four_whose_clocks_are_far_apart_say_why_they_do_not_sell():
    cause = "cannot tell the time"
    cluster, machines = four_after_a_power_cut(60)
    promise(within(20, lambda: all(cause in Web(machine.port + 2)("GET", "/readyz")[1]
                                   for machine in machines)), "/readyz does not say")
    web = cluster.gateway()

    def says_so():
        status = cluster("status", check=False)
        replicas = web("GET", "/v1/cluster")[1]["groups"][0]["replicas"][:4]
        return status.returncode == 3 and cause in status.stdout and all(
            cause in one.get("problem", "") and not one["ready"] for one in replicas)
    promise(within(PATIENCE_S, says_so), "status or /v1/cluster does not say")
    set_lag(machines[0], 0)
    assert hold(cluster).returncode == 0
    eventually(lambda: all(machine.is_ready() for machine in machines), "their readiness")


def test_two_that_were_frozen_alike_sell_nothing_after_the_close():
    frozen_s = 7
    cluster, machines = selling()
    frozen, restarted, down = machines[:2], machines[2], machines[3:]
    stop(*frozen)
    for machine in frozen:
        start_with_lag(machine, 0)
    eventually(lambda: all(machine.is_ready() for machine in machines), "their readiness")
    stop(*down)
    closes_at = amend(cluster, "--closes-at", frozen_s)
    for machine in frozen:
        cluster.processes[machine.name].send_signal(signal.SIGSTOP)
    restarted.stop()
    time.sleep(frozen_s + 0.1)
    assert time.time() > closes_at
    for machine in frozen:
        set_lag(machine, frozen_s, frozen_s)
        cluster.processes[machine.name].send_signal(signal.SIGCONT)
    restarted.start()
    promise(within(5, lambda: "are 7s apart" in cluster("status", check=False).stdout),
            "the frozen clocks pass for right")
    late = hold(cluster)
    promise("The sale has closed" in late.stdout + late.stderr, f"frozen clocks decided: {late}")


scenario.main()
