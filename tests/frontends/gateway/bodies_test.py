"""A body means the same alone, over HTTP/2 and in a batch, and an empty one never means all."""

import codecs
import gzip
import json
import unittest
from contextlib import closing
from typing import Any

from harness import Caller, ClusterTest, seats, small_manifest
from http2_peer import Peer


def id_in(path: str) -> str:
    return path.rpartition("/")[2]


class Bodies(ClusterTest):
    shape = ["--replicas", "1"]

    def ask_in_each_way(self, caller: Caller, path: str, body: Any = None) -> set[tuple[int, str]]:
        """The statuses and codes of the answers."""
        lone = caller.post(path, body)
        [item] = caller.batch([{"path": path} | ({} if body is None else {"body": body})])
        with closing(Peer(caller)) as peer:
            length = {"content-length": "0"} if body is None else {}
            stream = peer.call("POST", path, body, headers=length)
        return {(status, answer.get("code", "ok")) for status, answer in (
            (lone.status, lone.body), (item["status"], item["body"]),
            (stream.status, json.loads(stream.text)))}

    def hold(self, event: str, number: int) -> str:
        held = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(number)})
        return f"{event}/holds/{held['hold']}"

    def buy(self, event: str) -> str:
        return f"{event}/orders/{self.sale.post(self.hold(event, 1) + '/purchase')['order']}"

    def test_an_empty_body_takes_nothing(self) -> None:
        event = self.create()
        order, hold = self.buy(event), self.hold(event, 2)
        self.operator.post(f"{event}/channels/fans", {"seats": seats(3)})
        for path in (f"{order}/refund", f"{order}/change", f"{hold}/release",
                     f"{event}/channels/fans/open", f"{event}/cancel"):
            self.assertEqual(self.ask_in_each_way(self.operator, path), {(400, "invalid")}, path)
            for blank in (b" \n", codecs.BOM_UTF8):
                self.assertEqual(self.operator.post(path, blank).status, 400, path)
        self.assertEqual(self.sale.get(f"{event}/seat-map")["states"][:4], "shbf")

    def test_a_cancellation_states_its_events_id(self) -> None:
        event, other = self.create(name="gala"), self.create()
        order, cancel = self.buy(event), "/v1/events/gala/cancel"
        for slip in ({}, {"event": "gala"}, {"event": id_in(other)}):
            self.assertEqual(self.ask_in_each_way(self.operator, cancel, slip), {(400, "invalid")})
        self.assertEqual(self.sale.get(order)["refunded"]["total"], 0)
        self.assertEqual(self.operator.post(cancel, {"event": id_in(event)})["amount"], 5000)

    def test_what_means_one_event_only_does_not_follow_a_reused_name(self) -> None:
        tour = self.operator.post("/v1/series", {"name": "tour"})["event"]
        first = self.create(name="oslo", series=tour)
        self.assertEqual(self.operator.post(f"{first}/archive", {"force": True}).status, 200)
        second, rome = self.create(name="oslo", series=tour), self.create(series=tour)
        self.buy(second)
        wish = {"buyer": "1", "seats": seats(2)}
        for path, body in (
                ("/v1/events/oslo/cancel", {"event": id_in(first)}),
                ("/v1/events/oslo/holds", wish | {"replaces": {"order": "ord_1"}}),
                (f"{rome}/holds", wish | {"replaces": {"event": "oslo", "order": "ord_1"}}),
                ("/v1/events/oslo/orders/ord_1/change", {"give_up": {"seats": seats(1)}})):
            self.assertEqual(self.ask_in_each_way(self.operator, path, body),
                             {(409, "name_reused")}, path)
        self.assertEqual(self.sale.get(f"{second}/seat-map")["states"][:2], "sf")

    def test_a_date_does_not_join_the_next_series_of_a_name(self) -> None:
        first = self.operator.post("/v1/series", {"name": "spring"})["event"]
        self.assertEqual(self.operator.post(f"/v1/events/{first}/archive", {"force": True}).status,
                         200)
        self.assertEqual(self.operator.post("/v1/series", {"name": "spring"}).status, 201)
        date = {"name": "bern", "manifest": small_manifest(), "series": "spring"}
        self.assertEqual(self.operator.post("/v1/events", date).problem,
                         (409, "name_reused", "unknown"))

    def test_an_items_head_has_a_lone_calls_limit(self) -> None:
        path = f"{self.create()}/references/{'x' * 8192}"
        [item] = self.sale.batch([{"method": "GET", "path": path}])
        self.assertEqual((item["status"], self.sale.get(path).status), (431, 431))

    def test_a_byte_order_mark_is_skipped_and_another_encoding_is_named(self) -> None:
        holds = f"{self.create()}/holds"
        wish = {"buyer": "1", "best": {"count": 1}}
        text = json.dumps(wish)
        self.assertEqual(self.sale.post(holds, text.encode("utf-8-sig")).status, 201)
        with closing(self.sale.connect()) as connection:
            item = json.dumps({"path": holds, "body": wish}).encode("utf-8-sig")
            connection.request("POST", "/v1/batch", item, self.sale.headers())
            self.assertEqual(json.load(connection.getresponse())["status"], 201)
        for body in (text.encode("utf-16"), text.encode("utf-16-le"), gzip.compress(text.encode())):
            self.assertIn("UTF-8", self.sale.post(holds, body)["detail"])


if __name__ == "__main__":
    unittest.main()
