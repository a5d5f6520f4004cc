"""Data directories that do not fit their identity, their restore or the cluster file."""

import json
import re
import shutil

import scenario
from data_files import SMALL_LOG, contents, has_order, sell, selling, start_and_hear
from machines import recover_with_loss
from rig import Cluster, Web, addresses, port_of, settings, tessera
from scenario import PATIENCE_S, eventually, promise, system, within


def expect_a_refusal(cluster, cause, unchanged="", **options):
    before = contents(cluster.data(0, 0) / unchanged)
    process = cluster.start(0, 0, **options).may_exit()
    promise(within(20, lambda: process.poll() == 1), "it started")
    cluster.stop((0, 0))
    promise(cause in cluster.log(0, 0).splitlines()[-1], "it names another cause")
    promise(contents(cluster.data(0, 0) / unchanged) == before, "it changed its files")


def restore(folder):
    tessera("restore", "backup", folder, "--group", addresses(0, 3), *settings(**SMALL_LOG))
    return Cluster(folder)


def deploy_twice(cluster, first_steps=lambda: None):
    shutil.copytree(cluster.folder, "originals")
    cluster.start_all()
    first_steps()
    sell(cluster, 1)
    cluster("backup", "checkpoint")
    cluster.stop()
    system("cp", "-r", "originals/.", cluster.folder)
    cluster.start_all(wait=False)
    promise(has_order(cluster, 1), "the sale is gone")
    promise(not any("new incarnation" in cluster.log(0, one) for one in range(3)), "one rejoined")


def test_deploying_again_changes_nothing():
    cluster = Cluster.init(**SMALL_LOG)
    deploy_twice(cluster, lambda: cluster("event", "create", "gala", "--grid", "1x1x5"))


def test_deploying_a_restore_again_changes_nothing():
    old = selling()
    old("backup", "backup")
    old.stop()
    deploy_twice(restore("restored"))


def test_nor_does_it_after_replicas_have_rejoined():
    old = selling()
    old("backup", "backup")
    old.stop()
    cluster = restore("restored")
    shutil.copytree(cluster.folder, "originals")
    cluster.start_all()
    for replica in range(2):
        cluster.stop((0, replica))
        shutil.rmtree(cluster.data(0, replica))
        cluster.start_all()
    sell(cluster, 1)
    cluster.stop()
    system("cp", "-r", "originals/.", cluster.folder)
    cluster.start_all(wait=False)
    promise(has_order(cluster, 1), "the sale is gone")


def test_a_restore_over_an_old_directory_is_refused():
    old = selling()
    old("backup", "backup")
    old.stop()
    new = restore("restored")
    system("cp", "-rT", new.data(0, 0), old.data(0, 0))
    shutil.rmtree(new.data(0, 0))
    old.data(0, 0).rename(new.data(0, 0))
    expect_a_refusal(new, "copied over")


def file_with_size(cluster, size):
    listed = str(addresses(0, size).split(","))
    wrong = cluster.folder / "wrong.toml"
    wrong.write_text(re.sub(r"replicas = \[[^]]*]", f"replicas = {listed}",
                            cluster.file.read_text()))
    return wrong


def test_a_cluster_file_with_another_group_size_is_refused():
    cluster = selling()

    def expect_refusals(unchanged):
        cluster.stop((0, 0))
        for size in 1, 5:
            wrong = file_with_size(cluster, size)
            expect_a_refusal(cluster, "founded with 3", unchanged, file=wrong)

    expect_refusals("")
    shutil.rmtree(cluster.data(0, 0))  # Then only its log or its checkpoint has the size.
    cluster.start_all()
    cluster.stop((0, 1))
    sell(cluster, 1)
    expect_refusals("segments")  # RocksDB writes a new manifest whenever it is opened.


def test_an_empty_directory_learns_of_a_wrong_group_size_from_its_peers():
    cluster = selling()
    cluster.stop((0, 0))
    sell(cluster, 1)

    def is_refused():
        shutil.rmtree(cluster.data(0, 0), ignore_errors=True)
        process = cluster.start(0, 0, file=file_with_size(cluster, 5)).may_exit()
        within(3, process.poll)
        cluster.stop((0, 0))
        return "founded with 3" in cluster.log(0, 0)

    # A start waits only briefly for its peers, and a busy machine may hold them up.
    promise(within(20, is_refused), "it started")


def test_another_programs_files_are_left_alone():
    cluster = selling()
    cluster.stop((0, 0))
    cluster.data(0, 0).rename("own")
    foreign = cluster.data(0, 0) / "state/billing/invoices.db"
    foreign.parent.mkdir(parents=True)
    foreign.write_text("invoices")
    expect_a_refusal(cluster, "no identity file")

    system("cp", "-rT", "own", cluster.data(0, 0))
    shutil.rmtree(cluster.marks(0, 0))
    cluster.start_all()
    promise(within(PATIENCE_S, lambda: "invoices.db" in cluster.log(0, 0)), "it is not named")
    assert list(cluster.data(0, 0).glob("set-aside/*/state/billing/invoices.db"))


def test_files_that_lost_their_identity_can_be_listed_and_brought_back():
    cluster = selling()
    cluster.stop((0, 2))
    sell(cluster, 1)
    cluster.stop()
    (cluster.data(0, 0) / "identity").unlink()
    cluster.start(0, 0)
    eventually(lambda: "new incarnation" in cluster.log(0, 0), "a rejoin")
    aside, = cluster.data(0, 0).glob("set-aside/*")
    promise("buyer-1" in tessera("dump-log", aside, check=False).stdout, "it cannot be listed")
    cluster.stop()
    start_and_hear(cluster, 0, 2)
    recover_with_loss(cluster)
    promise(has_order(cluster, 1), "the sale is gone")


def test_an_empty_directory_learns_of_a_wrong_group_size_from_peers_that_start_later():
    cluster = selling()
    cluster.stop()
    shutil.rmtree(cluster.data(0, 0))
    process = cluster.start(0, 0, file=file_with_size(cluster, 5)).may_exit()
    eventually(lambda: process.poll() or Web(port_of(0, 0) + 2)("GET", "/readyz")[0], "its start")
    cluster.start_all(wait=False)
    sell(cluster, 1)
    promise(within(10, process.poll) == 1, "it goes on with the wrong size")
    assert "founded with 3" in cluster.log(0, 0)


def test_the_orders_of_a_set_aside_checkpoint_can_be_listed():
    cluster = selling(replicas=1)
    held = cluster.json("hold", "gala", "--buyer", 7, "--best", 2)
    cluster("buy", "gala", held["hold"], "--payload", "a name and an address")
    sell(cluster, 1)
    exported = cluster("event", "export", "gala", "--json").stdout.splitlines()
    event = cluster.json("event", "show", "gala")["event"]
    cluster("backup", "checkpoint")
    cluster.stop()
    aside = cluster.data(0, 0) / "set-aside/0000000000000001-before-8000000000000002"
    aside.mkdir(parents=True)
    (cluster.data(0, 0) / "state").rename(aside / "state")
    before = contents(aside)
    listed = cluster("dump-log", aside, "--orders", check=False)
    expected = [json.loads(line) | {"event": event} for line in exported]
    promise([json.loads(line) for line in listed.stdout.splitlines()] == expected, listed)
    assert len(expected) == 2 and contents(aside) == before


def test_a_zeroed_record_of_the_marks_folder_stops_no_start():
    cluster = selling()
    cluster.stop((0, 0))
    record = cluster.data(0, 0) / "marks-folder"
    record.write_bytes(bytes(record.stat().st_size))
    process = cluster.spawn("g0-r0", "serve", "--config", cluster.file, "-g", 0, "-r", 0)
    eventually(lambda: process.poll() or cluster("status", check=False).returncode == 0)
    promise(process.poll() is None, "it exited")


def test_the_last_marks_flag_counts():
    cluster = selling(replicas=1)
    sell(cluster, 1)
    cluster.stop()
    process = cluster.start(0, 0, "--marks", "quick-disk")
    promise(within(20, lambda: cluster.log(0, 0).count("serving") == 2), process.poll())
    assert has_order(cluster, 1) and not contents(cluster.marks(0, 0))


def test_a_copy_leaves_the_mark_to_its_original():
    cluster = selling()
    cluster.stop((0, 0))
    shutil.copytree(cluster.data(0, 0), "copy")
    cluster.start_all()
    cluster.stop((0, 1))
    sell(cluster, 1)
    rehearsal = cluster.folder / "rehearsal.toml"
    rehearsal.write_text(cluster.file.read_text().replace(":100", ":200"))

    def rehearse():
        copy = cluster.spawn("copy", "serve", "--config", rehearsal, "-g", 0, "-r", 0,
                             "--data", "copy", "--marks", "marks-of-the-copy").may_exit()
        eventually(lambda: copy.poll() or "serving" in (cluster.folder / "copy.out").read_text())
        copy.kill()
        promise(contents(cluster.marks(0, 0)), "the copy took the mark")
        return copy.wait()

    assert rehearse() == 1
    sell(cluster, 2)
    cluster.stop((0, 0))
    rehearse()


if __name__ == "__main__":
    scenario.main()
