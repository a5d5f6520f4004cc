"""Data directories that go back to addresses which `replace` had left."""

import shutil

import scenario
from rig import Cluster, ip_of, port_of
from scenario import PATIENCE_S, eventually, promise, within


def replaced(places):
    """Returns a stopped cluster, with its first file back."""
    cluster = Cluster.up(log_bytes=16 << 20)
    cluster("event", "create", "gala", "--grid", "1x1x20")
    first = cluster.file.read_text()
    for place in places:
        cluster("replace", "-g", 0, "-r", place, f"{ip_of(0, place, 2)}:{port_of(0, place, 2)}")
        cluster.stop((0, place))
        shutil.rmtree(cluster.data(0, place))
        cluster.start_all()
    cluster.stop()
    cluster.file.write_text(first)
    return cluster


def expect_all_to_serve(cluster):
    cluster.start_all(wait=False)
    promise(within(PATIENCE_S, lambda: cluster("status", check=False).returncode == 0),
            "not all replicas are ready")
    cluster.sell("gala", 100, "--best", 1, "--timeout", "60s")


def test_a_whole_group_sells_at_its_first_addresses():
    expect_all_to_serve(replaced(range(3)))


def test_one_replica_serves_at_its_first_address():
    expect_all_to_serve(replaced([1]))


def test_a_minority_that_rejoins_at_its_first_address_is_told_to_replace():
    cluster = replaced([1])
    shutil.rmtree(cluster.marks(0, 1))
    cluster.start_all(wait=False)
    first = f"{ip_of(0, 1)}:{port_of(0, 1)}"
    eventually(lambda: "move it back: tessera replace" in cluster("status", check=False).stdout,
               "the advice")
    eventually(lambda: cluster("replace", "-g", 0, "-r", 1, first, check=False).returncode == 0)
    promise(within(PATIENCE_S, lambda: cluster("status", check=False).returncode == 0),
            "it never votes")
    assert first in cluster.file.read_text()


scenario.main()
