"""What a move or a replacement leaves on the old host: files, a mark, a proof or a vouch."""

import os
import shutil
import signal
import struct
from pathlib import Path

import scenario
from machines import (Machine, all_ready, bring_up, hold, move_by_recover, sell, selling, start,
                      start_and_hear, stop)
from rig import Cluster
from scenario import PATIENCE_S, eventually, promise, within

SHUNNED = "its peers look for it at another address"


def test_an_unused_vouch_gives_way_to_a_later_stay():
    cluster, machines = selling()
    a, b, c, d, _ = machines
    stop(*machines)
    c.reboot()
    start_and_hear(c)
    assert "no longer waits" in c.vouch().stdout
    c.stop()
    image = c.image()
    first_host, c.memory = c.memory, Path("/dev/shm/second-host")
    bring_up(*machines)
    stop(a, b)
    sell(cluster)
    stop(*machines)
    c.roll_back(image)
    c.memory = first_host
    start(a, b, c)
    eventually(lambda: "its proof is stale" in c.log() or c.is_ready(), "its wait")
    promise(hold(cluster, timeout="1s").returncode != 0, "the seat was held again")
    d.start()
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_old_hosts_that_boot_leave_a_moved_majority_alone():
    cluster, machines = selling()
    stop(*machines)
    old = machines[:3]
    group = move_by_recover(cluster, machines, range(3))
    stop(*group)
    bring_up(*group)  # With plain proofs.
    for machine in old:
        machine.reboot()
    start_and_hear(*old)
    sell(cluster, 4)
    promise(not any("It takes no part" in machine.log() for machine in group), "a proof was lost")
    sell(cluster)


def test_a_moved_minority_rejoins_while_its_old_hosts_run():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    new = [machine.copy(site=2) for machine in (d, e)]
    for machine in a, b, c, *new:
        machine.get_file()
    start(d, e)
    eventually(lambda: all(one.log().count("serving") == 2 for one in (d, e)), "the old hosts")
    bring_up(a, b, c)
    start(*new)
    promise(within(PATIENCE_S, lambda: all_ready(*new)), "they do not rejoin")
    stop(a, b)
    sell(cluster)


def test_a_replaced_machine_that_boots_begins_no_term():
    cluster, (a, b, c, d, e) = selling()
    new = Machine(cluster, d.place, site=2)
    cluster("replace", "--group", 0, "--replica", d.place, new.address)
    d.reboot()
    new.get_file()
    bring_up(new)
    d.start()
    new_term = "must count no more"
    eventually(lambda: SHUNNED in d.log() or new_term in d.log(), "its peers' answers")
    promise(not within(2, lambda: new_term in d.log()), "it began a term")
    assert "tessera vouch" not in d.log()


def test_a_replaced_machine_that_holds_a_lost_sale_stops_the_group():
    cluster, (a, b, c) = selling(3)
    stop(a, b)
    image = b.image()
    b.start()
    for seat in range(1, 12):  # Its log is then longer than the group's will be.
        sell(cluster, seat)
    c.stop()
    b.reboot()
    b.roll_back(image)
    start_and_hear(a, b)
    assert b.vouch().returncode == 0
    eventually(lambda: all_ready(a, b), "their readiness")
    new = Machine(cluster, c.place, site=2)
    cluster("replace", "--group", 0, "--replica", c.place, new.address)
    new.get_file()
    bring_up(new)
    c.start()
    promise(within(PATIENCE_S, lambda: all(one.metric("diverged") for one in (a, b, new))),
            "the group sells on")


def start_with_vmclock(cluster, generation, *flags):
    """Replica 0 gets a /dev of its own. Without a generation, its device cannot be mapped."""
    shutil.rmtree("dev", ignore_errors=True)
    os.makedirs("dev/shm")
    if generation is None:
        os.mkdir("dev/vmclock0")
    else:
        Path("dev/vmclock0").write_bytes(struct.pack("<4s20xQ72xQ", b"VCLK", 1 << 8, generation))
    script = 'mount --bind /dev/shm dev/shm && mount --rbind dev /dev && exec "$@"'
    return cluster.start(0, 0, *flags, prefix=("unshare", "--mount", "sh", "-c", script, "sh"))


def test_a_machine_has_one_proof_whatever_its_generation():
    def proofs():
        return {path.stat().st_ino for path in Path("/dev/shm").glob("*/*-g0-r0.*proof")}

    cluster = Cluster.up(log_bytes=16 << 20)
    for generation in 1, 2:
        cluster.stop((0, 0), how=signal.SIGTERM)
        start_with_vmclock(cluster, generation)
        cluster.start_all()
        promise(len(proofs()) == 1, "a proof of an earlier disk is left")


def test_a_vmclock_that_cannot_be_read_is_refused():
    cluster = Cluster.init(log_bytes=16 << 20)
    process = start_with_vmclock(cluster, None).may_exit()
    within(PATIENCE_S, lambda: process.poll() is not None or "listening" in cluster.log(0, 0))
    promise(process.poll() == 1, "it runs")
    assert "cannot read /dev/vmclock0" in cluster.log(0, 0)
    cluster.stop((0, 0))
    start_with_vmclock(cluster, None, "--without-vmclock")
    cluster.start_all()


scenario.main()
