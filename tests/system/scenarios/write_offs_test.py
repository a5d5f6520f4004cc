"""A group that may have sold is written off only with --accept-loss, and any other without."""

import shutil

from groups_test import deaf_file, states
from leftovers import resume
from previous_release_test import NEW, OLD, main
from rig import Cluster
from scenario import PATIENCE_S, eventually, known_issue, promise, within


def forget(cluster, group):
    """With a file that lacks the last group, a command does not wait for its answer."""
    text = cluster.file.read_text()
    assert len(cluster.groups()) == group + 1
    cluster.file.write_text(text[:text.rindex("[[group]]")])


def test_a_group_that_was_added_during_the_switch_and_has_sold_needs_accept_loss():
    cluster, facts = resume("added_during_the_switch")
    event = facts["event"]
    for replica in range(3):
        cluster.start(0, replica)
    cluster.leader()
    forget(cluster, 1)

    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 1 and "--accept-loss" in done.stderr, done)
    promise("1 live event" in cluster("group", "retire", 1, "--accept-loss").stdout, "no loss")
    again = cluster.json("event", "create", "gala", "--grid", "1x1x5")["event"]
    promise(again != event, "the event that had sold is made anew")
    done = cluster("hold", event, "--buyer", 2, "--best", 1, "--json", check=False)
    promise("event_archived" in done.stdout, done)
    cluster("backup", "saved")


def finish_the_upgrade_beside_a_waiting_group(log_format):
    cluster = Cluster.init(groups=2, replicas=1, flags=("--log-format", log_format))
    cluster.start(0, 0)
    cluster.start(1, 0, file=deaf_file(cluster))
    eventually(lambda: states(cluster) == ["open", "waiting"], "the groups")
    cluster("upgrade", "finish")
    cluster.stop((1, 0))
    forget(cluster, 1)
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 0 and "written off" in done.stdout, done)
    cluster("backup", "saved")


def test_a_waiting_group_can_be_written_off_after_the_switch():
    finish_the_upgrade_beside_a_waiting_group(5)


def test_a_waiting_group_can_be_written_off_after_the_switch_from_format_4():
    finish_the_upgrade_beside_a_waiting_group(4)


def test_a_waiting_group_can_be_written_off_after_a_repeat_of_the_switch():
    finish_the_upgrade_beside_a_waiting_group(6)


def enrol_a_waiting_group(story="enrolled", state="waiting"):
    """Release 0.3.0 did. Group 0 now runs this release, and group 1 the previous one."""
    cluster, _ = resume(story)
    cluster.start(0, 0)
    cluster.start(1, 0, file=deaf_file(cluster), program=OLD)
    eventually(lambda: states(cluster) == ["open", state], "the groups")
    return cluster


def test_a_waiting_group_that_an_earlier_release_enrolled_is_written_off_after_the_switch():
    cluster = enrol_a_waiting_group()
    listed = cluster.folder / "listed.toml"
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 1 and "upgrade finish" in done.stderr, done)
    cluster.stop((1, 0))
    cluster.start(1, 0, file=deaf_file(cluster))
    eventually(lambda: states(cluster) == ["open", "waiting"], "its upgrade")
    cluster("upgrade", "finish")
    promise("written off" in cluster("group", "retire", 1).stdout, "it is not written off")
    cluster("backup", "saved")
    # If it reaches group 0 after all, it is turned away.
    cluster.stop((1, 0))
    cluster.start(1, 0, file=listed)
    eventually(lambda: [group["state"] for group in cluster.json(
        "status", file=listed, check=False)["groups"]][1:] in (["closed"], ["retired"]), "its end")


def test_so_is_one_whose_machines_are_gone():
    cluster = enrol_a_waiting_group()
    listed = cluster.folder / "listed.toml"
    cluster.stop((1, 0))
    forget(cluster, 1)
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 1 and "upgrade finish" in done.stderr, done)
    done = cluster("upgrade", "finish", check=False)
    promise(done.returncode == 1 and "group retire 1" in done.stderr, done)
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 0, done)
    cluster("upgrade", "finish")
    cluster("backup", "saved")
    cluster.start(1, 0, file=listed)
    eventually(lambda: [group["state"] for group in cluster.json(
        "status", file=listed, check=False)["groups"]][1:] in (["closed"], ["retired"]), "its end")


def try_to_move_an_event_there(cluster):
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 0)
    done = cluster("event", "move", "gala", "--to", 1, check=False)
    assert done.returncode == 2 and "undone" in done.stderr, done


def test_so_is_one_to_which_group_0_has_tried_to_move_an_event():
    cluster = enrol_a_waiting_group()
    try_to_move_an_event_there(cluster)
    cluster.stop((1, 0))
    cluster.start(1, 0, file=deaf_file(cluster))
    eventually(lambda: states(cluster) == ["open", "waiting"], "its upgrade")
    cluster("upgrade", "finish")
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 0 and "written off" in done.stdout, done)
    cluster("backup", "saved")


@known_issue
def test_so_is_one_that_is_gone_after_such_a_try():
    cluster = enrol_a_waiting_group()
    try_to_move_an_event_there(cluster)
    cluster.stop((1, 0))
    forget(cluster, 1)
    cluster("upgrade", "finish", check=False)
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 0, done)


def switched_while_cut_off():
    """Group 2 looks like one that waits, but would take events and sell them."""
    cluster, _ = resume("switched_while_deaf")
    listed = cluster.folder / "listed.toml"
    for group in range(2):
        cluster.start(group, 0, file=listed)
    cluster.start(2, 0, file=deaf_file(cluster), program=OLD)
    eventually(lambda: states(cluster) == ["open"] * 3, "the groups")
    return cluster, listed


def switch_and_write_off_without_it(cluster):
    forget(cluster, 2)
    done = cluster("upgrade", "finish", check=False)
    assert done.returncode == 1 and "group retire 2" in done.stderr, done
    return cluster("group", "retire", 2, "--accept-loss", check=False)


def test_one_that_only_looks_the_same_gets_no_event_after_its_write_off():
    cluster, listed = switched_while_cut_off()
    done = switch_and_write_off_without_it(cluster)
    promise(done.returncode == 0, done)
    cluster.stop((2, 0))
    cluster.start(2, 0, file=cluster.folder / "deaf.toml")
    eventually(lambda: [group["state"] for group in cluster.json(
        "status", file=listed, check=False)["groups"]] == ["open"] * 3, "its upgrade")
    cluster("upgrade", "finish", file=listed)
    for words in (("move", "gala", "--to", 2), ("create", "play", "--grid", "1x1x5", "--group", 2)):
        done = cluster("event", *words, file=listed, check=False)
        promise(done.returncode != 0, done)
    promise(cluster.json("event", "where", "gala")["group"] == 1, "the event has moved there")
    cluster("backup", "saved")


def test_one_that_only_looks_the_same_retires_by_itself_if_it_reaches_group_0():
    cluster, listed = switched_while_cut_off()
    done = switch_and_write_off_without_it(cluster)
    assert done.returncode == 0, done
    cluster.stop((2, 0))
    cluster.start(2, 0, file=listed)
    promise(within(PATIENCE_S, lambda: [group["state"] for group in cluster.json(
        "status", file=listed, check=False)["groups"]][2:] == ["retired"]), "it stays open")
    done = cluster("backup", "saved", check=False)
    promise(done.returncode == 0, done)


def test_under_the_previous_release_it_gets_no_event_and_retires_by_itself_too():
    cluster, listed = switched_while_cut_off()
    done = switch_and_write_off_without_it(cluster)
    assert done.returncode == 0, done
    cluster.stop((2, 0))
    cluster.start(2, 0, file=listed, program=OLD)
    eventually(lambda: "was written off" in cluster.log(2, 0), "it to reach group 0")
    for program in (OLD, NEW):
        for words in (("move", "gala"), ("create", "play", "--grid", "1x1x5")):
            flag = "--to" if words[0] == "move" else "--group"
            done = cluster("event", *words, flag, 2, file=listed, program=program, check=False)
            promise(done.returncode == 2, done)
    promise(cluster.json("event", "where", "gala")["group"] == 1, "the event has moved there")
    promise(within(PATIENCE_S, lambda: [group["state"] for group in cluster.json(
        "status", file=listed, check=False)["groups"]][2:] == ["retired"]), "it stays open")
    cluster("backup", "saved")


def test_one_that_only_looks_the_same_is_not_written_off_with_an_event():
    cluster, _ = switched_while_cut_off()
    cluster("event", "move", "gala", "--to", 2)
    done = switch_and_write_off_without_it(cluster)
    promise(done.returncode == 1 and "may have events" in done.stderr, done)


def test_an_empty_group_that_was_switched_while_cut_off_is_not_written_off():
    """It never reached group 0 either, but it would take events and sell them."""
    cluster = Cluster.init(groups=2, replicas=1, flags=("--log-format", 3))
    cluster.start(0, 0)
    cluster.start(1, 0, file=deaf_file(cluster))
    eventually(lambda: states(cluster) == ["open", "open"], "the groups")
    cluster("upgrade", "finish")
    cluster.stop((1, 0))
    forget(cluster, 1)
    done = cluster("group", "retire", 1, "--accept-loss", check=False)
    promise(done.returncode == 1 and "newest file" in done.stderr, done)


def test_a_waiting_group_that_has_closed_is_written_off():
    cluster = enrol_a_waiting_group("enrolled_and_closed", "closed")
    cluster.stop((1, 0))
    cluster.start(1, 0, file=deaf_file(cluster))
    eventually(lambda: states(cluster) == ["open", "closed"], "its upgrade")
    cluster("upgrade", "finish")
    done = cluster("group", "retire", 1, check=False)
    promise(done.returncode == 0 and "written off" in done.stdout, done)
    cluster("backup", "saved")


def test_a_group_is_written_off_while_another_has_never_started_either():
    cluster = Cluster.init(groups=3, replicas=1, flags=("--log-format", 3))
    cluster.start(0, 0, file=shutil.copy(cluster.file, cluster.folder / "listed.toml"))
    cluster.leader()
    eventually(lambda: cluster("event", "list", check=False).returncode == 0, "group 0")
    forget(cluster, 2)
    eventually(lambda: "lacks" in cluster("status", check=False).stdout, "group 0 to count them")
    done = cluster("group", "retire", 2, check=False)
    promise(done.returncode == 0 and "written off" in done.stdout, done)


if __name__ == "__main__":
    main()
