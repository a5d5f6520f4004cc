"""A group of format 3 confirms no sale until group 0 has it on record, as it may be written off."""

import shutil

from groups_test import deaf_file
from leftovers import ONE_SEAT, add_a_later_group, resume, unpack
from older_groups_test import (expect_a_wait, start_unheard,
                               with_a_written_off_event_in_a_later_group,
                               write_off_a_group_that_runs_on)
from previous_release_test import NEW, OLD, main
from rig import Cluster, addresses, settings, tessera
from scenario import eventually, known_issue, promise, within

RECEIPT = "group 0 has this group on record"


def init_older(replicas):
    return Cluster.init(groups=2, replicas=replicas, flags=("--log-format", 3), balance="off")


def gateways_that_know_the_event():
    """They learn it from a copy of the cluster, since only then do they pass a write on."""
    copy, facts = resume("deaf_third_group")
    copy.start_all()
    webs = [copy.gateway("--call-timeout-ms", 1000, file=copy.folder / "deaf.toml", **options)
            for options in ({}, {"program": OLD, "port": 8081})]
    for web in webs:
        eventually(lambda: web("POST", f"/v1/events/{facts['event']}/holds", ONE_SEAT,
                               f"early-{web.port}")[0] == 201, "a hold")
    for group in range(3):
        copy.stop((group, 0))
        shutil.rmtree(copy.data(group, 0))
        shutil.rmtree(copy.marks(group, 0))
    return webs


def test_a_written_off_group_that_cannot_reach_group_0_stops_selling():
    webs = gateways_that_know_the_event()
    cluster, deaf, facts = write_off_a_group_that_runs_on(NEW)
    event = facts["event"]
    holds = f"/v1/events/{event}/holds"
    promise("buyer-1" in cluster("event", "export", event, file=deaf).stdout, "no order")
    for web, hold in zip(webs, facts["holds"], strict=True):
        for call in ((holds, ONE_SEAT), (f"{holds}/{hold}/purchase", {})):
            status, answer = web("POST", *call)
            promise((status, answer.get("outcome")) == (504, "unknown"), (call, answer))
    expect_a_wait(cluster, "availability", event, file=deaf)


def test_a_written_off_event_does_not_move_on_to_a_later_group():
    cluster, deaf, facts = write_off_a_group_that_runs_on(NEW)
    event = facts["event"]
    add_a_later_group(cluster)
    cluster.stop((2, 0))
    start_unheard(cluster, 2, deaf)
    expect_a_wait(cluster, "event", "move", event, "--to", 3, file=deaf)
    place = cluster.json("event", "where", event, file=deaf)
    promise(place["group"] == 2 and "problem" in place, place)
    expect_a_wait(cluster, "hold", event, "--buyer", 2, "--best", 1, file=deaf)


def test_nor_does_one_sell_that_the_previous_release_still_runs():
    cluster, deaf, facts = write_off_a_group_that_runs_on(OLD)
    expect_a_wait(cluster, "hold", facts["event"], "--buyer", 2, "--best", 1, file=deaf)


@known_issue
def test_nor_does_its_event_sell_in_a_later_group_to_which_an_earlier_release_has_moved_it():
    cluster, deaf, event = with_a_written_off_event_in_a_later_group()
    done = cluster("hold", event, "--buyer", 2, "--best", 1, file=deaf, check=False)
    promise(done.returncode != 0, "it holds a seat of an event that was archived")


def test_a_group_takes_no_event_until_it_has_reached_group_0_and_then_needs_it_no_more():
    cluster = init_older(replicas=1)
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


def upgrade_a_follower(hears_group_0):
    """Its peers run the previous release, and cannot reach group 0."""
    cluster = init_older(replicas=3)
    deaf = cluster.folder / "deaf.toml"
    deaf.write_text(cluster.file.read_text().replace("127.1.0.", "127.1.9."))
    for replica in range(3):
        cluster.start(0, replica, program=OLD)
        cluster.start(1, replica, file=deaf, program=OLD)
    eventually(lambda: all("error" not in one for one in cluster.status()), "every replica")
    follower = (cluster.leader(1) + 1) % 3
    cluster.stop((1, follower))
    (cluster.folder / f"g1-r{follower}.out").unlink()
    cluster.start(1, follower, file=None if hears_group_0 else deaf)
    return cluster, follower


def test_the_first_upgraded_follower_gets_the_receipt_for_its_whole_group():
    cluster, follower = upgrade_a_follower(hears_group_0=True)
    promise(within(30, lambda: RECEIPT in cluster.log(1, follower)), "no receipt")
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    cluster.sell(event, 1)
    cluster.stop()
    for replica in range(3):
        cluster.start(1, replica)
    cluster.sell(event, 2, "--best", 1, "--timeout", "60s")


def test_status_stops_a_rolling_upgrade_at_the_first_follower_that_cannot_reach_group_0():
    cluster, follower = upgrade_a_follower(hears_group_0=False)
    promise(within(30, lambda: "until it has reached group 0" in cluster.log(1, follower)),
            "its log does not say why it waits")
    # If the lead had just passed to that replica, the others must elect another first.
    done = eventually(lambda: (done := cluster("status", check=False)).returncode != 3 and done,
                      "a leader in each group")
    promise(done.returncode == 2 and "until it has reached group 0" in done.stdout, done)


def test_a_restored_group_needs_no_group_0():
    cluster, facts = unpack("backup")
    tessera("restore", cluster.folder / "saved", "restored", "--group", addresses(0, 1),
            "--group", addresses(1, 1), *settings())
    restored = Cluster("restored")
    restored.start(1, 0)
    restored.sell(facts["event"], 1, "--best", 1, "--timeout", "60s")


if __name__ == "__main__":
    main()
