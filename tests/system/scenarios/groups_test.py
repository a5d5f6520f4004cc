"""The cluster knows its groups, however old a host's cluster file is."""

import contextlib
import re
import shutil
import signal
import socket
from pathlib import Path

import scenario
from rig import Cluster, addresses, drop, ip_of, port_of, settings, tessera
from scenario import PATIENCE_S, eventually, promise, system, within


def copy_folder(cluster, folder):
    """What a host has that got the cluster file and the keys now."""
    shutil.copytree(cluster.folder / "keys", Path(folder) / "keys")
    shutil.copy(cluster.file, folder)
    return Cluster(folder)


def deaf_file(cluster):
    """A cluster file that leads to every group but 0."""
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    return deaf


def states(cluster):
    """Of the groups that have a leader."""
    return [group["state"] for group in cluster.json("status", check=False)["groups"]]


def write_off_the_last(cluster, group, **options):
    """With a file that lacks it, the command does not wait for its answer."""
    text = cluster.file.read_text()
    cluster.file.write_text(text[:text.rindex("[[group]]")])
    return cluster("group", "retire", group, "--accept-loss", **options)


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


def test_an_add_group_that_was_cut_short_after_it_changed_the_file_can_be_repeated():
    cluster = Cluster.up(replicas=1)
    cluster("add-group", addresses(1, 1))
    shutil.rmtree(cluster.data(1, 0))
    done = cluster("add-group", addresses(1, 1), check=False)
    promise(done.returncode == 0 and len(cluster.groups()) == 2, done)
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    # Empty founders of a group that has begun could sell its seats again.
    other = copy_folder(cluster, "other")
    done = other("add-group", addresses(1, 1), check=False)
    promise(done.returncode == 1 and "has begun" in done.stderr, done)
    promise(not other.data(1, 0).exists(), "it has written a founder")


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


def stop_a_backup_before_its_leases():
    """Returns a cluster of three groups, and the backup's process."""
    cluster = Cluster.init(groups=3, replicas=1)
    # So only the backup calls group 2, whose lease it takes first.
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(2, 1), addresses(9, 1)))
    for group in (0, 1):
        cluster.start(group, 0, file=deaf)
    eventually(lambda: cluster("event", "list", file=deaf, check=False).returncode == 0, "group 0")
    with socket.socket(type=socket.SOCK_DGRAM) as stand_in:
        stand_in.bind((ip_of(2, 0), port_of(2, 0)))
        stand_in.settimeout(PATIENCE_S)
        backup = cluster.spawn("backup", "backup", "saved", "--config", cluster.file)
        stand_in.recv(1)  # It has read which groups there are, and has no lease.
        backup.send_signal(signal.SIGSTOP)
    cluster.start_all()
    return cluster, backup


def test_a_backup_does_not_rely_on_the_lease_of_a_group_that_has_retired():
    cluster, backup = stop_a_backup_before_its_leases()
    # Group 1 cannot reach its heir until the command is gone, so nothing dismisses it.
    eventually(lambda: states(cluster) == ["open"] * 3, "the groups' acceptance")
    its_own = cluster.folder / "its-own.toml"
    its_own.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(8, 1)))
    cluster.stop((1, 0))
    cluster.start(1, 0, file=its_own)
    cluster.wait_ready()
    retiring = cluster.spawn("retire", "group", "retire", 1, "--config", cluster.file)
    eventually(lambda: states(cluster) == ["open", "closed", "open"], "group 1 to close")
    retiring.kill()
    retiring.wait()
    shutil.copy(cluster.file, its_own)
    eventually(lambda: states(cluster) == ["open", "retired", "open"], "group 1 to retire")
    # It still answers calls, but none of its files gets through, as if they were being deleted.
    drop(f"ip saddr {ip_of(1, 0)} meta length > 1200")
    backup.send_signal(signal.SIGCONT)
    promise(backup.wait(PATIENCE_S) == 0, (cluster.folder / "backup.out").read_text())
    tessera("verify-backup", "saved")


def test_a_backup_passes_over_a_group_that_retires_before_its_lease():
    cluster, backup = stop_a_backup_before_its_leases()
    cluster("group", "retire", 1)
    cluster.stop((1, 0))
    assert backup.poll() is None
    backup.send_signal(signal.SIGCONT)
    promise(backup.wait(PATIENCE_S) == 0, (cluster.folder / "backup.out").read_text())
    tessera("verify-backup", "saved")


def test_a_group_that_never_started_is_written_off():
    cluster = Cluster.up(replicas=1)
    cluster("add-group", addresses(1, 1))
    shutil.copy(cluster.file, "before.toml")
    promise(cluster("group", "retire", 1, check=False).returncode == 0, "it cannot be given up")
    cluster("group", "retire", 1)
    cluster("backup", "saved")
    promise(cluster("group", "retire", 2, check=False).returncode == 1, "there is no such group")
    promise("Added group 2" in cluster("add-group", addresses(2, 1)).stdout, "the next number")
    # Its machine comes after all.
    before = cluster.folder / "before.toml"
    shutil.copy("before.toml", before)
    cluster.start(1, 0, file=before)
    promise(within(60, lambda: re.search(r"^1 +retired", cluster(
        "status", file=before, check=False).stdout, re.MULTILINE)), "it stays open")


def test_a_group_that_has_run_is_not_written_off():
    cluster = Cluster.up(groups=2, replicas=1)
    behind = copy_folder(cluster, "behind")
    text = behind.file.read_text()
    behind.file.write_text(text[:text.rindex("[[group]]")])
    eventually(lambda: "lacks" in behind("status", check=False).stdout, "a first note")
    eventually(lambda: "write it off" not in refused(behind, "backup", "saved"), "group 1's")
    cluster.stop((1, 0))
    refused(behind, "group", "retire", 1, "--accept-loss")
    done = cluster("group", "retire", 1, "--accept-loss", check=False)
    promise(done.returncode == 1 and cluster.file.read_text() == text, done)


def start_with_a_deaf_group(groups):
    """The last group reaches every group but 0. Returns the cluster, and that group's own file."""
    cluster = Cluster.init(groups=groups, replicas=1, balance="off")
    listed = shutil.copy(cluster.file, cluster.folder / "listed.toml")
    deaf = deaf_file(cluster)
    for group in range(groups):
        cluster.start(group, 0, file=deaf if group == groups - 1 else listed)
    eventually(lambda: states(cluster) == ["open"] * (groups - 1) + ["waiting"], "the groups")
    return cluster, deaf


def test_a_new_group_takes_no_event_until_group_0_has_accepted_it():
    cluster, deaf = start_with_a_deaf_group(2)
    done = cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1, check=False)
    promise(done.returncode == 2 and "group_closed" in done.stderr, done)
    reason = "until group 0 has accepted it"
    promise(within(20, lambda: reason in cluster("status", check=False).stdout), "not in status")
    promise(cluster("status", check=False).returncode == 2, "status is content")
    for name in ("gala", "play"):
        promise(cluster.json("event", "create", name, "--grid", "1x1x5")["group"] == 0, name)
    done = cluster("event", "move", "gala", "--to", 1, check=False)
    promise(done.returncode == 2 and "waits for group 0" in done.stdout + done.stderr, done)
    said = cluster("group", "open", 1).stdout
    promise(reason in said, said)
    shutil.copy(cluster.file, deaf)
    cluster.wait_ready()
    cluster("event", "move", "gala", "--to", 1)
    cluster.sell("gala", 1)


def test_a_group_that_was_just_added_sells_at_once_and_then_needs_no_group_0():
    cluster = Cluster.up(replicas=1)

    def add(group):
        cluster("add-group", addresses(group, 1))
        cluster.start_all()
        return group

    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", add(1))["event"]
    cluster("event", "move", event, "--to", add(2))
    promise("written off" not in cluster("group", "retire", add(3)).stdout, "it was given up")
    cluster.stop()
    cluster.start(2, 0)
    eventually(lambda: states(cluster) == ["open"], "group 2")
    cluster.sell(event, 1)


def test_a_restore_enrols_every_group():
    cluster, _ = start_with_a_deaf_group(3)
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    cluster("backup", "saved")
    lists = [word for group in range(3) for word in ("--group", addresses(group, 1, site=2))]
    tessera("restore", "saved", "restored", *lists, *settings())
    restored = Cluster("restored")
    restored.start(1, 0)
    restored.start(2, 0)
    promise(within(30, lambda: states(restored) == ["open", "open"]), "a group needs group 0")
    restored.sell(event, 1)
    restored.stop((2, 0))
    restored.start(0, 0)
    done = write_off_the_last(restored, 2, check=False)
    promise(done.returncode == 1 and "newest file" in done.stderr, done)


def write_off_a_deaf_group():
    """Returns the cluster, group 2's file, and an event that was sent there first."""
    cluster = Cluster.init(groups=3, replicas=1, balance="off")
    listed = shutil.copy(cluster.file, cluster.folder / "listed.toml")
    deaf = deaf_file(cluster)
    for group, file in enumerate((cluster.file, listed, deaf)):
        cluster.start(group, 0, file=file)
    eventually(lambda: all(one["ready"] for one in cluster.status()), "the replicas")
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    cluster("event", "move", event, "--to", 2, check=False)
    write_off_the_last(cluster, 2)
    return cluster, deaf, event


def expect_no_sale_outside(cluster, deaf, event):
    """What a host with the written-off group's file sells, the cluster and its backups have."""
    order = cluster.sell(event, 1, file=deaf)["order"]
    for words in (("order", event, order), ("backup", "saved")):
        done = cluster(*words, check=False)
        promise(done.returncode == 0, done)


def test_a_written_off_group_that_cannot_reach_group_0_sells_nothing():
    cluster, deaf, event = write_off_a_deaf_group()
    cluster("event", "move", event, "--to", 2, file=deaf, check=False)
    expect_no_sale_outside(cluster, deaf, event)


def test_a_written_off_event_does_not_sell_in_a_later_group():
    cluster, deaf, event = write_off_a_deaf_group()
    cluster("add-group", addresses(3, 1))
    cluster.start_all()
    text = cluster.file.read_text()
    for file in (deaf, cluster.folder / "listed.toml"):
        file.write_text(file.read_text() + text[text.rindex("[[group]]"):])
    eventually(lambda: cluster("event", "move", event, "--to", 3, file=deaf,
                               check=False).returncode == 0, "the event's group to read its file")
    expect_no_sale_outside(cluster, deaf, event)


def sell_with_a_payload(cluster):
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    held = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)
    return cluster.json("buy", "gala", held["hold"], "--payload", "Ada Lovelace")["order"]


def has_the_payload(cluster, replica):
    files = (*cluster.data(1, replica).rglob("*"), *cluster.marks(1, replica).rglob("*"))
    return any(b"Ada Lovelace" in file.read_bytes() for file in files if file.is_file())


def test_a_retired_group_leaves_no_payload_behind():
    cluster = Cluster.up(groups=2)
    behind = copy_folder(cluster, "behind")
    order = sell_with_a_payload(cluster)
    down = (cluster.leader(1) + 1) % 3
    stopped, killed = (replica for replica in range(3) if replica != down)
    cluster.stop((1, down))
    promise(has_the_payload(cluster, killed) or has_the_payload(cluster, stopped),
            "the test cannot see payloads")
    warned = cluster("group", "retire", 1).stderr
    cluster.stop((1, killed))
    promise(cluster.stop((1, stopped), how=signal.SIGTERM) == [0], "no stop")
    promise(not any(has_the_payload(cluster, one) for one in (stopped, killed)), "one is left")
    promise(addresses(1, 3).split(",")[down] in warned, warned)
    for host in (cluster, behind):
        host("order", "gala", order)


def test_a_retirement_reaches_a_machine_that_its_file_has_missed():
    cluster = Cluster.up(groups=2)
    behind = copy_folder(cluster, "behind")
    cluster.stop((1, 2))
    cluster("replace", "-g", 1, "-r", 2, "127.9.9.2:9000")
    shutil.rmtree(cluster.data(1, 2))
    shutil.rmtree(cluster.marks(1, 2))
    cluster.start_all()
    cluster.stop((1, 0))
    sell_with_a_payload(cluster)
    eventually(lambda: has_the_payload(cluster, 2), "the new machine's copy of the payload")
    warned = behind("group", "retire", 1).stderr
    promise(cluster.stop((1, 2), how=signal.SIGTERM) == [0], "no stop")
    promise(not has_the_payload(cluster, 2), warned)


def test_a_retired_replica_whose_disk_is_full_leaves_no_payload_behind():
    cluster = Cluster.init(groups=2, replicas=1, log_bytes=16 << 20)
    data = cluster.data(1, 0)
    shutil.move(data, "unused")
    data.mkdir()
    system("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", data)
    shutil.copytree("unused", data, dirs_exist_ok=True)
    cluster.start_all()
    sell_with_a_payload(cluster)
    promise(has_the_payload(cluster, 0), "the test cannot see payloads")
    cluster("group", "retire", 1)
    with contextlib.suppress(OSError), open(data / "ballast", "wb", buffering=0) as ballast:
        while True:
            ballast.write(bytes(1 << 20))
    promise(cluster.stop((1, 0), how=signal.SIGTERM) == [0], "no stop")
    promise(not has_the_payload(cluster, 0), "it is left")


def test_a_retirement_is_finished_in_another_file_once_the_group_has_stopped():
    cluster = Cluster.init(groups=2, replicas=1)
    behind = copy_folder(cluster, "behind")
    kept = cluster.data(1, 0) / "set-aside/before-0123456789abcdef/log"
    kept.mkdir(parents=True)
    cluster.start_all()
    eventually(lambda: not kept.parents[1].exists(), "its one look at what is set aside")
    kept.mkdir(parents=True)
    cluster("group", "retire", 1)
    cluster.stop((1, 0), how=signal.SIGTERM)
    promise(kept.exists(), "it deleted files that it had set aside earlier")
    promise(behind("group", "retire", 1, check=False).returncode == 0, "it needs the group")
    promise(behind.groups() == cluster.groups(), behind.groups())


if __name__ == "__main__":
    scenario.main()
