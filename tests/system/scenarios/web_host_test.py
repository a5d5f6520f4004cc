"""What a web host's callers get while the gateway is busy, or its group is silent."""

import contextlib
import os
import signal
import subprocess
import socket
import time
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

import scenario
from rig import Cluster
from scenario import PATIENCE_S, ROOT, eventually


def test_a_hold_does_not_wait_behind_imports():
    cluster = Cluster.up(1, 1)
    web = cluster.gateway("--call-timeout-ms", 1000 * PATIENCE_S)
    cluster("event", "create", "gala", "--grid", "1x1x10")
    stadium = "Section,Row,First seat,Last seat,Price\n" + "".join(
        f"S{section},{row},1,50,10\n" for section in range(50) for row in range(1, 41))
    callers, ended, held = 60, [], threading.Event()

    def keep_importing():
        while not held.is_set():
            ended.append(web.raw("POST", "/v1/imports?name=match&dry_run=true", stadium,
                                 timeout=5 * PATIENCE_S)[0])

    with ThreadPoolExecutor(callers) as pool:
        try:
            for _ in range(callers):
                pool.submit(keep_importing)
            eventually(lambda: len(ended) >= 10, "the imports")
            # By order, which a busy machine does not change. Each hold needs new labels.
            passed = []
            for price in range(3):
                cluster("event", "amend", "gala", "--price", f"standard={60 + price}")
                before = len(ended)
                hold = {"buyer": str(price + 1), "best": {"count": 1}}
                assert web("POST", "/v1/events/gala/holds", hold)[0] == 201
                passed.append(len(ended) - before)
        finally:
            held.set()
    assert set(ended) == {200}
    assert min(passed) < callers / 3, passed


def test_the_curl_example_outlasts_a_timeout_of_each_step():
    cluster = Cluster.up(1, 1)
    web = cluster.gateway("--call-timeout-ms", 500)
    replica, seen = cluster.processes[0, 0], set()

    class Proxy(BaseHTTPRequestHandler):
        """Pauses the group for the first try of each request."""

        def forward(self):
            if self.path not in seen:
                seen.add(self.path)
                replica.send_signal(signal.SIGSTOP)
                os.waitpid(replica.pid, os.WUNTRACED)
            sent = self.rfile.read(int(self.headers["Content-Length"] or 0))
            status, body = web.raw(self.command, self.path, sent, self.headers["Idempotency-Key"])
            replica.send_signal(signal.SIGCONT)
            self.send_response(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_POST = forward

    threading.Thread(target=HTTPServer(("127.0.0.1", 8000), Proxy).serve_forever).start()
    subprocess.run([ROOT / "examples/sell.sh"], check=True, timeout=3 * PATIENCE_S, env={
        "PATH": os.environ["PATH"], "TESSERA_URL": "http://127.0.0.1:8000",
        "TESSERA_SALE_TOKEN": web.token, "TESSERA_OPERATOR_TOKEN": web.token})
    assert cluster.json("availability", "gala")["total"]["sold"] == 2


def test_viewers_that_left_a_silent_group_keep_nobody_out():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9")
    web = cluster.gateway("--max-connections", 1000, "--call-timeout-ms", 60_000)

    def view():
        link = socket.create_connection(("127.0.0.1", web.port))
        link.sendall(b"GET /v1/events/gala/changes/stream?after=0 HTTP/1.1\r\nHost: x\r\n"
                     b"Authorization: Bearer %s\r\n\r\n" % web.token.encode())
        return link

    viewers = [view() for _ in range(900)]
    assert all(b" 200 " in link.recv(4096) for link in viewers)
    cluster.stop((0, 0))
    time.sleep(0.5)  # The gateway looks for changes every 100 ms.
    for link in viewers:
        link.close()
    viewers = [view() for _ in range(900)]
    assert web("GET", "/healthz", timeout=30)[0] == 200
    # Some may be shed, since only so many calls wait for a silent group. But each has had a place.
    for link in viewers:
        with contextlib.suppress(BlockingIOError):
            answer = link.recv(4096, socket.MSG_DONTWAIT)
            assert b" 200 " in answer or b'"code":"overloaded"' in answer, answer


scenario.main()
