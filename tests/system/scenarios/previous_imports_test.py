"""Imports that the real previous release and this one retry for each other.

It is found as in previous_release_test.py.
"""

from pathlib import Path

from previous_release_test import OLD, main
from rig import Cluster
from scenario import known_issue, promise

HEADER = "section,row,seat,capacity,price\n"
# Release 0.3.0 takes 4 and 6 for neighbours here.
WITH_GAPS = (1, 2, 4, 6, 7, 9, 10, 11)


def row(label, seats=WITH_GAPS):
    return "".join(f"Stalls,{label},{seat},,10\n" for seat in seats)


def before_the_switch():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 4))
    return cluster, cluster.gateway(), cluster.gateway(port=8081, program=OLD)


def create(web, name, key, seats=5):
    return web("POST", f"/v1/imports?name={name}", HEADER + row("A", range(1, seats + 1)), key)


def test_a_creations_key_belongs_to_its_name_from_the_switch_on():
    cluster, new, old = before_the_switch()
    early = create(old, "fri", "early")
    assert early[0] == 201 and create(new, "sat", "early")[1]["code"] == "id_reused", early
    cluster("upgrade", "finish")
    first = {name: create(web, name, "late") for name, web in (("mon", old), ("tue", new))}
    promise([status for status, _ in first.values()] == [201, 201], first)
    cluster.stop((0, 0))
    cluster.start_all()
    for web in (old, new):
        promise(create(web, "fri", "early") == early, "a stored key has another answer")
        promise(create(web, "sat", "early")[1].get("code") == "id_reused", "not done was not final")
        for name, answer in first.items():
            promise(create(web, name, "late") == answer, f"the retry of {name} has another answer")
    cluster("event", "archive", "mon", "--yes", "--force")
    for web in (old, new):
        promise(create(web, "mon", "late", 6)[1].get("code") == "id_reused", "the key acts twice")


def test_a_creation_that_names_a_group_is_retried_through_either_release():
    cluster = Cluster.up(2, 1, flags=("--log-format", 4))
    webs = cluster.gateway(), cluster.gateway(port=8081, program=OLD)
    manifest = {"tiers": [{"name": "t", "price": 100}],
                "pools": [{"name": "P", "tier": "t", "capacity": 100}]}
    first = []
    for _ in range(2):
        for web in webs:
            name = f"event-{len(first)}"
            for call in (("/v1/events", {"name": name, "manifest": manifest, "group": 1}, name),
                         (f"/v1/imports?name={name}b&group=1", HEADER + row("A", (1,)), name * 2)):
                first.append((call, web("POST", *call)))
                assert first[-1][1][0] == 201, first[-1]
        for web in webs:
            for call, answer in first:
                promise(web("POST", *call) == answer, (web.port, call, answer, web("POST", *call)))
        cluster("upgrade", "finish")


def test_a_renames_retry_gets_the_same_bytes_whichever_release_sent_it_first():
    cluster = Cluster.up(2, 1, flags=("--log-format", 4), balance="off")
    webs = cluster.gateway(), cluster.gateway(port=8081, program=OLD)
    event = cluster.json("event", "create", "gala", "--grid", "1x1x5", "--group", 1)["event"]
    cluster("event", "create", "taken", "--grid", "1x1x5")
    first = []
    for period in ("before", "after"):
        for web in webs:
            for name, status in ((f"{period}-{web.port}", 200), ("taken", 409)):
                call = ("POST", f"/v1/events/{event}/rename", {"name": name}, f"key-{len(first)}")
                first.append((call, web(*call)))
                assert first[-1][1][0] == status, first[-1]
        for web in webs:
            for call, answer in first:
                promise(web(*call) == answer, (period, web.port, call, answer, web(*call)))
        cluster("upgrade", "finish")
        cluster.stop((0, 0))
        cluster.start_all()


def imports(name, venue, more):
    return [("POST", f"/v1/imports?name={name}", HEADER + venue, f"create-{name}"),
            ("POST", f"/v1/events/{name}/imports", HEADER + venue + more, "add")]


def test_its_imports_keep_their_answers_though_they_are_now_read_otherwise_or_refused():
    cluster, new, old = before_the_switch()
    summed = row("A", (1, 2, 3)) + "Stalls,,,3,10\nBox,A,1,,10\n"
    calls = imports("gaps", row("A"), row("B")) + imports("sum", summed, "Box,A,2,,10\nBox,,,2,9\n")
    answers = [old(*call) for call in calls]
    assert [status for status, _ in answers] == [201, 200] * 2, answers
    for _ in ("before the switch", "after it"):
        again = [new(*call) for call in calls]
        promise(again == answers, (again, answers))
        for name, call in (("gaps", calls[0]), ("sum", calls[2])):
            Path("venue.csv").write_text(call[2])
            repeat = cluster("event", "create", name, "--csv", "venue.csv", check=False)
            promise(repeat.returncode == 0, repeat)
        refusal = new(*imports("other", summed, "")[0])
        promise(refusal[0] == 400, refusal)
        cluster("upgrade", "finish")


def test_it_never_disowns_an_import_of_this_release():
    cluster, new, old = before_the_switch()

    def retry_through_it(call, must_be_done=True):
        first = new(*call)
        assert first[0] < 300 or (not must_be_done and "upgrade" in first[1]["detail"]), first
        again = old(*call)
        promise(again == first if first[0] < 300 else again[1].get("outcome") == "not_done", again)

    for call in imports("plain", row("A", (1, 2)), row("B", (1, 2))):
        retry_through_it(call)
    retry_through_it(imports("early", row("A"), "")[0], must_be_done=False)
    more = HEADER + row("A", (1, 2)) + row("B", (1, 2)) + row("C")
    retry_through_it(("POST", "/v1/events/plain/imports", more, "more"), must_be_done=False)
    cluster("upgrade", "finish")
    for call in imports("gaps", row("A"), row("B")):
        retry_through_it(call)


def test_a_refused_import_stays_refused_when_it_gives_the_same_file_the_name():
    cluster, new, old = before_the_switch()
    cluster("upgrade", "finish")
    for name, refuser in (("gala", new), ("play", old)):
        create = ("POST", f"/v1/imports?name={name}", HEADER + row("A"))
        cluster("event", "create", name, "--grid", "1x1x5")
        refused = refuser(*create, "first")
        assert refused[1]["code"] == "name_taken", refused
        cluster("event", "archive", name, "--yes", "--force")
        promise(new(*create, "first") == refused, "the name came free, and the answer changed")
        assert old(*create, "second")[0] == 201
        promise(new(*create, "first") == refused, "it was done at its retry")


def test_its_own_refusal_stands_when_this_release_gets_only_the_last_retry():
    cluster, new, old = before_the_switch()
    cluster("upgrade", "finish")
    create = ("POST", "/v1/imports?name=gala", HEADER + row("A"))
    cluster("event", "create", "gala", "--grid", "1x1x5")
    refused = old(*create, "first")
    assert refused[1]["code"] == "name_taken", refused
    cluster("event", "archive", "gala", "--yes", "--force")
    assert old(*create, "second")[0] == 201
    promise(new(*create, "first") == refused, "it was done at its retry")


def test_the_first_answer_stands_where_the_name_has_a_reading_of_the_release_before():
    cluster, new, _ = before_the_switch()
    sides = (1, 3, 2, 4)
    # What 0.2.0 made of these seats.
    Path("one-run.csv").write_text("run," + HEADER + "".join(f"a,{row('A', [n])}" for n in sides))
    for name in ("before", "after"):
        create = ("POST", f"/v1/imports?name={name}", HEADER + row("A", sides))
        cluster("event", "create", name, "--grid", "1x1x5")
        refused = new(*create, f"first-{name}")
        assert refused[1]["code"] == "name_taken", refused
        cluster("event", "archive", name, "--yes", "--force")
        cluster("event", "create", name, "--csv", "one-run.csv", program=OLD)
        cluster("upgrade", "finish")
        promise(new(*create, f"first-{name}") == refused, "it was done at its retry")
        done = new(*create, f"second-{name}")
        assert done[0] == 201, done
        promise(new(*create, f"second-{name}") == done, "the repeat has another answer")
        event = done[1]["event"]
        cluster("event", "archive", event, "--yes", "--force")
        again = new(*create, f"second-{name}")[1]
        promise((again["code"], again["outcome"]) == ("event_archived", "unknown"), again)


def test_a_repeat_without_a_key_finds_its_event_though_the_file_is_now_refused():
    _, new, old = before_the_switch()
    summed = HEADER + row("A", (1, 2, 3)) + "Stalls,,,3,10\nBox,A,1,,10\n"
    first = old("POST", "/v1/imports?name=gala", summed)
    assert first[0] == 201, first
    again = new("POST", "/v1/imports?name=gala", summed)
    promise(again[0] == 201 and again[1]["event"] == first[1]["event"], again)
    other = new("POST", "/v1/imports?name=play", summed)
    promise((other[0], other[1]["outcome"]) == (400, "not_done"), other)


def test_its_event_takes_its_own_file_with_new_lines():
    cluster, new, old = before_the_switch()
    own = "Section,Row,From,To,Price,Odd/Even\nStalls,A,1,7,10,Y\n"
    assert old("POST", "/v1/imports?name=gala", own)[0] == 201
    assert new("POST", "/v1/imports?name=play", own)[0] == 400
    for label in "BC":
        same = new("POST", "/v1/events/gala/imports", own, f"same-{label}")
        promise(same[0] == 200, same)
        doubtful = new("POST", "/v1/events/gala/imports", own + f"Stalls,{label},1,7,10,Y\n", label)
        promise(doubtful[0] == 400 and len(doubtful[1]["errors"]) == 1, doubtful)
        own += f"Stalls,{label},1,7,10,N\n"
        Path("venue.csv").write_text(own)
        added = cluster("event", "add-seats", "gala", "--csv", "venue.csv", check=False)
        promise(added.returncode == 0, added)
        cluster("upgrade", "finish")
    rest = cluster.json("event", "add-seats", "gala", "--csv", "venue.csv", "--dry-run")
    promise(rest["seats_already_there"] == 21, rest)


@known_issue
def test_its_refusal_stands_though_the_file_is_now_refused_too():
    cluster, new, old = before_the_switch()
    cluster("event", "create", "gala", "--grid", "1x1x5")
    summed = HEADER + row("A", (1, 2, 3)) + "Stalls,,,3,10\nBox,A,1,,10\n"
    refused = old("POST", "/v1/imports?name=gala", summed, "first")
    assert refused[1]["code"] == "name_taken", refused
    promise(new("POST", "/v1/imports?name=gala", summed, "first") == refused, "another answer")


def a_file_with_another_aisle():
    cluster, new, old = before_the_switch()
    cluster("upgrade", "finish")
    assert new("POST", "/v1/imports?name=gala", HEADER + row("A", (1, 2)), "first")[0] == 201
    parted = "aisle after," + HEADER + "yes," + row("A", (1,)) + "," + row("A", (2,))
    return new, old, ("POST", "/v1/imports?name=gala", parted, "second")


def test_a_file_with_other_runs_gets_the_same_refusal_at_each_retry():
    new, _, create = a_file_with_another_aisle()
    refused = new(*create)
    assert refused[0] == 409, refused
    promise(new(*create) == refused, refused)


def test_a_file_that_only_one_release_takes_for_a_repeat_keeps_its_first_answer():
    new, old, create = a_file_with_another_aisle()
    for key, first, status in (("by-old", old, 201), ("by-new", new, 409)):
        answer = first(*create[:3], key)
        assert answer[0] == status, answer
        for web in (new, old, new):
            promise(web(*create[:3], key) == answer, (key, answer, web(*create[:3], key)))
    promise(new(*create[:3], "first")[0] >= 400, "the event's own key makes it pass")
    # The reverse: only the event has the aisle.
    assert new("POST", "/v1/imports?name=play", create[2], "parted")[0] == 201
    plain = ("POST", "/v1/imports?name=play", HEADER + row("A", (1, 2)))
    answer = old(*plain, "plain-by-old")
    assert answer[0] == 201, answer
    promise(new(*plain, "plain-by-old") == answer, new(*plain, "plain-by-old"))
    promise([new(*plain, "plain-by-new")[0] for _ in range(2)] == [409, 409], "it passes")


@known_issue
def test_both_releases_answer_alike_for_a_file_that_only_one_takes_for_a_repeat():
    new, old, create = a_file_with_another_aisle()
    promise(old(*create)[0] == new(*create[:3], "third")[0], "one calls it done, and the other not")


@known_issue
def test_an_event_that_it_imported_sells_no_false_pair():
    _, new, old = before_the_switch()
    venue = HEADER + row("A", ("２", "８"))
    assert old("POST", "/v1/imports?name=gala", venue.encode())[0] == 201
    status, held = new("POST", "/v1/events/gala/holds", {"buyer": "1", "best": {"count": 2}})
    assert status in (201, 409), held
    promise(status == 409, held)


if __name__ == "__main__":
    main()
