"""Answers that could mislead, and archiving."""

import unittest

from harness import ClusterTest, seats, small_manifest, tessera


class Answers(ClusterTest):
    shape = ["--groups", "2", "--replicas", "1"]

    def test_a_name_in_another_group_is_not_created(self) -> None:
        create = ["event", "create", "far", "--grid", "1x1x1", "-c", self.folder / "cluster.toml"]
        tessera(*create, "--group", 1)
        refused = tessera(*create, "--group", 0, check=False)
        self.assertEqual(refused.returncode, 2)
        self.assertIn("placed_otherwise", refused.stderr)
        tessera(*create)

    def test_a_standing_tier_is_not_sold_out(self) -> None:
        best = {"buyer": "1", "best": {"count": 2, "tier": "cheap"}}
        refused = self.sale.post(f"{self.create()}/holds", best)
        self.assertEqual(refused.problem, (409, "no_seats", "not_done"))

    def test_a_refusal_that_leaves_the_key_unused_has_no_position(self) -> None:
        hold = {"buyer": "1", "seats": seats(1)}
        early = self.sale.post("/v1/events/early/holds", hold, "key")
        self.assertEqual(early.problem, (404, "unknown_event", "not_done"))
        self.assertNotIn("position", early.body)
        typed = tessera("hold", "early", "--buyer", 1, "--best", 1, "--key", "key", "--json",
                        "-c", self.folder / "cluster.toml", check=False)
        self.assertIn("unknown_event", typed.stdout)
        self.assertNotIn("position", typed.stdout)
        self.operator.post("/v1/events", {"name": "early", "manifest": small_manifest()})
        self.assertEqual(self.sale.post("/v1/events/early/holds", hold, "key").status, 201)

    def test_buying_again_tells_of_refunds(self) -> None:
        event = self.create()
        hold = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1, 2)})["hold"]
        purchase = f"{event}/holds/{hold}/purchase"
        first = self.sale.post(purchase, key="pay")
        self.sale.post(f"{event}/orders/{first['order']}/refund", {"seats": seats(1)})
        self.assertEqual(self.sale.post(purchase)["refunded"], {"places": 1, "amount": 5000})
        self.sale.post(f"{event}/orders/{first['order']}/refund", {})
        again = self.sale.post(purchase)
        self.assertEqual(again.problem, (410, "order_refunded", "not_done"))
        self.assertEqual(again["order"], first["order"])
        self.assertEqual(self.sale.post(purchase, key="pay").text, first.text)

    def test_a_repeated_field_is_refused(self) -> None:
        twice = '{"buyer": "1", "best": {"count": 1, "count": 9}}'
        refused = self.sale.post(f"{self.create()}/holds", twice)
        self.assertEqual(refused.problem, (400, "invalid", "not_done"))
        self.assertIn("'count' is given twice", refused["detail"])

    def test_a_quoted_key_is_the_same_key(self) -> None:
        holds = f"{self.create()}/holds"
        hold = {"buyer": "1", "best": {"count": 1}}
        for plain, quoted in [("a\\b", '"a\\\\b"'), ('a"b', '"a\\"b"')]:
            self.assertEqual(self.sale.post(holds, hold, plain).text,
                             self.sale.post(holds, hold, quoted).text)

    def test_archiving_keeps_an_order_that_is_in_no_export(self) -> None:
        event = self.create()
        holds = [self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(seat)})["hold"]
                 for seat in (1, 2)]
        self.sale.post(f"{event}/holds/{holds[0]}/purchase")
        archive = f"{event}/archive"
        self.assertEqual(self.operator.post(archive).problem, (409, "sale_open", "not_done"))
        self.operator.post(f"{event}/pause")
        seen = {"seen": self.operator.get(f"{event}/orders")["seen"]}
        self.assertEqual(self.operator.post(archive, seen)["code"], "holds_live")
        self.sale.post(f"{event}/holds/{holds[1]}/purchase")
        self.assertEqual(self.operator.post(archive, seen)["code"], "orders_unseen")
        self.assertEqual(self.operator.post(archive)["code"], "orders_unseen")
        page = self.operator.get(f"{event}/orders?limit=1")
        page = self.operator.get(f"{event}/orders?after={page['next']}&seen={page['seen']}")
        tessera("event", "archive", event.split("/")[-1], "--yes", "--seen", page["seen"],
                "-c", self.folder / "cluster.toml")
        self.assertEqual(self.operator.get(event)["code"], "event_archived")

    def test_archiving_keeps_a_refund_and_a_payload_that_are_in_no_export(self) -> None:
        event = self.create()
        hold = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1)})["hold"]
        order = self.sale.post(f"{event}/holds/{hold}/purchase", {"payload": "Ada"})["order"]
        self.operator.post(f"{event}/pause")
        archive = f"{event}/archive"
        seen = {"seen": self.operator.get(f"{event}/orders?payloads=true")["seen"]}
        self.sale.post(f"{event}/orders/{order}/refund", {})
        self.assertEqual(self.operator.post(archive, seen).problem,
                         (409, "orders_unseen", "not_done"))
        seen = {"seen": self.operator.get(f"{event}/orders")["seen"]}
        self.assertEqual(self.operator.post(archive, seen).problem,
                         (409, "payloads_unseen", "not_done"))
        self.assertEqual(self.operator.post(archive, seen | {"discard_payloads": True}).status, 200)


if __name__ == "__main__":
    unittest.main()
