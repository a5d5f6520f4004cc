"""A tour, sold through the gateway and the command line."""

import csv
import json
import signal
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Answer, Caller, ClusterTest, eventually, seats, small_manifest, tessera

EVENTS = "/v1/events"


class Tour(ClusterTest):
    shape = ["--groups", "2", "--replicas", "1"]

    def tour(self, dates: int, **terms: Any) -> list[str]:
        """The names of a new series and of its dates."""
        name = str(uuid.uuid4())
        created = self.operator.post("/v1/series", {"name": name, "terms": terms})
        self.assertTrue(created["is_series"])
        return [name, *(self.add_date(name) for _ in range(dates))]

    def add_date(self, series: str, manifest: Any = None) -> str:
        body = {"name": str(uuid.uuid4()), "manifest": manifest or small_manifest()}
        return str(self.operator.post(EVENTS, body | {"series": series})["name"])

    def cli(self, *arguments: Any, check: bool = True) -> str:
        return tessera(*arguments, "-c", self.folder / "cluster.toml", check=check).stdout

    def count(self, event: str, state: str) -> int:
        return int(self.sale.get(f"{EVENTS}/{event}")["total"][state])

    def test_a_package_is_held_bought_and_refunded_whole_wherever_its_series_is(self) -> None:
        tour, oslo, rome = self.tour(2, max_per_buyer=5)
        self.sale.post(f"{EVENTS}/{oslo}/holds", {"buyer": "9", "seats": seats(2)})
        self.sale.post(f"{EVENTS}/{rome}/holds", {"buyer": "9", "seats": seats(4)})
        body = {"buyer": "1", "parts": [{"event": oslo}, {"event": rome}],
                "same_seats": {"count": 2}}
        held = self.sale.post(f"{EVENTS}/{tour}/packages", body, "both")
        self.assertEqual([[seat["seat"] for seat in part["seats"]] for part in held["parts"]],
                         [["5", "6"]] * 2)
        self.cli("event", "move", rome, "--to", 1 - int(held.headers["Tessera-Group"]), "--pin")
        late = self.add_date(tour)
        with self.gateway() as (fresh, _):
            self.assertEqual(fresh.get(f"{EVENTS}/{tour}/holds/{held['hold']}")["parts"],
                             [part | {"name": name}
                              for part, name in zip(held["parts"], (oslo, rome))])
            self.assertEqual(fresh.post(f"{EVENTS}/{tour}/packages", body, "both").text, held.text)
            more = fresh.post(f"{EVENTS}/{late}/holds", {"buyer": "1", "best": {"count": 2}})
            self.assertEqual(more.problem, (409, "over_series_limit", "not_done"))
        bought = self.sale.post(f"{EVENTS}/{tour}/holds/{held['hold']}/purchase",
                                {"reference": "cart-1", "payload": "Ada"})
        part = self.sale.get(f"{EVENTS}/{rome}/orders/{bought['parts'][1]['order']}")
        self.assertEqual((part["package"], part["total"]), (bought["order"], 10000))
        rows = list(csv.DictReader(self.cli("event", "export", tour).splitlines()))
        self.assertEqual([(row["date"], row["total_minor"]) for row in rows],
                         [(each["event"], "10000") for each in held["parts"]])
        rows = list(csv.DictReader(self.cli("event", "export", oslo).splitlines()))
        self.assertEqual([row["package"] for row in rows], [bought["order"]] * 2)
        refund = self.sale.post(f"{EVENTS}/{tour}/orders/{bought['order']}/refund", {})
        self.assertEqual((refund["places"], refund["amount"]), (4, 20000))
        order = self.sale.get(f"{EVENTS}/{tour}/references/cart-1")
        self.assertEqual((order["payload"], order["refunded"]["total"]), ("Ada", 20000))

    def test_reads_name_the_dates_even_after_a_rename_and_need_no_catalogue(self) -> None:
        tour = self.operator.post("/v1/series", {"name": "autumn", "group": 1})["event"]
        oslo, rome = self.add_date(tour), self.add_date(tour)
        package = {"buyer": "1", "parts": [{"event": oslo}, {"event": rome}],
                   "same_seats": {"count": 1}}
        hold = self.sale.post(f"{EVENTS}/{tour}/packages", package)["hold"]
        purchase = f"{EVENTS}/{tour}/holds/{hold}/purchase", {"reference": "cart"}, "once"
        bought = self.sale.post(*purchase)

        def names(caller: Caller) -> list[str | None]:
            order = caller.get(f"{EVENTS}/{tour}/orders/{bought['order']}")
            return [part.get("name") for part in order["parts"]]

        self.assertEqual(names(self.sale), [oslo, rome])
        self.assertIn(rome, self.cli("order", tour, bought["order"]))
        part = self.sale.get(f"{EVENTS}/{rome}/orders/ord_1")
        self.assertEqual((part["series"], part["package_reference"]), (tour, "cart"))
        self.buy(rome, 2, 8, 9)
        stock = self.sale.get(f"{EVENTS}/{tour}")
        self.assertEqual([(date["name"], date["sold"]) for date in stock["dates"]],
                         [(oslo, 1), (rome, 3)])
        self.assertEqual(stock["total"]["sold"], 4)
        self.assertIn(oslo, self.cli("availability", tour))
        self.operator.post(f"{EVENTS}/{rome}/rename", {"name": "roma"})
        eventually(lambda: names(self.sale) == [oslo, "roma"])
        self.assertEqual(self.sale.post(*purchase).text, bought.text)
        with self.gateway("--call-timeout-ms", 2000) as (fresh, _):
            self.signal_replica(0, 0, signal.SIGSTOP)
            self.addCleanup(self.signal_replica, 0, 0, signal.SIGCONT)
            self.assertEqual(names(fresh), [None, None])

    def test_of_two_buyers_who_want_one_seat_on_every_date_one_wins(self) -> None:
        tour, *dates = self.tour(5)

        def race(order: list[str]) -> Answer:
            parts = [{"event": date, "seats": seats(1)} for date in order]
            return self.sale.post(f"{EVENTS}/{tour}/packages", {"buyer": "1", "parts": parts})

        with ThreadPoolExecutor() as pool:
            won, lost = sorted(pool.map(race, [dates, dates[::-1]]), key=lambda got: got.status)
        self.assertEqual((won.status, lost["code"], lost["seats"][0]["seat"]),
                         (201, "conflict", "1"))
        self.assertEqual(lost["part"], won["parts"][-1]["event"])
        self.assertEqual([self.count(date, "held") for date in dates], [1] * 5)

    def test_a_part_may_name_a_seat_that_was_added_behind_the_gateways_back(self) -> None:
        tour, oslo = self.tour(1)
        body = {"buyer": "1", "parts": [{"event": oslo, "seats": seats(1, row="C")}]}
        with self.gateway() as (stale, _):
            self.assertEqual(stale.post(f"{EVENTS}/{tour}/packages", body)["code"], "unknown_seat")
            self.add_new(f"{EVENTS}/{oslo}/imports", "section,row,seat,tier\nStalls,C,1,full\n")
            self.assertEqual(stale.post(f"{EVENTS}/{tour}/packages", body)["total"], 5000)
        for event, code in (("nowhere", "unknown_event"),
                            (self.create().rpartition("/")[2], "not_in_series")):
            body = {"buyer": "1", "parts": [{"event": event, "seats": seats(1)}]}
            self.assertEqual(self.sale.post(f"{EVENTS}/{tour}/packages", body)["code"], code)

    def buy(self, event: str, buyer: int, *numbers: int) -> str:
        """Returns the order's path."""
        body = {"buyer": str(buyer), "seats": seats(*numbers)}
        hold = self.sale.post(f"{EVENTS}/{event}/holds", body)["hold"]
        order = self.sale.post(f"{EVENTS}/{event}/holds/{hold}/purchase")["order"]
        return f"{EVENTS}/{event}/orders/{order}"

    def test_a_buyer_at_the_limit_changes_date_and_gives_a_ticket_to_a_friend(self) -> None:
        _, oslo, rome = self.tour(2, max_per_buyer=3)
        order = self.buy(oslo, 1, 1, 2, 3)
        for event in (oslo, rome):
            self.cli("event", "amend", event, "--price", "full=0.09")
        wish = {"buyer": "1", "seats": seats(7, 8), "replaces": {"event": oslo, "order": "ord_1"}}
        hold = self.sale.post(f"{EVENTS}/{rome}/holds", wish)["hold"]
        self.assertEqual(self.sale.post(f"{EVENTS}/{rome}/holds/{hold}/purchase")["code"],
                         "over_series_limit")
        body = {"give_up": {"seats": seats(1)}, "hold": hold, "hold_event": rome,
                "pass_on": {"seats": seats(2)}, "to": "2", "reference": "new", "payload": "Ada"}
        changed = self.sale.post(f"{order}/change", body, "change")
        self.assertEqual(changed["difference"], 18 - 5000)
        self.assertEqual(self.sale.post(f"{order}/change", body, "change").text, changed.text)
        self.assertEqual(self.sale.post(f"{order}/change", body)["code"], "not_in_order")
        taken = self.sale.get(f"{EVENTS}/{rome}/references/new")
        self.assertEqual((taken["payload"], taken["replaces"]["order"]), ("Ada", "ord_1"))
        gift = self.sale.get(f"{EVENTS}/{oslo}/orders/{changed['passed']['order']}")
        self.assertEqual((gift["buyer"], gift["total"]), ("2", 5000))
        self.assertGreater(gift["version"], self.sale.get(order)["version"])
        rows = csv.DictReader(self.cli("event", "export", oslo).splitlines())
        self.assertEqual([row["status"] for row in rows], ["refunded", "passed", "sold", "sold"])
        self.assertEqual(self.sale.post(f"{order}/refund", {})["places"], 1)

    def archive(self, event: str) -> None:
        self.cli("event", "archive", event, "--force", "--yes")

    def test_an_exchange_can_be_retried_after_its_other_date_is_archived(self) -> None:
        _, oslo, rome, bern = self.tour(3)
        order = self.buy(oslo, 1, 1)
        hold = self.sale.post(f"{EVENTS}/{rome}/holds", {"buyer": "1", "seats": seats(7)})["hold"]
        change = {"give_up": {"seats": seats(1)}, "hold": hold, "hold_event": rome}
        wish = {"buyer": "1", "seats": seats(3), "replaces": {"event": rome, "order": "ord_1"}}
        writes = (f"{order}/change", change), (f"{EVENTS}/{bern}/holds", wish)
        first = [self.sale.post(path, body, "once") for path, body in writes]
        self.assertEqual([answer.status // 100 for answer in first], [2, 2])
        self.archive(rome)
        with self.gateway() as (fresh, _):
            self.assertEqual([fresh.post(path, body, "once").text for path, body in writes],
                             [answer.text for answer in first])
        again = self.cli("change", oslo, "ord_1", "--hold", hold, "--hold-event", rome, "--json",
                         "--key", "once", "--give-up", "Stalls", "A", 1)
        self.assertEqual(json.loads(again)["position"], first[0]["position"])

    def test_a_retry_is_not_called_not_done_when_a_dates_name_has_been_reused(self) -> None:
        tour, oslo, rome = self.tour(2)
        order = self.buy(oslo, 1, 1)
        hold = self.sale.post(f"{EVENTS}/{rome}/holds", {"buyer": "1", "seats": seats(7)})["hold"]
        change = {"give_up": {"seats": seats(1)}, "hold": hold, "hold_event": rome}
        self.assertEqual(self.sale.post(f"{order}/change", change, "once")["repaid"], 5000)
        self.archive(rome)
        self.operator.post(EVENTS, {"name": rome, "manifest": small_manifest(), "series": tour})
        with self.gateway() as (fresh, _):
            self.assertEqual(fresh.post(f"{order}/change", change, "once").problem,
                             (409, "name_reused", "unknown"))

    def test_a_package_can_be_retried_after_one_of_its_dates_is_archived(self) -> None:
        tour, oslo, rome = self.tour(2)
        body = {"buyer": "1", "parts": [{"event": oslo}, {"event": rome}],
                "same_seats": {"count": 1}}
        held = self.sale.post(f"{EVENTS}/{tour}/packages", body, "once")
        self.archive(rome)
        with self.gateway() as (fresh, _):
            self.assertEqual(fresh.post(f"{EVENTS}/{tour}/packages", body, "once").text, held.text)
            self.assertEqual(fresh.post(f"{EVENTS}/{tour}/packages", body, "new").problem,
                             (409, "not_in_series", "not_done"))
            self.assertEqual(fresh.get(f"{EVENTS}/{rome}").status, 410)
        self.assertIn(held["hold"], self.cli("hold", tour, "--buyer", 1, "--date", oslo, "--date",
                                             rome, "--best", 1, "--same-seats", "--key", "once"))

    def test_so_can_a_refused_package_of_a_series_that_has_granted_none(self) -> None:
        tour, oslo = self.tour(1)
        self.sale.post(f"{EVENTS}/{oslo}/holds", {"buyer": "2", "seats": seats(1)})
        body = {"buyer": "1", "parts": [{"event": oslo, "seats": seats(1)}]}
        refused = self.sale.post(f"{EVENTS}/{tour}/packages", body, "once")
        self.assertEqual(refused.problem, (409, "conflict", "not_done"))
        self.archive(oslo)
        with self.gateway() as (fresh, _):
            self.assertEqual(fresh.post(f"{EVENTS}/{tour}/packages", body, "once").text,
                             refused.text)

    def test_a_cancelled_date_refunds_its_orders_once_and_sells_no_more(self) -> None:
        tour, oslo, rome = self.tour(2)
        order, other = self.buy(oslo, 1, 1, 2), self.buy(rome, 1, 1)
        wish = {"buyer": "2", "seats": seats(7)}
        hold = self.sale.post(f"{EVENTS}/{oslo}/holds", wish)["hold"]
        self.assertEqual(self.sale.post(f"{EVENTS}/{oslo}/cancel", {}).status, 403)
        self.assertIn("date by date", self.operator.post(f"{EVENTS}/{tour}/cancel", {})["detail"])
        cancel = f"{EVENTS}/{oslo}/cancel", {"event": self.sale.get(order)["event"]}, "once"
        first = self.operator.post(*cancel)
        self.assertEqual((first["places"], first["amount"]), (2, 10000))
        self.assertEqual(self.operator.post(*cancel).text, first.text)
        self.assertEqual([self.sale.get(at)["refunded"]["total"] for at in (order, other)],
                         [10000, 0])
        self.assertEqual(self.sale.post(f"{EVENTS}/{oslo}/holds/{hold}/purchase").status, 410)
        self.assertEqual(self.sale.post(f"{EVENTS}/{oslo}/holds", wish)["code"], "cancelled")
        self.assertEqual(self.sale.get(f"{EVENTS}/{oslo}")["sale"], "cancelled")
        self.assertIn("places: 1", self.cli("event", "cancel", rome, "--yes"))

    def test_a_refusal_names_the_date_that_cannot_be_found(self) -> None:
        tour, oslo, rome = self.tour(2)
        rome_id = self.sale.get(f"{EVENTS}/{rome}")["event"]
        gala = self.create().rpartition("/")[2]
        for event in rome, gala:
            self.archive(event)
        with self.gateway() as (fresh, _):
            for date, code in ((rome_id, "not_in_series"), (gala, "event_archived"),
                               ("nowhere", "unknown_event")):
                parts = [{"event": event, "seats": seats(1)} for event in (oslo, date)]
                refusal = fresh.post(f"{EVENTS}/{tour}/packages", {"buyer": "1", "parts": parts})
                self.assertEqual(refusal["code"], code)
                self.assertIn(date.encode(), refusal.text)

    def test_a_malformed_package_is_not_blamed_on_an_upgrade_alone(self) -> None:
        tour, oslo = self.tour(1)
        body = {"buyer": "1", "parts": [{"event": oslo}], "same_seats": {"count": 63}}
        packages = f"{EVENTS}/{tour}/packages"
        self.assertNotIn(b"upgrade", self.sale.post(packages, body).text)
        # Under a key, the answer may have been stored before the switch.
        self.assertIn("breaks a rule", self.sale.post(packages, body, "key")["detail"])

    def test_the_command_line_exchanges_a_seat_and_fills_a_waiting_list(self) -> None:
        event = self.create(small_manifest(max_per_buyer=2)).rpartition("/")[2]
        order = self.buy(event, 1, 1, 2)
        self.cli("event", "set-aside", event, "waiting", "--allow-empty")
        held = json.loads(self.cli("hold", event, "--buyer", 1, "--best", 1, "--replaces", "ord_1",
                                   "--json"))
        self.assertIn("difference: 0", self.cli("change", event, "ord_1", "--hold", held["hold"],
                                                "--channel", "waiting",
                                                "--give-up", "Stalls", "A", 1))
        self.cli("change", event, "ord_2", "--to", 5, "--pass-on", "Stalls", "A", 3)
        self.sale.post(f"{order}/refund", {"channel": "waiting"})
        wish = {"buyer": "3", "seats": seats(1, 2)}
        self.assertEqual(self.sale.post(f"{EVENTS}/{event}/holds", wish)["code"], "conflict")
        listed = self.sale.post(f"{EVENTS}/{event}/holds", wish | {"channel": "waiting"})
        self.assertEqual(listed.status, 201)

    def test_a_date_needs_the_decimals_of_its_series_and_a_refusal_leaves_its_name(self) -> None:
        self.cli("series", "create", "japan", "--decimals", 0)
        create = ("event", "create", "tokyo", "--series", "japan", "--grid", "1x1x1", "--json")
        self.assertIn("must have 0 decimals", self.cli(*create, check=False))
        [tour] = self.tour(0)
        for field, value in (("decimals", 0), ("decimals_assumed", True)):
            body = {"name": "tokyo", "series": tour, "manifest": small_manifest() | {field: value}}
            refused = self.operator.post(EVENTS, body)
            self.assertEqual(refused.problem, (400, "invalid", "not_done"))
            self.assertIn("must have 2 decimals", refused["detail"])
        self.cli(*create, "--decimals", 0)

    def test_the_command_line_sells_a_tour_and_archives_it_date_by_date(self) -> None:
        self.cli("series", "create", "tour", "--max-per-buyer", 6)
        for date in ("oslo", "rome"):
            self.cli("event", "create", date, "--series", "tour", "--grid", "4x20x25")
        self.assertIn("nope", self.cli("hold", "tour", "--buyer", 7, "--date", "oslo", "--date",
                                       "nope", "--best", 1, "--json", check=False))
        held = json.loads(self.cli("hold", "tour", "--buyer", 7, "--date", "oslo", "--date", "rome",
                                   "--best", 2, "--same-seats", "--json"))
        self.assertIn("parts:", self.cli("buy", "tour", held["hold"]))
        self.assertIn("places: 4", self.cli("buyer", "tour", 7))
        archive = ("--force", "--yes", "--json")
        self.assertIn("dates_live", self.cli("event", "archive", "tour", *archive, check=False))
        self.cli("event", "archive", "oslo", *archive)
        self.assertIn("places: 2", self.cli("buyer", "tour", 7))
        for event in ("rome", "tour"):
            self.cli("event", "archive", event, *archive)
        self.assertIn("is_series", self.cli("event", "list"))
        self.assertEqual(self.sale.get(f"{EVENTS}/rome").status, 410)


class AcrossTheSwitch(ClusterTest):
    shape = ["--replicas", "1", "--log-format", "5", "--set", "warm_bytes=0"]

    def test_keys_keep_their_answers_and_an_older_order_can_be_changed(self) -> None:
        event = self.create()
        wish = {"buyer": "1", "best": {"count": 1}}
        key = "tessera:d7a35c91" + "0" * 24 + ":1"  # On a strand, and without a draw.
        held = self.sale.post(f"{event}/holds", wish, key)
        self.sale.post(f"{event}/holds/{held['hold']}/purchase")
        change = f"{event}/orders/ord_1/change", {"pass_on": {"seats": seats(1)}, "to": "2"}
        early = self.sale.post(*change, "early")
        self.assertIn("tessera upgrade finish", early["detail"])
        self.assertIn("tessera upgrade finish", self.operator.post("/v1/consumers/books")["detail"])
        force = {"force": True}
        self.assertEqual(self.operator.post(f"{self.create()}/archive", force).status, 200)
        tessera("upgrade", "finish", "-c", self.folder / "cluster.toml")
        self.assertEqual(self.sale.post(f"{event}/holds", wish, key).text, held.text)
        self.assertEqual(self.sale.post(*change, "early").text, early.text)
        self.assertEqual(self.sale.post(*change, "late")["passed"]["version"], 2)
        self.operator.post("/v1/consumers/books")
        self.assertEqual(self.operator.post(f"{event}/archive", force)["consumer"], "books")


if __name__ == "__main__":
    unittest.main()
