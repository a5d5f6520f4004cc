"""Every operation, the feeds and the examples, on a real cluster."""

import os
import re
import signal
import subprocess
import sys
import unittest
from typing import Any

import contract
from harness import ClusterTest, eventually, seats, send_signal, small_manifest
from installed import Program, command_of, for_each_kind, run, shop, start

VENUE = "Section,Row,First seat,Last seat,Tier\nStalls,A,1,10,Süd\n"


def floor(count: int) -> dict[str, Any]:
    return {"pool": "Floor", "count": count}


class Api(ClusterTest):
    shape = ["--groups", "1", "--replicas", "1", "--set", "warm_bytes=0"]

    def client(self, kind: str) -> Program:
        return self.enterContext(start(kind, gateways=self.sale.url, token=self.operator.token))

    @for_each_kind
    def test_a_sale(self, kind: str) -> None:
        client, name = self.client(kind), f'Così "{kind}" 1/2 + 50%?'
        event = client.createEvent(name=name, manifest=small_manifest())["event"]
        self.assertIn(name, [one["name"] for one in client.listEvents(limit=1000)["events"]])
        hold = client.createHold(name, buyer="7", seats=seats(1, 2, 3))["hold"]
        clash = client.attempt("createHold", event, buyer=8, seats=seats(3, 4))
        self.assertEqual((clash["outcome"], clash["code"], clash["seats"][0]["seat"]),
                         ("not_done", "conflict", "3"))
        until = client.extendHold(event, hold, for_ms=1_000_000)["expires_at"]
        client.releaseHold(event, hold, seats=seats(3))
        self.assertEqual(client.getHold(event, hold)["expires_at"], until)

        bought = client.purchaseHold(event, hold, reference="..", payload="é😀\n", key='é "k"')
        again = self.client(kind).purchaseHold(event, hold, reference="..", payload="é😀\n",
                                               key='é "k"')
        self.assertEqual(again, bought)
        order = bought["order"]
        for found in (client.getOrder(event, order), client.findOrder(event, ".."),
                      client.findOrderByQuery(event, reference=".."),
                      client.exportOrders(event, payloads=True)["orders"][0]):
            self.assertEqual((found["order"], found["payload"]), (order, "é😀\n"))
        self.assertEqual(client.getBuyer(event, 7)["orders"], [order])
        self.assertEqual(client.attempt("refundOrder", event, order, seats=None)["code"], "invalid")
        self.assertEqual(client.refundOrder(event, order, seats=seats(1))["amount"], 5000)
        self.assertEqual(client.getSeatMap(event)["states"][:3], "fsf")
        self.assertEqual(client.listChanges(event, after=3, limit=1)["changes"][0]["kind"], "sold")
        client.erasePayload(event, order)
        self.assertTrue(client.getOrder(event, order)["erased"])
        client.pauseSale(event)
        client.archiveEvent(event, seen=client.exportOrders(event, payloads=True)["seen"])
        self.assertEqual(client.attempt("getAvailability", event)["code"], "event_archived")

    @for_each_kind
    def test_the_feed_of_orders(self, kind: str) -> None:
        client = self.client(kind)
        event = client.createEvent(name=f"fed {kind}", manifest=small_manifest())["event"]
        client.purchaseHold(event, client.createHold(event, buyer=7, seats=seats(1))["hold"])
        client.addConsumer("books")
        [consumer] = client.listConsumers()["consumers"]
        self.assertEqual((consumer["name"], consumer["unread_records"] > 0), ("books", True))
        self.assertEqual(client.attempt("archiveEvent", event, force=True)["code"], "feed_unread")
        buyers = []
        while (page := client.readFeed("books"))["records"] or page["unread_groups"]:
            buyers += [one["order"]["buyer"] for one in page["records"] if one["event"] == event]
            client.acknowledgeFeed("books", receipt=page["receipt"])
        self.assertEqual(buyers, ["7"])
        client.archiveEvent(event, force=True)
        client.dropConsumer("books")

    @for_each_kind
    def test_an_operators_day(self, kind: str) -> None:
        client = self.client(kind)
        venue = {"name": kind, "csv": VENUE, "prices": {"Süd": 900}}
        self.assertEqual(client.importEventDryRun(**venue)["seats"], 10)
        dry = client.createEventDryRun(name=kind, manifest=small_manifest())
        self.assertEqual(dry["seats"], 20)
        bad = client.attempt("importEvent", name=kind, csv="no,seats\n")
        self.assertEqual((bad["outcome"], bad["code"]), ("not_done", "invalid_manifest"))
        event = client.importEvent(**venue, key=f"é {kind}")["event"]
        more = VENUE.replace(",A,", ",B,")
        dry = client.importSeatsDryRun(event, csv=more, only_new=True)
        added = client.importSeats(event, csv=more, confirm=dry["confirmation"])
        self.assertEqual(added["added_seats"], 10)
        manifest = client.getManifest(event)["manifest"]
        manifest["pools"] = [{"name": "Floor", "tier": "Süd", "capacity": 5}]
        for add in client.addSeatsDryRun, client.addSeats:
            self.assertEqual(add(event, manifest=manifest)["added_standing"], 5)
        client.amendEvent(event, max_per_buyer=4)
        client.renameEvent(event, name=f"{kind} again")
        client.blockSeats(event, seats=seats(1, 2), reason="camera")
        client.unblockSeats(event, seats=seats(2))
        self.assertEqual(client.listBlocks(event)["blocks"][0]["reason"], "camera")
        client.setAside(event, "press", seats=seats(3, 4))
        client.openChannel(event, "press", seats=seats(4))
        client.pauseSale(event)
        client.resumeSale(event)
        now = client.getAvailability(f"{kind} again")
        self.assertEqual((now["sale"], now["terms"]["max_per_buyer"], now["total"]["blocked"]),
                         ("open", 4, 2))
        self.assertEqual(client.cancelEvent(event, event=event)["places"], 0)
        self.assertEqual(client.attempt("resumeSale", event)["code"], "cancelled")
        self.assertEqual(len(client.getCluster()["groups"]), 1)
        self.assertIn("# TYPE", client.getMetrics()["text"])
        self.assertEqual(client.getHealth(), {"status": "ok"})
        self.assertEqual(client.getReadiness()["unreachable"], [])

    @for_each_kind
    def test_a_sale_in_line(self, kind: str) -> None:
        client, name = self.client(kind), f"line for {kind}"
        event = client.createEvent(name=name, manifest=small_manifest())["event"]
        client.followOffers(name)
        self.assertEqual(client.attempt("next")["code"], "no_waiting_list")
        client.setWaitingList(event, max_offers=1)
        client.joinWaitingList(event, buyer=2**63 + 1, best={"count": 2})
        client.joinWaitingList(event, buyer=8, standing=floor(3))
        client.followOffers(name)
        first = client.next()
        self.assertEqual((first["buyer"], first["total"]), (str(2**63 + 1), 10_000))
        self.assertEqual(client.getEntry(event, 8)["place_in_line"], 1)
        client.freezeHolds(event)
        self.assertTrue(client.getFreeze(event)["frozen"])
        order = client.purchaseHold(event, first["hold"])["order"]
        client.thawHolds(event)
        self.assertEqual(client.getSeat(event, **seats(1)[0])["order"], order)
        second = client.next()
        client.followOffers(event, after=first["cursor"])
        self.assertEqual((client.next()["hold"], second["buyer"]), (second["hold"], "8"))
        self.assertEqual(client.leaveWaitingList(event, 8)["state"], "released")
        self.assertEqual([entry["state"] for entry in client.exportEntries(event)["entries"]],
                         ["purchased", "released"])

    def test_the_example_shop_charges_only_for_what_it_has_bought(self) -> None:
        """Its offers are one that has expired, one with a bad card, and three that are bought."""
        event = self.create(small_manifest(hold_ms=1))
        self.operator.post(f"{event}/set-waiting-list", {"max_offers": 2})
        self.sale.post(f"{event}/waiting-list", {"buyer": "5", "best": {"count": 2}})
        eventually(lambda: self.sale.get(f"{event}/waiting-list/5")["state"] == "expired")
        self.operator.post(f"{event}/amend", {"hold_ms": 600_000})
        settings = {"TESSERA_URL": self.sale.url, "TESSERA_SALE_TOKEN": self.sale.token or ""}
        charges = []
        # The second run finds every offer ended, and must come to the same payments.
        for fans in "10\n11\nnobody\n12\n13\n", "":
            with subprocess.Popen([*command_of("threads", "shop"), event.split("/")[-1]], text=True,
                                  env=os.environ | settings, stdin=subprocess.PIPE,
                                  stdout=subprocess.PIPE) as running:
                assert running.stdin and running.stdout
                try:
                    print(fans, end="", file=running.stdin, flush=True)
                    said = ""
                    while len(re.findall("bought|got nothing|needs a person", said)) < 5:
                        said += next(running.stdout)
                finally:
                    running.kill()
            self.assertIn("buyer 5 got nothing: expired", said)
            self.assertIn("buyer 10 got nothing: released", said)
            charges.append(sorted(re.findall(r"charged 10000 for (\w+)", said)))
        offers = self.sale.get(f"{event}/offers")["offers"]
        bought = sorted(offer["hold"] for offer in offers if offer["state"] == "purchased")
        self.assertEqual((charges, self.sale.get(event)["total"]["sold"]), ([bought] * 2, 6))

    def test_the_example_checkout_charges_nothing_if_the_hold_ends_during_the_payment(self) -> None:
        event = self.create().split("/")[-1]
        hold = self.client("threads").createHold(event, buyer=1, seats=seats(1))["hold"]
        program = """if True:
            import sys, shop, tessera
            url, token, event, hold = sys.argv[1:]
            tickets = tessera.Client(url, token)
            class Slow(shop.Payments):
                def authorize(self, hold, buyer, amount):
                    return bool(tickets.release_hold(event, hold, all=True))
            offer = {"hold": hold, "state": "offered", "buyer": "1", "total": 5000}
            shop.check_out(tickets, Slow(), event, offer)"""
        said = run(shop(), "venv/bin/python", "-c", program, self.sale.url, self.sale.token, event,
                   hold)
        self.assertEqual(said, f"charged nothing for {hold}\n")

    def test_the_example_checkout_outlasts_an_outage_of_the_payments(self) -> None:
        event = self.create().split("/")[-1]
        hold = self.client("threads").createHold(event, buyer=1, seats=seats(1))["hold"]
        program = """if True:
            import sys, shop, tessera
            url, token, event, hold = sys.argv[1:]
            class Down(shop.Payments):
                def authorize(self, hold, buyer, amount):
                    self.authorize = super().authorize
                    raise ConnectionError
            offer = {"hold": hold, "state": "offered", "buyer": "1", "total": 5000}
            shop.check_out(tessera.Client(url, token), Down(), event, offer)"""
        said = run(shop(), "venv/bin/python", "-c", program, self.sale.url, self.sale.token, event,
                   hold)
        self.assertEqual(said, f"charged 5000 for {hold}\n")

    @for_each_kind
    def test_a_tour(self, kind: str) -> None:
        client, tour = self.client(kind), f"{kind} on tour"
        client.createSeries(name=tour, terms={"max_per_buyer": 4})
        dates = [client.createEvent(name=kind + town, series=tour, manifest=small_manifest())
                 for town in (" in Oslo", " in Rome")]
        wish = {"buyer": 7, "parts": [{"event": date["name"]} for date in dates],
                "same_seats": {"count": 2}}
        package = client.holdPackage(tour, **wish)
        self.assertEqual(package["parts"][0]["seats"], package["parts"][1]["seats"])
        self.assertEqual(client.attempt("holdPackage", tour, **wish)["code"], "over_series_limit")
        bought = client.purchaseHold(tour, package["hold"])
        self.assertEqual([(part["event"], part["total"]) for part in bought["parts"]],
                         [(date["event"], 10_000) for date in dates])

    @for_each_kind
    def test_every_operation_reaches_its_path(self, kind: str) -> None:
        client = self.client(kind)
        for (_, path), operation in contract.OPERATIONS.items():
            if path.endswith(("/batch", "/stream")):
                continue
            parameters = map(contract.follow, operation.get("parameters", []))
            needed = [one["name"] for one in parameters
                      if one.get("required") and one["in"] == "query"]
            body = contract.follow(operation.get("requestBody", {}))
            for form in body.get("content", {}).values():
                schema = contract.follow(form["schema"])
                needed += ["csv"] if schema.get("type") == "string" else schema.get("required", [])
            if path.endswith(("/refund", "/release", "/open")):
                needed.append("seats")
            got = client.attempt(operation["operationId"], *re.findall(r"\{\w+\}", path),
                                 **dict.fromkeys(needed, ""))
            self.assertNotIn(got.get("code"), ("no_such_path", "wrong_method", "no_answer"), path)

    @for_each_kind
    def test_no_slip_takes_everything(self, kind: str) -> None:
        client, event = self.client(kind), self.create().split("/")[-1]
        client.purchaseHold(event, client.createHold(event, buyer=1, seats=seats(1, 2))["hold"])
        hold = client.createHold(event, buyer=1, seats=seats(3))["hold"]
        client.blockSeats(event, seats=seats(4))
        client.setAside(event, "press", seats=seats(5))
        before = client.getSeatMap(event)["cursor"]
        for operation, *places in [("refundOrder", "ord_1"), ("releaseHold", hold),
                                   ("openChannel", "press"), ("unblockSeats",), ("blockSeats",)]:
            for fields in dict[str, Any](), {"seats": seats()}:
                got = client.attempt(operation, event, *places, **fields)
                self.assertEqual(got["outcome"], "not_done", (operation, fields))
        client.attempt("changeOrder", event, "ord_1", give_up={})
        self.assertEqual(client.attempt("archiveEvent", event)["outcome"], "not_done")
        self.assertEqual(client.attempt("cancelEvent", event, event="")["outcome"], "not_done")
        self.assertEqual(client.getSeatMap(event)["cursor"], before)

    @for_each_kind
    def test_large_numbers_stay_exact(self, kind: str) -> None:
        client, large = self.client(kind), 2**63 + 1
        made = client.importEvent(name=f"{kind}:{large}", csv=VENUE, default_price=10**12,
                                  expected_demand=2**53 + 1)
        self.assertEqual((made["name"], made["expected_demand"]), (f"{kind}:{large}", 2**53 + 1))
        held = client.createHold(made["event"], buyer=large, best={"count": 10})
        self.assertEqual(held["total"], 10**13)
        self.assertEqual(client.getBuyer(made["event"], large)["holds"][0]["buyer"], str(large))
        self.assertEqual(client.getBuyer(made["event"], large - 1)["holds"], [])

    @for_each_kind
    def test_an_oversized_call_fails_alone(self, kind: str) -> None:
        client, event = self.client(kind), self.create().split("/")[-1]
        hold = {"buyer": 1, "standing": floor(1)}
        client.send(*(("createHold", [event], hold | {"payload": "x" * n})
                      for n in (1, 20_000, 131_000, 200_000, 20_000_000, 16_384)))
        self.assertEqual([(got["outcome"], got.get("status")) for got in client.receive()],
                         [("done", None), *[("not_done", 400)] * 2, *[("not_done", 413)] * 2,
                          ("done", None)])

    @for_each_kind
    def test_a_followed_map_equals_a_fresh_one(self, kind: str) -> None:
        client, event = self.client(kind), self.create().split("/")[-1]
        client.followSeatMap(event)
        live = client.next()

        def do(operation: str, *places: Any, **fields: Any) -> Any:
            nonlocal live
            answer = getattr(client, operation)(event, *places, **fields)
            fresh = client.getSeatMap(event) | client.getManifest(event)
            while live["cursor"] != fresh["cursor"]:
                live = client.next()
            self.assertEqual(live, {name: fresh[name] for name in live}, operation)
            return answer

        def sell(**where: str) -> Any:
            hold = do("createHold", buyer=1, best={"count": 3}, standing=floor(5), **where)["hold"]
            do("releaseHold", hold, standing=floor(1))
            order = do("purchaseHold", hold)["order"]
            do("refundOrder", order, standing=floor(2))
            return order

        first = sell()
        better = do("createHold", buyer=1, seats=seats(10), standing=floor(1))["hold"]
        changed = do("changeOrder", first, hold=better, give_up={"standing": floor(3)},
                     pass_on={"standing": floor(1)}, to=2**63)
        self.assertEqual(changed["difference"], 5000)
        do("setAside", "club", areas=[{"section": "Stalls", "row": "B"}], standing=[floor(10)])
        second = sell(channel="club")
        do("blockSeats", areas=[{"section": "Stalls"}], pools=["Floor"])
        do("refundOrder", first, all=True)
        do("unblockSeats", areas=[{"section": "Stalls"}], pools=["Floor"])
        do("amendEvent", prices=[{"tier": "full", "price": 1}])
        do("refundOrder", second, all=True)
        do("openChannel", "club", all=True)
        client.send(("next", [], {}), ("close", [], {}))
        self.assertEqual(client.receive(), [{"outcome": "done"}] * 2)

    @for_each_kind
    def test_a_feed_says_why_it_ends(self, kind: str) -> None:
        client, event = self.client(kind), self.create().split("/")[-1]
        client.pauseSale(event)
        client.followChanges(event, after=0)
        self.assertEqual(client.next()["kind"], "paused")
        client.archiveEvent(event)
        self.assertEqual(client.attempt("next")["code"], "event_archived")
        client.followChanges("no such event")
        self.assertEqual(client.attempt("next")["code"], "unknown_event")

    @for_each_kind
    def test_a_public_map_is_unpacked(self, kind: str) -> None:
        event = self.create().split("/")[-1]
        (self.folder / "public").write_text(event)
        with self.gateway("--public-events", self.folder / "public") as (gateway, _):
            with start(kind, gateways=gateway.url, token=gateway.token) as client:
                self.assertEqual(client.getPublicSeatMap(event)["states"], "f" * 20)

    @for_each_kind
    def test_tls(self, kind: str) -> None:
        flags, _ = self.make_certificate()
        with self.gateway(*flags) as (gateway, process):
            plan: Any = {"gateways": gateway.url, "token": self.operator.token}
            event = self.create().split("/")[-1]
            with start(kind, **plan, timeout=0.5) as stranger:
                self.assertEqual(stranger.attempt("pauseSale", event)["outcome"], "not_done")
            with start(kind, **plan, ca=flags[1].read_text()) as client:
                # A call that ends during the handshake is not done, and must not be sent after it.
                send_signal(process.pid, signal.SIGSTOP)
                late = client.attempt("pauseSale", event, timeout=0.2)
                send_signal(process.pid, signal.SIGCONT)
                self.assertEqual(late["outcome"], "not_done")
                for _ in range(20):
                    self.assertEqual(client.getAvailability(event)["sale"], "open")

    def test_python_callers_that_leave(self) -> None:
        with start("threads", "interrupts", gateways=self.sale.url, token=self.operator.token,
                   event=self.create().split("/")[-1]) as program:
            self.assertEqual(program.process.wait(60), 0)

    def test_the_installed_packages_have_types_and_named_exports(self) -> None:
        run(shop(), sys.executable, "-m", "mypy", "--strict", "--python-executable",
            "venv/bin/python", "typed.py", "sell.py", "shop.py")
        run(shop(), "node", "--input-type=module", "-e",
            "import {Client, NotDone, Unknown, newKey} from 'tessera-client'; newKey()")

    def test_undefined_seats_do_not_make_a_refund_whole(self) -> None:
        client, event = self.client("node"), self.create().split("/")[-1]
        client.purchaseHold(event, client.createHold(event, buyer=1, seats=seats(1, 2))["hold"])
        program = """
            const [gateways, token, event] = process.argv.slice(1);
            new (require('tessera-client').Client)({gateways, token})
                .refundOrder(event, 'ord_1', {seats: undefined})
                .catch(error => console.log(error.code));"""
        said = run(shop(), "node", "-e", program, self.sale.url, self.sale.token, event)
        self.assertEqual((said, client.getSeatMap(event)["states"][:2]), ("invalid\n", "ss"))

    def test_the_examples(self) -> None:
        settings = {"TESSERA_URL": self.sale.url, "TESSERA_SALE_TOKEN": self.sale.token or ""}
        for kind in "node", "threads":
            event = self.create(name=f"example for {kind}")
            sold, refused = (subprocess.run([*command_of(kind, "sell"), name], text=True,
                                            env=os.environ | settings, capture_output=True)
                             for name in (f"example for {kind}", "no such event"))
            self.assertRegex(sold.stdout + sold.stderr,
                             r"^(held Stalls, row A, seat \d+\n){2}bought ord_1 for 10000\n$")
            self.assertEqual(self.sale.get(event)["total"]["sold"], 2)
            self.assertEqual((refused.returncode, refused.stderr[:8]), (1, "not done"))


if __name__ == "__main__":
    unittest.main()
