"""Wrong tokens and keys, slow, oversized and malformed requests, and TLS."""

import json
import re
import shutil
import socket
import ssl
import subprocess
import time
import unittest
from contextlib import ExitStack, closing
from urllib.parse import urlsplit

import contract
from harness import PATIENCE_S, Caller, ClusterTest, eventually, seats, tessera

HEALTH = b"GET /healthz HTTP/1.1\r\nHost: t\r\n\r\n"


def connect(caller: Caller) -> socket.socket:
    return socket.create_connection(("127.0.0.1", urlsplit(caller.url).port or 0), PATIENCE_S)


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
        for (method, path), operation in contract.OPERATIONS.items():
            security = operation.get("security", contract.SPEC["security"])
            path = re.sub(r"\{\w+\}", "1", path.replace("/v1/events/{event}", self.event))
            for stranger in strangers if security else []:
                answer = stranger.call(method, path)
                self.assertEqual(answer.problem, (401, "unauthorized", "not_done"))
                self.assertEqual(answer.headers["WWW-Authenticate"], "Bearer")
            if security == [{"operator": []}]:
                answer = self.sale.call(method, path)
                self.assertEqual(answer.problem, (403, "forbidden", "not_done"))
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
            with connect(caller), connect(caller):
                answer = caller.get("/healthz")
                self.assertEqual(answer.problem, (429, "too_many_connections", "unknown"))
                self.assertEqual(answer.headers["Retry-After"], "1")
            eventually(lambda: caller.get("/healthz").status == 200)

    def test_pipelining_continue_chunks_and_head(self) -> None:
        last = b"HEAD /healthz HTTP/1.1\r\nConnection: close\r\n\r\n"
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

    def test_tls(self) -> None:
        key, certificate = self.folder / "tls.key", self.folder / "tls.crt"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=t",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", str(key), "-out",
                        str(certificate)], check=True, capture_output=True)
        flags = ("--tls-cert", certificate, "--tls-key", key, "--request-timeout-ms", 2000)
        with self.gateway(*flags) as (caller, _), connect(caller) as stalled:
            caller.tls = ssl.create_default_context(cafile=certificate)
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
