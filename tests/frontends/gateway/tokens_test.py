"""Tokens with names and scopes, as their files change under a running gateway."""

import secrets
import unittest
from contextlib import closing

from harness import Caller, ClusterTest, connect, eventually

HOLD = {"buyer": "1", "best": {"count": 1}}


class Tokens(ClusterTest):
    def add(self, file: str, *scopes: str) -> list[Caller]:
        """Adds a token for each scope, which is named after it."""
        callers = [Caller(self.sale.url, secrets.token_hex(16)) for _ in scopes]
        with open(self.folder / "keys" / file, "a") as lines:
            for scope, caller in zip(scopes, callers):
                print(f"name=only-{scope} scopes={scope} token={caller.token}", file=lines)
        self.await_log(f"only-{scopes[-1]}\n")
        return callers

    def await_log(self, text: str) -> None:
        eventually(lambda: any(text in log.read_text() for log in self.folder.rglob("gateway.log")))

    def test_each_operation_needs_its_scope_alone_and_in_a_batch(self) -> None:
        event = self.create()
        hold = self.sale.post(f"{event}/holds", HOLD)["hold"]
        order = self.sale.post(f"{event}/holds/{hold}/purchase", {})["order"]
        calls = {"read": ("GET", event), "sell": ("POST", f"{event}/holds"),
                 "refund": ("POST", f"{event}/orders/{order}/refund"),
                 "metrics": ("GET", "/metrics"), "export": ("GET", f"{event}/orders"),
                 "manage": ("POST", f"{event}/pause"), "cancel": ("POST", f"{event}/cancel"),
                 "archive": ("POST", f"{event}/archive")}
        callers = dict(zip(calls, self.add("operator.token", *calls)))
        for needed, (method, path) in calls.items():
            body = None if method == "GET" else HOLD if needed == "sell" else {}
            for scope, caller in callers.items():
                answer = caller.call(method, path, body)
                if scope == needed:
                    self.assertNotIn(answer.status, (401, 403))
                    continue
                self.assertEqual((answer["title"], answer["detail"]), (
                    "The token's scopes do not allow this", f"this token lacks the scope {needed}"))
                self.assertEqual(caller.batch([{"method": method, "path": path}])[0]["status"], 403)
        self.await_log(f'only-manage calls POST "{event}/pause"\n')
        other = self.create()
        item = {"method": "POST", "path": f"{other}/pause", "key": "k1"}
        self.assertEqual(callers["manage"].batch([item])[0]["status"], 200)
        self.await_log(f'only-manage calls POST "{other}/pause" with key "k1"\n')

    def test_a_consumer_reads_and_acknowledges_but_cannot_add_or_drop(self) -> None:
        consumer = "/v1/consumers/warehouse"
        reader, others = self.add("operator.token", "feed", "export,manage")
        self.assertEqual(others.post(consumer, {}).status, 200)
        receipt = {"receipt": reader.get(f"{consumer}/feed")["receipt"]}
        self.assertEqual(reader.post(f"{consumer}/acknowledge", receipt).status, 200)
        refused = (others.get(f"{consumer}/feed"), others.post(f"{consumer}/acknowledge", receipt),
                   reader.post(consumer, {}), reader.post(f"{consumer}/drop", {}))
        self.assertEqual({answer.status for answer in refused}, {403})
        self.assertEqual(others.post(f"{consumer}/drop", {}).status, 200)

    def test_a_revoked_token_ends_what_is_open_even_if_the_other_file_is_broken(self) -> None:
        event = self.create()
        [shop] = self.add("sale.token", "read,sell")
        operators = self.folder / "keys/operator.token"
        self.addCleanup(operators.write_text, operators.read_text())
        operators.write_text("name=half scop")
        self.await_log("operator.token, line 1")
        with (shop.stream(f"{event}/changes/stream") as messages, closing(shop.connect()) as kept,
              connect(shop) as slow):
            kept.request("GET", event, headers=shop.headers())
            self.assertIn(b"evt_", kept.getresponse().read())
            slow.sendall(f"POST {event}/holds HTTP/1.1\r\nHost: t\r\nContent-Length: 2\r\n"
                         f"Authorization: Bearer {shop.token}\r\n\r\n".encode())
            (self.folder / "keys/sale.token").write_text(f"{self.sale.token}\n")
            self.assertEqual([message["data"]["code"] for message in messages], ["unauthorized"])
            self.await_log("tokens: sale.token:1\n")
            slow.sendall(b"{}")
            self.assertEqual(slow.recv(12), b"HTTP/1.1 401")
            kept.request("GET", event, headers=shop.headers())
            self.assertEqual(kept.getresponse().status, 401)
        self.assertEqual([one.get(event).status for one in (self.sale, self.operator)], [200, 200])


if __name__ == "__main__":
    unittest.main()
