"""A sale in line, frozen holds and a seat's owner, over HTTP and from the command line."""

import hashlib
import json
import secrets
import signal
import unittest
from itertools import islice
from typing import Any

from harness import Caller, ClusterTest, eventually, seats, small_manifest, tessera

FAR = "2100-01-01T00:00:00Z"
PAIR = {"best": {"count": 2}}


def sha256(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def in_drawn_order(secret: str, buyers: range) -> list[str]:
    """By the manual's formula."""
    return sorted(map(str, buyers), key=lambda buyer: sha256(f"{secret}:{buyer}")[:15])


class WaitingList(ClusterTest):
    def with_list(self, max_offers: int = 0, **terms: Any) -> str:
        event = self.create(small_manifest(**terms))
        self.operator.post(f"{event}/set-waiting-list", {"max_offers": max_offers})
        return event

    def join_all(self, event: str, buyers: range, wanted: Any) -> None:
        lines = self.sale.batch([{"path": f"{event}/waiting-list", "key": f"join-{buyer}",
                                  "body": {"buyer": str(buyer), **wanted}} for buyer in buyers])
        self.assertEqual({line["status"] for line in lines}, {201})

    def open_sale(self, event: str) -> str:
        """Returns the draw's secret."""
        self.operator.post(f"{event}/amend", {"opens_at": "none"})
        return str(eventually(lambda: self.sale.get(f"{event}/waiting-list").body.get("secret")))

    def command(self, *words: Any, code: int = 0) -> Any:
        done = tessera(*words, "-c", self.folder / "cluster.toml", "--json", check=False)
        self.assertEqual(done.returncode, code, done.stdout + done.stderr)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def test_a_drawn_sale(self) -> None:
        event, fans = self.with_list(max_offers=3, opens_at=FAR), range(100, 130)
        self.join_all(event, fans, PAIR)
        first = self.sale.post(f"{event}/waiting-list", {"buyer": "100", **PAIR}, key="join-100")
        self.assertEqual((first.status, first["state"], first["in_draw"]), (201, "waiting", True))
        self.assertNotIn("place_in_line", first.body)
        before = self.sale.get(f"{event}/waiting-list")
        self.assertEqual((before["waiting"], "secret" in before.body), (30, False))

        secret = self.open_sale(event)
        self.assertEqual(sha256(secret), before["commitment"])
        line = in_drawn_order(secret, fans)
        late = self.sale.post(f"{event}/waiting-list", {"buyer": "1", **PAIR})
        self.assertFalse(late["in_draw"])
        self.assertEqual(self.sale.post(f"{event}/holds", {"buyer": "2", **PAIR}).problem,
                         (409, "others_waiting", "not_done"))
        with self.sale.stream(f"{event}/offers/stream") as messages:
            for buyer, message in zip(line[:10], messages):
                offer = message["data"]
                self.assertEqual((offer["buyer"], offer["cursor"]), (buyer, message["id"]))
                self.assertLessEqual(self.sale.get(f"{event}/waiting-list")["live_offers"], 3)
                self.sale.post(f"{event}/holds/{offer['hold']}/purchase", {})
            self.assertEqual(self.sale.get(f"{event}/waiting-list/1")["place_in_line"], 21)
            order = self.sale.get(f"{event}/waiting-list/{line[0]}")["order"]
            self.sale.post(f"{event}/orders/{order}/refund", {})
            self.assertEqual(next(messages)["data"]["buyer"], line[10])
        again = self.sale.post(f"{event}/waiting-list", {"buyer": "100", **PAIR}, key="join-100")
        self.assertEqual(again.text, first.text)

    def test_offers_resume_through_another_gateway_and_leader(self) -> None:
        event, fans = self.with_list(opens_at=FAR), range(900)
        self.join_all(event, fans, {"standing": {"pool": "Floor", "count": 1}})
        line = in_drawn_order(self.open_sale(event), fans)
        with (self.gateway() as (other, process),
              other.stream(f"{event}/offers/stream") as messages):
            seen = list(islice(messages, 100))
            process.send_signal(signal.SIGKILL)
        self.kill_leader(0)
        eventually(lambda: self.sale.get(event).status == 200)
        # A browser repeats the first URL, so the header must win.
        with self.sale.stream(f"{event}/offers/stream?after=0", seen[-1]["id"]) as messages:
            seen += islice(messages, 800)
        self.assertEqual([message["data"]["buyer"] for message in seen], line)

    def test_bad_input_is_refused_with_its_reason(self) -> None:
        event, plain = self.with_list(max_per_buyer=4, opens_at=FAR), self.create()
        floor = {"pool": "Floor", "count": 1}
        self.sale.post(f"{event}/waiting-list", {"buyer": "7", **PAIR})
        joins: list[tuple[dict[str, Any], int, str, str]] = [
            ({}, 400, "invalid", "best or standing"),
            (PAIR | {"standing": floor}, 400, "invalid", "not both"),
            ({"seats": seats(1)}, 400, "invalid", "has no seats"),
            (PAIR | {"channel": "club"}, 400, "invalid", "has no channel"),
            ({"best": {"count": 0}}, 400, "invalid", "from 1 to 62"),
            ({"standing": floor | {"count": 257}}, 400, "invalid", "from 1 to 256"),
            ({"best": {"count": 1, "tier": "gold"}}, 400, "unknown_seat", "gold"),
            (PAIR | {"buyer": "me"}, 400, "invalid", "buyer"),
            ({"best": {"count": 5}}, 409, "over_limit", ""),
            ({"buyer": "7", "standing": floor}, 409, "already_joined", ""),
        ]
        for body, status, code, words in joins:
            refusal = self.sale.post(f"{event}/waiting-list", {"buyer": "8", **body})
            self.assertEqual(refusal.problem, (status, code, "not_done"), body)
            self.assertIn(words, refusal.body.get("detail", ""))
        for path, status, code in [
            (f"{event}/waiting-list/8", 404, "not_joined"),
            (f"{event}/waiting-list/{2**64}", 400, "invalid"),
            (f"{event}/offers/stream?after=99", 410, "cursor_too_old"),
            (f"{event}/offers?limit=0", 400, "invalid"),
            (f"{event}/seat?section=Stalls&row=A&seat=11", 400, "unknown_seat"),
            (f"{event}/seat?section=Stalls", 400, "invalid"),
            (f"{plain}/waiting-list", 404, "no_waiting_list"),
            (f"{plain}/offers/stream", 404, "no_waiting_list"),
        ]:
            self.assertEqual(self.operator.get(path).problem, (status, code, "not_done"), path)
        self.assertIn("for offers start at 0", self.sale.get(f"{event}/offers?after=99")["title"])
        self.assertEqual(self.sale.get(f"{event}/waiting-list")["entries"], 1)

    def test_each_operation_needs_its_scope(self) -> None:
        event = self.with_list()
        needs = {"sell": ["POST waiting-list", "POST waiting-list/7/leave"],
                 "read": ["GET waiting-list", "GET waiting-list/7", "GET offers", "GET freeze"],
                 "export": ["GET entries", "GET seat"],
                 "manage": ["POST set-waiting-list", "POST freeze", "POST thaw"]}
        callers = {scope: Caller(self.sale.url, secrets.token_hex(16)) for scope in needs}
        with open(self.folder / "keys/operator.token", "a") as lines:
            for scope, caller in callers.items():
                print(f"name=only-{scope} scopes={scope} token={caller.token}", file=lines)
        eventually(lambda: callers["manage"].get(event).status != 401)
        for needed, calls in needs.items():
            items = [{"method": method, "path": f"{event}/{path}"}
                     for method, path in map(str.split, calls)]
            for scope, caller in [*callers.items(), ("sale", self.sale)]:
                allowed = scope == needed or (scope == "sale" and needed in ("sell", "read"))
                self.assertEqual({line["status"] != 403 for line in caller.batch(items)}, {allowed})

    def test_a_frozen_hold_outlasts_its_time_and_sold_out_says_that_it_may_return(self) -> None:
        event, witness = (self.create(small_manifest(hold_ms=300)) for _ in range(2))
        self.operator.post(f"{event}/freeze")
        everything = {"buyer": "7", "best": {"count": 20, "allow_split": True}}
        frozen = self.sale.post(f"{event}/holds", everything)["hold"]
        for _ in range(3):
            hold = self.sale.post(f"{witness}/holds", everything)["hold"]
            eventually(lambda: self.sale.get(f"{witness}/holds/{hold}").status == 410)
        refusal = self.sale.post(f"{event}/holds", {"buyer": "8", **PAIR})
        self.assertEqual((refusal["code"], refusal["may_return"]), ("sold_out", 20))
        seat = f"{event}/seat?section=Stalls&row=B&seat=3"
        self.assertEqual(self.operator.get(seat)["hold"], frozen)
        self.operator.post(f"{event}/thaw")
        eventually(lambda: self.operator.get(seat)["state"] == "free")

    def test_the_command_line(self) -> None:
        create = ["event", "create", "gala", "--grid", "1x1x4", "--opens-at", FAR, "--waiting-list"]
        [made] = self.command(*create, "--max-offers", 1)
        self.assertEqual(self.command(*create)[0]["waiting_list"]["max_offers"], 1)
        commitment = made["waiting_list"]["commitment"]
        for buyer in range(6):
            self.command("waiting-list", "join", "gala", "--buyer", buyer, "--best", 2)
        self.assertEqual(self.command("waiting-list", "leave", "gala", "--buyer", 5)[0]["state"],
                         "left")
        self.assertEqual(self.command("waiting-list", "draw", "gala", code=2)[0]["code"],
                         "not_open")
        self.command("event", "freeze", "gala")
        self.assertTrue(self.command("event", "frozen", "gala")[0]["frozen"])
        secret = self.open_sale("/v1/events/gala")
        line = in_drawn_order(secret, range(5))
        [offer] = eventually(lambda: self.command("waiting-list", "offers", "gala"))
        [entry] = self.command("waiting-list", "entry", "gala", "--buyer", line[0])
        self.assertEqual(entry["hold"], offer["hold"])
        self.command("waiting-list", "set", "gala", "--max-offers", 0)
        self.command("buy", "gala", offer["hold"], "--reference", "\x1b[2J")
        self.command("event", "thaw", "gala")
        [seat] = self.command("event", "seat", "gala", "S1", 1, 2)
        self.assertEqual((seat["buyer"], seat["order"]), (line[0], "ord_1"))
        [second] = self.command("waiting-list", "offers", "gala", "--after", offer["cursor"])
        self.assertEqual(second["buyer"], line[1])
        self.assertEqual(self.command("waiting-list", "show", "gala")[0]["waiting"], 3)
        self.assertEqual(len(self.command("waiting-list", "export", "gala")), 6)
        drawn = self.command("waiting-list", "draw", "gala", "--commitment", commitment.upper())
        self.assertEqual([lot["buyer"] for lot in drawn], in_drawn_order(secret, range(6)))
        [doubt] = self.command("waiting-list", "draw", "gala", "--commitment", "0" * 64, code=2)
        self.assertEqual(doubt["code"], "unfair")
        [slip] = self.command("waiting-list", "draw", "gala", "--commitment", "00", code=2)
        self.assertEqual(slip["code"], "invalid")
        [again] = self.command(*create, "--max-offers", 1)
        self.assertEqual(again["waiting_list"].get("max_offers", 0), 0)


if __name__ == "__main__":
    unittest.main()
