"""The cluster knows its groups, however old a host's cluster file is."""

import shutil
from pathlib import Path

import scenario
from rig import Cluster, addresses, settings, tessera
from scenario import promise, within


def copy_folder(cluster, folder):
    """What a host has that got the cluster file and the keys now."""
    shutil.copytree(cluster.folder / "keys", Path(folder) / "keys")
    shutil.copy(cluster.file, folder)
    return Cluster(folder)


def refused(host, *words):
    before = host.file.read_text(), sorted(host.folder.iterdir())
    done = host(*words, check=False)
    promise(done.returncode == 1 and "newest file" in done.stderr, (words, done))
    promise((host.file.read_text(), sorted(host.folder.iterdir())) == before, words)
    return done.stderr


def test_a_backup_with_an_old_file_fails():
    cluster = Cluster.up(replicas=1)
    behind = copy_folder(cluster, "behind")
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    cluster.sell("gala", 1)
    refused(behind, "backup", behind.folder / "saved")
    promise(within(30, lambda: "lacks" in behind("status", check=False).stdout), "status is silent")
    promise(behind("status", check=False).returncode == 2, "status is content")
    cluster("backup", "saved")
    tessera("verify-backup", "saved")


def test_no_number_is_given_out_twice():
    cluster = Cluster.up(groups=2, replicas=1)
    behind = copy_folder(cluster, "behind")
    cluster("add-group", addresses(2, 1))
    promise(addresses(2, 1) in refused(behind, "add-group", addresses(3, 1)), "no way on is shown")
    cluster.start_all()
    refused(behind, "group", "retire", 1)
    refused(behind, "replace", "-g", 1, "-r", 0, addresses(4, 1))
    cluster("group", "retire", 2)
    cluster.stop((2, 0))
    for names in (addresses(2, 1), addresses(3, 1)):
        refused(behind, "add-group", names)
    promise("Added group 3" in cluster("add-group", addresses(3, 1)).stdout, "the next number")


def test_an_interrupted_add_group_can_be_finished():
    cluster = Cluster.up(replicas=1)
    # The number is taken, and then this host's files are lost.
    copy_folder(cluster, "lost")("add-group", addresses(1, 1))
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)


def test_a_group_that_was_founded_unannounced_makes_itself_known():
    """As by an earlier release. It has no event, and group 0's own file lacks it."""
    cluster = Cluster.init(groups=2, replicas=1)
    behind = copy_folder(cluster, "behind")
    text = behind.file.read_text()
    first, second = (text.index("[[group]]"), text.rindex("[[group]]"))
    assert first < second
    behind.file.write_text(text[:second])
    cluster.start(0, 0, file=behind.file)
    cluster.start_all()
    promise(within(30, lambda: behind("status", check=False).returncode == 2), "status is content")
    refused(behind, "add-group", addresses(2, 1))


def test_a_backup_passes_over_a_group_that_has_retired_since_its_file():
    cluster = Cluster.up(groups=2, replicas=1)
    behind = copy_folder(cluster, "behind")
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    order = cluster.sell("gala", 1)["order"]
    cluster("group", "retire", 1)
    cluster.stop((1, 0))
    promise(behind("backup", "saved", check=False).returncode == 0, "the backup failed")
    tessera("restore", "saved", "restored", "--group", addresses(0, 1, site=2), *settings())
    restored = Cluster("restored")
    restored.start_all()
    restored("order", "gala", order)


if __name__ == "__main__":
    scenario.main()
