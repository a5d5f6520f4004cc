"""Files that go, or go bad, while a replica runs or before they reach the disk."""

import os
import re
import shutil
import time

import scenario
from data_files import flip, has_order, sell, selling
from rig import tessera
from scenario import BIN, PATIENCE_S, eventually, promise, system, within


def test_a_fresh_copy_is_synced_before_it_counts():
    cluster = selling(replicas=1)
    sell(cluster, 1)
    cluster("backup", "checkpoint")
    cluster.stop()
    data = cluster.data(0, 0)
    needed = [data.parent, data, *data.glob("segments/*"), *data.glob("state/*"),
              *data.glob("state/*/*.sst")]
    inodes = {file.stat().st_ino: file for file in needed}

    def expect_all_in(trace, who):
        synced = {int(inode) for inode in re.findall(r"synced inode (\d+)", trace)}
        left = [file for inode, file in inodes.items() if inode not in synced]
        promise(not left, f"{who} did not sync {left}")

    os.environ["LD_PRELOAD"] = str(BIN / "libsync_trace.so")
    cluster.start(0, 0)
    eventually(lambda: cluster.log(0, 0).count("serving") == 2, "the start")
    expect_all_in(cluster.log(0, 0).split("serving")[1], "the start")


def expect_a_stop_without(cluster, files):
    assert files
    for file in files:
        file.unlink()
    held = cluster("hold", "gala", "--buyer", 1, "--best", 1, "--timeout", "2s", check=False)
    promise(held.returncode != 0, "it confirmed a hold")
    assert cluster.processes[0, 0].wait(PATIENCE_S) == 1
    assert "was deleted or replaced" in cluster.log(0, 0)
    assert not (cluster.data(0, 0) / "set-aside").exists()


def test_a_state_that_keeps_only_its_folders_stops_its_replica():
    cluster = selling(replicas=1)
    expect_a_stop_without(cluster, list(cluster.data(0, 0).glob("state/*/*")))


def test_one_deleted_table_stops_its_replica():
    cluster = selling(replicas=1)
    expect_a_stop_without(cluster, [min(cluster.data(0, 0).glob("state/*/*.sst"))])


def test_a_replica_whose_directory_is_moved_away_stops_and_keeps_its_mark():
    cluster = selling(replicas=1)
    sell(cluster, 1)
    cluster.processes[0, 0].may_exit()
    time.sleep(2)  # Once the log is quiet, the next checkpoint is the first to miss the files.
    cluster.data(0, 0).rename("away")
    promise(within(PATIENCE_S, lambda: cluster.processes[0, 0].poll() == 1), "it went on")
    promise(not cluster.data(0, 0).exists(), "it made a new directory")
    cluster.stop()
    os.rename("away", cluster.data(0, 0))
    cluster.start(0, 0)
    promise(has_order(cluster, 1), "the sale is gone")


def test_a_damaged_manifest_is_found_while_the_replica_runs():
    cluster = selling(replicas=1)
    cluster("backup", "sound")
    manifest, = cluster.data(0, 0).glob("state/*/MANIFEST-*")
    flip(manifest, 20)
    cluster.spawn("backup", "backup", "damaged", "--config", cluster.file)
    promise(within(20, lambda: "checkpoint is damaged" in cluster.log(0, 0)), "it was not found")


def test_a_log_is_dumped_from_a_read_only_disk():
    cluster = selling(replicas=1)
    sell(cluster, 1)
    cluster.stop()
    system("mount", "--bind", "-o", "ro", cluster.folder, cluster.folder)
    dump = tessera("dump-log", cluster.data(0, 0), "--marks", cluster.marks(0, 0), check=False)
    promise(dump.returncode == 0 and "buyer-1" in dump.stdout, dump.stderr)


def start_on_a_full_disk(cluster):
    data = cluster.data(0, 0)
    data.rename("files")
    data.mkdir()
    system("mount", "-t", "tmpfs", "-o", "size=48m", "small", data)
    shutil.copytree("files", data, dirs_exist_ok=True)
    (data / "other").write_bytes(bytes(shutil.disk_usage(data).free))
    cluster.start(0, 0).may_exit()
    promise(has_order(cluster, 1), "it did not start")


def test_a_dead_spill_makes_room_for_a_start():
    cluster = selling(replicas=1)
    sell(cluster, 1)
    cluster.stop()
    (cluster.data(0, 0) / "state/spill").mkdir()
    (cluster.data(0, 0) / "state/spill/0").write_bytes(bytes(8 << 20))
    start_on_a_full_disk(cluster)


def test_a_lower_log_bytes_makes_room_for_a_start():
    cluster = selling(replicas=1, log_bytes=32 << 20)
    sell(cluster, 1)
    cluster.stop()
    cluster.file.write_text(cluster.file.read_text().replace(str(32 << 20), str(16 << 20)))
    start_on_a_full_disk(cluster)


scenario.main()
