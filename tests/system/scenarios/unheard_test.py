"""A group of format 3 confirms no sale until group 0 has it on record, as it may be written off."""

import shutil

from groups_test import deaf_file
from older_groups_test import (add_a_later_group, init_older,
                               move_a_written_off_event_to_a_later_group,
                               write_off_a_group_that_runs_on)
from previous_release_test import OLD, main
from rig import Cluster, addresses, settings, tessera
from scenario import eventually, known_issue, promise, within

RECEIPT = "group 0 has this group on record"


def expect_a_wait(cluster, *words, **options):
    done = cluster(*words, "--timeout", "1s", "--json", check=False, **options)
    promise(done.returncode != 0 and "timed_out" in done.stdout, (words, done))


def upgrade_the_written_off_group(cluster, deaf):
    cluster.stop((2, 0))
    cluster.start(2, 0, file=deaf)
    promise(within(30, lambda: "until it has reached group 0" in cluster.log(2, 0)), "no warning")


def test_a_written_off_group_that_cannot_reach_group_0_stops_selling():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    holds = f"/v1/events/{event}/holds"
    webs = [cluster.gateway("--call-timeout-ms", 1000, file=deaf, **options)
            for options in ({}, {"program": OLD, "port": 8081})]
    one_seat = {"buyer": "2", "best": {"count": 1}}
    held = [eventually(lambda: web("POST", holds, one_seat, f"early-{web.port}")[1].get("hold"))
            for web in webs]
    upgrade_the_written_off_group(cluster, deaf)
    promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")
    for web, hold in zip(webs, held):
        for call in ((holds, one_seat), (f"{holds}/{hold}/purchase", {})):
            status, answer = web("POST", *call)
            promise((status, answer.get("outcome")) == (504, "unknown"), (call, answer))
    expect_a_wait(cluster, "availability", event, file=deaf)


def test_a_written_off_event_does_not_move_on_to_a_later_group():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    add_a_later_group(cluster, deaf)
    upgrade_the_written_off_group(cluster, deaf)
    expect_a_wait(cluster, "event", "move", event, "--to", 3, file=deaf)
    place = cluster.json("event", "where", event, file=deaf)
    promise(place["group"] == 2 and "problem" in place, place)
    expect_a_wait(cluster, "hold", event, "--buyer", 2, "--best", 1, file=deaf)


@known_issue
def test_nor_does_one_sell_that_the_previous_release_still_runs():
    cluster, deaf, event = write_off_a_group_that_runs_on()
    done = cluster("hold", event, "--buyer", 2, "--best", 1, file=deaf, check=False)
    promise(done.returncode != 0, "it holds a seat of an event that was archived")


@known_issue
def test_nor_does_its_event_sell_in_a_later_group_if_the_previous_release_moves_it():
    cluster, deaf, event = move_a_written_off_event_to_a_later_group()
    done = cluster("hold", event, "--buyer", 2, "--best", 1, file=deaf, check=False)
    promise(done.returncode != 0, "it holds a seat of an event that was archived")


def test_a_group_takes_no_event_until_it_has_reached_group_0_and_then_needs_it_no_more():
    cluster = init_older(groups=2, balance="off")
    deaf = deaf_file(cluster)
    cluster.start(1, 0, file=deaf)
    cluster.start(0, 0)
    promise(within(30, lambda: "until it has reached group 0" in cluster(
        "status", check=False).stdout), "status does not say that it waits")
    cluster("event", "create", "play", "--grid", "1x1x5", "--group", 0)
    promise(cluster.json("event", "create", "ball", "--grid", "1x1x5")["group"] == 0, "placed")
    cluster("event", "move", "play", "--to", 1, "--no-wait")
    create = ("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    promise("group_closed" in cluster(*create, check=False).stderr, "it is not refused")
    promise(cluster.json("event", "where", "play")["group"] == 0, "an event has moved there")

    shutil.copy(cluster.file, deaf)
    eventually(lambda: RECEIPT in cluster.log(1, 0), "the receipt")
    event = cluster.json(*create)["event"]
    cluster.stop()
    cluster.start(1, 0)
    cluster.sell(event, 1, "--best", 1, "--timeout", "60s")


def older_cluster(replicas):
    cluster = Cluster.init(groups=2, replicas=replicas, flags=("--log-format", 3), balance="off")
    for group in range(2):
        for replica in range(replicas):
            cluster.start(group, replica, program=OLD)
    cluster.wait_ready()
    created = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    return cluster, created["event"]


def test_the_first_upgraded_follower_gets_the_receipt_for_its_whole_group():
    cluster, event = older_cluster(3)
    follower = (cluster.leader(1) + 1) % 3
    cluster.stop((1, follower))
    cluster.start(1, follower)
    promise(within(30, lambda: RECEIPT in cluster.log(1, follower)), "no receipt")
    cluster.sell(event, 1)
    cluster.stop()
    for replica in range(3):
        cluster.start(1, replica)
    cluster.sell(event, 2, "--best", 1, "--timeout", "60s")


def test_status_stops_a_rolling_upgrade_at_the_first_follower_that_cannot_reach_group_0():
    cluster, _ = older_cluster(3)
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace("127.1.0.", "127.1.9."))
    follower = (cluster.leader(1) + 1) % 3
    cluster.stop((1, follower))
    cluster.start(1, follower, file=deaf)
    promise(within(30, lambda: "until it has reached group 0" in cluster.log(1, follower)),
            "its log does not say why it waits")
    # If the lead had just passed to that replica, the others must elect another first.
    done = eventually(lambda: (done := cluster("status", check=False)).returncode != 3 and done,
                      "a leader in each group")
    promise(done.returncode == 2 and "until it has reached group 0" in done.stdout, done)


def test_a_restored_group_needs_no_group_0():
    cluster, event = older_cluster(1)
    cluster("backup", "saved", program=OLD)
    cluster.stop()
    tessera("restore", "saved", "restored", "--group", addresses(0, 1), "--group", addresses(1, 1),
            *settings())
    restored = Cluster("restored")
    restored.start(1, 0)
    restored.sell(event, 1, "--best", 1, "--timeout", "60s")


if __name__ == "__main__":
    main()
