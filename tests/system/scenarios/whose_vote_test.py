"""Which of a replica's files have its vote, whatever the operator says."""

import shutil

import scenario
from data_files import has_order, replace_folder, sell, selling, start_and_hear
from machines import recover, recover_with_loss
from rig import ip_of, port_of
from scenario import eventually, promise


def wait_until_none_leads(cluster):
    eventually(lambda: all(one.get("leader") is None for one in cluster.status()), "no leader")


def test_a_copy_of_the_leader_changes_nothing():
    cluster = selling(election_timeout_ms=1000)
    cluster.stop((0, 0))
    shutil.copytree(cluster.data(0, 0), "copy", ignore=shutil.ignore_patterns("marks-folder"))
    cluster.start_all()
    cluster.stop((0, 2))
    eventually(lambda: cluster("hand-over", "-g", 0, "--to", 0, check=False).returncode == 0)
    sell(cluster, 1)
    address = f"{ip_of(0, 0, 2)}:{port_of(0, 0, 2)}"
    cluster.spawn("copy", "recover", "--lend", "copy", "--marks", "new", "-c", cluster.file,
                  "--listen", address)
    eventually(lambda: "Lending" in (cluster.folder / "copy.out").read_text(), "the lending")
    done = recover(cluster, "--old", address, "--accept-loss", "--group-count", 1, check=False)
    promise("already has a leader" in done.stdout, done)
    assert has_order(cluster, 1)


def test_a_replaced_replica_gets_no_vote_back():
    cluster = selling()
    cluster.stop((0, 0))
    sell(cluster, 1)
    first = shutil.copy(cluster.file, cluster.folder / "first.toml")
    cluster("replace", "-g", 0, "-r", 0, f"{ip_of(0, 0, 2)}:{port_of(0, 0, 2)}")
    sell(cluster, 2)
    cluster.stop((0, 2))
    wait_until_none_leads(cluster)
    cluster.start(0, 0, file=first)
    eventually(lambda: cluster.log(0, 0).count("serving") >= 2, "its start")
    cluster("vouch", "-g", 0, "-r", 0, "--yes", file=first, check=False)
    done = cluster("hold", "gala", "--buyer", 3, "--best", 1, "--timeout", "3s", check=False)
    promise(done.returncode != 0, "it counts in a majority")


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
    done = recover(cluster, check=False)
    promise("--accept-loss" in done.stderr, done)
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
    start_and_hear(cluster, 0, 1)
    recover_with_loss(cluster)
    cluster.start_all()
    eventually(lambda: "that the group lacks" in cluster.log(0, 2), "a rejoin")
    cluster.stop((0, 1))
    sell(cluster, 2)
    cluster.stop()

    for replica in range(3):
        shutil.rmtree(cluster.marks(0, replica))
    start_and_hear(cluster, 1, 2)
    recover_with_loss(cluster)
    promise(has_order(cluster, 2) and not has_order(cluster, 1), "it took the earlier history")


scenario.main()
