"""`tessera bench` must fail for every wrong answer, and for nothing else."""

import http.client
import http.server
import json
import shutil
import signal
import threading
import time
from contextlib import closing
from pathlib import Path

import scenario
from rig import Cluster, ip_of
from scenario import PATIENCE_S, eventually, promise

WORKLOAD = """duration_s = 2
users = 1000
clients = 2
inventory = {events=2, sections=4, rows=20, seats_per_row=25, max_per_buyer=8, hold_ttl_s=60}
traffic = {repeat_share = 0.2, repeat_after_ms = [10, 300]}
mix = {hold_best = 0.8, read_availability = 0.1, read_order = 0.1}
after_hold = {purchase = 0.7, release = 0.2, abandon = 0.1, think_ms = [10, 100]}
"""


class Disowner(http.server.BaseHTTPRequestHandler):
    """Stands before the gateway, and says "not done" to the repeats of what it has confirmed."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    confirmed, disowned = set(), set()

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with closing(http.client.HTTPConnection("127.0.0.1", 8080)) as gateway:
            gateway.request(self.command, self.path, body or None, dict(self.headers))
            answer = gateway.getresponse()
            status, text = answer.status, answer.read()
        key = self.headers["Idempotency-Key"]
        if status == 201 and key in self.confirmed:
            self.disowned.add(key)
            status, text = 429, json.dumps({
                "type": "urn:tessera:overloaded", "title": "Overloaded", "status": 429,
                "code": "overloaded", "outcome": "not_done"}).encode()
        elif status == 201:
            self.confirmed.add(key)
        self.send_response_only(status)
        headers = dict(answer.getheaders()) | {"Content-Length": len(text), "Retry-After": 1}
        for header in headers.items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST = relay


def test_it_catches_not_done_for_a_confirmed_request():
    cluster = Cluster.up(replicas=1)
    cluster.gateway()
    http.server.ThreadingHTTPServer.request_queue_size = 1024
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 8081), Disowner)
    threading.Thread(target=proxy.serve_forever).start()
    Path("load.toml").write_text(WORKLOAD)
    done = cluster("bench", "load.toml", "--gateway", "http://127.0.0.1:8081", "--rate", 200,
                   "--dir", ".", check=False)
    assert Disowner.disowned, done
    promise(done.returncode == 1 and "was called not done" in done.stdout, done.stdout)


def test_it_passes_an_event_that_a_retired_groups_heir_created():
    cluster = Cluster.up(groups=2, replicas=1)
    blind = cluster.folder / "blind.toml"
    blind.write_text(cluster.file.read_text().replace(f"{ip_of(1, 0)}:1", f"{ip_of(1, 0)}:2"))
    Path("load.toml").write_text(WORKLOAD)
    bench = cluster.spawn("bench", "bench", "load.toml", "--config", blind, "--rate", 400,
                          "--dir", ".")
    eventually(lambda: {one["group"] for one in cluster.json("event", "list")["events"]} == {0, 1},
               "a reservation in each group")
    cluster("group", "retire", 1)
    shutil.copy(cluster.file, "new.toml")
    Path("new.toml").replace(blind)
    promise(bench.wait(3 * PATIENCE_S) == 0, (cluster.folder / "bench.out").read_text())


def test_it_passes_an_outage_in_format_3_before_a_switch():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 3))
    Path("load.toml").write_text(WORKLOAD)
    bench = cluster.spawn("bench", "bench", "load.toml", "--config", cluster.file, "--rate", 200,
                          "--set", "duration_s=10", "--set", "inventory.hold_ttl_s=2",
                          "--timeout", 30, "--report", "report.json")
    eventually(lambda: cluster.status()[0].get("last_index", 0) > 60, "the load")
    cluster.processes[0, 0].send_signal(signal.SIGSTOP)
    time.sleep(5.5)  # The outage. Holds stand still in one of over 5 s.
    cluster.processes[0, 0].send_signal(signal.SIGCONT)
    cluster.wait_ready()
    cluster("upgrade", "finish")
    bench.wait(3 * PATIENCE_S)
    check = json.loads(Path("report.json").read_text())["check"]
    promise(check["ok"], check)


if __name__ == "__main__":
    scenario.main()
