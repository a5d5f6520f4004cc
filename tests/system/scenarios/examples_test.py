"""The examples keep their tokens to themselves, and settle a lost answer."""

import os
import shutil
import socket
import socketserver
import subprocess
import sys
import threading
from itertools import takewhile
from pathlib import Path

import scenario
from rig import Cluster
from scenario import PATIENCE_S, promise

EXAMPLES = scenario.ROOT / "examples"


def run(cluster, *command, port=8080):
    tokens = {f"TESSERA_{role.upper()}_TOKEN": (cluster.folder / f"keys/{role}.token")
              .read_text().strip() for role in ("sale", "operator")}
    return subprocess.run(command, capture_output=True, text=True, timeout=3 * PATIENCE_S,
                          env=os.environ | tokens | {"TESSERA_URL": f"http://127.0.0.1:{port}"})


def test_the_curl_example_has_no_token_among_its_arguments():
    cluster = Cluster.up(1, 1)
    cluster.gateway()
    Path("curl").write_text(f'#!/bin/sh\necho "$@" >>arguments\nexec {shutil.which("curl")} "$@"\n')
    Path("curl").chmod(0o755)
    os.environ["PATH"] = f"{Path.cwd()}:{os.environ['PATH']}"
    assert run(cluster, EXAMPLES / "sell.sh").returncode == 0
    for token in cluster.folder.glob("keys/*.token"):
        promise(token.read_text().strip() not in Path("arguments").read_text(), token)


def test_the_curl_example_runs_after_the_tutorial():
    cluster = Cluster.up(1, 1)
    web = cluster.gateway()
    cluster("event", "create", "gala", "--csv", EXAMPLES / "venue.csv", "--max-per-buyer", 6)
    done = run(cluster, EXAMPLES / "sell.sh")
    promise(done.returncode == 0, done.stderr)
    assert web("GET", "/v1/events/gala")[1]["total"]["sold"] == 2


def test_a_purchase_whose_answer_is_cut_short_is_settled():
    cluster = Cluster.up(1, 1)
    web = cluster.gateway()
    spoiled = []

    class Proxy(socketserver.StreamRequestHandler):
        def handle(self):
            lines = list(takewhile(bytes.strip, self.rfile))
            length = sum(int(line[15:]) for line in lines if line.startswith(b"Content-Length:"))
            request = b"".join(lines) + b"Connection: close\r\n\r\n" + self.rfile.read(length)
            with socket.create_connection((web.host, web.port)) as gateway:
                gateway.sendall(request)
                answer = gateway.makefile("rb").read()
            self.wfile.write(spoiled.pop() if spoiled and b"/purchase" in request else answer)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 8081), Proxy)
    threading.Thread(target=proxy.serve_forever).start()
    os.environ["PYTHONPATH"] = str(scenario.ROOT / "clients/python")
    for sold, command in [(2, [EXAMPLES / "sell.sh"]),
                          (4, [sys.executable, "-B", EXAMPLES / "sell.py", "gala"])]:
        spoiled += [b"HTTP/1.1 502 Bad Gateway\r\nContent-Length: 99\r\n\r\ncut", b""]
        done = run(cluster, *command, port=8081)
        promise(done.returncode == 0 and not spoiled, done.stderr)
        promise(web("GET", "/v1/events/gala")[1]["total"]["sold"] == sold, "it bought twice")


scenario.main()
