"""What a gateway takes for large bodies, stalled readers and silent peers. It prints each figure.

TESSERA_PEERS=10000 runs it with as many peers as a gateway takes.
"""

import os
import resource
import socket
import ssl
import unittest
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import islice
from pathlib import Path
from time import sleep
from typing import Any
from urllib.parse import urlsplit

from harness import BIN, PATIENCE_S, Caller, ClusterTest, connect, eventually, seats, tessera
from http2_peer import Peer

MIB = 1 << 20
LARGEST_BODY = 64 * MIB
ARRAY = b"[" + b"0," * (LARGEST_BODY // 2 - 2) + b"0]"
PEERS = int(os.environ.get("TESSERA_PEERS", 800))
HANDSHAKES = max(PEERS, 4096)
STALLED_HANDSHAKE_BYTES = 52 << 10  # They take 44 KiB.
# As in docs/gateway.md.
CONNECTION_BYTES, SESSION_BYTES, SPLIT_HELLOS_BYTES = 32 << 10, 192 << 10, 64 * MIB


def status_bytes(pid: int, name: str) -> int:
    fields = Path(f"/proc/{pid}/status").read_text().split()
    return int(fields[fields.index(f"{name}:") + 1]) << 10


def unsent_bytes(caller: Caller) -> int:
    """In the kernel, on the gateway's side of its connections."""
    port = f":{urlsplit(caller.url).port:04X}"
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(int(fields[4].split(":")[0], 16) for fields in sockets if fields[1].endswith(port))


def is_refused(peer: socket.socket) -> bool:
    peer.setblocking(False)
    with suppress(BlockingIOError):
        return b"429 Too Many" in peer.recv(100, socket.MSG_PEEK)
    return False


class Memory(ClusterTest):
    @classmethod
    def setUpClass(cls) -> None:
        if b"san.so" in (BIN / "tessera").read_bytes():
            raise unittest.SkipTest("a sanitizer's own memory would be measured")
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        super().setUpClass()
        config = cls.folder / "cluster.toml"
        tessera("event", "create", "stadium", "--grid", "100x50x50", "-c", config)
        holds = "/v1/events/stadium/holds"
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda _: cls.sale.post(holds, '{"buyer": 1, "best": {"count": 50}}'),
                          range(1100)))

    @contextmanager
    def measured(self, what: str, most: int, *flags: Any) -> Iterator[Caller]:
        """A fresh gateway, whose peak may be `most` bytes above what it has when it is warm."""
        with self.gateway(*flags) as (caller, child), ExitStack() as self.peers:
            if not flags:
                caller.get("/v1/events/stadium")
            warm = status_bytes(child.pid, "VmRSS")
            try:
                yield caller
            finally:
                grown, unsent = status_bytes(child.pid, "VmHWM") - warm, unsent_bytes(caller)
                print(f"\n{what}: {warm // MIB} MiB, then {grown // MIB} more at the peak, and",
                      f"{unsent // MIB} unsent in the kernel", flush=True)
            self.assertLess(grown, most)
            self.assertLess(unsent, PEERS * (192 << 10))

    def stall(self, caller: Caller, request: str, body: bytes = b"") -> socket.socket:
        """A peer that sends this, and then reads nothing."""
        peer = self.peers.enter_context(socket.socket())
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        peer.settimeout(PATIENCE_S)
        peer.connect(("127.0.0.1", urlsplit(caller.url).port))
        head = f"{request}\r\nHost: t\r\nAuthorization: Bearer {caller.token}\r\n\r\n"
        with suppress(ConnectionError):
            peer.sendall(head.encode() + body)
        return peer

    def assert_sells(self, caller: Caller) -> None:
        held = caller.post(f"{self.create()}/holds", {"buyer": "1", "seats": seats(1)})
        self.assertEqual(held.status, 201)

    def upload(self, caller: Caller, path: str, body: bytes) -> Any:
        """Repeats it until there is room."""
        def answered() -> Any:
            with suppress(ConnectionError):
                answer = Caller(caller.url, self.operator.token).post(path, body)
                return answer.status != 429 and answer
            return None
        return eventually(answered)

    def test_the_largest_bodies(self) -> None:
        filled = b'{"name": "%s"}' % (b"x" * (LARGEST_BODY - 20))
        uploads = [
            ("/v1/events", ARRAY, "values"),
            ("/v1/events", b"{" + b"".join(b'"%x":{},' % n for n in range(5 << 20)), "values"),
            ("/v1/events", filled, "string too large"),
            ("/v1/imports?name=x", b"section,standing,price\n" +
             b"".join(b"%x,1,1\n" % n for n in range(5 << 20)), "pools"),
            ("/v1/imports?name=x", b"section,row,seat\n" + b"x" * (LARGEST_BODY - 30), "no seat"),
        ]
        with self.subTest(), self.measured("One JSON array of 64 MiB", 256 * MIB) as caller:
            self.assertEqual(self.upload(caller, "/v1/events", ARRAY).status, 400)
        with self.measured("Five bodies of about 64 MiB at once", 448 * MIB) as caller:
            with ThreadPoolExecutor(len(uploads)) as pool:
                answers = [pool.submit(self.upload, caller, *one[:2]) for one in uploads]
            for answer, (_, _, cause) in zip(answers, uploads):
                self.assertIn(cause, answer.result()["detail"])

    def test_the_largest_body_fits_a_gibibyte_of_addresses(self) -> None:
        with self.gateway(limit=f"--as={1 << 30}", threads=8) as (caller, _):
            self.assertEqual(self.upload(caller, "/v1/events", ARRAY).status, 400)
            self.assert_sells(caller)

    def test_the_largest_manifest_is_within_the_limit_on_values(self) -> None:
        rows = ",".join(f'{{"label":"{n}","tier":"t","seats":["1"]}}' for n in range(250_000))
        body = ('{"name":"x","manifest":{"tiers":[{"name":"t","price":1}],'
                f'"sections":[{{"name":"s","rows":[{rows}]}}]}}}}')
        with self.measured("A manifest of 250,000 rows", 256 * MIB) as caller:
            answer = self.upload(caller, "/v1/events?dry_run=true", body.encode())
            self.assertEqual(answer["seats"], 250_000)

    def test_unfinished_bodies(self) -> None:
        start = "POST /v1/events/stadium/holds HTTP/1.1\r\nContent-Length: 131072"
        most = 96 * MIB + PEERS * CONNECTION_BYTES
        with self.measured(f"{PEERS} unfinished bodies of 128 KiB", most) as caller:
            peers = [self.stall(caller, start, b" " * 131000) for _ in range(PEERS - 10)]
            # The gateway's threads take their peers in no common order.
            eventually(lambda: len(peers) - sum(map(is_refused, peers)) <= 500)
            self.assert_sells(caller)

    def test_stalled_viewers(self) -> None:
        stream = "/v1/events/stadium/changes/stream"
        most = 96 * MIB + PEERS * CONNECTION_BYTES
        places = ("--max-connections", 2 * PEERS)
        with self.measured(f"{PEERS} stalled viewers", most, *places) as caller:
            for number in range(PEERS - 10):
                self.stall(caller, f"GET {stream}?after={number % 100} HTTP/1.1")
            # One that reads gets every change, however little room the others leave.
            with caller.stream(f"{stream}?after=900") as messages:
                cursors = [int(message["id"]) for message in islice(messages, 200)]
            self.assertEqual(cursors, list(range(901, 1101)))
            sleep(2)
            self.assert_sells(caller)

    def test_stalled_readers(self) -> None:
        for what in ("manifest", "seat-map", "changes"):
            most = 256 * MIB + PEERS * CONNECTION_BYTES
            with self.subTest(), self.measured(f"{PEERS} stalled on {what}", most) as caller:
                peers = [self.stall(caller, f"GET /v1/events/stadium/{what} HTTP/1.1")
                         for _ in range(PEERS - 10)]
                statuses = Counter(peer.recv(12, socket.MSG_PEEK)[9:] for peer in peers)
                self.assertGreater(statuses[b"200"], 0)
                self.assertEqual(statuses[b"200"] + statuses[b"429"], len(peers), statuses)
                self.assert_sells(caller)

    def stall_streams(self, caller: Caller, connections: int, streams: int, *request: Any) -> None:
        """Peers of HTTP/2 that each send these requests, and take no byte of an answer's body."""
        with closing(Peer(caller, window=0)) as model:
            said = model.state.data_to_send()
            model.socket.sendall(said)
            while model.state.outbound_flow_control_window < MIB:
                model.hear()
            for _ in range(streams):
                model.ask(*request)
            model.state.ping(b"all-read")
            said += model.state.data_to_send()
        for _ in range(connections):
            peer, heard = self.peers.enter_context(connect(caller)), b""
            peer.sendall(said)
            while b"all-read" not in heard and (more := peer.recv(MIB)):
                heard += more

    def test_stalled_streams_of_http2(self) -> None:
        event = "/v1/events/stadium"
        for what, connections, streams, request, most in [
            ("strangers", PEERS, 20, ("GET", "/openapi.yaml"), 16),
            ("unfinished bodies", 20, 100, ("POST", f"{event}/holds", b" " * 131000, False), 96),
            ("viewers", 40, 1000, ("GET", f"{event}/changes/stream?after=0"), 224),
            ("readers", 40, 1000, ("GET", f"{event}/seat-map"), 448),
        ]:
            with self.subTest(), self.measured(f"{connections} x {streams} {what} on HTTP/2",
                                               most * MIB + connections * SESSION_BYTES) as caller:
                self.stall_streams(caller, connections, streams, *request)
                with closing(Peer(caller)) as buyer:
                    wanted = {"buyer": "1", "seats": seats(1)}
                    held = buyer.call("POST", f"{self.create()}/holds", wanted)
                    self.assertEqual(held.status, 201)

    def test_peers_of_http2_that_read_nothing(self) -> None:
        most = 16 * MIB + PEERS * SESSION_BYTES
        with self.measured(f"{PEERS} deaf peers of HTTP/2", most) as caller, \
                closing(Peer(caller, window=MIB)) as model:
            for _ in range(900):
                model.ask("GET", "/openapi.yaml")
                model.state.ping(b"a-flood!")
            said = model.state.data_to_send()
            for number in range(PEERS):
                with suppress(ConnectionError):
                    self.peers.enter_context(connect(caller)).sendall(said[:400 << number % 7])
            sleep(1)
            self.assert_sells(caller)

    def test_stalled_readers_of_batches(self) -> None:
        for what, peers, most in [("manifest", 3, 256), ("holds/hold_0", 100, 256)]:
            batch = b'{"method":"GET","path":"/v1/events/stadium/%s"}\n' % what.encode() * 1000
            start = f"POST /v1/batch HTTP/1.1\r\nContent-Length: {len(batch)}"
            with self.subTest(), self.measured(f"{peers} batches of {what}", most * MIB) as caller:
                for _ in range(peers):
                    self.assertEqual(self.stall(caller, start, batch).recv(12), b"HTTP/1.1 200")
                sleep(1)
                self.assert_sells(caller)

    def test_silent_peers(self) -> None:
        tls, context = self.make_certificate()
        for what, flags in [("silent peers", []), ("silent peers of TLS", tls)]:
            most, limit = 16 * MIB + PEERS * CONNECTION_BYTES, ("--max-connections", PEERS)
            with self.subTest(), self.measured(f"{PEERS} {what}", most, *flags, *limit) as caller:
                caller.tls = context if flags else None
                for _ in range(PEERS):
                    self.peers.enter_context(connect(caller))
                self.assertEqual(caller.get("/healthz").status, 200)
                self.assert_sells(caller)

    def stall_handshakes(self, what: str, most: int, said: bytes | None = None) -> None:
        """Each peer says that, or else a hello."""
        tls, context = self.make_certificate()
        hello = ssl.MemoryBIO()
        with suppress(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), hello, server_hostname="127.0.0.1").do_handshake()
        said = said or hello.read()
        flags = [*tls, "--request-timeout-ms", 1000 * PATIENCE_S]
        with self.measured(f"{HANDSHAKES} stalled {what}", most, *flags) as caller:
            caller.tls = context
            for _ in range(HANDSHAKES):
                self.peers.enter_context(connect(caller)).sendall(said)
            self.assertEqual(caller.get("/healthz").status, 200)
            self.assert_sells(caller)

    def test_stalled_handshakes(self) -> None:
        usual = HANDSHAKES * STALLED_HANDSHAKE_BYTES
        self.stall_handshakes("after a byte", usual, b"\x16")
        self.stall_handshakes("after a hello", usual)
        self.stall_handshakes("in the longest hello", 2 * SPLIT_HELLOS_BYTES,
                              b"\x16\3\1\0\4\1\2\0\0")

    def test_peers_that_stall_after_a_byte_take_as_little_as_if_they_took_turns(self) -> None:
        self.stall_handshakes("after a byte", 80 * MIB, b"\x16")

    # Each has its TLS buffers at once, because a limit on handshakes would keep buyers waiting.
    @unittest.expectedFailure
    def test_peers_that_stall_after_a_hello_take_as_little_as_if_they_took_turns(self) -> None:
        self.stall_handshakes("after a hello", 96 * MIB)


if __name__ == "__main__":
    unittest.main()
