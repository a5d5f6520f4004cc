"""What the clients send, and what they conclude, when gateways follow a script."""

import json
import socket
import threading
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from installed import for_each_kind, start


def problem(status: int, code: str, outcome: str = "not_done", **more: Any) -> dict[str, Any]:
    return {"status": status, "title": code, "code": code, "outcome": outcome, **more}


DONE = {"status": 201}
CONFLICT = problem(409, "conflict", position="7")
SHED = problem(429, "overloaded")
TIMED_OUT = problem(504, "timed_out", "unknown")
NO_EVENT = problem(404, "unknown_event")
REUSED = problem(422, "id_reused", position="7")
ARCHIVED = problem(410, "event_archived", "unknown", position="7")
NO_TOKEN = problem(401, "unauthorized", whole=True)
NO_BATCHES = problem(404, "no_such_path", whole=True)
NO_PLACE = problem(429, "too_many_connections", "unknown")
DAMAGED = problem(429, "payload_damaged")


class Scripted(ThreadingHTTPServer):
    """Each request takes the next step, and the last step repeats. An event "g3" is in group 3."""

    request_queue_size = 1024

    def __init__(self, steps: list[Any]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.steps = steps
        self.batches: list[list[Any]] = []
        self.largest = 0

    @property
    def items(self) -> list[Any]:
        return [item for batch in self.batches for item in batch]

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Clients hang up."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Scripted

    def log_message(self, *words: Any) -> None:
        pass

    def reply(self, status: int, content_type: str, text: str, piece: int = 1 << 16) -> None:
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        data = text.encode()
        for chunk in *(data[at:at + piece] for at in range(0, len(data), piece)), b"":
            self.wfile.write(b"%x\r\n%b\r\n" % (len(chunk), chunk))

    def do_GET(self) -> None:
        self.reply(200, "application/json", '{"status":"ok"}')

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        items = [json.loads(line) for line in body.splitlines()]
        self.server.batches.append(items)
        self.server.largest = max(self.server.largest, len(body))
        steps = self.server.steps
        step = steps.pop(0) if len(steps) > 1 else steps[0]
        if step == "silence":
            self.rfile.read()
        if step in ("hang up", "silence"):
            self.close_connection = True
        elif step in ("proxy", "portal"):
            self.reply(403 if step == "proxy" else 200, "text/html", "<p>Not here\n")
        elif step == "no lines":
            self.reply(200, "application/x-ndjson", "")
        elif "whole" in step:
            self.reply(step["status"], "application/problem+json", json.dumps(step))
        else:
            lines = [{"item": at, "status": step["status"], "body": step | {"echo": item},
                      "group": int(item["path"].split("/")[3].strip("gal") or 0)}
                     for at, item in enumerate(items)]
            text = "".join(json.dumps(line, ensure_ascii=False) + "\n" for line in reversed(lines))
            self.reply(200, "application/x-ndjson", text, step.get("piece", 1 << 16))


@contextmanager
def scripted(*steps: Any) -> Iterator[Scripted]:
    with Scripted(list(steps)) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()


class Outcomes(unittest.TestCase):
    @for_each_kind
    def test_what_the_tries_prove_together(self, kind: str) -> None:
        # The steps, the caller's key, the outcome, and which tries claim to be the first.
        cases: list[tuple[list[Any], str | None, str, str]] = [
            ([CONFLICT], None, "not_done", "y"),
            ([CONFLICT], "mine", "not_done", "n"),
            ([SHED] * 3, None, "not_done", "yyy"),
            ([SHED, DONE], None, "done", "yy"),
            ([SHED | {"outcome": "unknown"}] * 3, "mine", "unknown", "nnn"),
            ([NO_TOKEN], None, "not_done", "y"),
            ([NO_TOKEN], "mine", "unknown", "n"),
            ([NO_PLACE] * 3, None, "not_done", "yyy"),
            ([NO_PLACE] * 3, "mine", "unknown", "nnn"),
            ([NO_EVENT], "mine", "not_done", "n"),
            ([REUSED], None, "unknown", "y"),
            ([REUSED], "mine", "not_done", "n"),
            ([ARCHIVED], None, "unknown", "y"),
            (["hang up", SHED, SHED, SHED, DONE], None, "done", "ynnnn"),
        ]
        for lost in "hang up", "proxy", "portal", "no lines", TIMED_OUT:
            cases += [([lost, DONE], None, "done", "yn"),
                      ([lost, CONFLICT], None, "not_done", "yn"),
                      ([lost, NO_EVENT], None, "unknown", "yn"),
                      ([lost, SHED, NO_TOKEN], None, "unknown", "ynn")]
        with scripted() as gateway, start(kind, gateways=gateway.url, token="t") as client:
            for steps, key, outcome, firsts in cases:
                gateway.steps, gateway.batches = list(steps), []
                got = client.attempt("createHold", "gala", buyer=1, **{"key": key} if key else {})
                claims = "".join("ny"["first" in item] for item in gateway.items)
                self.assertEqual((got["outcome"], claims), (outcome, firsts), (steps, key))
                (sent,) = {item["key"] for item in gateway.items}
                self.assertEqual({got.get("key", sent), key or sent}, {sent})

            # Archiving has no key, so no refusal speaks for an earlier try.
            gateway.steps = ["hang up", problem(409, "holds_live", position="7")]
            self.assertEqual(client.attempt("archiveEvent", "gala")["outcome"], "unknown")
            # It may also be a repeat, which only a gateway that has read it can rule out.
            for step, outcome in [(NO_TOKEN, "unknown"), (SHED | {"whole": True}, "unknown"),
                                  (problem(409, "holds_live", position="7"), "not_done")]:
                gateway.steps = [step]
                self.assertEqual(client.attempt("archiveEvent", "gala")["outcome"], outcome)

    @for_each_kind
    def test_a_damaged_payload_is_not_asked_for_again(self, kind: str) -> None:
        with scripted() as gateway, start(kind, gateways=gateway.url, token="t") as client:
            for step in DAMAGED, DAMAGED | {"status": 500}:
                gateway.steps, gateway.batches = [step, DONE], []
                got = client.attempt("getOrder", "gala", "ord_1")
                self.assertEqual((got.get("code"), len(gateway.items)), ("payload_damaged", 1))

    @for_each_kind
    def test_no_call_takes_all_places_unless_it_says_so(self, kind: str) -> None:
        vague: list[dict[str, Any]] = [{}, {"all": False}, {"payload": "x"},
                                       {"all": True, "seats": []},
                                       # The drivers make a function of "()", which JSON lacks.
                                       {"seats": "()"}, {"all": True, "seats": "()"},
                                       {"all": True, "payload": "()"}, {"seats": [{"row": "()"}]}]
        if kind == "node":
            vague += [{"seats": {"toJSON": "()"}}, {"seats": [], "toJSON": "()"},
                      {"__proto__": {"seats": []}}]
        with scripted(DONE) as gateway, start(kind, gateways=gateway.url, token="t") as client:
            for operation in "refundOrder", "releaseHold", "openChannel":
                gateway.batches = []
                for fields in vague:
                    got = client.attempt(operation, "gala", "x", **fields)
                    self.assertEqual((got["outcome"], got.get("code")), ("not_done", "invalid"))
                client.attempt(operation, "gala", "x", all=True)
                self.assertEqual([item["body"] for item in gateway.items], [{}])

    @for_each_kind
    def test_overload_is_not_carried_to_every_gateway_but_a_new_token_is(self, kind: str) -> None:
        with scripted() as gateway:
            urls = [f"{gateway.url}/{prefix}" for prefix in "abcde"]
            with start(kind, gateways=urls, token="t", overload_retries=0) as client:
                for step, tries in (SHED | {"whole": True}, 2), (NO_PLACE, 2), (NO_TOKEN, 5):
                    gateway.steps, gateway.batches = [step], []
                    self.assertEqual(client.attempt("pauseSale", "gala")["outcome"], "not_done")
                    self.assertEqual(len(gateway.items), tries)

    @for_each_kind
    def test_retries_do_not_feed_a_rush_but_a_purchase_gets_all_of_its(self, kind: str) -> None:
        with scripted(SHED) as gateway, start(kind, gateways=gateway.url, token="t") as client:
            began = time.monotonic()
            client.send(*[("createHold", ["gala"], {"buyer": 1})] * 600,
                        ("purchaseHold", ["gala", "hold_1"], {}))
            self.assertEqual({got["code"] for got in client.receive()}, {"overloaded"})
            holds = sum(item["path"].endswith("/holds") for item in gateway.items)
            self.assertIn(holds - 600, range(100, 101 + int(10 * (time.monotonic() - began))))
            self.assertEqual(len(gateway.items) - holds, 3)

    @for_each_kind
    def test_silence(self, kind: str) -> None:
        with scripted("silence", DONE, "silence") as gateway:
            with start(kind, gateways=gateway.url, token="t", timeout=4) as client:
                client.createHold("gala", buyer=1, timeout=60)
                write = client.attempt("createHold", "gala", buyer=1, timeout=3)
                self.assertEqual((write["outcome"], write["code"], write["key"]),
                                 ("unknown", "no_answer", gateway.items[-1]["key"]))
                read = client.attempt("getAvailability", "gala", timeout=0.1)
                self.assertEqual(read["outcome"], "not_done")

    @for_each_kind
    def test_a_key_that_never_left_is_not_done(self, kind: str) -> None:
        with socket.socket() as deaf:
            deaf.bind(("127.0.0.1", 0))
            url = f"http://127.0.0.1:{deaf.getsockname()[1]}"
            with start(kind, gateways=url, token="t", timeout=0.3) as client:
                client.send(("pauseSale", ["gala"], {}), ("pauseSale", ["gala"], {"key": "k"}),
                            ("importEvent", [], {"name": "gala", "csv": "a"}))
                self.assertEqual([got["outcome"] for got in client.receive()],
                                 ["not_done", "unknown", "not_done"])

    @for_each_kind
    def test_bad_arguments_send_nothing(self, kind: str) -> None:
        with scripted(DONE) as gateway, start(kind, gateways=gateway.url, token="t\n") as client:
            client.send(*(("pauseSale", ["gala"], {"key": k}) for k in ("", "é" * 128, "a\r\n")),
                        ("pauseSale", [None], {}), ("pauseSale", ["\ud800"], {}),
                        ("pauseSale", ["gala"], {"timeout": -1}), ("getBuyer", ["gala", 1e18], {}),
                        ("importEvent", [], {"name": "gala", "csv": 7}))
            self.assertEqual({(got["outcome"], got["code"]) for got in client.receive()},
                             {("not_done", "invalid")})
            client.close()
            self.assertEqual(client.attempt("pauseSale", "gala")["code"], "client_closed")
            self.assertEqual(gateway.items, [])

    @for_each_kind
    def test_batches_are_bounded_and_each_call_gets_its_own_answer(self, kind: str) -> None:
        with scripted(DONE) as gateway, start(kind, gateways=gateway.url, token="t") as client:
            bodies = [{"buyer": at, "payload": "é" * 8000 * (at < 200)} for at in range(4200)]
            client.send(*(("createHold", ["gala"], body) for body in bodies))
            self.assertEqual([got["echo"]["body"] for got in client.receive()], bodies)
            self.assertIn(max(map(len, gateway.batches)), range(2, 1001))
            self.assertLess(gateway.largest, 1 << 20)

            counters: dict[str, list[int]] = {}
            for item in gateway.items:
                self.assertRegex(item["key"], "^tessera:d7a35c91[0-9a-f]{24}:[1-9][0-9]*$")
                counters.setdefault(item["key"][:24], []).append(int(item["key"][41:]))
            for counted in counters.values():
                self.assertEqual(sorted(counted), list(range(1, 4096))[:len(counted)])
            self.assertLess(len(counters), 420)

            gateway.steps = [DONE | {"piece": 1, "sums": [-2**53 - 1, 2**64 - 1, 0.5]}]
            text = 'é😀\u2028\n\\":12345678901234567890'
            got = client.createHold("gala", buyer=1, payload=text)
            self.assertEqual((got["echo"]["body"]["payload"], got["sums"]),
                             (text, gateway.steps[0]["sums"]))

    def test_open_calls_are_bounded_and_purchases_have_more_room(self) -> None:
        hold = "createHold", ["gala"], {"buyer": 1, "payload": "x" * 100_000}
        for kind in "node", "asyncio":
            with scripted(NO_TOKEN) as gateway, start(kind, gateways=gateway.url, token="t") as one:
                one.send(*[hold] * 700, ("purchaseHold", ["gala", "hold_1"], {}))
                self.assertEqual([(got["code"], got["outcome"]) for got in one.receive()[-2:]],
                                 [("overloaded", "not_done"), ("unauthorized", "not_done")])

    @for_each_kind
    def test_each_group_has_its_pool_while_that_works(self, kind: str) -> None:
        with scripted(DONE) as even, scripted(DONE) as odd:
            with start(kind, gateways=[[even.url], [odd.url]], token="t") as client:
                def served() -> list[list[str]]:
                    even.batches, odd.batches = [], []
                    for group in range(4):
                        client.pauseSale(f"g{group}")
                    return [[item["path"][12] for item in one.items] for one in (even, odd)]

                served()
                self.assertEqual(served(), [["0", "2"], ["1", "3"]])
                for fault in "hang up", NO_BATCHES, NO_PLACE:
                    odd.steps = [fault, DONE]
                    self.assertEqual(served()[0][:3], ["0", "1", "2"])
                    while served() != [["0", "2"], ["1", "3"]]:
                        time.sleep(0.1)

    @for_each_kind
    def test_each_call_draws_its_own_number(self, kind: str) -> None:
        """A copy of the memory has the same strand and counter, so only that tells them apart."""
        with scripted(DONE) as gateway, start(kind, gateways=gateway.url, token="t") as client:
            client.send(*(("createHold", ["gala"], {"buyer": at}) for at in range(100)))
            client.receive()
            self.assertEqual(len({item["key"][24:40] for item in gateway.items}), 100)

    def test_forks_share_no_strand_and_no_connection(self) -> None:
        with scripted(DONE) as gateway:
            with start("threads", "forks", gateways=gateway.url, token="t", children=10) as forks:
                calls = forks.receive()
            # A child that had disturbed its parent's connections would have caused a retry.
            self.assertEqual(len(gateway.items), calls)
            self.assertEqual(len({(i["key"][:24], i["key"][41:]) for i in gateway.items}), calls)


if __name__ == "__main__":
    unittest.main()
