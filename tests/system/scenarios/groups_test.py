"""The cluster knows its groups, however old a host's cluster file is."""

import contextlib
import re
import shutil
import signal
import socket
from pathlib import Path

import scenario
from rig import Cluster, addresses, ip_of, port_of, settings, tessera
from scenario import PATIENCE_S, eventually, known_issue, promise, system, within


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


def test_a_backup_passes_over_a_group_that_retires_before_its_lease():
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


def test_a_group_that_no_file_has_is_written_off_with_its_events_only_if_asked():
    """As an earlier release's restore left it out: only events tell of group 2."""
    whole = Cluster.init(groups=3, replicas=1)
    text = whole.file.read_text()
    cluster = copy_folder(whole, "rest")
    cluster.file.write_text(text[:text.rindex("[[group]]")])
    deaf = whole.folder / "deaf.toml"
    deaf.write_text(text.replace(addresses(0, 1), addresses(9, 1)))
    whole.start(0, 0, file=cluster.file)
    whole.start(1, 0, file=cluster.file)
    whole.start(2, 0, file=deaf)
    whole.wait_ready()
    for name in ("lost", "emigrant"):
        whole("event", "create", name, "--grid", "1x1x5", "--group", 2)
    order = whole.sell("emigrant", 1)["order"]
    whole("event", "move", "emigrant", "--to", 1)
    whole.stop((2, 0))

    promise("group retire 2" in refused(cluster, "backup", "saved"), "no way on is shown")
    done = cluster("group", "retire", 2, check=False)
    promise(done.returncode == 1 and '1 live event, such as "lost"' in done.stderr, done)
    cluster("group", "retire", 2, "--accept-loss")
    archived = {one["name"]: one["archived"] for one in cluster.json("event", "list")["events"]}
    promise(archived == {"lost": True, "emigrant": False}, archived)
    cluster("order", "emigrant", order)
    cluster("backup", "saved")
    tessera("verify-backup", "saved")
    promise("Added group 3" in cluster("add-group", addresses(3, 1)).stdout, "the next number")


def write_off_the_last(cluster, group):
    """With a file that lacks it, the command does not wait for its answer."""
    text = cluster.file.read_text()
    cluster.file.write_text(text[:text.rindex("[[group]]")])
    cluster("group", "retire", group, "--accept-loss")


def bring_back_a_written_off_group():
    """Returns the cluster, a host whose file still lists group 1, and the ID of its event."""
    cluster = Cluster.init(groups=2, replicas=1)
    behind = copy_folder(cluster, "behind")
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    cluster.start(0, 0)
    cluster.start(1, 0, file=deaf)
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    cluster.sell(event, 1)
    cluster.stop((1, 0))
    write_off_the_last(cluster, 1)
    listed = shutil.copy(behind.file, cluster.folder / "before.toml")
    cluster.start(1, 0, file=listed)
    eventually(lambda: re.search(r"^1 +retir", behind("status", check=False).stdout, re.MULTILINE),
               "group 1 to hear of its write-off")
    return cluster, behind, event


def test_a_backup_fails_until_a_written_off_group_that_came_back_has_retired():
    cluster, behind, event = bring_back_a_written_off_group()
    for host in (behind, cluster):
        done = host("backup", "saved", check=False)
        promise(done.returncode == 1 and "group 1 was written off" in done.stderr, done)
    cluster("event", "pause", event, file=cluster.folder / "deaf.toml")

    def archive_and_back_up():
        # A client that finds group 1 slow asks group 0, where the event is archived already.
        behind("event", "archive", event, "--yes", "--force", check=False)
        return cluster("backup", "saved", check=False).returncode == 0

    promise(within(30, archive_and_back_up), "there is no way on")


def test_the_orders_of_a_written_off_group_are_exported_and_then_archived():
    """The manual's way out."""
    cluster, behind, event = bring_back_a_written_off_group()

    def wind_up():
        # While group 1 is slow, group 0 answers that the event is archived.
        behind("event", "pause", event, check=False)
        export = behind("event", "export", event, "--json", check=False)
        if export.returncode == 0:
            promise("buyer-1" in export.stdout, export)
            exported.append(re.search(r"seen: (\d+)", export.stderr)[1])
        if exported:
            behind("event", "archive", event, "--yes", "--seen", exported[-1], check=False)
        return cluster("backup", "saved", check=False).returncode == 0

    exported = []
    promise(within(60, wind_up) and exported, "there is no way out")
    behind("group", "retire", 1)


def test_a_written_off_group_that_came_back_stops_selling():
    cluster, _, event = bring_back_a_written_off_group()
    deaf = cluster.folder / "deaf.toml"
    for _ in range(2):
        for words in (("hold", event, "--buyer", 2, "--best", 1), ("event", "resume", event),
                      ("event", "move", event, "--to", 0)):
            done = cluster(*words, "--json", file=deaf, check=False)
            promise(done.returncode == 2 and "group_closed" in done.stdout, (words, done))
        promise(cluster("group", "open", 1, file=deaf, check=False).returncode != 0, "it opens")
        promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")
        # What it has heard outlasts it, and needs no group 0.
        cluster.stop((1, 0))
        cluster.start(1, 0, file=deaf)


def test_a_written_off_group_that_is_given_the_new_file_stops_selling():
    cluster = Cluster.init(groups=2, replicas=1)
    listed = shutil.copy(cluster.file, cluster.folder / "listed.toml")
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    its_own = shutil.copy(deaf, cluster.folder / "its-own.toml")
    cluster.start(0, 0)
    cluster.start(1, 0, file=its_own)
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    write_off_the_last(cluster, 1)
    shutil.copy(cluster.file, its_own)
    promise(within(30, lambda: "group_closed" in cluster(
        "event", "pin", event, "--json", file=deaf, check=False).stdout), "it has not heard")

    def archive_and_look():
        cluster("event", "archive", event, "--yes", "--force", file=listed, check=False)
        return cluster("backup", "saved", check=False).returncode == 0

    promise(within(30, archive_and_look), "it cannot retire")


@known_issue
def test_a_written_off_group_that_cannot_reach_group_0_stops_selling():
    cluster = Cluster.init(groups=2, replicas=1)
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    cluster.start(0, 0)
    cluster.start(1, 0, file=deaf)
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    write_off_the_last(cluster, 1)
    done = cluster("hold", event, "--buyer", 1, "--best", 1, file=deaf, check=False)
    promise(done.returncode != 0, "it holds a seat of an event that was archived")


def write_off_a_group_that_runs_on():
    """Group 2 reaches every group but 0. Returns the cluster, its own file, and its event's ID."""
    cluster = Cluster.init(groups=3, replicas=1, balance="off")
    listed = shutil.copy(cluster.file, cluster.folder / "listed.toml")
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    cluster.start(0, 0)
    cluster.start(1, 0, file=listed)
    cluster.start(2, 0, file=deaf)
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 2)["event"]
    cluster.sell(event, 1)
    write_off_the_last(cluster, 2)
    return cluster, deaf, event


def test_no_event_leaves_a_group_with_which_it_was_written_off():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    cluster.stop((1, 0))
    cluster.start(1, 0, file=cluster.folder / "listed.toml")
    eventually(lambda: cluster("status", check=False).returncode == 0, "group 1")
    done = cluster("event", "move", event, "--to", 1, file=deaf, check=False)
    promise(done.returncode == 2 and "written off" in done.stdout + done.stderr, done)
    promise(cluster.json("event", "where", event, file=deaf)["group"] == 2, "it has left")
    promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")


def test_a_write_off_that_comes_too_late_shuts_no_event_out():
    cluster = Cluster.init(groups=3, replicas=1, balance="off")
    deaf, blind = cluster.folder / "deaf.toml", cluster.folder / "blind.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    blind.write_text(cluster.file.read_text().replace(addresses(2, 1), addresses(8, 1)))
    cluster.start(2, 0, file=deaf)
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 2)
    with socket.socket(type=socket.SOCK_DGRAM) as stand_in:
        stand_in.bind((ip_of(8, 0), port_of(8, 0)))
        stand_in.settimeout(PATIENCE_S)
        command = cluster.spawn("retire", "group", "retire", 2, "--accept-loss", "--config", blind)
        stand_in.recv(1)  # It has read that group 2 never began, and waits for its answer.
        command.send_signal(signal.SIGSTOP)
    shutil.copy(cluster.file, deaf)
    short = copy_folder(cluster, "short")
    text = short.file.read_text()
    short.file.write_text(text[:text.rindex("[[group]]")])
    eventually(lambda: "write it off" not in refused(short, "backup", "saved"), "group 2's note")
    command.send_signal(signal.SIGCONT)
    assert command.wait(PATIENCE_S) == 1
    assert "has just begun" in (cluster.folder / "retire.out").read_text()
    done = cluster("event", "move", "gala", "--to", 1, check=False)
    promise(done.returncode == 0, done)


def move_a_written_off_event_to_a_later_group():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    cluster("add-group", addresses(3, 1))
    cluster.start_all()
    text = cluster.file.read_text()
    deaf.write_text(deaf.read_text() + text[text.rindex("[[group]]"):])

    def move():
        return cluster("event", "move", event, "--to", 3, file=deaf, check=False).returncode == 0

    eventually(move, "group 2 to read its file")
    return cluster, deaf, event


def test_a_backup_fails_while_a_written_off_event_lives_in_a_later_group():
    cluster, deaf, event = move_a_written_off_event_to_a_later_group()
    done = cluster("backup", "saved", check=False)
    promise(done.returncode == 1 and f"{event} was written off" in done.stderr, done)
    cluster("event", "pause", event, file=deaf)
    promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")

    def archive():
        # With this file its second step, in group 0, times out.
        cluster("event", "archive", event, "--yes", "--force", "--timeout", "1s", file=deaf,
                check=False)
        return "event_archived" in cluster("event", "where", event, "--json", file=deaf,
                                           check=False).stdout

    eventually(archive, "the archiving")
    cluster("backup", "saved")


@known_issue
def test_a_written_off_event_does_not_sell_in_a_later_group():
    cluster, deaf, event = move_a_written_off_event_to_a_later_group()
    done = cluster("hold", event, "--buyer", 2, "--best", 1, file=deaf, check=False)
    promise(done.returncode != 0, "it holds a seat of an event that was archived")


def test_a_written_off_group_sells_only_the_immigrants_that_the_cluster_still_has():
    cluster = Cluster.init(groups=3, replicas=1, balance="off")
    behind = copy_folder(cluster, "behind")
    listed = shutil.copy(cluster.file, cluster.folder / "before.toml")
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    cluster.start(0, 0)
    cluster.start(1, 0, file=listed)
    cluster.start(2, 0, file=deaf)
    cluster.wait_ready()
    early, late = (cluster.json("event", "create", name, "--grid", "1x1x500", "--group", 1)["event"]
                   for name in ("early", "late"))
    cluster("event", "move", early, "--to", 2, "--pin")
    cluster.stop((2, 0))
    write_off_the_last(cluster, 2)
    cluster.start(2, 0, file=deaf)
    behind.wait_ready()
    behind("event", "move", late, "--to", 2, "--pin")
    cluster.stop((2, 0))
    cluster.start(2, 0, file=listed)
    # Group 0 would say that it is archived.
    promise(within(60, lambda: "group_closed" in cluster(
        "event", "pin", early, "--json", file=deaf, check=False).stdout), "it still has it")
    behind.sell(late, 1)
    behind("event", "move", late, "--to", 1)


def test_a_written_off_group_that_came_back_and_died_is_written_off_again():
    cluster, _, _ = bring_back_a_written_off_group()
    cluster.stop((1, 0))
    promise("--accept-loss" in cluster("backup", "saved", check=False).stderr, "no way on is shown")
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 1 and "may have orders" in done.stderr, done)
    cluster("group", "retire", 1, "--accept-loss")
    cluster("backup", "saved")
    cluster.start(1, 0, file=cluster.folder / "before.toml")
    promise(within(60, lambda: "may have orders" in cluster(
        "group", "retire", 1, check=False).stderr), "its next return goes unheard")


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
