"""Wrong tokens and keys, slow, oversized and malformed requests, and TLS."""

import calendar
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import unittest
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import contract
from harness import PATIENCE_S, Caller, ClusterTest, connect, eventually, seats, tessera

HEALTH = b"GET /healthz HTTP/1.1\r\nHost: t\r\n\r\n"


def read_to_end(peer: socket.socket) -> bytes:
    with peer.makefile("rb") as stream:
        return stream.read()


def refusal(text: bytes) -> tuple[int, str]:
    head, body = text.split(b"\r\n\r\n", 1)
    problem = json.loads(body)
    contract.validate(problem, {"$ref": "#/components/schemas/Problem"})
    return int(head.split()[1]), problem["code"]


class Guards(ClusterTest):
    def setUp(self) -> None:
        self.event = self.create()
        self.head = (f"POST {self.event}/holds HTTP/1.1\r\nHost: t\r\n"
                     f"Authorization: Bearer {self.sale.token}\r\n").encode()

    def tearDown(self) -> None:
        self.assertEqual(self.sale.get(f"{self.event}/seat-map")["cursor"], "0")

    def send(self, request: bytes) -> bytes:
        with connect(self.sale) as peer:
            peer.sendall(request)
            return read_to_end(peer)

    def test_each_operation_needs_the_documented_role(self) -> None:
        token = self.sale.token or ""
        strangers = [Caller(self.sale.url, t) for t in (None, "x", token[:-1] + "x", token + "0")]
        repeated_without_a_key = (
            "/v1/events", "/v1/imports", "/v1/series", "/v1/events/{event}/archive", "/v1/batch",
            "/v1/consumers/{consumer}/acknowledge")
        for (method, path), operation in contract.OPERATIONS.items():
            security = operation.get("security", contract.SPEC["security"])
            may_be_repeat = method == "POST" and path in repeated_without_a_key
            outcome = "unknown" if may_be_repeat else "not_done"
            path = re.sub(r"\{\w+\}", "1", path.replace("/v1/events/{event}", self.event))
            for stranger in strangers if security else []:
                answer = stranger.call(method, path)
                self.assertEqual(answer.problem, (401, "unauthorized", outcome))
                self.assertEqual(answer.headers["WWW-Authenticate"], "Bearer")
            if security == [{"operator": []}]:
                answer = self.sale.call(method, path)
                self.assertEqual(answer.problem, (403, "forbidden", outcome))
            elif not path.endswith("stream"):
                self.assertNotIn(self.sale.call(method, path).status, (401, 403))

    def test_a_wrong_token_says_nothing_of_an_earlier_try(self) -> None:
        answer = Caller(self.sale.url, "old").post(f"{self.event}/holds", {}, "key")
        self.assertEqual(answer.problem, (401, "unauthorized", "unknown"))

    def test_a_gateway_with_a_wrong_key_changes_nothing(self) -> None:
        keys = shutil.copytree(self.folder / "keys", self.folder / "wrong-keys")
        (keys / "sale.key").write_text("ab" * 32)
        with self.gateway("--keys", keys, "--call-timeout-ms", 300) as (caller, _):
            answer = caller.post(f"{self.event}/holds", {"buyer": "1", "seats": seats(1)})
            self.assertEqual(answer.problem, (504, "timed_out", "not_done"))

    def test_a_web_host_needs_no_operator_secret(self) -> None:
        keys = shutil.copytree(self.folder / "keys", self.folder / "sale-keys",
                               ignore=lambda _, names: [n for n in names if "sale" not in n])
        with (keys / "sale.token").open("a") as tokens:
            tokens.write("a-second-token-for-rotation\n")
        with self.gateway("--keys", keys, "--sale-only") as (caller, _):
            self.assertEqual(caller.get(self.event).status, 200)
            second = Caller(caller.url, "a-second-token-for-rotation")
            self.assertEqual(second.get(self.event).status, 200)
            self.assertEqual(Caller(caller.url, self.operator.token).get("/v1/cluster").status, 401)

    def test_oversized_requests(self) -> None:
        chunked = self.head + b"Transfer-Encoding: chunked\r\n\r\n"
        too_much = b"x" * (128 * 1024 + 1)
        for request, expected in [
            (self.head + b"Content-Length: 99999999999\r\n\r\n", 413),
            (self.head + b"Content-Length: %d\r\n\r\n%s" % (len(too_much), too_much), 413),
            (chunked + (b"1000\r\n" + b"x" * 4096 + b"\r\n") * 33, 413),
            (chunked + b"1;" + too_much, 431),
            (chunked + b"0\r\nX: " + too_much, 431),
            (self.head + b"X: " + b"x" * 8192 + b"\r\n\r\n", 431),
            (self.head + b"X: y\r\n" * 2000, 431),
            (b"GET /" + too_much, 431),
        ]:
            self.assertEqual(refusal(self.send(request))[0], expected, request[:200])
        wanted = {"buyer": "1", "seats": seats(1)}
        holds = f"{self.event}/holds"
        self.assertIn("16384", self.sale.post(holds, wanted | {"payload": "x" * 16385})["detail"])
        for key in ("", "k" * 256):
            self.assertIn("Idempotency-Key", self.sale.post(holds, wanted, key)["detail"])

    def test_a_trailer_too_long_for_the_parser_is_refused(self) -> None:
        # Its start waits in the buffer, and the rest then comes in one large read.
        with connect(self.sale) as peer:
            for piece in (self.head + b"Transfer-Encoding: chunked\r\n\r\n2000\r\n" + b" " * 8192,
                          b"\r\n0\r\nX: " + b"x" * 8000,
                          b"x" * 57600 + b"\r\n\r\n"):
                peer.sendall(piece)
                time.sleep(0.2)
            self.assertEqual(refusal(read_to_end(peer))[0], 431)

    def test_a_body_without_a_length_is_not_taken_for_none(self) -> None:
        event = self.create()
        hold = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1, 2)})["hold"]
        order = self.sale.post(f"{event}/holds/{hold}/purchase", {})["order"]
        head = (f"POST {event}/orders/{order}/refund HTTP/1.1\r\nHost: t\r\nConnection: close\r\n"
                f"Authorization: Bearer {self.sale.token}\r\n"
                "Content-Type: application/json\r\n\r\n").encode()
        part = json.dumps({"seats": seats(1)}).encode()
        # The last is a body that has yet to follow its head.
        for body in (part, b"\r\n " + part, b"\xef\xbb\xbf" + part, b""):
            self.assertEqual(refusal(self.send(head + body)), (411, "length_required"))
        empty = head[:-2] + b"Content-Length: 0\r\n\r\n"
        self.assertEqual(refusal(self.send(empty + part)), (400, "malformed_http"))
        # Both seats are still there to refund.
        whole = self.send(head[:-2] + b"Content-Length: 2\r\n\r\n{}")
        self.assertEqual(json.loads(whole.split(b"\r\n\r\n")[1])["places"], 2)
        pause = (f"POST {event}/pause HTTP/1.1\r\nHost: t\r\nConnection: close\r\n"
                 f"Authorization: Bearer {self.operator.token}\r\n\r\n").encode()
        self.assertTrue(self.send(pause).startswith(b"HTTP/1.1 200"))

    def test_a_number_that_may_have_been_rounded_is_refused(self) -> None:
        event = self.create()

        def hold(buyer: object) -> int:
            body = json.dumps({"buyer": buyer, "best": {"count": 1}})
            return self.sale.post(f"{event}/holds", body).status

        self.assertEqual([hold(buyer) for buyer in (2**53, 2**64 - 1, 7.2e17)], [400] * 3)
        self.assertEqual([hold(buyer) for buyer in (2**53 - 1, str(2**64 - 1))], [201] * 2)
        refused = self.operator.post(f"{event}/amend", {"expected_demand": 2**53})
        self.assertEqual(refused.problem, (400, "invalid", "not_done"))

    def test_malformed_requests(self) -> None:
        for request in [
            b"\x16\x03\x01 not HTTP\r\n\r\n",
            self.head + b"Content-Length: -1\r\n\r\n",
            self.head + b"Content-Length: 1\r\nContent-Length: 2\r\n\r\n{}",
            self.head + b"Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            self.head + b"Transfer-Encoding: gzip\r\n\r\n",
            self.head + b"Idempotency-Key: a\r\nIdempotency-Key: b\r\n\r\n",
        ]:
            self.assertEqual(refusal(self.send(request)), (400, "malformed_http"), request)
        for path, status in [("/v1/events/%zz", 400), ("/v1/events/%ff%00", 404), ("/v2", 404),
                             ("/../keys/sale.token", 404), ("/v1/events/evt_65535", 404),
                             ("/v1/events/evt_0", 404), ("/v1/events?limit=1&limit=2", 400),
                             ("/v1/events?%ff=1", 400), (f"{self.event}/holds", 405)]:
            self.assertEqual(self.sale.get(path).status, status, path)

    def test_slow_and_silent_peers_are_dropped_and_delay_nobody(self) -> None:
        limits = ("--request-timeout-ms", 1000, "--idle-timeout-ms", 1000)
        with self.gateway(*limits) as (caller, _), ExitStack() as peers:
            silent, in_head, in_body = (peers.enter_context(connect(caller)) for _ in range(3))
            in_head.sendall(self.head + b"X: ")
            in_body.sendall(self.head + b"Content-Length: 100000\r\n\r\n{")
            self.assertEqual(caller.get(self.event).status, 200)
            for peer in (in_head, in_body):
                peer.settimeout(0.1)
                eventually(lambda: self.trickle(peer))
                self.assertEqual(refusal(read_to_end(peer)), (408, "too_slow"))
            self.assertEqual(read_to_end(silent), b"")

    @staticmethod
    def trickle(peer: socket.socket) -> bytes:
        try:
            return peer.recv(1, socket.MSG_PEEK)
        except TimeoutError:
            peer.sendall(b" ")
            return b""

    def test_too_many_connections_get_429(self) -> None:
        with self.gateway("--max-connections", 2) as (caller, _):
            with closing(caller.connect()) as one, closing(caller.connect()) as other:
                for connection in (one, other):
                    connection.request("GET", self.event, headers=caller.headers())
                    connection.getresponse().read()
                answer = caller.get(self.event)
                self.assertEqual(answer.problem, (429, "too_many_connections", "unknown"))
                self.assertEqual(answer.headers["Retry-After"], "1")
                self.assertEqual(caller.get("/healthz").status, 200)
            eventually(lambda: caller.get(self.event).status == 200)

    def test_viewers_that_have_left_keep_no_place(self) -> None:
        with self.gateway("--max-connections", 4) as (caller, _):
            for _visit in range(40):
                with connect(caller) as peer:
                    peer.sendall(f"GET {self.event}/changes/stream HTTP/1.1\r\nHost: t\r\n"
                                 f"Authorization: Bearer {caller.token}\r\n\r\n".encode())
                    self.assertEqual(peer.recv(12), b"HTTP/1.1 200")
                    peer.shutdown(socket.SHUT_WR)
                    while got := peer.recv(4096):
                        self.assertFalse(got.endswith(b":\n\n"), "it went on with heartbeats")

    def test_viewers_leave_places_for_sales(self) -> None:
        stream = f"{self.event}/changes/stream"
        with self.gateway("--max-connections", 8) as (caller, _), ExitStack() as peers:
            for _viewer in range(8):
                peers.enter_context(caller.stream(stream))
            self.assertEqual(caller.get(stream)["code"], "too_many_connections")
            with closing(caller.connect()) as buyer:
                for method, path, body, status in [
                    ("POST", f"{self.create()}/holds", '{"buyer":1,"best":{"count":1}}', 201),
                    ("GET", self.event, None, 200)
                ]:
                    buyer.request(method, path, body, caller.headers())
                    with buyer.getresponse() as response:
                        self.assertEqual(response.status, status)
                        response.read()

    def test_a_slow_upload_gets_its_refusal(self) -> None:
        with connect(self.sale) as peer:
            peer.sendall(b"POST /v1/imports HTTP/1.1\r\nHost: t\r\nContent-Length: 50000\r\n\r\n")
            for _piece in range(50):
                peer.sendall(b"x" * 1000)
                time.sleep(0.04)
            self.assertEqual(refusal(read_to_end(peer)), (401, "unauthorized"))

    def test_http_1_0_has_no_interim_answers_and_no_request_after_chunks(self) -> None:
        head = self.head.replace(b"HTTP/1.1", b"HTTP/1.0")
        chunks = b"Connection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
        for rest, code in ((b"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n{}", "invalid"),
                           (chunks, "malformed_http")):
            self.assertEqual(refusal(self.send(head + rest + HEALTH)), (400, code))

    def test_sighup_renews_tokens_and_the_certificate(self) -> None:
        keys = shutil.copytree(self.folder / "keys", self.folder / "renewed-keys")
        with self.gateway(*self.make_certificate()[0], "--keys", keys, threads=1) as (old, child):
            old.tls = self.make_certificate()[1]
            new = Caller(old.url, "a-token-that-replaces-the-old", old.tls)
            (keys / "sale.token").write_text(f"{new.token}\n")
            child.send_signal(signal.SIGHUP)

            def is_renewed() -> bool:
                try:
                    return new.get(self.event).status == 200
                except ssl.SSLError:
                    return False

            eventually(is_renewed)
            self.assertEqual(old.get(self.event).status, 401)
            (keys / "sale.token").unlink()
            child.send_signal(signal.SIGHUP)
            self.assertTrue(is_renewed())

    def test_an_expired_certificate_is_logged_and_its_end_is_a_metric(self) -> None:
        flags, _ = self.make_certificate()
        subprocess.run(["openssl", "x509", "-in", flags[1], "-signkey", flags[3], "-days", "-1",
                        "-out", flags[1]], check=True, capture_output=True)
        trusting = ssl.create_default_context()
        trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
        end, log = "tessera_gateway_certificate_end_timestamp_seconds", self.folder / "tls.log"
        with log.open("w") as errors, self.gateway(*flags, errors=errors) as (caller, child):
            caller.tls = trusting
            self.assertLess(caller.metrics()[end], time.time())
            eventually(lambda: "its certificate expired at" in log.read_text())
            self.make_certificate()
            child.send_signal(signal.SIGHUP)
            eventually(lambda: caller.metrics()[end] > time.time())

    def test_empty_lines_before_a_request_are_ignored(self) -> None:
        last = HEALTH.replace(b"t\r\n", b"t\r\nConnection: close\r\n")
        answers = self.send(b"\r\n" + HEALTH + b"\r\n\r\n" + HEALTH + b"\n" + last)
        self.assertEqual(re.findall(rb"HTTP/1.1 (\d+)", answers), [b"200"] * 3)

    def test_a_tls_key_that_all_can_read_is_refused(self) -> None:
        flags, _ = self.make_certificate()
        flags[-1].chmod(0o644)
        self.addCleanup(flags[-1].unlink)
        refused = tessera(*self.gateway_command("--port", 0, *flags), check=False)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("tls.key is open to all users", refused.stderr)

    def test_peers_without_a_token_make_way(self) -> None:
        with self.gateway("--max-connections", 2) as (caller, _), ExitStack() as peers:
            known = peers.enter_context(closing(caller.connect()))
            known.request("GET", self.event, headers=caller.headers())
            known.getresponse().read()
            strangers = [peers.enter_context(connect(caller)) for _ in range(3)]
            strangers[1].sendall(b"GET /")
            strangers[2].sendall(HEALTH)
            self.assertIn(b"200 OK", strangers[2].recv(1000))
            for _number in range(400):
                peers.enter_context(connect(caller))
            for path in ("/healthz", self.event):
                self.assertEqual(caller.get(path).status, 200)
            for stranger in (strangers[0], strangers[2]):
                self.assertEqual(read_to_end(stranger), b"")
            known.request("GET", self.event, headers=caller.headers())
            self.assertEqual(known.getresponse().status, 200)

    def test_silent_peers_do_not_use_up_the_descriptors(self) -> None:
        with self.gateway(limit="--nofile=400") as (caller, _), ExitStack() as peers:
            for _number in range(500):
                peers.enter_context(connect(caller))
            self.assertEqual(caller.get(self.event).status, 200)

    def test_every_answer_has_a_date(self) -> None:
        for path in (self.event, "/healthz", "/v2"):
            date = self.sale.get(path).headers["Date"]
            self.assertRegex(date, r"^\w{3}, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT$")
            when = calendar.timegm(time.strptime(date[5:], "%d %b %Y %H:%M:%S GMT"))
            self.assertAlmostEqual(when, time.time(), delta=PATIENCE_S)

    def test_targets_and_hosts(self) -> None:
        rest = f"Authorization: Bearer {self.sale.token}\r\nConnection: close\r\n\r\n"
        for start, status in [
            (f"GET http://t:80{self.event}/changes?limit=1 HTTP/1.1\r\nHost: t", 200),
            ("GET HTTPS://[::1] HTTP/1.1\r\nHost: [::1]:443", 200),
            ("GET http://t/v1/events?limit=x HTTP/1.1\r\nHost: t", 400),
            ("GET ftp://t/healthz HTTP/1.1\r\nHost: t", 400),
            ("GET /healthz HTTP/1.0", 200),
            ("GET /healthz HTTP/1.1", 400),
            ("GET /healthz HTTP/1.1\r\nHost: t\r\nHost: t", 400),
            ("GET /healthz HTTP/1.0\r\nHost: t\r\nHost: u", 400),
            ("GET /healthz HTTP/1.1\r\nHost: t, u", 400),
        ]:
            answer = self.send(f"{start}\r\n{rest}".encode())
            self.assertEqual(int(answer.split()[1]), status, start)

    def test_another_method_gets_405_and_the_right_ones(self) -> None:
        for target, allowed in [("/", "GET, HEAD"), ("/healthz", "GET, HEAD"),
                                (f"{self.event}/holds", "POST"), ("*", "GET, POST, HEAD")]:
            text = self.send(f"OPTIONS {target} HTTP/1.1\r\nHost: t\r\n\r\n".encode())
            self.assertEqual(refusal(text), (405, "wrong_method"))
            self.assertIn(f"\r\nAllow: {allowed}\r\n".encode(), text)

    def test_pipelining_continue_chunks_and_head(self) -> None:
        last = b"HEAD /healthz HTTP/1.1\r\nHost: t\r\nConnection: close\r\n\r\n"
        text = self.send(HEALTH * 50 + last)
        self.assertEqual((text.count(b" 200 OK"), text.count(b'"ok"')), (51, 50))
        with connect(self.sale) as peer:
            peer.sendall(self.head + b"Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n"
                         b"Connection: close\r\n\r\n")
            self.assertEqual(peer.recv(100), b"HTTP/1.1 100 Continue\r\n\r\n")
            for piece in (b"1\r\n{\r\n", b"1\r", b"\n}\r\n0\r\n\r\n"):
                peer.sendall(piece)
                time.sleep(0.02)
            self.assertIn(b"buyer is required", read_to_end(peer))

    def test_a_tls_viewer_that_says_close_notify_is_let_go(self) -> None:
        flags, context = self.make_certificate()
        with self.gateway(*flags) as (caller, _):
            with context.wrap_socket(connect(caller), server_hostname="127.0.0.1") as peer:
                peer.sendall(f"GET {self.create()}/changes/stream HTTP/1.1\r\nHost: t\r\n"
                             f"Authorization: Bearer {self.sale.token}\r\n\r\n".encode())
                self.assertIn(b"retry:", peer.recv(4096))
                peer.unwrap()  # It fails if a heartbeat comes in place of the gateway's own.

    def test_tls_ends_with_close_notify(self) -> None:
        flags, context = self.make_certificate()
        context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        doomed = self.create()
        flags += ["--idle-timeout-ms", 1000]
        with self.gateway(*flags) as (caller, child), ExitStack() as peers:
            def ask(request: str) -> ssl.SSLSocket:
                peer = peers.enter_context(context.wrap_socket(
                    connect(caller), server_hostname="127.0.0.1", suppress_ragged_eofs=False))
                peer.sendall(f"{request}\r\nHost: t\r\n"
                             f"Authorization: Bearer {self.sale.token}\r\n\r\n".encode())
                self.assertTrue(peer.recv(4).startswith(b"HTTP"))
                return peer

            for request in ("GET /healthz HTTP/1.0", "GET /v2 HTTP/1.1", "GET /healthz HTTP/1.1"):
                self.assertTrue(read_to_end(ask(request)).endswith(b"}\n"))
            leaving = ask("GET /healthz HTTP/1.1")
            leaving.recv(1000)
            leaving.unwrap()
            ended, stopped = (ask(f"GET {event}/changes/stream HTTP/1.1")
                              for event in (doomed, self.event))
            self.operator.post(f"{doomed}/pause")
            self.assertEqual(self.operator.post(f"{doomed}/archive").status, 200)
            self.assertIn(b"event_archived", read_to_end(ended))
            child.terminate()
            self.assertIn(b"retry:", read_to_end(stopped))

    def test_tls(self) -> None:
        flags, context = self.make_certificate()
        with self.gateway(*flags, "--request-timeout-ms", 2000) as (caller, _), \
                connect(caller) as stalled:
            caller.tls = context
            self.assertTrue(caller.url.startswith("https://127.0.0.1:"))
            self.assertEqual(caller.get(self.event).status, 200)
            with closing(Caller(caller.url, None).connect()) as plain, self.assertRaises(Exception):
                plain.request("GET", "/healthz")
                plain.getresponse()
            self.assertEqual(read_to_end(stalled), b"")

    def test_unsafe_or_impossible_starts_fail_clearly(self) -> None:
        for flags, complaint in [
            (("--port", 0, "--address", "0.0.0.0"), "needs TLS"),
            (("--port", urlsplit(self.sale.url).port), "already in use"),
            (("--port", 0, "--tls-cert", "none.crt", "--tls-key", "none.key"), "none.crt"),
        ]:
            done = tessera(*self.gateway_command(*flags), check=False)
            self.assertEqual(done.returncode, 1)
            self.assertIn(complaint, done.stderr)


if __name__ == "__main__":
    unittest.main()
