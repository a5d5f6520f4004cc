"""A whole group has lost its marks, and `recover` chooses among files that may not be whole."""

import shutil
import signal

import scenario
from data_files import flip, start_and_hear, vouch
from machines import recover_with_loss
from rig import Cluster, tessera
from scenario import eventually, promise, within


def sell_without_replica_1_and_move():
    """Only replicas 0 and 2 have the sales of buyers 1 to 3. `from-init` is 0's, unused."""
    cluster = Cluster.init()
    shutil.copytree(cluster.data(0, 0), "from-init")
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x10")
    cluster("backup", "checkpoint")
    cluster.stop((0, 1), how=signal.SIGTERM)
    for buyer in (1, 2, 3):
        cluster.sell("gala", buyer)
    cluster.stop()
    for replica in range(3):
        shutil.rmtree(cluster.marks(0, replica))
    return cluster


def expect_the_sales(cluster):
    start_and_hear(cluster, *(one for one in range(3) if (0, one) not in cluster.processes))
    recover_with_loss(cluster)
    cluster.wait_ready()
    for buyer in (1, 2, 3):
        cluster("order", "gala", "--reference", f"buyer-{buyer}")


def test_a_changed_bit_in_the_last_segment_is_passed_over():
    cluster = sell_without_replica_1_and_move()
    segment = next(file for file in (cluster.data(0, 0) / "segments").iterdir()
                   if b"buyer-1" in file.read_bytes())
    flip(segment, segment.read_bytes().index(b"buyer-1"))
    dump = tessera("dump-log", cluster.data(0, 0), check=False)
    promise(dump.returncode == 1, "dump-log passed over the damage")
    expect_the_sales(cluster)


def test_a_directory_without_its_log_is_passed_over():
    cluster = sell_without_replica_1_and_move()
    for file in (cluster.data(0, 0) / "segments").iterdir():
        file.unlink()
    expect_the_sales(cluster)


def test_a_damaged_state_is_passed_over():
    cluster = sell_without_replica_1_and_move()
    flip(max(cluster.data(0, 0).glob("state/*/*.sst")), 20)
    expect_the_sales(cluster)


def test_a_copy_from_init_does_not_vote_beside_replicas_that_rejoin():
    cluster = sell_without_replica_1_and_move()
    shutil.rmtree(cluster.data(0, 0))
    shutil.copytree("from-init", cluster.data(0, 0))
    start_and_hear(cluster, 0, 1, 2)
    promise(within(20, lambda: "is rejoining" in cluster.log(0, 0)), "the copy did not wait")
    promise(vouch(cluster, 0).returncode != 0, "vouch made the copy a founder")
    expect_the_sales(cluster)


def test_set_aside_files_stay_while_they_hold_what_the_group_lacks():
    cluster = sell_without_replica_1_and_move()
    shutil.rmtree(cluster.data(0, 0))
    shutil.copytree("from-init", cluster.data(0, 0))
    start_and_hear(cluster, 0, 1)
    recover_with_loss(cluster)  # The operator's mistake: the sales are only on replica 2.
    cluster.start(0, 2)
    promise(within(30, lambda: "that the group lacks" in cluster("status", check=False).stdout),
            "nothing tells of the lost sales")
    kept = cluster.data(0, 2).glob("set-aside/*/segments/*")
    promise(any(b"buyer-3" in file.read_bytes() for file in kept), "their last copy is gone")


def test_set_aside_files_go_once_the_group_has_all_that_they_hold():
    cluster = sell_without_replica_1_and_move()
    expect_the_sales(cluster)
    assert "joining as a new incarnation" in cluster.log(0, 0)
    eventually(lambda: not any(cluster.folder.glob("*/set-aside")), "their deletion")


scenario.main()
