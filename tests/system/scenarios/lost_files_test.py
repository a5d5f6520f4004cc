"""Files that are deleted or replaced under a running replica."""

import shutil
import signal

import scenario
from rig import Cluster, addresses, settings, tessera
from scenario import PATIENCE_S, promise, system

VICTIM = 0, 1


def empty(folder):
    system("find", folder, "-mindepth", 1, "-delete")


def expect_a_stop(harm, cluster=None):
    """`harm` gets the data directory and the marks of a replica that the majority needs."""
    cluster = cluster or Cluster.up(log_bytes=16 << 20)
    cluster("event", "create", "gala", "--grid", "1x1x20")
    process = cluster.processes[VICTIM]
    process.send_signal(signal.SIGSTOP)
    cluster.stop((0, 2))
    system("cp", "-a", cluster.data(*VICTIM), "copy")
    harm(cluster.data(*VICTIM), cluster.marks(*VICTIM))
    process.send_signal(signal.SIGCONT)
    held = cluster("hold", "gala", "--buyer", 1, "--best", 1, "--timeout", "2s", check=False)
    promise(held.returncode != 0, "it confirmed a hold")
    assert process.wait(PATIENCE_S) == 1
    assert "was deleted or replaced" in cluster.log(*VICTIM)


def test_an_emptied_directory_stops_its_replica():
    expect_a_stop(lambda data, marks: empty(data))


def test_a_replaced_directory_stops_its_replica():
    expect_a_stop(lambda data, marks: (data.rename("old"), shutil.move("copy", data)))


def test_a_copy_over_the_directory_stops_its_replica():
    expect_a_stop(lambda data, marks: system("cp", "-aT", "copy", data))


def test_a_replica_goes_on_watching_the_identity_that_an_upgrade_gave_it():
    tessera("init", "cluster", "--group", addresses(0, 3), "--log-format", 3, *settings())
    cluster = Cluster()
    cluster.start_all()
    cluster("upgrade", "finish")
    expect_a_stop(lambda data, marks: (data / "identity").unlink(), cluster)
    assert "deleted or replaced" not in cluster.log(0, 0)


def test_a_deleted_log_stops_its_replica():
    expect_a_stop(lambda data, marks: empty(data / "segments"))


def test_a_deleted_state_stops_its_replica():
    expect_a_stop(lambda data, marks: empty(data / "state"))


def test_a_deleted_mark_stops_its_replica():
    expect_a_stop(lambda data, marks: empty(marks))


scenario.main()
