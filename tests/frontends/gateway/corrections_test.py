"""Changing an event while it sells, seen through a gateway that did not make the change."""

import unittest
import uuid
from itertools import islice

from harness import ClusterTest, seats, small_manifest


class Corrections(ClusterTest):
    shape = ["--groups", "2", "--replicas", "1"]

    def test_a_new_price_is_for_new_holds_and_old_answers_stay(self) -> None:
        event = self.create()
        with self.gateway() as (other, _):
            hold = {"buyer": "1", "seats": seats(1)}
            first = other.post(f"{event}/holds", hold, "first")
            change = {"prices": [{"tier": "full", "price": 7000}], "max_per_buyer": 2,
                      "expected_demand": 9}
            amended = self.operator.post(f"{event}/amend", change, "dearer")
            self.assertEqual(self.operator.post(f"{event}/amend", change, "dearer").text,
                             amended.text)
            reused = self.operator.post(f"{event}/amend", change | {"expected_demand": 8}, "dearer")
            self.assertEqual(reused.problem, (422, "id_reused", "not_done"))
            second = other.post(f"{event}/holds", {"buyer": "1", "seats": seats(2)})
            self.assertEqual((second["seats"][0]["price"], second["total"]), (7000, 7000))
            self.assertEqual(other.post(f"{event}/holds", hold, "first").text, first.text)
            order = other.post(f"{event}/holds/{first['hold']}/purchase")["order"]
            self.assertEqual(other.get(f"{event}/orders/{order}")["seats"][0]["price"], 5000)
            self.assertEqual(other.get(event)["terms"]["max_per_buyer"], 2)
        refused = self.operator.post(f"{event}/amend", {"max_hold_ms": 5})
        self.assertIn("shorter than the hold time", refused["detail"])

    def test_added_seats_are_known_to_every_gateway_and_stream(self) -> None:
        event = self.create()
        sheet = "section,row,first,last,standing,tier\nStalls,B,1,12,,full\nFloor,,,,1200,cheap\n"
        with self.gateway() as (other, _), other.stream(f"{event}/changes/stream") as messages:
            dry = self.operator.post(f"{event}/imports?dry_run=true", sheet)
            self.assertEqual([dry[name] for name in ("added_seats", "added_standing",
                                                     "seats_already_there", "seats_not_listed")],
                             [2, 200, 10, 10])
            self.assertEqual(other.get(event)["revision"], 0)
            with self.gateway() as (stale, _):
                stale.get(event)
                added = self.operator.post(f"{event}/imports", sheet, "more")
                held = stale.post(f"{event}/holds", {"buyer": "1", "seats": seats(12, row="B")})
                self.assertEqual(held["total"], 5000)
            self.assertEqual(self.operator.post(f"{event}/imports", sheet, "more").text, added.text)
            amended, change = (message["data"] for message in islice(messages, 2))
            self.assertEqual((amended["kind"], change["seats"][0]["seat"]), ("amended", "12"))
            self.assertEqual(other.get(f"{event}/seat-map")["states"], "f" * 21 + "h")
            self.assertEqual([(one["name"], one["free"]) for one in other.get(event)["sections"]],
                             [("Stalls", 21)])
            self.create(other.get(f"{event}/manifest")["manifest"])
        fewer = self.operator.post(f"{event}/imports", sheet.replace("1200", "5"))
        self.assertEqual(fewer.problem, (409, "mismatch", "not_done"))
        self.assertIn("none can be removed", fewer["detail"])

    def test_a_spreadsheet_keeps_wheelchair_places_from_the_best_two(self) -> None:
        sheet = ("Section,Row,Seat,Price,Accessible,Channel\nS,A,1,5,yes,\nS,A,2,5,yes,\n"
                 "S,A,3,5,no,house\nS,A,4,5,,\nS,A,5,5,,\n")
        event = f"/v1/events/{self.operator.post('/v1/imports?name=hall', sheet)['event']}"
        self.assertEqual(self.sale.get(f"{event}/seat-map?channel=house")["states"], "bbfbb")
        best = {"buyer": "1", "best": {"count": 2}}
        self.assertEqual(self.sale.post(f"{event}/holds", best)["seats"][0]["seat"], "4")
        named = self.sale.post(f"{event}/holds", best | {"channel": "accessible"})
        self.assertEqual(named["seats"][0]["seat"], "1")
        unknown = self.sale.post(f"{event}/holds", best | {"channel": "nope"})
        self.assertEqual(unknown.problem, (404, "unknown_channel", "not_done"))
        self.operator.post(f"{event}/channels/house/open")
        self.assertEqual(self.sale.get(f"{event}/seat-map")["states"], "hhfhh")

    def test_no_retry_reaches_the_next_event_of_a_name(self) -> None:
        name = str(uuid.uuid4())
        creation = {"name": name, "manifest": small_manifest()}
        old = self.operator.post("/v1/events", creation, "create")["event"]
        by_name = f"/v1/events/{name}"
        hold = {"buyer": "1", "seats": seats(1)}
        with self.gateway() as (other, _):
            first = other.post(f"{by_name}/holds", hold, "cart")
            rename = (f"{by_name}/rename", {"name": f"{name}-2"})
            self.assertEqual(self.operator.post(*rename, "cart")["code"], "id_reused")
            self.assertEqual(self.operator.post(*rename, "rename").status, 200)
            self.assertEqual(self.sale.post(f"{by_name}/holds", hold, "cart").text, first.text)
            self.operator.post(f"{by_name}-2/archive", {"force": True})
            new = self.operator.post("/v1/events", creation)["event"]
            self.assertNotEqual(new, old)

            for caller in (other, self.sale):
                retried = caller.post(f"{by_name}/holds", hold, "cart")
                self.assertEqual(retried.problem, (409, "name_reused", "unknown"))
                self.assertEqual(caller.get(by_name)["event"], new)
        self.assertEqual(self.operator.post("/v1/events", creation, "create")["code"],
                         "event_archived")
        self.assertEqual(self.operator.post(f"{by_name}/archive", {"force": True})["code"],
                         "name_reused")
        self.assertEqual(self.sale.get(by_name)["total"]["held"], 0)
        self.assertEqual(self.sale.post(f"/v1/events/{new}/holds", hold, "cart").status, 201)


if __name__ == "__main__":
    unittest.main()
