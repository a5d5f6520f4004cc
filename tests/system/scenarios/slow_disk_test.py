"""A disk that has more to do than it can."""

import itertools
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import scenario
from rig import Cluster, Web, port_of
from scenario import BIN, known_issue, promise, within

PURCHASES = """duration_s = 8
users = 1_000_000
clients = 4
inventory = {events=2, sections=40, rows=40, seats_per_row=25, max_per_buyer=8, hold_ttl_s=600}
traffic = {party_size = [[1, 1.0]], payload_bytes = [[16000, 1.0]]}
mix = {hold_best = 1.0}
after_hold = {purchase = 1.0, release = 0.0, abandon = 0.0, think_ms = [1, 10]}
"""


def start_on_a_disk_that_can_slow_down(cluster):
    for replica in range(len(cluster.groups()[0])):
        cluster.start(0, replica, env=os.environ | {"LD_PRELOAD": str(BIN / "libslow_disk.so")})
    cluster.wait_ready()
    assert "libslow_disk" in Path(f"/proc/{cluster.processes[0, 0].pid}/maps").read_text()


@known_issue
def test_an_overloaded_disk_causes_no_silence():
    cluster = Cluster.init(replicas=1, log_bytes=128 << 20)
    start_on_a_disk_that_can_slow_down(cluster)
    Path("slow").touch()
    Path("load.toml").write_text(PURCHASES)
    cluster.spawn("bench", "bench", "load.toml", "--config", cluster.file, "--rate", 2500,
                  "--timeout", 30, "--dir", ".")
    seen, changed = None, time.monotonic()

    def silent():
        nonlocal seen, changed
        asked, text = time.monotonic(), Web(port_of(0, 0) + 2)("GET", "/metrics")[1]
        index = dict(re.findall(r"^tessera_(commit|last)_index\S* (.*)", text, re.M))
        if index.get("commit") != seen or seen == index.get("last"):
            seen, changed = index.get("commit"), time.monotonic()
        return asked > changed + 0.5

    promise(not within(8, silent), "nothing committed for 500 ms")


@known_issue
def test_retries_of_old_keys_hold_up_no_other_event():
    cluster = Cluster.up(replicas=1)
    for name in ("old", "gala"):
        cluster("event", "create", name, "--grid", "10x50x50")
    web = cluster.gateway()

    def hold(event, key):
        began = time.monotonic()
        web("POST", f"/v1/events/{event}/holds", {"buyer": "1", "best": {"count": 1}}, f"k{key}")
        return time.monotonic() - began

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(hold, itertools.repeat("old"), range(5000)))
    cluster("backup", "saved")  # For its checkpoint.
    cluster.stop((0, 0))
    start_on_a_disk_that_can_slow_down(cluster)
    hold("gala", "first")
    Path("slow").touch()
    retries = [threading.Thread(target=hold, args=("old", key)) for key in range(0, 5000, 50)]
    for retry in retries:
        retry.start()
    wait = hold("gala", "second")
    promise(wait < 0.2, f"a hold waited {wait:.1f} s behind another event's retries")


scenario.main()
