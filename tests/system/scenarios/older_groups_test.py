"""Groups of format 3 that the previous release runs sell unheard, and can be written off."""

import re
import shutil
import signal
import socket

from groups_test import copy_folder, deaf_file, refused, write_off_the_last
from previous_release_test import OLD, main
from rig import Cluster, addresses, ip_of, port_of, tessera
from scenario import PATIENCE_S, eventually, promise, within


def init_older(groups, **changed):
    return Cluster.init(groups=groups, replicas=1, flags=("--log-format", 3), **changed)


def test_a_group_that_no_file_has_is_written_off_with_its_events_only_if_asked():
    """As an earlier release's restore left it out: only events tell of group 2."""
    whole = init_older(groups=3)
    text = whole.file.read_text()
    cluster = copy_folder(whole, "rest")
    cluster.file.write_text(text[:text.rindex("[[group]]")])
    deaf = deaf_file(whole)
    whole.start(0, 0, file=cluster.file)
    whole.start(1, 0, file=cluster.file)
    whole.start(2, 0, file=deaf, program=OLD)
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


def bring_back_a_written_off_group():
    """Returns the cluster, a host whose file still lists group 1, and the ID of its event."""
    cluster = init_older(groups=2)
    behind = copy_folder(cluster, "behind")
    deaf = deaf_file(cluster)
    cluster.start(0, 0)
    cluster.start(1, 0, file=deaf, program=OLD)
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
    cluster = init_older(groups=2)
    listed = shutil.copy(cluster.file, cluster.folder / "listed.toml")
    deaf = deaf_file(cluster)
    its_own = shutil.copy(deaf, cluster.folder / "its-own.toml")
    cluster.start(0, 0)
    cluster.start(1, 0, file=its_own, program=OLD)
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    cluster.stop((1, 0))
    cluster.start(1, 0, file=its_own)
    write_off_the_last(cluster, 1)
    eventually(lambda: "serving" in cluster.log(1, 0).partition("serving")[2], "its second start")
    shutil.copy(cluster.file, its_own)
    promise(within(30, lambda: "group_closed" in cluster(
        "event", "pin", event, "--json", file=deaf, check=False).stdout), "it has not heard")

    def archive_and_look():
        cluster("event", "archive", event, "--yes", "--force", file=listed, check=False)
        return cluster("backup", "saved", check=False).returncode == 0

    promise(within(30, archive_and_look), "it cannot retire")


def write_off_a_group_that_runs_on():
    """Group 2 reaches every group but 0. Returns the cluster, its own file, and its event's ID."""
    cluster = init_older(groups=3, balance="off")
    listed = shutil.copy(cluster.file, cluster.folder / "listed.toml")
    deaf = deaf_file(cluster)
    cluster.start(0, 0)
    cluster.start(1, 0, file=listed)
    cluster.start(2, 0, file=deaf, program=OLD)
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
    cluster = init_older(groups=3, balance="off")
    deaf, blind = cluster.folder / "deaf.toml", cluster.folder / "blind.toml"
    deaf.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(9, 1)))
    blind.write_text(cluster.file.read_text().replace(addresses(2, 1), addresses(8, 1)))
    cluster.start(2, 0, file=deaf, program=OLD)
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


def add_a_later_group(cluster, deaf):
    cluster("add-group", addresses(3, 1))
    cluster.start_all()
    text = cluster.file.read_text()
    deaf.write_text(deaf.read_text() + text[text.rindex("[[group]]"):])


def move_a_written_off_event_to_a_later_group():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    add_a_later_group(cluster, deaf)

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


def test_a_written_off_group_sells_only_the_immigrants_that_the_cluster_still_has():
    cluster = init_older(groups=3, balance="off")
    behind = copy_folder(cluster, "behind")
    listed = shutil.copy(cluster.file, cluster.folder / "before.toml")
    deaf = deaf_file(cluster)
    cluster.start(0, 0)
    cluster.start(1, 0, file=listed)
    cluster.start(2, 0, file=deaf, program=OLD)
    cluster.wait_ready()
    early, late = (cluster.json("event", "create", name, "--grid", "1x1x500", "--group", 1)["event"]
                   for name in ("early", "late"))
    cluster("event", "move", early, "--to", 2, "--pin")
    cluster.stop((2, 0))
    write_off_the_last(cluster, 2)
    cluster.start(2, 0, file=deaf, program=OLD)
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


def test_the_switch_enrols_a_group_that_has_never_reached_group_0():
    cluster = init_older(groups=2)
    cluster.start(1, 0, file=deaf_file(cluster), program=OLD)
    cluster.start_all()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    cluster.stop((1, 0))
    cluster.start(1, 0, file=deaf_file(cluster))
    eventually(lambda: "until it has reached group 0" in cluster.log(1, 0), "its upgrade")
    cluster("upgrade", "finish")
    cluster.sell("gala", 1)
    cluster.stop((1, 0))
    done = write_off_the_last(cluster, 1, check=False)
    promise(done.returncode == 1 and "newest file" in done.stderr, done)


def test_the_switch_leaves_out_a_written_off_group_whose_events_stay_there():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    said = cluster("upgrade", "finish", file=cluster.folder / "listed.toml").stdout
    promise("Group 1 has switched" in said and "Group 2" not in said, said)
    done = cluster("event", "move", event, "--to", 1, file=deaf, check=False)
    promise(done.returncode == 2, done)
    cluster("backup", "saved")
    shutil.copy(cluster.folder / "listed.toml", deaf)
    promise(within(30, lambda: "group 2 was written off" in cluster(
        "upgrade", "finish", check=False).stderr), "its return goes unheard")


def test_a_host_does_not_deny_an_event_whose_group_has_yet_to_reach_group_0():
    cluster = Cluster.up(1, 1, flags=("--log-format", 3))
    older = shutil.copy(cluster.file, cluster.folder / "older.toml")
    cluster("add-group", addresses(1, 1))
    own_file = cluster.folder / "own.toml"
    own_file.write_text(cluster.file.read_text().replace(addresses(0, 1), addresses(0, 1, site=2)))
    cluster.start(1, 0, file=own_file, program=OLD)
    cluster.wait_ready()
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    order = cluster.sell("gala", 1)["order"]

    def ask():
        return cluster("order", "gala", order, "--timeout", "1s", file=older, check=False)

    done = ask()
    said = done.stdout + done.stderr
    promise(done.returncode != 0 and "has no group 1" in said and "unknown_event" not in said, done)
    own_file.write_text(cluster.file.read_text())
    promise(within(30, lambda: ask().returncode == 0), "it never finds the event")


if __name__ == "__main__":
    main()
