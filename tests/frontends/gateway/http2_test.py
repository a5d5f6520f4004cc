"""HTTP/2 gives the answers of HTTP/1.1, within the same limits."""

import json
import signal
import socket
import subprocess
import unittest
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

from h2.errors import ErrorCodes  # type: ignore[import]

from harness import Caller, ClusterTest, eventually, seats
from http2_peer import Peer

ONE_PLACE = {"buyer": "1", "standing": {"pool": "Floor", "count": 1}}


class Http2(ClusterTest):
    def peer(self, caller: Caller | None = None, **more: Any) -> Peer:
        return self.enterContext(closing(Peer(caller or self.sale, **more)))

    def test_a_retry_over_the_other_version_gets_the_same_bytes(self) -> None:
        holds, peer = f"{self.create()}/holds", self.peer()
        for key, status in [("a", 201), ("b", 409)]:
            body = {"buyer": "1", "seats": seats(1), "payload": "x" * 16384}
            new = peer.call("POST", holds, body, headers={"idempotency-key": key})
            self.assertEqual((new.status, new.headers["tessera-group"]), (status, "0"))
            self.assertEqual(new.text, self.sale.post(holds, body, key).text)
        head = peer.call("HEAD", "/openapi.yaml")
        self.assertEqual((head.status, head.text), (200, b""))

    @contextmanager
    def silent_group(self) -> Iterator[None]:
        try:
            for replica in range(3):
                self.signal_replica(0, replica, signal.SIGSTOP)
            yield
        finally:
            for replica in range(3):
                self.signal_replica(0, replica, signal.SIGCONT)

    def test_a_thousand_streams_at_once(self) -> None:
        holds, streams = f"{self.create()}/holds", []
        with self.gateway("--call-timeout-ms", 120_000) as (caller, _), \
                closing(Peer(caller)) as peer:
            with self.silent_group():
                for _hundred in range(10):
                    peer.call("GET", "/healthz")
                    streams += [peer.ask("POST", holds, ONE_PLACE) for _ in range(100)]
                peer.flush()
            self.assertEqual({peer.wait(stream).status for stream in streams}, {201})
            self.assertEqual(peer.state.remote_settings.max_concurrent_streams, 1000)
        peer = self.peer(Caller(self.sale.url, "wrong"))
        # All the refusals must fit, since a peer that is slow to take them gets resets instead.
        peer.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        streams = [peer.ask("POST", holds, ONE_PLACE) for _ in range(1000)]
        self.assertEqual({peer.wait(stream).status for stream in streams}, {401})

    def test_a_refusal_ends_only_its_stream(self) -> None:
        event = self.create()
        with self.gateway("--request-timeout-ms", 1000) as (caller, _), \
                closing(Peer(caller)) as peer:
            cases: list[tuple[dict[str, Any], tuple[int, str]]] = [
                ({}, (411, "length_required")),
                ({"body": b" " * 140_000}, (413, "body_too_large")),
                ({"headers": {"content-length": "999999"}, "end": False}, (413, "body_too_large")),
                ({"body": ONE_PLACE, "headers": {"x": "x" * 9000}}, (431, "head_too_large")),
                ({"body": ONE_PLACE, "end": False}, (408, "too_slow")),
            ]
            for request, problem in cases:
                self.assertEqual(peer.call("POST", f"{event}/holds", **request).problem, problem)
            cut = peer.ask("POST", f"{event}/holds", ONE_PLACE, False, {"expect": "100-continue"})
            eventually(lambda: peer.hear() and cut.status == 100)
            peer.state.reset_stream(cut.number)
            self.assertEqual(json.loads(peer.call("GET", event).text)["total"]["held"], 0)

    def test_curl_hears_a_refusal_that_comes_before_the_end_of_its_body(self) -> None:
        for token, code in ("wrong", "unauthorized"), (str(self.sale.token), "body_too_large"):
            curl = subprocess.run(
                ["curl", "-sS", "--http2-prior-knowledge", "--oauth2-bearer", token,
                 "--data-binary", "@-", f"{self.sale.url}/v1/batch"],
                input=b" " * 2_000_000, capture_output=True)
            self.assertIn(code.encode(), curl.stdout, curl.stderr)

    def test_a_refused_stream_whose_body_never_ends_is_reset(self) -> None:
        peer = self.peer(Caller(self.sale.url, "wrong"))
        stream = peer.call("POST", "/v1/batch", b"{", False)
        while stream.reset is None:
            self.assertTrue(peer.hear())
        self.assertEqual((stream.status, stream.reset), (401, ErrorCodes.NO_ERROR))

    def test_a_refusal_beside_another_stream_is_expected_to_come_with_its_reset(self) -> None:
        """A known issue: curl 7.88 then drops the answer."""
        event, peer = self.create(), self.peer()
        peer.wait(peer.ask("GET", f"{event}/changes/stream"), b"id: 0")
        refused = peer.call("POST", f"{event}/holds", b"{", False, {"content-length": "999999"})
        peer.call("GET", "/healthz")
        self.assertEqual((refused.status, refused.reset), (413, ErrorCodes.NO_ERROR))

    def test_stalled_and_idle_peers_are_let_go(self) -> None:
        limits = ("--request-timeout-ms", 2000, "--idle-timeout-ms", 1000)
        with self.gateway(*limits) as (caller, _), closing(Peer(caller, window=0)) as peer:
            streams = [peer.ask("GET", "/openapi.yaml") for _ in range(20)]
            self.assertEqual([peer.wait(stream).reset for stream in streams],
                             [ErrorCodes.CANCEL] * 16 + [ErrorCodes.REFUSED_STREAM] * 4)
            eventually(lambda: not peer.hear())
            self.assertEqual(peer.last_taken, streams[-1].number)

    def test_a_feed_and_sales_share_a_connection(self) -> None:
        event, peer = self.create(), self.peer()
        feed, left = (peer.wait(peer.ask("GET", f"{event}/changes/stream"), b"id: 0") for _ in "ab")
        peer.state.reset_stream(left.number)
        for number in (1, 2):
            self.assertEqual(peer.call("POST", f"{event}/holds", ONE_PLACE).status, 201)
            peer.wait(feed, b"id: %d\ndata:" % number)
        self.assertEqual(self.operator.post(f"{event}/archive", {"force": True}).status, 200)
        self.assertIn(b"event_archived", peer.wait(feed).text)

    def test_curl_gets_its_whole_batch_from_a_gateway_that_is_stopping(self) -> None:
        flags, context = self.make_certificate()
        event = self.create()
        items = [{"path": f"{event}/holds", "body": ONE_PLACE}, {"path": "/v2"}]
        with self.gateway(*flags, "--call-timeout-ms", 120_000) as (caller, child):
            with self.silent_group():
                curl = self.enterContext(subprocess.Popen(
                    ["curl", "-sN", "--cacert", flags[1], "--oauth2-bearer", str(caller.token),
                     "-w", "%{http_version}", "--data-binary", "\n".join(map(json.dumps, items)),
                     f"{caller.url}/v1/batch"], stdout=subprocess.PIPE))
                assert curl.stdout
                self.assertEqual(json.loads(curl.stdout.readline())["status"], 404)
                caller.tls = context
                with closing(Peer(caller)) as other:
                    other.call("GET", "/healthz")
                    child.terminate()
                    eventually(lambda: not other.hear())
                    self.assertEqual(other.last_taken, 1)
            self.assertEqual(json.loads(curl.stdout.readline())["status"], 201)
            self.assertEqual((curl.stdout.read(), curl.wait()), (b"2", 0))


if __name__ == "__main__":
    unittest.main()
