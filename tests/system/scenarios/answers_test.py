"""Outcomes, retries and names: every answer is true, whichever host gives it."""

import http.client
import json
import shutil
import threading
from contextlib import closing
from pathlib import Path

import scenario
from rig import Cluster, addresses
from scenario import eventually, promise

GALA = "/v1/events/gala"
HEAD = "section,row,seat,tier,price\n"
BEST = {"buyer": "7", "best": {"count": 1}}


def with_gala(*more, **shape):
    cluster = Cluster.up(**{"replicas": 1} | shape)
    cluster("event", "create", "gala", "--grid", "1x1x20", *more)
    return cluster


def create_anew(cluster, *more):
    old = [one for one in cluster.json("event", "list")["events"] if one["name"] == "gala"][-1]
    cluster("event", "archive", old["event"], "--yes", "--force")
    return cluster.json("event", "create", "gala", "--grid", "1x1x20", *more)["event"]


def test_a_key_stands_for_one_correction():
    web = with_gala().gateway()
    cheap = {"prices": [{"tier": "standard", "price": 100}]}

    def state():
        return web("GET", "/v1/events")[1]["events"], web("GET", GALA + "/manifest")[1]["manifest"]

    def terms_of(body):
        return {name: body[name] for name in body.keys() - {"expected_demand", "payload"}}

    def corrections(number):
        return [("rename", {"name": f"name-{number}"}), ("pause", {}), ("amend", {}),
                ("amend", {"expected_demand": number}), ("amend", cheap),
                ("amend", cheap | {"expected_demand": number}),
                ("amend", cheap | {"payload": "approved"})]

    for number, (path, body) in enumerate(corrections(1)):
        key = str(number)
        first = web.raw("POST", f"{GALA}/{path}", body, key)
        promise(first[0] == 200, first)
        before = state()
        for other in corrections(1) + corrections(2):
            status, answer = web.raw("POST", f"{GALA}/{other[0]}", other[1], key)
            if other == (path, body):
                promise((status, answer) == first, answer)
            else:
                # The key has made that very change, so "not done" would lack proof.
                adds_to_it = (other[0] == path == "amend" and body in ({}, cheap)
                              and terms_of(other[1]) == body)
                outcome = "unknown" if adds_to_it else "not_done"
                promise((status, json.loads(answer)["outcome"]) == (422, outcome),
                        (path, body, other, answer))
        promise(state() == before, state())


def test_an_amendments_payload_is_part_of_it():
    cluster = with_gala()
    for key, more in (("a", ()), ("b", ("--expected-demand", 3))):
        amend = ("event", "amend", "gala", "--price", "standard=20", "--key", key, *more)
        cluster(*amend, "--payload", "approved-1")
        answer = cluster.json(*amend, "--payload", "approved-2", check=False)
        promise(answer.get("code") == "id_reused", answer)


def test_the_command_advises_no_retry_that_cannot_settle_an_amendment():
    cluster = with_gala()
    amend = ("event", "amend", "gala", "--price", "standard=20", "--key", "a")
    cluster(*amend)
    refused = cluster(*amend, "--expected-demand", 3, check=False)
    assert refused.returncode == 3 and "id_reused" in refused.stderr, refused
    promise("repeat the command" not in refused.stderr, refused.stderr)


def test_a_logged_refusal_is_repeated_byte_for_byte():
    web = with_gala().gateway()
    for path, body, correction in [
        ("imports", HEAD + "S1,2,1,standard,99\n",
         {"prices": [{"tier": "standard", "price": 9900}]}),
        ("amend", {"max_hold_ms": 60_000}, {"hold_ms": 30_000}),
        ("amend", {"hold_ms": 90_000}, {"max_hold_ms": 0}),
    ]:
        key = json.dumps(body)
        if "hold_ms" in body:
            assert web("POST", GALA + "/amend", {"max_hold_ms": 40_000})[0] == 200
        first = web.raw("POST", f"{GALA}/{path}", body, key)
        assert first[0] >= 400 and b"position" in first[1], first
        assert web("POST", GALA + "/amend", correction)[0] == 200
        promise(web.raw("POST", f"{GALA}/{path}", body, key) == first, first)


def test_a_retry_on_a_host_with_an_older_file_is_never_not_done():
    cluster = with_gala()
    older = shutil.copy(cluster.file, cluster.folder / "older.toml")
    cluster("add-group", addresses(1, 1))
    cluster.start_all()
    new, old = cluster.gateway(), cluster.gateway(port=8081, file=older)
    create = ("POST", "/v1/imports?name=play&group=0", HEAD + "S,A,1,t,1\n", "k")
    first = new.raw(*create)
    promise(first[0] == 201 and old.raw(*create) == first, old.raw(*create))

    eventually(lambda: cluster("event", "create", "final", "--grid", "1x1x9", "--group", 1,
                               check=False).returncode == 0)
    buy = ("buy", "final", cluster.json("hold", "final", "--buyer", 1, "--best", 1)["hold"],
           "--key", "pay")
    cluster(*buy)
    again = cluster(*buy, file=older, check=False)
    promise(again.returncode in (0, 3), again.stderr)


def test_a_bad_file_is_not_done_only_if_no_try_can_have_taken_it():
    cluster = with_gala()
    web = cluster.gateway()
    bad = HEAD + 'S,A,1,"never closed,1\n'
    Path("bad.csv").write_text(bad)

    def outcomes(key):
        add = ("event", "add-seats", "gala", "--csv", "bad.csv", *(("--key", key) if key else ()))
        return [web("POST", path, bad, key)[1]["outcome"] for path in (
            "/v1/imports?name=new", "/v1/imports?name=gala", GALA + "/imports"
        )] + [cluster.json(*add, check=False)["outcome"]]

    promise(outcomes("k") == ["not_done", "unknown", "not_done", "not_done"], outcomes("k"))
    more = HEAD + "S,B,1,t,1\n"
    dry = web("POST", GALA + "/imports?only_new=true&dry_run=true", more)[1]
    web("POST", f"{GALA}/imports?confirm={dry['confirmation']}", more)
    promise(outcomes("k") == ["not_done", "unknown", "unknown", "unknown"], outcomes("k"))
    promise(outcomes(None) == ["not_done"] * 4, outcomes(None))


def test_a_refused_creation_stays_refused_in_any_currency():
    cluster = with_gala()
    web = cluster.gateway()
    create = ("POST", "/v1/imports?name=gala&decimals=0", HEAD + "S,A,1,t,1\n", "k")
    first = web.raw(*create)
    assert first[0] == 409, first
    cluster("event", "archive", "gala", "--yes", "--force")
    promise(web.raw(*create) == first, first)
    promise(web("GET", GALA)[0] == 410, "it was created")


def test_a_live_event_is_not_called_archived():
    cluster = with_gala("--group", 1, groups=2)
    web = cluster.gateway("--call-timeout-ms", 2000)
    eventually(lambda: web("GET", GALA)[0] == 200)
    create_anew(cluster, "--group", 1)
    cluster.stop((0, 0))
    for call in (("GET", GALA), ("POST", GALA + "/holds", BEST)):
        promise(web(*call)[0] == 504, web(*call))


def test_a_name_is_not_held_up_by_its_archived_events_group():
    cluster = with_gala("--group", 1, groups=2)
    web = cluster.gateway("--call-timeout-ms", 1000)
    eventually(lambda: web("GET", GALA)[0] == 200)
    create_anew(cluster, "--group", 0)
    cluster.stop((1, 0))
    promise(any(web("GET", GALA)[0] == 200 for _ in range(10)), "it goes on asking group 1")


def test_a_reused_name_is_refused_with_its_newest_event():
    cluster = with_gala()
    web = cluster.gateway()
    for _ in range(3):
        event = create_anew(cluster)
        status, answer = web("POST", GALA + "/holds", BEST, "k")
        promise((status, answer["event"]) == (409, event), answer)


def test_a_purchase_that_first_met_the_archived_event_of_its_name_is_unknown():
    cluster = with_gala()
    web = cluster.gateway()
    hold = web("POST", GALA + "/holds", {"buyer": "7", "best": {"count": 1}})[1]["hold"]
    event = create_anew(cluster)
    # The first is sent to the event that the gateway remembers, and may have been ordered twice.
    for outcome in ("unknown", "not_done"):
        answer = web("POST", f"{GALA}/holds/{hold}/purchase", {})[1]
        promise((answer["code"], answer["event"], answer["outcome"])
                == ("unknown_hold", event, outcome), answer)


def test_no_cursor_or_order_number_goes_on_in_another_event():
    cluster = with_gala()
    web = cluster.gateway()
    order = cluster.sell("gala", 1)["order"]
    cursor = web("GET", GALA + "/seat-map")[1]["cursor"]
    event = create_anew(cluster)
    for buyer in (2, 3):
        cluster.sell("gala", buyer)
    for method, path in [("GET", f"changes/stream?after={cursor}"),
                         ("GET", f"orders?after={order}"),
                         ("GET", f"changes?after={cursor}"), ("POST", f"orders/{order}/refund"),
                         ("POST", f"orders/{order}/erase-payload")]:
        with closing(http.client.HTTPConnection("127.0.0.1", web.port)) as link:
            link.request(method, f"{GALA}/{path}", headers={"Authorization": f"Bearer {web.token}"})
            response = link.getresponse()
            promise(response.status == 409, path)  # First, since a stream has no end.
            promise(json.load(response)["event"] == event, path)
    for words in (("refund", "gala", order), ("changes", "gala", "--after", cursor),
                  ("event", "erase-payload", "gala", order)):
        promise("name_reused" in cluster(*words, check=False).stderr, words)
    assert web("GET", f"/v1/events/{event}/changes?after=0")[0] == 200


def test_a_read_shows_one_revision():
    cluster = with_gala("--max-per-buyer", 1)
    reader, writer = cluster.gateway(), cluster.gateway(port=8081)
    began = {0: 0}

    def amend():
        for limit in range(2, 400):
            answer = writer("POST", GALA + "/amend", {"max_per_buyer": limit})[1]
            began[answer["revision"]] = int(answer["position"])

    threads = [threading.Thread(target=amend)]
    reads = []

    def read(path):
        while threads[0].is_alive():
            reads.append(reader("GET", GALA + path)[1])

    threads += [threading.Thread(target=read, args=[path]) for path in ("", "/manifest") * 2]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert len(began) == 399 and reads
    for answer in reads:
        terms = answer.get("manifest", answer)["terms"]
        promise(terms["max_per_buyer"] == answer["revision"] + 1, answer)
        promise(began[answer["revision"]] < int(answer["position"]), answer)


def test_square_brackets_are_part_of_a_label():
    cluster = Cluster.up(replicas=1)
    Path("venue.csv").write_text(HEAD + "[Box],A,1,low,10\n[Box],A,2,low,10\nBox,A,1,high,500\n")
    cluster("event", "create", "gala", "--csv", "venue.csv")
    held = cluster.json("hold", "gala", "--seats", "[Box]", "A", 1, 2, "--buyer", 7)
    promise([seat["tier"] for seat in held["seats"]] == ["low", "low"], held)
    done = cluster("event", "block", "gala", "--seats", "Box", "A", "[]", "--reason", "x",
                   check=False)
    promise(done.returncode == 2, done.stdout)


if __name__ == "__main__":
    scenario.main()
