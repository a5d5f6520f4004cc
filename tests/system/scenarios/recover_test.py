"""`tessera recover` on real processes. The simulator has the rarer stories."""

import re
import shutil
import signal
import subprocess
from pathlib import Path

import scenario
from machines import (Machine, all_ready, bring_up, hold, recover, sell, selling, start,
                      start_and_hear, stop)
from rig import Cluster, drop
from scenario import PATIENCE_S, eventually


def newcomers(cluster: Cluster, old: list[Machine]) -> list[Machine]:
    """Starts an empty machine for each place, with a cluster file that has the new names."""
    new = [Machine(cluster, machine.place, site=2) for machine in old]
    text = cluster.file.read_text()
    for before, after in zip(old, new):
        text = text.replace(before.address, after.address)
    for machine in new:
        (machine.home / "cluster.toml").write_text(text)
    start(*new)
    for machine in new:
        eventually(lambda: "serving" in machine.log(), "a newcomer")
    return new


def lend(machine: Machine) -> subprocess.Popen[bytes]:
    name = f"lender-{machine.place}"
    lender: subprocess.Popen[bytes] = machine.cluster.spawn(
        name, "recover", "--config", machine.home / "cluster.toml", "--lend", machine.data,
        "--marks", machine.marks)
    log = machine.cluster.folder / f"{name}.out"
    eventually(lambda: "Lending" in log.read_text(), "the lender")
    return lender


def restart(machines: list[Machine]) -> None:
    """Returns once each answers, as a replica or as a holder."""
    before = [len(machine.log()) for machine in machines]
    start(*machines)
    for machine, length in zip(machines, before):
        eventually(lambda: re.search("it is fenced|serving", machine.log()[length:]), "a start")


def names(machines: list[Machine]) -> str:
    return ",".join(machine.address for machine in machines)


def is_sold(cluster: Cluster, seat: int) -> bool:
    return "conflict" in hold(cluster, seat).stdout


def test_a_cold_move_loses_nothing_and_old_hosts_that_boot_stay_fenced() -> None:
    cluster, old = selling()
    sell(cluster, 3)
    for machine in old:
        machine.reboot()
    new = newcomers(cluster, old)
    lenders = [lend(machine) for machine in old[:3]]
    listed = cluster.file.read_text()
    refused = cluster("recover", "--group", 0, names(new), check=False)
    assert refused.returncode == 1 and "--accept-loss" in refused.stderr, refused
    assert cluster.file.read_text() == listed and not (old[0].data / "fence").exists()

    lenders.append(lend(old[3]))
    assert "Nothing was lost" in cluster("recover", "--group", 0, names(new)).stdout
    assert cluster.groups() == [[machine.address for machine in new]]
    assert is_sold(cluster, 3)
    assert [lender.wait(PATIENCE_S) for lender in lenders] == [0] * 4

    restart(old)
    assert all("it is fenced" in machine.log() for machine in old[:4])
    assert not any(machine.is_ready() for machine in old)
    sell(cluster, 4)
    stop(*new)
    bring_up(*new)
    assert is_sold(cluster, 4)
    assert "already has a leader" in cluster("recover", "--group", 0).stdout


def test_a_group_that_has_lost_three_disks_sells_again_and_the_other_never_stops() -> None:
    cluster = Cluster.up(2, 5, log_bytes=16 << 20)
    for name, group in (("fair", 0), ("gala", 1)):
        cluster("event", "create", name, "--grid", "1x1x500", "--group", group, "--timeout", "60s")
    web = cluster.gateway()
    first = sell(cluster, 3)
    eventually(lambda: len({one.get("applied") for one in cluster.status()
                            if one["group"] == 1}) == 1, "the sale on all replicas")
    cluster.stop((1, 0), (1, 2), (1, 4))
    for replica in (0, 2, 4):
        shutil.rmtree(cluster.data(1, replica))
        cluster.start(1, replica)
    eventually(lambda: all("role" in one for one in cluster.status()), "the empty replicas")
    refused = cluster("recover", "--group", 1, check=False)
    assert refused.returncode == 1 and "--accept-loss" in refused.stderr, refused

    command = cluster.spawn("recover", "recover", "--config", cluster.file, "--group", 1,
                            "--accept-loss")
    buyer = 0
    while command.poll() is None and buyer < 400:
        cluster.sell("fair", buyer := buyer + 1)
    assert command.wait(3 * PATIENCE_S) == 0
    assert re.search("Sales after .* may be lost", (cluster.folder / "recover.out").read_text())
    assert is_sold(cluster, 3)
    assert sell(cluster, 4)["order"] != first["order"]
    eventually(lambda: web("GET", "/v1/events/gala")[0] == 200, "the gateway's return")
    cluster.wait_ready()


def test_it_is_cut_short_and_repeated() -> None:
    cluster, old = selling()
    sell(cluster, 3)
    new = newcomers(cluster, old)
    # The newcomers cannot elect a leader, so the command never ends by itself.
    drop("ip saddr 127.2.0.0/16 ip daddr 127.2.0.0/16")
    for step in ("Fencing", "Building", "Copying", "Starting the new"):
        log = cluster.folder / "recover.out"
        log.unlink(missing_ok=True)
        command = cluster.spawn("recover", "recover", "--config", cluster.file, "--group", 0,
                                names(new))
        eventually(lambda: step in log.read_text(), step)
        command.send_signal(signal.SIGKILL)
        command.wait(PATIENCE_S)
        for machine in old + new:
            machine.reboot()
        restart(old + new)
    drop()
    done = cluster("recover", "--group", 0, names(new)).stdout
    assert "Nothing was lost" in done or "already has a leader" in done, done
    eventually(lambda: all_ready(*new), "all five")
    assert is_sold(cluster, 3)


def test_a_machine_that_was_silent_joins_when_it_boots() -> None:
    cluster, old = selling()
    sell(cluster, 3)
    old[0].reboot()
    moved = old[:4] + [Machine(cluster, 4, site=2)]
    said = cluster("recover", "--group", 0, names(moved)).stdout
    assert "Nothing was lost" in said and "Replica 0 is not ready" in said, said
    moved[4].get_file()
    start(moved[0], moved[4])
    eventually(lambda: all_ready(*moved), "all five")
    assert is_sold(cluster, 3) and not old[4].is_ready()


def test_every_later_run_tells_of_a_loss() -> None:
    cluster, (old,) = selling(1)
    old.stop()
    copy = old.copy(site=2)
    start_and_hear(copy)
    assert "Sales after" in recover(cluster, "--accept-loss", "--group-count", 1).stdout
    again = recover(cluster).stdout
    assert "gave up sales" in again and "already has a leader" in again, again
    sell(cluster, 3)
    new = copy.successor(site=3)
    start_and_hear(new)
    moved = recover(cluster, new.address).stdout
    assert "gave up sales" in moved and "Nothing has been lost since" in moved, moved


def test_files_that_have_missed_a_move() -> None:
    cluster, (old,) = selling(1)
    second = old.successor(site=2)
    start_and_hear(second)
    assert "upgrade finish" not in recover(cluster, second.address).stdout
    sell(cluster, 3)
    refused = recover(cluster, check=False, **old.as_a_stale_caller())
    assert f"has moved to {second.address}" in refused.stderr, refused
    stop(old, second)
    second.lend("--name", second.address)
    assert f"at {second.address}" in second.said()
    third = second.successor(site=3)
    start_and_hear(third)
    assert "Nothing was lost" in recover(cluster, third.address).stdout
    assert is_sold(cluster, 3)


def test_bad_input_changes_nothing() -> None:
    cluster = Cluster.up(1, 3)
    Path("empty").mkdir()
    for words, text in (((), "--group"), (("--group", 7), "group"),
                        (("--group", 0, "a:1000,b:1000"), "as many addresses"),
                        (("--group", 0, "a:1000,a:1000,c:1000"), "a:1000"),
                        (("--group", 0, "--old", "nonsense"), "nonsense"),
                        (("--lend", "empty"), "identity"),
                        (("--lend", cluster.data(0, 0), "--listen", "127.0.0.1:5000"), "in use")):
        done = cluster("recover", *words, check=False)
        assert done.returncode == 1 and text in done.stderr, done
    cluster.wait_ready()


scenario.main()
