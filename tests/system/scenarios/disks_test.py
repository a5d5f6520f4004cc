"""Disks that are damaged, full or read-only, and what a replica makes of each."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import scenario
from rig import Cluster, drop, ip_of
from scenario import PATIENCE_S, eventually, promise, system, within

MIB = 1 << 20


def sell_enough_for_a_volume(cluster, count=100, replicas=None):
    """Returns the gateway and the orders, once every replica has checkpointed them."""
    cluster("event", "create", "gala", "--grid", "1x20x30")
    web = cluster.gateway()

    def sell(buyer):
        held = web("POST", "/v1/events/gala/holds", {"buyer": str(buyer), "best": {"count": 1}},
                   f"hold-{buyer}")[1]
        return web("POST", f"/v1/events/gala/holds/{held['hold']}/purchase",
                   {"payload": "x" * 16000}, f"buy-{buyer}")[1]["order"]

    with ThreadPoolExecutor(8) as pool:
        orders = list(pool.map(sell, range(count)))
    for replica in replicas or range(len(cluster.groups()[0])):
        eventually(lambda: sum(file.stat().st_size for file in volumes(cluster, replica))
                   > count * 8000, "a checkpoint")
    return web, orders


def volumes(cluster, replica):
    return sorted(cluster.data(0, replica).glob("state/*/[1-9]*.vol"))


def damage_a_volume(cluster, replica):
    with volumes(cluster, replica)[0].open("r+b") as file:
        file.seek(5000)
        file.write(b"y")


def followers(cluster):
    return sorted({0, 1, 2} - {cluster.leader()})


def test_a_new_replica_passes_over_a_damaged_source_which_then_rejoins():
    cluster = Cluster.up(retained_bytes=MIB, log_bytes=16 * MIB)
    sell_enough_for_a_volume(cluster, 600)
    damaged, new = followers(cluster)
    damage_a_volume(cluster, damaged)
    leader = cluster.leader()
    cluster.stop((0, new))
    shutil.rmtree(cluster.data(0, new))
    drop(f"ip saddr {ip_of(0, leader)} ip daddr {ip_of(0, new)}")  # So it tries the follower first.
    seen = len(cluster.log(0, new))
    cluster.start(0, new)
    eventually(lambda: "It will rejoin" in cluster.log(0, damaged), "a refusal")
    promise("installed a snapshot" not in cluster.log(0, new)[seen:], "it took the damaged copy")
    drop()
    promise(within(30, lambda: "ready, at" in cluster.log(0, new)[seen:]), "it never got in")
    promise(within(30, lambda: "new incarnation" in cluster.log(0, damaged)), "it kept its damage")
    cluster.wait_ready()


def test_a_backup_passes_over_a_damaged_replica_which_votes_while_it_is_needed():
    cluster = Cluster.up()
    sell_enough_for_a_volume(cluster)
    damaged, absent = followers(cluster)
    cluster.stop((0, absent))
    damage_a_volume(cluster, damaged)
    taken = cluster("backup", "saved", check=False)
    promise(taken.returncode == 0, taken.stderr)
    assert f"skipped replica {damaged}" in taken.stderr
    eventually(lambda: "is damaged" in cluster("status", check=False).stdout, "a warning")
    cluster.sell("gala", 1000)
    assert "new incarnation" not in cluster.log(0, damaged)
    cluster.start_all()
    assert "new incarnation" in cluster.log(0, damaged)


def give_a_disk_of_its_own(cluster, replica):
    data = cluster.data(0, replica)
    shutil.move(data, "unused")
    data.mkdir()
    system("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", data)
    shutil.copytree("unused", data, dirs_exist_ok=True)
    return data


def on_a_disk_of_its_own():
    cluster = Cluster.init(replicas=1, log_bytes=16 * MIB)
    give_a_disk_of_its_own(cluster, 0)
    cluster.start_all()
    return cluster


def leave_free(folder, size):
    disk = os.statvfs(folder)
    used = (disk.f_blocks - disk.f_bfree) * disk.f_frsize
    system("mount", "--options-mode", "ignore", "-o", f"remount,size={used + size}", folder)


def test_a_failed_erasure_stops_an_idle_replica_at_once():
    cluster = on_a_disk_of_its_own()
    web, orders = sell_enough_for_a_volume(cluster, 300)
    cluster("backup", "saved")  # It checkpoints the rest.
    leave_free(cluster.data(0, 0), MIB)
    assert web("POST", f"/v1/events/gala/orders/{orders[150]}/erase-payload", {}, "erase")[0] == 200
    promise(within(PATIENCE_S, cluster.processes[0, 0].may_exit().poll) == 1,
            "the failure is hidden")
    assert "No space left" in cluster.log(0, 0)
    assert not list(cluster.data(0, 0).glob("state/*/0.vol"))


def test_no_leftover_keeps_a_disk_full():
    cluster = on_a_disk_of_its_own()
    sell_enough_for_a_volume(cluster)
    state = cluster.data(0, 0) / "state"
    for leftover in (state / "staged/1-1.vol", state / "0/1.vol", state / "1/0.vol",
                     state / "1/999999.sst", volumes(cluster, 0)[-1]):
        cluster.stop()
        leave_free(state.parent, 50 * MIB)
        leftover.parent.mkdir(exist_ok=True)
        with leftover.open("ab") as file:
            file.write(bytes(40 * MIB))
        leave_free(state.parent, 0)
        cluster.start(0, 0)
        promise(within(20, lambda: cluster("status", check=False).returncode == 0), leftover)


def test_a_read_only_marks_folder_costs_no_vote():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x10")
    cluster.stop()
    marks = cluster.marks(0, 0)
    system("mount", "--bind", "-o", "ro", marks, marks)
    start = cluster.spawn("g0-r0", "serve", "--config", cluster.file, "--group", 0, "--replica", 0)
    promise(within(20, start.may_exit().poll) == 1, "it chose another folder")
    assert "Read-only file system" in cluster.log(0, 0)
    system("umount", marks)
    cluster.start_all()
    cluster.sell("gala", 1)


def test_a_snapshot_that_fills_the_disk_is_deleted_and_named():
    cluster = Cluster.init(retained_bytes=MIB, log_bytes=16 * MIB)
    data = give_a_disk_of_its_own(cluster, 2)
    cluster.start_all()
    cluster.stop((0, 2))
    sell_enough_for_a_volume(cluster, 600, [0, 1])
    leave_free(data, 2 * MIB)
    promise(within(PATIENCE_S, cluster.start(0, 2).may_exit().poll) == 1, "it did not stop")
    assert "while fetching a snapshot" in cluster.log(0, 2)
    promise(not (data / "state/staged").exists(), "the snapshot keeps the disk full")


def test_a_record_of_the_marks_folder_that_cannot_be_examined_stops_the_start():
    cluster = Cluster.up(replicas=1)
    cluster.stop()
    record = cluster.data(0, 0) / "marks-folder"
    record.unlink()
    record.symlink_to(record)
    start = cluster.spawn("g0-r0", "serve", "--config", cluster.file, "--group", 0, "--replica", 0)
    promise(within(20, start.may_exit().poll) == 1, "it chose another folder")
    assert "cannot examine" in cluster.log(0, 0) and "new incarnation" not in cluster.log(0, 0)


def test_set_aside_files_that_cannot_be_read_stay_and_stop_nothing():
    cluster = Cluster.up()
    cluster.stop((0, 2))
    aside = cluster.data(0, 2) / "set-aside/0000000000000001-before-8000000000000002"
    aside.mkdir(parents=True)
    (aside / "state").symlink_to("state")
    process = cluster.start(0, 2)
    eventually(lambda: "symbolic links" in cluster.log(0, 2), "word of the error")
    promise(f"keeps {aside}" in cluster.log(0, 2) and process.poll() is None, "it stopped")
    cluster.wait_ready()
    assert aside.exists()


scenario.main()
