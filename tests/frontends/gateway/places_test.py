"""Who gives way to whom at a full gateway, over both versions of HTTP, alone and in batches."""

import json
import unittest
from contextlib import ExitStack, closing, suppress
from itertools import product

from harness import Caller, ClusterTest
from http2_peer import Peer

PLACES = 3
HOLD = {"buyer": "1", "standing": {"pool": "Floor", "count": 1}}


class Places(ClusterTest):
    shape = ["--groups", "1", "--replicas", "1"]

    def setUp(self) -> None:
        self.event = self.create()
        self.stream = f"{self.event}/changes/stream"

    def small_gateway(self, stack: ExitStack) -> Caller:
        """The connections that `visit` makes last as long as the stack."""
        caller, _ = stack.enter_context(self.gateway("--max-connections", PLACES))
        self.visitors = stack
        return caller

    def request_of(self, role: str) -> tuple[str, str, bytes | None]:
        items = {"batch of reads": {"method": "GET", "path": self.event},
                 "batch of writes": {"path": f"{self.event}/holds", "body": HOLD}}
        if role in items:
            return "POST", "/v1/batch", json.dumps(items[role]).encode()
        if role == "buyer":
            return "POST", f"{self.event}/holds", json.dumps(HOLD).encode()
        return "GET", self.stream if role == "viewer" else self.event, None

    def visit(self, caller: Caller, version: int, role: str) -> int:
        """Makes one request on a new connection. Returns its status, or that of its item."""
        method, path, body = self.request_of(role)
        if version == 2:
            peer = self.visitors.enter_context(closing(Peer(caller)))
            stream = peer.ask(method, path, body)
            while not (stream.status if role == "viewer" else stream.ended):
                self.assertTrue(peer.hear())
            status, text = stream.status, stream.text
        else:
            connection = self.visitors.enter_context(closing(caller.connect()))
            connection.request(method, path, body, caller.headers())
            response = self.visitors.enter_context(connection.getresponse())
            status, text = response.status, b"" if role == "viewer" else response.read()
        return int(json.loads(text)["status"]) if role.startswith("batch") else status

    def test_viewers_and_readers_make_way_for_buyers(self) -> None:
        for version, crowd, buyer in product((1, 2), ("viewer", "reader", "batch of reads"),
                                             ("buyer", "batch of writes")):
            with self.subTest(f"{crowd}, {buyer}, HTTP/{version}"), ExitStack() as stack:
                caller = self.small_gateway(stack)
                for role, status in (crowd, 200), (buyer, 201):
                    self.assertEqual([self.visit(caller, version, role) for _ in range(PLACES + 1)],
                                     [status] * PLACES + [429])

    def test_a_resumed_stream_of_http2_ends_at_once_in_place_of_a_refusal(self) -> None:
        with ExitStack() as stack:
            caller = self.small_gateway(stack)
            for _ in range(PLACES):
                self.assertEqual(self.visit(caller, 2, "buyer"), 201)
            peer = stack.enter_context(closing(Peer(caller)))
            self.assertEqual(peer.call("GET", self.stream).problem, (429, "too_many_connections"))
            resumed = peer.call("GET", self.stream, headers={"last-event-id": "0"})
            self.assertEqual((resumed.status, resumed.text), (200, b"retry: 1000\n"))

    def test_a_stream_of_http2_costs_a_buyer_its_rank_unless_a_write_is_in_hand(self) -> None:
        holds = f"{self.event}/holds"
        with ExitStack() as stack:
            caller = self.small_gateway(stack)
            busy, idle = (stack.enter_context(closing(Peer(caller))) for _ in range(2))
            unfinished = busy.ask("POST", holds, HOLD, end=False)
            self.assertEqual(idle.call("POST", holds, HOLD).status, 201)
            for peer in busy, idle:
                peer.wait(peer.ask("GET", self.stream), b"id: ")
            self.assertEqual([self.visit(caller, 2, "buyer") for _ in range(PLACES)],
                             [201] * (PLACES - 1) + [429])
            busy.state.end_stream(unfinished.number)
            self.assertEqual(busy.wait(unfinished).status, 201)
            with suppress(ConnectionError):
                while idle.hear():
                    pass


if __name__ == "__main__":
    unittest.main()
