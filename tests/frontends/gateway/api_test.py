"""Every operation, through a running gateway, checked against openapi.yaml."""

import base64
import re
import shutil
import signal
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import islice
from urllib.parse import quote

import contract
from harness import ClusterTest, cluster_up, connect, eventually, seats, small_manifest, tessera


class Operations(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3"]

    def test_every_documented_answer_can_be_had(self) -> None:
        self.sell()
        self.operate()
        self.import_venue()
        self.correct()
        self.sell_tour()
        self.sell_in_line()
        self.follow_orders()
        self.assertEqual(self.sale.batch([{"path": "/v2"}])[0]["status"], 404)
        event = self.create()
        with self.gateway("--public-events", self.publish(event)) as (caller, _):
            caller.get(event.replace("events", "public") + "/seat-map")
        promised = {
            (operation["operationId"], status)
            for operation in contract.OPERATIONS.values()
            for status in operation["responses"]
            if status != "default"
        }
        self.assertEqual(promised - contract.succeeded, set())

    def sell_in_line(self) -> None:
        event = self.create()
        self.operator.post(f"{event}/set-waiting-list", {"max_offers": 1})
        self.operator.post(f"{event}/freeze")
        self.assertTrue(self.sale.get(f"{event}/freeze")["frozen"])
        self.sale.post(f"{event}/waiting-list", {"buyer": "7", "best": {"count": 2}})
        with self.sale.stream(f"{event}/offers/stream") as messages:
            offer = next(messages)["data"]
        self.operator.post(f"{event}/thaw")
        for found in (self.sale.get(f"{event}/offers")["offers"][0],
                      self.sale.get(f"{event}/waiting-list/7"),
                      self.operator.get(f"{event}/entries")["entries"][0],
                      self.operator.get(f"{event}/seat?section=Stalls&row=A&seat=1")):
            self.assertEqual((found["buyer"], found["hold"]), ("7", offer["hold"]))
        self.assertEqual(self.sale.post(f"{event}/waiting-list/7/leave")["state"], "released")
        self.assertEqual(self.sale.get(f"{event}/waiting-list")["live_offers"], 0)

    def follow_orders(self) -> None:
        operator, books = self.operator, "/v1/consumers/books"
        self.assertEqual(operator.get(f"{books}/feed").problem,
                         (404, "unknown_consumer", "not_done"))
        self.assertIn("a-z", operator.post("/v1/consumers/my%20books")["detail"])
        operator.post(books)
        [behind] = operator.get("/v1/consumers")["consumers"]
        self.assertEqual(self.sale.get(f"{books}/feed").status, 403)
        self.assertEqual(operator.get(f"{books}/feed?limit=0").status, 400)
        records = []
        while (page := operator.get(f"{books}/feed?limit=3"))["records"] or page["unread_groups"]:
            records += page["records"]
            receipt = {"receipt": page["receipt"]}
            cut = {"receipt": page["receipt"][:-2]}
            self.assertEqual(operator.post(f"{books}/acknowledge", cut).status, 400)
            self.assertEqual(operator.post("/v1/consumers/mail/acknowledge", receipt).status, 400)
            self.assertEqual(operator.post(f"{books}/acknowledge", receipt).status, 200)
        self.assertLessEqual({"purchased", "transferred", "received"},
                             {record["kind"] for record in records})
        self.assertEqual(behind, {"name": "books", "unread_records": len(records),
                                  "oldest_unread": min(record["time"] for record in records)})
        self.assertEqual(operator.get("/v1/consumers")["consumers"],
                         [{"name": "books", "unread_records": 0}])
        empty = {"receipt": page["receipt"]}
        self.assertEqual(operator.post(f"{books}/acknowledge", empty).status, 200)
        operator.post(f"{books}/drop")

    def sell_tour(self) -> None:
        self.operator.post("/v1/series", {"name": "tour"})
        part = {"event": self.create(series="tour").rpartition("/")[2], "best": {"count": 2}}
        held = self.sale.post("/v1/events/tour/packages", {"buyer": "1", "parts": [part]})
        self.sale.post(f"/v1/events/tour/holds/{held['hold']}/purchase")
        self.sale.post(f"/v1/events/{part['event']}/orders/ord_1/change",
                       {"pass_on": {"seats": seats(1)}, "to": "2"})

    def sell(self) -> None:
        sale, event = self.sale, self.create(group=1)
        buyer = str(2**64 - 1)
        floor = {"pool": "Floor", "count": 2}
        wanted = {"buyer": buyer, "seats": seats(1, 2, 3), "standing": floor}
        held = sale.post(f"{event}/holds", wanted)
        self.assertEqual((held.status, held["total"]), (201, 19000))
        hold = f"{event}/holds/{held['hold']}"
        extended = sale.post(f"{hold}/extend", {"for_ms": 1_200_000})
        self.assertGreater(extended["expires_at"], held["expires_at"])
        sale.post(f"{hold}/release", {"seats": seats(3)})
        self.assertEqual((sale.get(hold)["buyer"], sale.get(hold)["total"]), (buyer, 14000))

        payload = base64.b64encode(bytes(range(256)) * 64).decode()
        bought = sale.post(f"{hold}/purchase", {"reference": "a/b c+é", "payload_base64": payload})
        self.assertGreater(int(bought["position"]), int(held["position"]))
        self.assertEqual(sale.post(f"{hold}/purchase")["order"], bought["order"])
        self.assertEqual(sale.get(hold)["order"], bought["order"])
        found = sale.get(f"{event}/references/{quote('a/b c+é', safe='+')}")
        self.assertEqual((found["order"], found["payload_base64"]), (bought["order"], payload))
        found = sale.get(f"{event}/references?reference={quote('a/b c+é')}")
        self.assertEqual(found["order"], bought["order"])

        order = f"{event}/orders/{bought['order']}"
        self.assertEqual(sale.post(f"{order}/refund", {"seats": seats(2)})["amount"], 5000)
        self.assertEqual(sale.post(f"{order}/refund", {"seats": seats(2)})["amount"], 0)
        self.assertEqual(sale.get(order)["refunded"]["seats"][0]["seat"], "2")
        sale.post(f"{event}/holds", {"buyer": buyer, "seats": seats(5)})
        self.assertEqual(sale.get(f"{event}/buyers/{buyer}")["places"], 4)
        totals = {"free": 1016, "held": 1, "sold": 3, "blocked": 0}
        self.assertEqual(sale.get(event)["total"], totals)
        self.assertEqual(sale.get(f"{event}/seat-map")["states"], "sfffh" + "f" * 15)

        changes = sale.get(f"{event}/changes?after=0&limit=100")["changes"]
        kinds = ["held", "extended", "released", "sold", "refunded", "held"]
        self.assertEqual([change["kind"] for change in changes], kinds)
        with sale.stream(f"{event}/changes/stream?after=0") as messages:
            self.assertEqual([message["data"] for message in islice(messages, 6)], changes)
        page = self.operator.get(f"{event}/orders?payloads=true")
        self.assertEqual(page["orders"][0]["payload_base64"], payload)
        self.assertEqual(self.operator.get(f"{event}/orders?after={page['next']}")["orders"], [])

    def operate(self) -> None:
        operator = self.operator
        body = {"name": "Gala / 2031", "manifest": small_manifest()}
        self.assertEqual(operator.post("/v1/events?dry_run=true", body)["seats"], 20)
        event = "/v1/events/Gala%20%2F%202031"
        self.assertEqual(operator.get(event).problem, (404, "unknown_event", "not_done"))
        created = operator.post("/v1/events", body)
        self.assertEqual(operator.get(event)["event"], created["event"])
        body["manifest"] = operator.get(f"{event}/manifest")["manifest"]
        self.assertEqual(operator.post("/v1/events", body)["event"], created["event"])
        self.assertEqual(operator.get("/v1/events")["next"], created["event"])

        operator.post(f"{event}/block", {"seats": seats(1, 2), "reason": "camera"})
        operator.post(f"{event}/unblock", {"seats": seats(1)})
        page = operator.get(f"{event}/blocks")
        self.assertEqual([(b["runs"][0], b["reason"]) for b in page["blocks"]],
                         [({"first": 1, "count": 1}, "camera")])
        self.assertEqual(operator.get(f"{event}/blocks?after={page['next']}")["blocks"], [])

        wanted = {"buyer": "1", "best": {"count": 2, "section": "Stalls", "tier": "full"}}
        operator.post(f"{event}/pause")
        self.assertEqual(self.sale.post(f"{event}/holds", wanted)["code"], "paused")
        operator.post(f"{event}/resume")
        self.assertEqual(self.sale.post(f"{event}/holds", wanted, "k").status, 201)
        self.assertEqual(operator.post(f"{event}/cancel", {"event": created["event"]})["places"], 0)
        for _ in range(2):
            self.assertEqual(operator.post(f"{event}/archive", {"force": True}).status, 200)
        self.assertEqual(operator.get(event).problem, (410, "event_archived", "not_done"))
        retried = self.sale.post(f"{event}/holds", wanted, "k")
        self.assertEqual(retried.problem, (410, "event_archived", "unknown"))

        for group in operator.get("/v1/cluster")["groups"]:
            self.assertEqual(len(group["replicas"]), 3)
        self.assertEqual(operator.get("/healthz")["status"], "ok")
        eventually(lambda: operator.get("/readyz?all=true").status == 200)
        self.assertGreater(operator.metrics()["tessera_gateway_bodies_total"], 0)

    def correct(self) -> None:
        event, operator = self.create(), self.operator
        hold = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1)})["hold"]
        order = self.sale.post(f"{event}/holds/{hold}/purchase", {"payload": "Ada"})["order"]
        operator.post(f"{event}/orders/{order}/erase-payload")
        erased = self.sale.get(f"{event}/orders/{order}")
        self.assertEqual((erased["erased"], "payload" in erased.body), (True, False))

        self.assertEqual(operator.post(f"{event}/amend", {"closes_at": "none"})["revision"], 0)
        self.assertEqual(operator.post(f"{event}/rename", {"name": "other"})["name"], "other")
        more = small_manifest()
        more["sections"][0]["name"] = "Circle"
        del more["pools"]
        self.assertEqual(self.add_new(f"{event}/seats", {"manifest": more})["added_seats"], 20)
        sheet = "section,row,seat,tier\nCircle,Z,1,full\n"
        self.assertEqual(self.add_new(f"{event}/imports", sheet)["added_seats"], 1)

        aside = {"areas": [{"section": "Circle"}], "standing": [{"pool": "Floor", "count": 9}]}
        self.assertEqual(operator.post(f"{event}/channels/fans", aside)["places"], 30)
        self.assertEqual(self.sale.get(event)["channels"],
                         [{"name": "fans", "sale": "open", "free": 30}])
        operator.post(f"{event}/channels/fans/open", {})
        row = {"areas": [{"section": "Stalls", "row": "A"}], "pools": ["Floor"]}
        blocked = operator.post(f"{event}/block", row | {"reason": "leak"})
        self.assertEqual((blocked["places"], blocked["taken"]), (1010, 1))
        self.assertEqual(operator.get(f"{event}/blocks")["pools"][0]["reason"], "leak")
        operator.post(f"{event}/unblock", row)
        self.assertEqual(self.sale.get(event)["total"]["blocked"], 0)

    def import_venue(self) -> None:
        sheet = "\ufeffSECTION;Row;Seat;Tier;Note\r\nS;A;1;Top seat;x\r\nS;A;2;Top seat;\r\n"
        path = ("/v1/imports?name=imported&ignore=note&price.Top+seat=900"
                "&opens_at=2999-01-01T00:00:00%2B01:00")
        dry = self.operator.post(f"{path}&dry_run=true", sheet.encode())
        self.assertEqual((dry["seats"], dry["ignored_columns"]), (2, ["Note"]))
        self.assertEqual(dry["tiers"], [{"name": "Top seat", "price": 900}])
        self.assertEqual(self.sale.get("/v1/events/imported").status, 404)
        broken = self.operator.post(path, (sheet + "S;A;1;Top seat;\r\n").encode())
        self.assertEqual((broken["code"], broken["errors"][0]["line"]), ("invalid_manifest", 4))
        self.assertEqual(self.operator.post(path, sheet.encode()).status, 201)
        read = self.sale.get("/v1/events/imported")
        self.assertEqual(read["sale"], "not_open")
        self.assertEqual(read["terms"]["opens_at"], "2998-12-31T23:00:00.000Z")

    def test_the_file_has_every_route_and_refusal(self) -> None:
        source = contract.ROOT / "src/tessera"
        table = (source / "frontends/gateway/routes.cpp").read_text()
        routes = re.findall(r'\{"(\w+)", "(/\S+)"', table)
        self.assertEqual({*routes, ("GET", "/healthz"), ("GET", "/readyz")},
                         set(contract.OPERATIONS))
        refusals = re.findall(r"X\(k\w+, (\w+),", (source / "tickets/api/status.h").read_text())
        codes = contract.SPEC["components"]["schemas"]["Problem"]["properties"]["code"]["enum"]
        self.assertEqual(set(refusals) - set(codes), {"ok"})

    def test_a_conflict_names_every_taken_seat(self) -> None:
        holds = f"{self.create()}/holds"
        self.sale.post(holds, {"buyer": "1", "seats": seats(2, 4)})
        refused = self.sale.post(holds, {"buyer": "2", "seats": seats(1, 2, 3, 4)})
        self.assertEqual(refused.problem, (409, "conflict", "not_done"))
        self.assertEqual([seat["seat"] for seat in refused["seats"]], ["2", "4"])
        self.assertIn("position", refused.body)

    def test_expired_and_unknown_differ(self) -> None:
        holds = f"{self.create(small_manifest(hold_ms=200))}/holds"
        hold = f"{holds}/{self.sale.post(holds, {'buyer': '1', 'seats': seats(1)})['hold']}"
        eventually(lambda: self.sale.get(hold).status != 200)
        self.assertEqual(self.sale.post(f"{hold}/purchase").problem, (410, "expired", "not_done"))
        self.assertEqual(self.sale.get(f"{holds}/hold_{'0' * 16}")["code"], "unknown_hold")

    def test_a_slip_never_releases_the_whole_hold(self) -> None:
        holds = f"{self.create()}/holds"
        hold = f"{holds}/{self.sale.post(holds, {'buyer': '1', 'seats': seats(1, 2)})['hold']}"
        for slip in ({"seat": seats(1)}, {"seats": None}, {"seats": []}, '{"seats": [', "null"):
            self.assertEqual(self.sale.post(f"{hold}/release", slip).status, 400, slip)
        self.assertEqual(self.sale.post(f"{hold}/release?seats=1", {}).status, 400)
        self.assertEqual(len(self.sale.get(hold)["seats"]), 2)

    def test_a_retry_through_any_gateway_gets_the_original_answer(self) -> None:
        holds = f"{self.create()}/holds"
        wanted = {"buyer": "1", "best": {"count": 2}, "payload": "cart"}
        with self.gateway() as (other, _), ThreadPoolExecutor(8) as pool:
            tries = [pool.submit(one.post, holds, wanted, "k1") for one in [self.sale, other] * 4]
            answers = [one.result() for one in tries]
            self.assertEqual({(one.status, one.text) for one in answers}, {(201, answers[0].text)})
            self.assertEqual(other.post(holds, wanted, '"k1"').text, answers[0].text)
            for altered in ({"buyer": "2"}, {"payload": "other"}):
                reused = other.post(holds, wanted | altered, "k1")
                self.assertEqual(reused.problem, (422, "id_reused", "not_done"))
        self.assertEqual(self.sale.get(holds.removesuffix("/holds"))["total"]["held"], 2)

    def test_a_refusal_is_replayed_too(self) -> None:
        holds = f"{self.create()}/holds"
        wanted = {"buyer": "1", "seats": seats(1)}
        held = self.sale.post(holds, wanted)
        refused = self.sale.post(holds, wanted, "k")
        self.sale.post(f"{holds}/{held['hold']}/release", {})
        self.assertEqual(self.sale.post(holds, wanted, "k").text, refused.text)
        self.assertEqual(self.sale.post(holds, wanted, "k2").status, 201)

    def test_creation_takes_a_key(self) -> None:
        body = {"name": "keyed", "manifest": small_manifest()}
        first = self.operator.post("/v1/events", body, "create")
        self.assertEqual(self.operator.post("/v1/events", body, "create").text, first.text)
        reused = self.operator.post("/v1/events", body | {"expected_demand": 5}, "create")
        self.assertEqual(reused.problem, (422, "id_reused", "not_done"))
        second = self.operator.post("/v1/events", body | {"name": "keyed too"}, "create")
        self.assertNotEqual(second["event"], first["event"])

    def test_a_stream_resumes_without_a_gap(self) -> None:
        event = self.create()
        stream = f"{event}/changes/stream"

        def hold(seat: int) -> None:
            self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(seat)})

        hold(1)
        with self.sale.stream(stream) as messages:
            hold(2)
            seen = next(messages)
        self.assertEqual((seen["id"], seen["data"]["seats"][0]["seat"]), ("2", "2"))
        hold(3)
        with self.gateway() as (other, _), other.stream(f"{stream}?after=0", "2") as messages:
            hold(4)
            self.assertEqual([message["id"] for message in islice(messages, 2)], ["3", "4"])
            self.operator.post(f"{event}/archive", {"force": True})
            self.assertEqual([last["data"]["code"] for last in messages], ["event_archived"])

    def test_a_stream_reports_expiry_and_refuses_a_bad_cursor(self) -> None:
        event = self.create(small_manifest(hold_ms=200))
        self.assertEqual(self.sale.get(f"{event}/changes/stream?after=99").status, 400)
        with self.sale.stream(f"{event}/changes/stream") as messages:
            self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1)})
            self.assertEqual([m["data"]["kind"] for m in islice(messages, 2)], ["held", "expired"])

    def test_the_largest_venue(self) -> None:
        lines = (f"S{n // 2500},{n // 50 % 50},{n % 50}\n" for n in range(250_000))
        sheet = "section,row,seat\n" + "".join(lines)
        self.operator.post("/v1/imports?name=big&default_price=1", sheet)
        last = seats(49, row="49", section="S99")
        self.sale.post("/v1/events/big/holds", {"buyer": "1", "seats": last})
        self.assertEqual(self.sale.get("/v1/events/big/seat-map")["states"], "f" * 249_999 + "h")

    def test_readers_who_share_seat_maps_each_see_their_own_hold(self) -> None:
        names = [f"crowded-{number}" for number in range(2)]
        for name in names:
            tessera("event", "create", name, "--grid", "1x1001x249",
                    "-c", self.folder / "cluster.toml")

        def hold_and_look(number: int) -> None:
            event, row = f"/v1/events/{names[number % 2]}", number // 2
            wanted = {"buyer": "1", "seats": seats(1, row=str(row + 1), section="S1")}
            held = caller.post(f"{event}/holds", wanted)
            seen = caller.get(f"{event}/seat-map")
            self.assertEqual(seen["event"], held["event"])
            self.assertEqual(len(seen["states"]), 1001 * 249)
            self.assertEqual(seen["states"][row * 249:][:2], "hf")
            positions.add(seen["position"])

        positions: set[str] = set()
        with self.gateway(threads=1) as (caller, _), ThreadPoolExecutor(32) as pool:
            list(pool.map(hold_and_look, range(400)))
            self.assertEqual(caller.get(f"/v1/events/{names[0]}/seat-map?x=1").status, 400)
        self.assertLess(len(positions), 400, "no read was shared")

    def test_streams_that_start_now_share_their_reads(self) -> None:
        tessera("event", "create", "watched", "--grid", "1x1001x249",
                "-c", self.folder / "cluster.toml")
        event, viewers = "/v1/events/watched", 400

        def applied() -> int:
            return sum(max(replica.get("requests", 0) for replica in group["replicas"])
                       for group in self.operator.get("/v1/cluster")["groups"])

        with self.gateway(threads=1) as (caller, gateway), ExitStack() as stack:
            self.assertEqual(caller.get(f"{event}/seat-map").status, 200)
            peers = [stack.enter_context(connect(caller)) for _ in range(viewers)]
            before = applied()
            gateway.send_signal(signal.SIGSTOP)  # So that they arrive together.
            for peer in peers:
                peer.sendall(f"GET {event}/changes/stream HTTP/1.1\r\nHost: t\r\n"
                             f"Authorization: Bearer {caller.token}\r\n\r\n".encode())
            gateway.send_signal(signal.SIGCONT)
            for peer in peers:
                self.assertIn(b" 200 ", peer.recv(64))
            stack.close()
            self.assertLess(applied() - before, viewers, "no read was shared")


class Growth(ClusterTest):
    def test_a_group_is_added_under_a_running_gateway(self) -> None:
        body = {"name": "before", "manifest": small_manifest()}
        first = self.operator.post("/v1/events", body, "k")
        old_file = shutil.copy(self.folder / "cluster.toml", self.folder / "old.toml")
        tessera("add-group", "-c", self.folder / "cluster.toml")
        cluster_up(self.folder)
        self.assertEqual(self.operator.post("/v1/events", body, "k").text, first.text)
        hold = (f"{self.create(group=1)}/holds", {"buyer": "1", "seats": seats(1)}, "k")
        held = self.sale.post(*hold)
        self.assertEqual(held.status, 201)
        with self.gateway(config=old_file) as (behind, _):
            self.assertEqual(behind.post(*hold).text, held.text)
            made_up = f"/v1/events/evt_{(1 << 16) + 9}/holds"
            self.assertEqual(behind.post(made_up, *hold[1:]).problem,
                             (404, "unknown_event", "unknown"))
        self.assertEqual(len(self.operator.get("/v1/cluster")["groups"]), 2)


if __name__ == "__main__":
    unittest.main()
