"""Retries of what an earlier release answered. Its backup and its answers are in an archive.

To write one, run this file with `--record ARCHIVE`, and TESSERA_BIN set to that release's folder.
"""

import json
import os
import sys
import tarfile
from pathlib import Path

import scenario
from rig import Cluster, addresses, settings, tessera
from scenario import known_issue, promise

RELEASES = Path(__file__).resolve().parent.parent / "old_data/releases"
HEAD = "section,row,seat,tier,price\n"
VENUE = HEAD + "".join(f"S,A,{seat},t,10\n" for seat in range(1, 9))
WORDING = {"detail": None}
EARLY, MIDDLE, LATE = (f"{year}-01-01T00:00:00Z" for year in (2001, 2090, 2099))


def seats(*numbers):
    return {"seats": [{"section": "S", "row": "A", "seat": str(seat)} for seat in numbers]}


def record(archive):
    cluster = Cluster.up(replicas=1)
    web = cluster.gateway()
    calls = []

    def post(path, body):
        call = ["POST", path if path[0] == "/" else f"/v1/events/gala/{path}", body,
                f"key-{len(calls)}"]
        status, answer = web.raw(*call)
        assert b'"position"' in answer, (call, answer)
        calls.append({"call": call, "status": status, "answer": answer.decode()})
        return json.loads(answer)

    def hold(buyer, places):
        return post("holds", {"buyer": str(buyer)} | places).get("hold")

    post("/v1/imports?name=gala&decimals=2", VENUE)
    post("/v1/imports?name=gala", HEAD + "S,A,1,t,10\n")
    post("/v1/imports?name=gala&decimals=2&expected_demand=5", VENUE)
    post("/v1/imports?name=play", VENUE)
    post("rename", {"name": "play"})
    post("amend", {"max_per_buyer": 5, "hold_ms": 600_000, "max_hold_ms": 900_000,
                   "opens_at": EARLY, "closes_at": MIDDLE})
    first, second, third = hold(1, seats(2)), hold(2, seats(4)), hold(3, seats(6))
    for places in (seats(2), {"best": {"count": 3}}, {"best": {"count": 6}},
                   seats(1) | {"channel": "none"}):
        hold(4, places)
    hold(1, seats(1, 3, 5, 7, 8))
    post(f"holds/{first}/extend", {"for_ms": 700_000})
    post(f"holds/{first}/release", seats(1))
    order = post(f"holds/{first}/purchase", {"reference": "r"})["order"]
    post(f"holds/{first}/release", {})
    post(f"holds/{second}/purchase", {"reference": "r"})
    post(f"holds/{third}/release", {})
    post(f"holds/{third}/purchase", {})
    post(f"orders/{order}/refund", seats(1))
    post(f"orders/{order}/refund", {})
    post(f"holds/{first}/purchase", {})
    post(f"orders/{order}/erase-payload", {})
    post("orders/ord_99/refund", {})
    post("block", seats(4))
    post("block", seats(8))
    post("unblock", seats(8))
    post("channels/club", seats(7))
    post("channels/club/open", {})
    post("imports", HEAD + "S,B,1,t,10\n")
    post("pause", {})
    hold(5, seats(1))
    post("resume", {})
    post("amend", {"opens_at": "2080-01-01T00:00:00Z"})
    hold(5, seats(1))
    post("amend", {"opens_at": EARLY, "closes_at": "2002-01-01T00:00:00Z"})
    hold(5, seats(1))
    post("amend", {"closes_at": MIDDLE})
    holds, window = {"hold_ms": 5, "max_hold_ms": 9}, {"opens_at": EARLY, "closes_at": LATE}
    for terms in ({"hold_ms": 0}, {"hold_ms": 999_000}, {"max_hold_ms": 1}, {"opens_at": LATE},
                  {"decimals": 3}, {"prices": [{"tier": "t", "price": 10**12 + 1}]},
                  holds | {"opens_at": LATE}, window | {"max_hold_ms": 1},
                  holds | window | {"decimals": 3}, {"max_hold_ms": 0, "opens_at": LATE}):
        post("amend", terms)
    post("amend", {"hold_ms": 5, "opens_at": LATE})
    post("imports", HEAD + "S,C,1,t,99\n")

    Path("calls.json").write_text(json.dumps(calls))
    cluster("backup", "saved")
    with tarfile.open(archive, "w:gz") as out:
        for name in ("calls.json", "saved"):
            out.add(name)


def retry_what_d131133_answered():
    """Returns the path and both answers of each call whose bytes have changed."""
    scenario.system("tar", "--no-same-owner", "-xf", RELEASES / "d131133-answers.tar.gz")
    tessera("restore", "saved", "cluster", "--group", addresses(0, 1), *settings())
    cluster = Cluster()
    cluster.start_all()
    web = cluster.gateway()
    calls = json.loads(Path("calls.json").read_text())
    changed = []
    for one in calls:
        status, answer = web.raw(*one["call"])
        assert status == one["status"], (one, answer)
        if answer.decode() != one["answer"]:
            changed.append((one["call"][1], json.loads(one["answer"]), json.loads(answer)))
    assert calls
    return changed


def test_a_retry_gets_the_bytes_that_d131133_gave():
    for path, first, again in retry_what_d131133_answered():
        # The next test has these.
        kind = path.rpartition("/")[2], first.get("code")
        excused = kind in (("amend", "invalid"), ("imports", "mismatch"))
        promise(excused and first | WORDING == again | WORDING, (path, first, again))


@known_issue
def test_so_does_the_detail_of_a_refused_amendment_or_import():
    changed = retry_what_d131133_answered()
    promise(not changed, changed)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--record"]:
        os.environ["ARCHIVE"] = str(Path(sys.argv[2]).absolute())
        sys.argv[1:] = ["test_record"]
    if "ARCHIVE" in os.environ:
        globals()["test_record"] = lambda: record(os.environ["ARCHIVE"])
    scenario.main()
