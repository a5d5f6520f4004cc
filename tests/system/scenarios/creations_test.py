"""A creation or an archiving that is cut short can be finished or undone."""

import hashlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import scenario
from groups_test import copy_folder
from rig import Cluster, Web, addresses, drop, ip_of
from scenario import eventually, known_issue, promise

IMPORT = "/v1/imports?name="


def venue(seats, price=10):
    return f"section,row,first seat,last seat,price\nStalls,A,1,{seats},{price}\n"


def live_events(cluster):
    return {one["name"]: one["event"] for one in cluster.json("event", "list")["events"]
            if not one["archived"]}


def reserve_only(cluster):
    """Leaves `gala` in the catalogue, and not in group 1."""
    Path("venue.csv").write_text("section,row,seat,price\n" + "".join(
        f"Box {hashlib.sha256(bytes([box])).hexdigest()[:40]},A,1,10\n" for box in range(100)))
    words = ("event", "create", "gala", "--csv", "venue.csv", "--group", 1)
    drop(f"ip daddr {ip_of(1, 0)} meta length > 1200")  # Only the seats take so much.
    creating = cluster.spawn("create", *words, "--config", cluster.file)
    eventually(lambda: "gala" in live_events(cluster), "the reservation")
    creating.kill()
    creating.wait()
    drop()
    assert "unknown_event" in cluster("event", "show", "gala", "--json", check=False).stdout


def test_a_creation_that_was_cut_short_is_undone_by_archiving():
    cluster = Cluster.up(groups=2, replicas=1)
    reserve_only(cluster)
    first = live_events(cluster)["gala"]
    done = cluster("event", "archive", "gala", "--yes", check=False)
    promise(done.returncode == 0, done)
    promise(cluster.json("event", "create", "gala", "--grid", "1x1x5")["event"] != first, "its ID")
    # No ID is archived before the catalogue has given it out.
    coming = f"evt_{3 << 16}"
    done = cluster("event", "archive", coming, "--yes", "--force", "--json", check=False)
    promise(done.returncode == 2 and "unknown_event" in done.stdout, done)
    made = cluster.json("event", "create", "play", "--grid", "1x1x5", "--group", 0)
    assert made["event"] == coming, made
    cluster("backup", "saved")


def test_a_creation_finishes_the_archiving_of_the_last_event_of_its_name():
    cluster = Cluster.up(groups=2, replicas=1)
    web = cluster.gateway()
    event = web("POST", IMPORT + "gala&group=1", venue(5), "first")[1]["event"]
    for key, seats in (("the same venue", 5), ("another venue", 6)):
        drop(f"ip daddr {ip_of(0, 0)}")
        archiving = cluster.spawn("archive", "event", "archive", event, "--yes", "--force",
                                  "--config", cluster.file)
        eventually(lambda: "event_archived" in cluster(
            "event", "where", event, "--json", check=False).stdout, "the first step")
        archiving.kill()
        archiving.wait()
        drop()
        assert live_events(cluster) == {"gala": event}
        status, answer = web("POST", IMPORT + "gala&group=1", venue(seats), key)
        promise(status == 201 and answer["event"] != event, answer)
        event = answer["event"]


def test_a_repeat_without_a_key_is_unknown_while_a_group_is_down():
    cluster = Cluster.up(groups=2, replicas=1)
    web = cluster.gateway()
    words = ("event", "create", "gala", "--grid", "1x1x5", "--group", 1)
    cluster(*words)
    for group in (1, 0):
        cluster.stop((group, 0))
        done = cluster(*words, "--timeout", "1s", check=False)
        promise(done.returncode == 3, done)
    with ThreadPoolExecutor() as pool:
        calls = (("/v1/events/gala/archive", {"force": True}), (IMPORT + "gala", venue(5)))
        for _, answer in pool.map(lambda call: Web(web.port, web.token)("POST", *call), calls):
            promise(answer["outcome"] == "unknown", answer)


def test_a_gateway_with_an_older_file_repeats_a_creation():
    cluster = Cluster.up(replicas=1)
    old = cluster.gateway(file=copy_folder(cluster, "behind").file)
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    new = cluster.gateway(port=8081)
    event = new("POST", IMPORT + "gala&group=1", venue(5), "first")[1]["event"]
    status, answer = old("POST", IMPORT + "gala&group=1", venue(5), "second")
    promise(status == 201 and answer["event"] == event, answer)
    status, answer = old("POST", IMPORT + "play&group=1", venue(5), "third")
    promise(status == 400 and "has no group 1" in answer["detail"], answer)
    again = new("POST", IMPORT + "play&group=1", venue(5), "third")
    promise(again == (status, answer), again)


def test_each_event_may_be_created_under_the_same_key():
    cluster = Cluster.up(replicas=1)
    web = cluster.gateway()
    calls = [("POST", IMPORT + name, venue(5), "create") for name in ("fri", "sat", "sun")]
    answers = [web(*call) for call in calls]
    promise([status for status, _ in answers] == [201] * 3, answers)
    cluster("event", "rename", "sat", "saturday")
    promise([web(*call) for call in calls] == answers, "a retry gets another answer")
    for name in ("fri", "sun"):
        other = web("POST", IMPORT + name, venue(6), "create")[1]
        promise((other.get("code"), other.get("outcome")) == ("id_reused", "not_done"), other)
        cluster("event", "archive", name, "--yes", "--force")
        promise(web("POST", IMPORT + name, venue(5), "create")[0] == 410, "the key runs twice")
    promise(list(live_events(cluster)) == ["saturday"], live_events(cluster))


def test_a_refused_import_stays_refused_when_the_same_file_gets_the_name():
    cluster = Cluster.up(replicas=1)
    web = cluster.gateway()
    # Earlier releases find other runs in this row.
    file = "section,row,seat,price\n" + "".join(f"S,A,{seat},10\n" for seat in (1, 3, 2, 4))
    cluster("event", "create", "gala", "--grid", "1x1x5")
    refused = web("POST", IMPORT + "gala", file, "first")
    assert refused[1]["code"] == "name_taken", refused
    cluster("event", "archive", "gala", "--yes", "--force")
    assert web("POST", IMPORT + "gala", file, "second")[0] == 201
    again = web("POST", IMPORT + "gala", file, "first")
    promise(again == refused, again)


def test_the_rename_with_the_later_position_wins():
    cluster = Cluster.up(groups=2, replicas=1, balance="off")
    web = cluster.gateway("--call-timeout-ms", 1000)
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]

    def rename(name):
        return web("POST", f"/v1/events/{event}/rename", {"name": name}, name)[1]

    def is_claimed():  # A try that times out may have got no further than a read of the event.
        return b"first" in (cluster.data(1, 0) / "segments/0000.seg").read_bytes()

    eventually(lambda: "position" in rename("ball"), "the gateway to know the event")
    cluster.stop((0, 0))
    assert not is_claimed()
    eventually(lambda: rename("first")["outcome"] == "unknown" and is_claimed(), "its claim")
    cluster.start_all()
    second = eventually(lambda: rename("second").get("position"), "the second rename")
    cluster.stop((0, 0))
    cluster.start_all()
    first = eventually(lambda: rename("first").get("position"), "the retry")
    assert int(first) < int(second), (first, second)
    promise(live_events(cluster) == {"second": event}, live_events(cluster))
    promise(cluster.json("event", "show", "first")["event"] == event, "its name finds nothing")


def expect_the_later_demand_to_win(*flags):
    cluster = Cluster.up(groups=2, replicas=1, balance="off", flags=flags)
    web = cluster.gateway("--call-timeout-ms", 1000)
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]

    def amend(number):
        return web("POST", f"/v1/events/{event}/amend",
                   {"expected_demand": number, "max_per_buyer": number}, f"to-{number}")[1]

    def limit():
        return web("GET", f"/v1/events/{event}")[1].get("terms", {}).get("max_per_buyer")

    eventually(lambda: "position" in amend(3), "the gateway to know the event")
    cluster.stop((0, 0))
    eventually(lambda: amend(5)["outcome"] == "unknown" and limit() == 5, "its first step")
    cluster.start_all()
    second = eventually(lambda: amend(9).get("position"), "the second amendment")
    first = eventually(lambda: amend(5).get("position"), "the retry")
    assert int(first) < int(second), (first, second)
    listed = cluster.json("event", "list")["events"]
    promise([one["expected_demand"] for one in listed] == [9], listed)
    # A later demand does not overtake a rename, nor the reverse.
    cluster("event", "rename", event, "play")
    eventually(lambda: "position" in amend(7), "the third amendment")
    listed = cluster.json("event", "list")["events"]
    promise([(one["name"], one["expected_demand"]) for one in listed] == [("play", 7)], listed)


def test_the_expected_demand_with_the_later_position_wins():
    expect_the_later_demand_to_win()


@known_issue
def test_so_it_does_before_the_switch():
    expect_the_later_demand_to_win("--log-format", 4)


def test_a_retried_creation_names_the_group_that_has_the_event():
    cluster = Cluster.up(groups=2, replicas=1)
    web = cluster.gateway()
    call = ("POST", IMPORT + "gala&group=0", venue(5), "key")
    first = web(*call)
    cluster("event", "move", "gala", "--to", 1, "--pin")
    promise(web(*call) == first, "the retry gets another answer")
    promise(web.last_headers["Tessera-Group"] == "1", web.last_headers)


def test_a_refusal_by_the_next_event_of_a_name_is_not_done():
    cluster = Cluster.up(replicas=1)
    web = cluster.gateway()
    cluster("event", "create", "gala", "--grid", "1x1x2")
    assert web("GET", "/v1/events/gala")[0] == 200
    cluster("event", "archive", "gala", "--yes", "--force")
    cluster("event", "create", "gala", "--grid", "1x1x2")
    answer = web("POST", "/v1/events/gala/holds", {"buyer": "1", "best": {"count": 3}})[1]
    promise((answer["code"], answer["outcome"]) == ("sold_out", "not_done"), answer)


def test_renaming_an_archived_event_is_not_done():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x2")
    cluster("event", "archive", "gala", "--yes", "--force")
    done = cluster("event", "rename", "gala", "play", check=False)
    promise(done.returncode == 2, done)
    done = cluster("event", "rename", "gala", "play", "--key", "may-be-a-retry", check=False)
    promise(done.returncode == 3, done)


if __name__ == "__main__":
    scenario.main()
