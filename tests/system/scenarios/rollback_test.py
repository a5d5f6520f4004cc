"""Machines that are rebooted, or restored from a snapshot along with their marks."""

import os
import shutil
import signal
import struct
from pathlib import Path

import scenario
from data_files import start_and_hear
from machines import recover_with_loss
from rig import Cluster, Web, port_of
from scenario import eventually, known_issue, promise

A, B, C, D, E = ALL = [(0, replica) for replica in range(5)]


def founded(**settings):
    cluster = Cluster.up(1, 5, log_bytes=16 << 20, **settings)
    cluster("event", "create", "gala", "--grid", "1x1x20")
    return cluster


def start(cluster, *replicas):
    for replica in replicas:
        cluster.start(*replica)


def hear(cluster, *replicas):
    """Starts them, and waits until an operator's command can reach them."""
    start_and_hear(cluster, *(place for _, place in replicas))


def await_ready(replica):
    """Unlike `tessera status`, this adds nothing to the log."""
    eventually(lambda: Web(port_of(*replica) + 2)("GET", "/readyz")[0] == 200, "its readiness")


def memory_of(replica):
    return list(Path("/dev/shm").glob("*/*-g%d-r%d.*" % replica))


def reboot(*replicas):
    """Clears the memory of stopped replicas' machines."""
    for replica in replicas:
        for record in memory_of(replica):
            record.unlink()


def files_of(cluster, replica):
    tops = cluster.data(*replica), cluster.marks(*replica)
    return [path for top in tops for path in top.rglob("*") if path.is_file()]


def snapshot(cluster, replica):
    return {path: path.read_bytes() for path in files_of(cluster, replica)}


def restore(cluster, replica, image):
    """Writes in place, as the snapshot of a volume does, so that the mark is believed."""
    for path in set(files_of(cluster, replica)) - set(image):
        path.unlink()
    for path, content in image.items():
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
            file.write(content)
            if path.stat().st_size > len(content):
                file.truncate()


def vouch(cluster, *replicas, **options):
    places = ",".join(str(place) for _, place in replicas)
    return cluster("vouch", "--group", 0, "--replica", places, "--yes", **options)


def hold_the_seat(cluster, buyer, timeout="60s", seat=3):
    return cluster("hold", "gala", "--buyer", buyer, "--seats", "S1", 1, seat, "--json",
                   "--timeout", timeout, check=False)


def sell_without_a_and_b(cluster):
    cluster.sell("gala", 100, "--seats", "S1", 1, 3, "--timeout", "60s")
    cluster.stop()


def expect_c_to_wait(cluster):
    promise(hold_the_seat(cluster, 200, "2s").returncode != 0, "the seat was held again")
    for told in (lambda: cluster("status", check=False).stdout, lambda: cluster.log(*C)):
        eventually(lambda: "waits for replica 3 or 4" in told(), "word of the wait")
        assert "tessera vouch --group 0 --replica 2" in told()
    assert "new incarnation" not in cluster.log(*C), "its mark was not believed"


def expect_the_sale_once_d_is_back(cluster):
    start(cluster, D)
    promise("conflict" in hold_the_seat(cluster, 300).stdout, "the sale was lost")


def roll_back_unknown_to_a_and_b(rebooted):
    cluster = founded()
    cluster.stop(A, B, C)
    image = snapshot(cluster, C)
    start(cluster, C)
    sell_without_a_and_b(cluster)
    restore(cluster, C, image)
    reboot(*rebooted)
    start(cluster, A, B, C)
    expect_c_to_wait(cluster)
    cluster.stop(C)
    start(cluster, C)
    expect_c_to_wait(cluster)
    expect_the_sale_once_d_is_back(cluster)


def test_a_restored_volume_waits_for_a_witness():
    roll_back_unknown_to_a_and_b(rebooted=[])


def test_a_restored_machine_waits_for_a_witness():
    roll_back_unknown_to_a_and_b(rebooted=[C])


@known_issue
def test_a_machine_restored_with_its_memory_loses_no_sale():
    cluster = founded()
    cluster.stop(A, B, C)
    image = snapshot(cluster, C) | {path: path.read_bytes() for path in memory_of(C)}
    start(cluster, C)
    sell_without_a_and_b(cluster)
    restore(cluster, C, image)
    start(cluster, A, B, C)
    promise(hold_the_seat(cluster, 200).returncode != 0, "the seat was held again")


def return_a_volume_to_its_first_host(*flags):
    cluster = founded(flags=flags, election_timeout_ms=1500)  # An election would commit an entry.
    cluster.stop(C)
    cluster.sell("gala", 99, "--seats", "S1", 1, 4, "--timeout", "60s")  # So another leads.
    start(cluster, C)
    await_ready(C)
    cluster.stop(C)
    first_host = snapshot(cluster, C) | {path: path.read_bytes() for path in memory_of(C)}
    reboot(C)  # The second host has a memory of its own.
    # Nothing commits until A and B are down, so they get no receipt that would expose it.
    start(cluster, C)
    await_ready(C)
    cluster.stop(A, B)
    sell_without_a_and_b(cluster)
    restore(cluster, C, first_host)
    start(cluster, A, B, C)
    expect_c_to_wait(cluster)
    assert "its proof is stale" in cluster.log(*C)
    expect_the_sale_once_d_is_back(cluster)


def test_a_volume_that_returns_to_its_first_host_waits_for_a_witness():
    return_a_volume_to_its_first_host()


def test_a_volume_that_returns_to_its_first_host_waits_in_format_3_too():
    return_a_volume_to_its_first_host("--log-format", 3)


def start_in_a_virtual_machine(cluster, replica):
    """Gives it a /dev of its own, in which the file `vmclock` plays the hypervisor's page."""
    script = ("mkdir -p dev/shm && touch dev/vmclock0 && mount --bind vmclock dev/vmclock0 && "
              'mount --bind /dev/shm dev/shm && mount --rbind dev /dev && exec "$@"')
    cluster.start(*replica, prefix=("unshare", "--mount", "sh", "-c", script, "sh"))


def set_generation(number):
    with open(os.open("vmclock", os.O_WRONLY | os.O_CREAT), "wb") as page:
        page.write(struct.pack("<4s20xQ72xQ", b"VCLK", 1 << 8, number))


def test_a_machine_that_is_told_of_its_restore_waits_for_a_witness():
    cluster = founded()
    cluster.stop(A, B, C)
    image = snapshot(cluster, C) | {path: path.read_bytes() for path in memory_of(C)}
    start(cluster, C)
    sell_without_a_and_b(cluster)
    restore(cluster, C, image)
    set_generation(1)
    start(cluster, A, B)
    start_in_a_virtual_machine(cluster, C)
    expect_c_to_wait(cluster)
    expect_the_sale_once_d_is_back(cluster)


def test_a_running_replica_that_is_told_of_a_restore_gives_up_its_proof():
    cluster = founded()
    cluster.stop(C, D, E)
    set_generation(0)
    start_in_a_virtual_machine(cluster, C)
    cluster.sell("gala", 100, "--seats", "S1", 1, 4, "--timeout", "60s")
    set_generation(1)
    expect_c_to_wait(cluster)
    assert "restored from a snapshot" in cluster.log(*C)
    start(cluster, D)
    promise(hold_the_seat(cluster, 300, seat=5).returncode == 0, "the group still waits")


def roll_back_to_a_vouch(rebooted):
    cluster = founded()
    cluster.stop()
    reboot(C)
    hear(cluster, C)
    vouch(cluster, C)
    cluster.stop(C)
    image = snapshot(cluster, C)
    start(cluster, C, D, E)
    sell_without_a_and_b(cluster)
    restore(cluster, C, image)
    reboot(*rebooted)
    start(cluster, A, B, C)
    expect_c_to_wait(cluster)
    expect_the_sale_once_d_is_back(cluster)


def test_a_restored_volume_brings_no_vouch_back():
    roll_back_to_a_vouch(rebooted=[])


def test_a_restored_machine_brings_no_vouch_back():
    roll_back_to_a_vouch(rebooted=[C])


def test_a_vouch_ends_the_wait():
    cluster = founded()
    cluster.stop()
    reboot(C)
    start(cluster, A, B, C)
    expect_c_to_wait(cluster)
    vouch(cluster, C)
    promise(hold_the_seat(cluster, 300).returncode == 0, "the group still waits")


def test_a_vouch_just_after_a_start_is_not_refused_for_replicas_that_will_wait():
    cluster = founded(election_timeout_ms=1000)
    cluster.stop()
    reboot(*ALL)
    hear(cluster, A, B, C)
    promise(vouch(cluster, A, B, C, check=False).returncode == 0, "the three count as voters")
    promise(hold_the_seat(cluster, 300).returncode == 0, "the group still waits")


def test_three_that_wait_for_a_replica_without_its_mark_go_on_once_vouched_for():
    cluster = founded()
    cluster.stop(A, B)
    sell_without_a_and_b(cluster)
    reboot(*ALL)
    shutil.rmtree(cluster.marks(*D))
    hear(cluster, A, B, C)
    expect_c_to_wait(cluster)
    hear(cluster, D)
    promise("it has no vote" in vouch(cluster, D, check=False).stderr, "a copy could vote")
    vouch(cluster, A, B, C)
    promise("conflict" in hold_the_seat(cluster, 300).stdout, "the sale was lost")


def test_a_restored_machine_waits_though_the_other_holders_have_lost_their_marks():
    cluster = founded()
    cluster.stop(A, B, C)
    image = snapshot(cluster, C)
    start(cluster, C)
    sell_without_a_and_b(cluster)
    restore(cluster, C, image)
    reboot(C, D, E)
    for replica in D, E:
        shutil.rmtree(cluster.marks(*replica))
    hear(cluster, *ALL)
    expect_c_to_wait(cluster)
    recover_with_loss(cluster)
    promise("conflict" in hold_the_seat(cluster, 300).stdout, "the sale was lost")


def test_three_that_reboot_beside_two_empty_disks_go_on_once_vouched_for():
    cluster = founded()
    sell_without_a_and_b(cluster)
    reboot(*ALL)
    for replica in D, E:
        shutil.rmtree(cluster.data(*replica))
    hear(cluster, *ALL)
    expect_c_to_wait(cluster)
    vouch(cluster, A, B, C)
    promise("conflict" in hold_the_seat(cluster, 300).stdout, "the sale was lost")


def test_any_three_go_on_if_unproven_disks_are_trusted():
    cluster = founded(trust_unproven_disks="on")
    cluster.stop()
    reboot(*ALL)
    start(cluster, A, B, C)
    promise(hold_the_seat(cluster, 100).returncode == 0, "the group waits")


def test_a_machine_without_shared_memory_says_so_and_serves():
    scenario.system("mount", "--options-mode", "ignore", "-o", "remount,ro", "/dev/shm")
    cluster = founded()
    assert "every start is like one after a reboot" in cluster.log(*C)
    cluster.stop()
    for replica in ALL:
        shutil.rmtree(cluster.marks(*replica))
    start_and_hear(cluster, *range(5))
    recover_with_loss(cluster)
    cluster.start_all()


def test_the_proofs_of_deleted_clusters_do_not_pile_up():
    cluster = Cluster.up(log_bytes=16 << 20)
    cluster.stop(C)
    (idle,) = [path for path in memory_of(A) if path.suffix == ".proof"]
    for number in range(5000):
        forgotten = idle.with_name(f"{number}-g9-r0.proof")
        forgotten.touch()
        os.utime(forgotten, (2, 2))
    cluster.processes[A].send_signal(signal.SIGSTOP)
    os.utime(idle, (1, 1))
    start(cluster, C)
    eventually(lambda: cluster.log(*C).count("serving") == 2, "its start")
    promise(len(list(idle.parent.iterdir())) < 4100, "they all stay")
    assert all(len(memory_of(replica)) == 1 for replica in (A, B, C))


scenario.main()
