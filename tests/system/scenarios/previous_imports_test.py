"""Imports that the real previous release and this one retry for each other.

It is found as in previous_release_test.py. older_imports_test.py has those of release 0.3.0.
"""

from leftovers import HEADER, PARTED, PLAIN, creation, imports, row
from previous_release_test import OLD, main
from rig import Cluster
from scenario import promise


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


def a_file_with_another_aisle():
    cluster, new, old = before_the_switch()
    cluster("upgrade", "finish")
    assert new(*creation("gala", PLAIN, "first"))[0] == 201
    return new, old, creation("gala", PARTED, "second")


def test_a_file_with_other_runs_gets_the_same_refusal_at_each_retry():
    new, _, create = a_file_with_another_aisle()
    refused = new(*create)
    assert refused[0] == 409, refused
    promise(new(*create) == refused, refused)


def test_both_releases_answer_alike_for_a_file_with_another_aisle():
    new, old, create = a_file_with_another_aisle()
    promise(old(*create)[0] == new(*create[:3], "third")[0], "one calls it done, and the other not")


if __name__ == "__main__":
    main()
