"""What format 6 adds, as the real previous release meets it before the switch and after it.

That release is found as in previous_release_test.py.
"""

import json
import signal
from functools import partial
from pathlib import Path
from typing import Any

from new_requests import expect_refusals, new_writes, send_new_writes
from previous_release_test import NEW, OLD, WORKLOAD, main
from rig import Cluster, Web, addresses, settings, tessera
from scenario import known_issue, promise

GALA = "/v1/events/gala"


def seats(*numbers: int) -> dict[str, Any]:
    return {"seats": [{"section": "S1", "row": "1", "seat": str(seat)} for seat in numbers]}


def done(web: Web, path: str, body: dict[str, Any], key: str | None = None) -> dict[str, Any]:
    status, answer = web("POST", path, body, key)
    assert status in (200, 201), (path, status, answer)
    return dict(answer)


def sell(web: Web, event: str, buyer: int, *numbers: int) -> str:
    held = done(web, f"{event}/holds", {"buyer": str(buyer)} | seats(*numbers))
    return str(done(web, f"{event}/holds/{held['hold']}/purchase", {})["order"])


def run_it_with(cluster: Cluster, program: Any) -> None:
    cluster.stop((0, 0), how=signal.SIGTERM)
    cluster.start(0, 0, program=program)
    cluster.wait_ready()


def one_old_replica() -> tuple[Cluster, Web, str]:
    """With today's gateway, and the ID of an event whose first order has two seats."""
    tessera("init", "cluster", "--group", addresses(0, 1), *settings(), program=OLD)
    cluster = Cluster()
    cluster.start(0, 0, program=OLD)
    cluster.wait_ready()
    event = cluster.json("event", "create", "gala", "--grid", "1x1x9", program=OLD)["event"]
    web = cluster.gateway()
    sell(web, GALA, 1, 1, 2)
    return cluster, web, event


def test_both_releases_refuse_every_new_request_alike_until_the_switch() -> None:
    cluster, web, event = one_old_replica()
    send = partial(send_new_writes, web, event)

    def unstamped(answers: list[tuple[int, Any]]) -> list[tuple[int, Any]]:
        return [(status, answer | {"position": 0, "time": 0}) for status, answer in answers]

    order = web("GET", f"{GALA}/orders/ord_1")
    first = {}
    for period, program in (("old", OLD), ("new", NEW)):
        run_it_with(cluster, program)
        first[period] = expect_refusals(web, event, period)
    promise(unstamped(first["old"]) == unstamped(first["new"]), first)

    def expect_the_first_answers() -> None:
        for period, answers in first.items():
            for call, answer, again in zip(new_writes(event), answers, send(period)):
                promise(again == answer, ("a retry has another answer", call, answer, again))

    cluster("backup", "saved")  # So the previous release reads today's checkpoint, not the log.
    for program in (OLD, NEW):
        run_it_with(cluster, program)
        expect_the_first_answers()
    cluster("upgrade", "finish")
    expect_the_first_answers()
    promise(unstamped([web("GET", f"{GALA}/orders/ord_1")]) == unstamped([order]), "it changed")
    for call, (_, answer) in zip(new_writes(event), send("switched"), strict=True):
        promise("outcome" not in answer, ("it is still refused", call, answer))


def test_it_reads_the_refunds_and_archives_that_this_release_has_stored() -> None:
    cluster, web, _ = one_old_replica()
    run_it_with(cluster, NEW)
    sell(web, GALA, 2, 3, 4)
    done(web, f"{GALA}/orders/ord_1/refund", seats(1))
    done(web, f"{GALA}/orders/ord_2/refund", seats(3, 4))
    holds = [web("POST", f"{GALA}/holds", {"buyer": "3"} | seats(5), f"random-{number}")
             for number in range(200)]
    cluster("event", "create", "play", "--grid", "1x1x9")
    sell(web, "/v1/events/play", 1, 1)
    cluster("event", "archive", "play", "--yes", "--force")
    export = cluster("event", "export", "gala", "--json", program=OLD)

    cluster("backup", "saved")
    tessera("verify-backup", "saved", program=OLD)
    run_it_with(cluster, OLD)
    again = cluster("event", "export", "gala", "--json", program=OLD)
    promise((again.stdout, again.stderr) == (export.stdout, export.stderr), (export, again))
    promise(holds == [web("POST", f"{GALA}/holds", {"buyer": "3"} | seats(5), f"random-{number}")
                      for number in range(200)], "a key has another answer")
    assert [one["rejoins"] for one in cluster.status()] == [0]


def use_every_command(cluster: Cluster, name: str, program: Any) -> None:
    """Those of format 5, on one event, which stays."""
    def run(*words: Any) -> Any:
        return cluster.json(*words, "--timeout", "60s", program=program)

    venue = Path("venue.csv")
    venue.write_text("section,row,seat,capacity,tier,price\nFloor,,,50,floor,5\n" + "".join(
        f"S1,1,{seat},,stalls,10\n" for seat in range(1, 21)))
    run("event", "create", name, "--csv", venue, "--group", 0)
    run("event", "set-aside", name, "club", "--seats", "S1", 1, 19, 20, "--standing", "Floor", 4)
    run("event", "block", name, "--seats", "S1", 1, 17, 18, "--reason", "camera")
    for buyer in range(1, 5):
        run("event", "amend", name, "--price", f"stalls={10 + buyer}")
        hold = run("hold", name, "--buyer", buyer, "--seats", "S1", 1, 2 * buyer, 2 * buyer + 1,
                   "--standing", "Floor", 2, "--key", f"hold-{buyer}")["hold"]
        run("extend", name, hold, "--for", "20m")
        run("buy", name, hold, "--reference", buyer, "--payload", "a name")
    run("refund", name, "ord_1")
    run("refund", name, "ord_2", "--seats", "S1", 1, 4, "--standing", "Floor", 1)
    run("event", "erase-payload", name, "ord_3")
    run("event", "move", name, "--to", 1, "--pin")
    run("release", name, run("hold", name, "--buyer", 5, "--best", 2, "--channel", "club")["hold"])
    run("hold", name, "--buyer", 6, "--standing", "Floor", 1, "--channel", "club")
    run("event", "open-channel", name, "club")
    run("event", "unblock", name, "--seats", "S1", 1, 17)
    venue.write_text(venue.read_text() + "S1,2,1,,balcony,8\n")
    run("event", "add-seats", name, "--csv", venue)
    run("event", "move", name, "--to", 0, "--pin")
    run("event", "rename", name, f"{name}-renamed")
    run("event", "pause", name)


def test_replicas_of_both_releases_come_to_the_same_state() -> None:
    cluster = Cluster.init(2, 3, flags=("--log-format", 5), balance="off")
    for group in range(2):
        for replica, program in enumerate((NEW, OLD, OLD)):
            cluster.start(group, replica, program=program)
    cluster.wait_ready()
    web = cluster.gateway()
    for leader, program in enumerate((NEW, OLD)):
        for group in range(2):
            cluster("hand-over", "--group", group, "--to", leader)
        use_every_command(cluster, f"show-{leader}", program)
    event = cluster.json("event", "create", "gala", "--grid", "1x1x9")["event"]
    sell(web, GALA, 1, 1, 2)
    expect_refusals(web, event, "early")
    cluster("event", "archive", "show-0", "--yes", "--force")

    Path("load.toml").write_text(WORKLOAD)
    cluster("bench", "load.toml", "--rate", 100, "--set", "duration_s=1", "--timeout", 30,
            "--report", "report.json", check=False)  # A busy machine may void its timing.
    check = json.loads(Path("report.json").read_text())["check"]
    promise(check["ok"] and check["replicas_compared"] == 6, check)


def has_all_of(new: Any, old: Any) -> bool:
    if isinstance(old, dict) and isinstance(new, dict):
        return all(name in ("position", "time") or has_all_of(new.get(name), value)
                   for name, value in old.items())
    if isinstance(old, list) and isinstance(new, list):
        return len(old) == len(new) and all(map(has_all_of, new, old))
    return bool(new == old)


def test_its_gateway_tells_the_truth_or_fails_on_what_it_cannot_read() -> None:
    cluster, new, event = one_old_replica()
    old = cluster.gateway("--call-timeout-ms", 5000, port=8081, program=OLD)
    run_it_with(cluster, NEW)
    cluster("upgrade", "finish")

    cluster("change", "gala", "ord_1", "--to", 2, "--pass-on", "S1", 1, 2)
    cluster("series", "create", "tour", "--max-per-buyer", 3)
    for name in ("oslo", "rome"):
        cluster("event", "create", name, "--series", "tour", "--grid", "1x1x9")
    bought, live = (done(new, "/v1/events/tour/packages", {"buyer": str(buyer), "parts": [
        {"event": name} | seats(buyer) for name in ("oslo", "rome")]})["hold"] for buyer in (1, 2))
    done(new, f"/v1/events/tour/holds/{bought}/purchase", {})
    called_off = cluster.json("event", "create", "play", "--grid", "1x1x9")["event"]
    sell(new, "/v1/events/play", 1, 1)
    cluster("event", "cancel", called_off, "--yes")

    paths = [f"/v1/events/{name}{rest}" for name in ("gala", "tour", "oslo", "play")
             for rest in ("", "/seat-map", "/changes?after=0", "/orders", "/orders/ord_1",
                          "/orders/ord_2", "/buyers/1", "/buyers/2")]
    for path in (*paths, f"/v1/events/tour/holds/{bought}", f"/v1/events/tour/holds/{live}"):
        (status, answer), truth = old("GET", path), new("GET", path)
        promise(status >= 500 or status == truth[0] and has_all_of(truth[1], answer),
                (path, status, answer, truth))

    for number, (path, body) in enumerate((
            (f"/v1/events/tour/holds/{live}/extend", {"for_ms": 1_000_000}),
            (f"/v1/events/tour/holds/{live}/purchase", {}),
            ("/v1/events/tour/orders/ord_1/refund", {}),
            ("/v1/events/oslo/holds", {"buyer": "2"} | seats(7, 8)),
            ("/v1/events/play/holds", {"buyer": "2"} | seats(2)),
            (f"{GALA}/orders/ord_1/refund", seats(2)),
            (f"{GALA}/orders/ord_2/refund", seats(2)))):
        status, answer = old("POST", path, body, f"key-{number}")
        truth = new("POST", path, body, f"key-{number}")
        promise(answer.get("outcome") == "unknown"
                or answer.get("outcome") == truth[1].get("outcome") == "not_done"
                or status == truth[0] and has_all_of(truth[1], answer), (path, answer, truth))
    sell(old, f"/v1/events/{event}", 4, 9)


@known_issue
def test_its_archiving_waits_for_a_consumer_that_has_read_nothing() -> None:
    cluster, _, _ = one_old_replica()
    run_it_with(cluster, NEW)
    cluster("upgrade", "finish")
    cluster("feed", "add", "books")
    archive = ("event", "archive", "gala", "--yes", "--force", "--json")
    assert "feed_unread" in cluster(*archive, check=False).stdout
    promise(cluster(*archive, program=OLD, check=False).returncode != 0, "the orders are gone")


if __name__ == "__main__":
    main()
