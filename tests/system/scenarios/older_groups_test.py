"""Groups of format 3 that have sold unheard, as release 0.3.0 let them, can be written off."""

import re
import shutil
import signal
import socket

from groups_test import copy_folder, refused, write_off_the_last
from leftovers import resume
from previous_release_test import OLD, main
from rig import addresses, ip_of, port_of, tessera
from scenario import PATIENCE_S, eventually, promise, within

UNHEARD = "until it has reached group 0"


def start_groups(cluster, *groups, **options):
    for group in groups:
        cluster.start(group, 0, **options)
    for group in groups:
        cluster.leader(group)


def start_unheard(cluster, group, file, **options):
    (cluster.folder / f"g{group}-r0.out").unlink(missing_ok=True)
    cluster.start(group, 0, file=file, **options)
    promise(within(30, lambda: UNHEARD in cluster.log(group, 0)), "no warning")


def expect_a_wait(cluster, *words, **options):
    done = cluster(*words, "--timeout", "1s", "--json", check=False, **options)
    promise(done.returncode != 0 and "timed_out" in done.stdout, (words, done))


def test_a_group_that_no_file_has_is_written_off_with_its_events_only_if_asked():
    """As an earlier release's restore left it out: only events tell of group 2."""
    cluster, facts = resume("emigrant")
    order = facts["order"]
    cluster.start_all()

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
    cluster, facts = resume("deaf_second_group")
    behind, event = copy_folder(cluster, "behind"), facts["event"]
    start_groups(cluster, 0)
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
    cluster, facts = resume("deaf_second_group")
    listed, deaf, event = (cluster.folder / "listed.toml", cluster.folder / "deaf.toml",
                           facts["event"])
    its_own = shutil.copy(deaf, cluster.folder / "its-own.toml")
    start_groups(cluster, 0)
    start_unheard(cluster, 1, its_own)
    write_off_the_last(cluster, 1)
    shutil.copy(cluster.file, its_own)
    promise(within(30, lambda: "group_closed" in cluster(
        "event", "pin", event, "--json", file=deaf, check=False).stdout), "it has not heard")

    def archive_and_look():
        cluster("event", "archive", event, "--yes", "--force", file=listed, check=False)
        return cluster("backup", "saved", check=False).returncode == 0

    promise(within(30, archive_and_look), "it cannot retire")


def write_off_a_group_that_runs_on(program=OLD):
    """Group 2 reaches every group but 0. Returns the cluster, its own file, and the facts."""
    cluster, facts = resume("deaf_third_group")
    deaf = cluster.folder / "deaf.toml"
    start_groups(cluster, 0)
    start_groups(cluster, 1, file=cluster.folder / "listed.toml")
    start_unheard(cluster, 2, deaf, program=program)
    write_off_the_last(cluster, 2)
    return cluster, deaf, facts


def test_no_event_leaves_a_group_with_which_it_was_written_off():
    cluster, deaf, facts = write_off_a_group_that_runs_on()
    event = facts["event"]
    cluster.stop((1, 0))
    cluster.start(1, 0, file=cluster.folder / "listed.toml")
    eventually(lambda: cluster("status", check=False).returncode == 0, "group 1")
    expect_a_wait(cluster, "event", "move", event, "--to", 1, file=deaf)
    promise(cluster.json("event", "where", event, file=deaf)["group"] == 2, "it has left")
    promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")


def test_a_write_off_that_comes_too_late_shuts_no_event_out():
    cluster, _ = resume("deaf_third_group")
    deaf, blind = cluster.folder / "deaf.toml", cluster.folder / "blind.toml"
    blind.write_text(cluster.file.read_text().replace(addresses(2, 1), addresses(8, 1)))
    start_groups(cluster, 0, 1)
    start_unheard(cluster, 2, deaf, program=OLD)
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


def with_a_written_off_event_in_a_later_group():
    cluster, facts = resume("moved_on")
    deaf = cluster.folder / "deaf.toml"
    cluster.start(1, 0, file=cluster.folder / "listed.toml")
    cluster.start(2, 0, file=deaf, program=OLD)
    cluster.start_all()
    return cluster, deaf, facts["event"]


def test_a_backup_fails_while_a_written_off_event_lives_in_a_later_group():
    cluster, deaf, event = with_a_written_off_event_in_a_later_group()
    done = cluster("backup", "saved", check=False)
    promise(done.returncode == 1 and f"{event} was written off" in done.stderr, done)
    cluster("event", "pause", event, file=deaf)
    promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")

    def archive():
        # A client that finds group 2 slow asks group 0, where the event is archived already.
        cluster("event", "archive", event, "--yes", "--force", check=False,
                file=cluster.folder / "listed.toml")
        return "event_archived" in cluster("event", "where", event, "--json", file=deaf,
                                           check=False).stdout

    eventually(archive, "the archiving")
    cluster("backup", "saved")


def test_a_written_off_group_sells_only_the_immigrants_that_the_cluster_still_has():
    cluster, facts = resume("immigrants")
    early, late = facts["early"], facts["late"]
    listed, deaf = cluster.folder / "listed.toml", cluster.folder / "deaf.toml"
    behind = copy_folder(cluster, "behind")
    shutil.copy(listed, behind.file)
    start_groups(cluster, 0)
    start_groups(cluster, 1, file=listed)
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
    cluster, _ = resume("deaf_second_group")
    start_groups(cluster, 0)
    start_unheard(cluster, 1, cluster.folder / "deaf.toml")
    cluster("upgrade", "finish")
    cluster.sell("gala", 2)
    cluster.stop((1, 0))
    done = write_off_the_last(cluster, 1, check=False)
    promise(done.returncode == 1 and "newest file" in done.stderr, done)


def test_the_switch_leaves_out_a_written_off_group_whose_events_stay_there():
    cluster, deaf, facts = write_off_a_group_that_runs_on()
    said = cluster("upgrade", "finish", file=cluster.folder / "listed.toml").stdout
    promise("Group 1 has switched" in said and "Group 2" not in said, said)
    expect_a_wait(cluster, "event", "move", facts["event"], "--to", 1, file=deaf)
    cluster("backup", "saved")
    shutil.copy(cluster.folder / "listed.toml", deaf)
    promise(within(30, lambda: "group 2 was written off" in cluster(
        "upgrade", "finish", check=False).stderr), "its return goes unheard")


def test_a_host_does_not_deny_an_event_whose_group_has_yet_to_reach_group_0():
    cluster, facts = resume("added")
    older, own_file = cluster.folder / "older.toml", cluster.folder / "deaf.toml"
    order = facts["order"]
    start_groups(cluster, 0)
    start_unheard(cluster, 1, own_file, program=OLD)

    def ask():
        return cluster("order", "gala", order, "--timeout", "1s", file=older, check=False)

    done = ask()
    said = done.stdout + done.stderr
    promise(done.returncode != 0 and "has no group 1" in said and "unknown_event" not in said, done)
    own_file.write_text(cluster.file.read_text())
    promise(within(30, lambda: ask().returncode == 0), "it never finds the event")


if __name__ == "__main__":
    main()
