"""`vouch` judges who leads, who may vote and which files are the replica's."""

import shutil

import scenario
from data_files import has_order, replace_folder, sell, selling, vouch
from rig import ip_of, port_of
from scenario import eventually, promise


def wait_until_none_leads(cluster):
    eventually(lambda: all(one.get("leader") is None for one in cluster.status()), "no leader")


def test_a_copy_of_the_leader_is_refused():
    cluster = selling(election_timeout_ms=1000)
    cluster.stop((0, 0))
    shutil.copytree(cluster.data(0, 0), "copy", ignore=shutil.ignore_patterns("marks-folder"))
    cluster.start_all()
    cluster.stop((0, 2))
    eventually(lambda: cluster("hand-over", "-g", 0, "--to", 0, check=False).returncode == 0)
    sell(cluster, 1)
    done = cluster("vouch", "-g", 0, "-r", 0, "--data", "copy", "--marks", "new", "--yes",
                   check=False)
    promise("has a leader" in done.stderr, done)


def test_a_replaced_replica_is_refused():
    cluster = selling()
    cluster.stop((0, 0))
    sell(cluster, 1)
    cluster("replace", "-g", 0, "-r", 0, f"{ip_of(0, 0, 2)}:{port_of(0, 0, 2)}")
    sell(cluster, 2)
    cluster.stop((0, 2))
    wait_until_none_leads(cluster)
    done = vouch(cluster, 0)
    promise("withdrawn" in done.stderr, done)


def test_an_earlier_incarnation_does_not_count_as_a_voter():
    cluster = selling()
    cluster.stop((0, 2))
    cluster.data(0, 2).rename("old-data")
    cluster.marks(0, 2).rename("old-marks")
    cluster.start_all()
    cluster.stop((0, 2))
    sell(cluster, 1)
    cluster.stop((0, 0))
    wait_until_none_leads(cluster)
    for name, folder in ("old-data", cluster.data(0, 2)), ("old-marks", cluster.marks(0, 2)):
        shutil.rmtree(folder)
        shutil.move(name, folder)
    trusting = cluster.folder / "trusting.toml"  # In place of the proof on its own machine.
    trusting.write_text(cluster.file.read_text().replace(
        "log_bytes", 'trust_unproven_disks = "on"\nlog_bytes', 1))
    cluster.start(0, 2, file=trusting)
    eventually(lambda: cluster.status()[2].get("role"), "the old incarnation")
    done = vouch(cluster, 0)
    promise(done.returncode == 0, done)
    promise("withdrawn its vote" in cluster("status", check=False).stdout, "status is silent")


def test_a_history_that_was_given_up_does_not_come_back():
    cluster = selling()
    cluster.stop()
    for replica in 0, 1:
        shutil.copytree(cluster.data(0, replica), f"old-{replica}")
    cluster.start_all()
    for buyer in range(10, 40):
        sell(cluster, buyer)
    cluster.stop((0, 0))
    shutil.rmtree(cluster.data(0, 0))  # So the members change, at a high index.
    cluster.start_all()
    cluster.stop((0, 0))
    sell(cluster, 1)
    cluster.stop()
    for replica in range(3):
        shutil.rmtree(cluster.marks(0, replica))
    for replica in 0, 1:  # The operator's mistake.
        replace_folder(cluster.data(0, replica), f"old-{replica}")
        assert vouch(cluster, replica).returncode == 0
    cluster.start_all(wait=False)
    eventually(lambda: "that the group lacks" in cluster.log(0, 2), "a rejoin")
    cluster.stop((0, 1))
    sell(cluster, 2)
    cluster.stop()

    identity = (cluster.data(0, 2) / "identity").read_bytes()
    assert vouch(cluster, 2).returncode == 0
    promise((cluster.data(0, 2) / "identity").read_bytes() == identity, "it swapped the files")
    cluster.start_all(wait=False)
    assert has_order(cluster, 2)


scenario.main()
