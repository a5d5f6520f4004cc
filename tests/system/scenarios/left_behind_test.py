"""What a move or a replacement leaves on the old host: files, a mark, a proof or a vouch."""

import os
import shutil
import signal
import struct
from pathlib import Path

import scenario
from machines import Machine, all_ready, bring_up, hold, sell, selling, start, stop
from rig import Cluster
from scenario import PATIENCE_S, eventually, known_issue, promise, within

SHUNNED = "its peers look for it at another address"


def test_a_vacated_copy_does_not_start_and_keeps_its_data_for_a_vouch():
    cluster, old = selling(3)
    sell(cluster)
    stop(*old)
    for machine in old:
        machine("vacate")
        before = machine.image()
        process = machine.start().may_exit()
        within(PATIENCE_S, lambda: process.poll() is not None or machine.log().count("serving") > 1)
        promise(process.poll() == 1, "the vacated copy runs")
        machine.stop()
        assert "has left this machine" in machine.log()
        assert machine.image() == before
    for machine in old:
        assert "were vacated here" in machine("vouch", "--yes", check=False).stderr
        machine("vouch", "--yes", "--accept-loss")
    start(*old)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_a_majority_may_be_copied_before_it_is_vacated():
    """That is the order of release 0.3.0's manual."""
    cluster, old = selling(3)
    sell(cluster)
    for machine in old:
        machine.stop(signal.SIGTERM)
    new = [machine.copy(site=1) for machine in old]
    for machine, copy in zip(old, new):
        machine("vacate")
        copy("vouch", "--yes")
    start(*new)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")
    sell(cluster, 4)
    stop(*new)
    for machine in old:
        promise(machine.start().wait(PATIENCE_S) == 1, "an old host runs")
        assert "has left this machine" in machine.log()


def test_vacate_without_data_finds_the_mark_or_fails():
    cluster = Cluster.up(log_bytes=16 << 20)
    cluster.stop()
    for place in 0, 1:
        cluster.data(0, place).rename(f"elsewhere-{place}")
    done = cluster("vacate", "--group", 0, "--replica", 0)
    promise(str(cluster.marks(0, 0)) in done.stdout, "it leaves the mark")
    shutil.rmtree("/dev/shm/tessera-0")
    done = cluster("vacate", "--group", 0, "--replica", 1, check=False)
    promise(done.returncode != 0, "it reports success")
    assert "--data" in done.stderr


def test_a_move_without_vacate_loses_no_sale():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    moved = c.copy(site=1)
    for _ in range(2):  # To repeat it is no further word.
        moved("vouch", "--yes")
    start(moved, d, e)
    eventually(lambda: "--vacated" in moved.log() or moved.is_ready(), "its wait")
    promise(hold(cluster, 9, "1s").returncode != 0, "it sells unknown to A and B")
    start(a, b)
    eventually(moved.is_ready, "its readiness")
    stop(a, b)
    sell(cluster)
    stop(moved, d, e)
    start(a, b, c)
    eventually(lambda: "It takes no part" in c.log() or c.is_ready(), "the old copy's wait")
    promise(hold(cluster, timeout="1s").returncode != 0, "the seat was held again")


@known_issue
def test_a_move_of_a_majority_without_vacate_loses_no_sale():
    cluster, old = selling(3)
    stop(*old)
    new = [machine.copy(site=1) for machine in old]
    for machine in new:
        machine("vouch", "--yes")
    start(*new)
    sell(cluster)
    stop(*new)
    start(*old)
    promise(hold(cluster).returncode != 0, "the seat was held again")


def test_an_unused_vouch_gives_way_to_a_later_stay():
    cluster, machines = selling()
    a, b, c, d, _ = machines
    stop(*machines)
    c("vouch", "--yes")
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
    group = [machine.copy(site=2) for machine in old] + machines[3:]
    for machine in group:
        machine.get_file()
    for machine in group[:3]:
        machine("vouch", "--yes")
    bring_up(*group)
    stop(*group)
    bring_up(*group)  # With plain proofs.
    for machine in old:
        machine.reboot()
        machine.start()
    eventually(lambda: all("it waits for" in machine.log() for machine in old)
               or any("It takes no part" in machine.log() for machine in group), "their questions")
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
    b("vouch", "--yes")
    bring_up(a, b)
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
    cluster.stop()
    cluster("vacate", "--group", 0, "--replica", 0)
    promise(not proofs(), "vacate leaves a proof")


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
