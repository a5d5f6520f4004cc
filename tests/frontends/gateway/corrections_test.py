"""Changing an event while it sells, seen through a gateway that did not make the change."""

import unittest
import uuid
from itertools import islice
from typing import Any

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
        sheet = ("section,row,first,last,standing,tier\nStalls,A,1,10,,full\nStalls,B,1,12,,full\n"
                 "Floor,,,,1200,cheap\n")
        with self.gateway() as (other, _), other.stream(f"{event}/changes/stream") as messages:
            dry = self.operator.post(f"{event}/imports?dry_run=true", sheet)
            self.assertEqual([dry[name] for name in ("added_seats", "added_standing",
                                                     "seats_already_there")],
                             [2, 200, 20])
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

    def import_event(self, sheet: str | bytes) -> str:
        created = self.operator.post(f"/v1/imports?name={uuid.uuid4()}&default_price=1", sheet)
        return f"/v1/events/{created['event']}"

    def test_a_file_that_lacks_places_is_refused_with_their_names(self) -> None:
        head = "section,row,first,last,standing\n"
        event = self.import_event(head + "1.10,A,1,3,\nStalls,A,1,2,\n3-4,,,,9\n")
        spoilt = head + "1.1,A,1,3,\nStalls,A,1,4,\n46115,,,,9\n"
        for query, key in (("?dry_run=true", None), ("", None), ("", "key")):
            refused = self.operator.post(f"{event}/imports{query}", spoilt, key)
            self.assertEqual(refused.problem, (409, "mismatch", "not_done"))
            self.assertEqual((refused["rows_not_listed"], refused["pools_not_listed"]), (
                [{"section": "1.10", "row": "A", "first": "1", "last": "3", "count": 3}], ["3-4"]))
        mended = spoilt.replace("1.1", "1.10").replace("46115", "3-4") + "Box,A,1,1,\n"
        self.assertEqual(self.operator.post(f"{event}/imports", mended)["added_seats"], 3)
        self.assertEqual(self.operator.post(f"{event}/imports", spoilt, "key").text, refused.text)

    def test_a_dry_run_says_why_a_place_that_seems_to_be_listed_is_not(self) -> None:
        event = self.import_event("section,row,seat\nS\u00fcd,A,1\n".encode())
        refused = self.operator.post(f"{event}/imports?dry_run=true",
                                     "section,row,seat\nSu\u0308d,A,1\n".encode())
        self.assertEqual(refused["seats_not_listed"], 1)
        self.assertIn("looks like", refused["errors"][0]["message"])

    def test_true_labels_that_a_wrong_code_page_could_make_are_added(self) -> None:
        def sheet(rows: str) -> bytes:
            return ("section,row,seat\n" + "".join(f"S,{row},1\n" for row in rows)).encode()

        event = self.import_event(sheet("ÄÖŁ"))
        added = self.operator.post(f"{event}/imports", sheet("ÄÖŁŽÍLБあ"))
        self.assertEqual(added["added_seats"], 5)

    def test_a_file_of_new_places_needs_the_confirmation_of_its_own_dry_run(self) -> None:
        event = self.import_event("section,row,seat\nS,A,1\n")

        def add(rows: str, query: str, key: str | None = None) -> Any:
            sheet = "section,row,seat\n" + "".join(f"S,{row},1\n" for row in rows)
            return self.operator.post(f"{event}/imports?{query}", sheet, key)

        dry = "only_new=true&dry_run=true"
        for_b, for_c = (f"confirm={add(row, dry)['confirmation']}" for row in "BC")
        self.assertEqual(add("B", "only_new=true").problem, (400, "invalid", "not_done"))
        self.assertIn("lists 1 of the event's seats", add("AB", dry)["detail"])
        self.assertIn("for another file", add("B", for_c)["detail"])
        added = add("B", for_b, "key")
        self.assertEqual((added["added_seats"], add("B", for_b, "key").text), (1, added.text))
        self.assertEqual(add("C", for_c).problem, (409, "mismatch", "not_done"))
        self.assertEqual(self.sale.get(event)["total"]["free"], 2)

    def test_a_file_still_matches_the_event_that_joined_its_sides(self) -> None:
        def joined(rows: str) -> dict[str, Any]:
            return {"tiers": [{"name": "t", "price": 100}], "sections": [{"name": "S", "rows": [
                {"label": row, "tier": "t", "seats": list("1324")} for row in rows]}]}

        def sheet(rows: str) -> str:
            return "section,row,seat,tier,price\n" + "".join(
                f"S,{row},{seat},t,1\n" for row in rows for seat in "1324")

        post = self.operator.post
        first = post("/v1/events", {"name": "opera", "manifest": joined("A")}, "opera")
        self.assertEqual(post("/v1/imports?name=opera", sheet("A"), "opera").text, first.text)
        self.assertEqual(post("/v1/imports?name=opera", sheet("A"))["event"], first["event"])
        self.assertEqual(post("/v1/imports?name=opera", sheet("B"))["code"], "name_taken")
        added = post("/v1/events/opera/seats", {"manifest": joined("AB")}, "more")
        self.assertEqual(post("/v1/events/opera/imports", sheet("AB"), "more").text, added.text)
        self.assertEqual(post("/v1/events/opera/imports", sheet("ABC"))["added_seats"], 4)
        self.assertEqual(post("/v1/events/opera/imports", sheet("A"), "more")["code"], "id_reused")
        post("/v1/imports?name=ballet", sheet("A"), "ballet")
        again = post("/v1/imports?name=ballet&expected_demand=7", sheet("A"), "ballet")
        self.assertEqual(again["code"], "id_reused")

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
        self.operator.post(f"{event}/channels/house/open", {})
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
