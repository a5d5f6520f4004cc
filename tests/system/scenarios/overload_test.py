"""What a group sheds when it is past its capacity, and what it does not."""

import base64
import os
import threading
import time
from collections import Counter
from pathlib import Path

import scenario
from rig import Cluster, settings, tessera
from scenario import eventually, promise, system


SLOW = "root tbf rate 5mbit burst 64k latency 200ms"


def start_beyond_a_link():
    """A group of one. The link is `uplink` here, and `eth0` in the namespace `far`."""
    for line in ("mount -t tmpfs tmpfs /run", "ip netns add far",
                 "ip link add uplink type veth peer eth0 netns far",
                 "ip address add 10.9.0.2/24 dev uplink", "ip link set uplink up",
                 "ip -n far address add 10.9.0.1/24 dev eth0", "ip -n far link set eth0 up",
                 "ip -n far link set lo up"):
        system(*line.split())
    tessera("init", "cluster", "--group", "10.9.0.1:7000", *settings())
    cluster = Cluster()
    cluster.start(0, 0, prefix=("nsenter", "--net=/run/netns/far"))
    cluster.wait_ready()
    return cluster


def test_a_purchase_is_not_shed_with_its_look_ups():
    cluster = start_beyond_a_link()
    system(*f"tc qdisc add dev uplink {SLOW}".split())
    web = cluster.gateway("--call-timeout-ms", 60_000)
    holds = {}
    for name in ("rush", *(f"show{number}" for number in range(10))):
        cluster("event", "create", name, "--grid", "1x1x2")
        holds[name] = cluster.json("hold", name, "--buyer", 1, "--best", 2)["hold"]
    del holds["rush"]
    answers = Counter()

    def rush():
        body = {"buyer": "1", "best": {"count": 2}, "payload": os.urandom(8000).hex()}
        for _ in range(10_000):
            answers[web("POST", "/v1/events/rush/holds", body)[0]] += 1

    for _ in range(100):
        threading.Thread(target=rush, daemon=True).start()
    eventually(lambda: answers[429] > 200, "the overload")
    for name, hold in holds.items():
        status, answer = web("POST", f"/v1/events/{name}/holds/{hold}/purchase", {}, "pay")
        promise(status == 201, answer)


def bytes_received():
    return int(Path("/proc/net/dev").read_text().split("uplink:")[1].split()[0])


def link_is_idle():
    before = bytes_received()
    time.sleep(1)
    return bytes_received() - before < 10_000


def test_an_export_that_its_caller_has_left_is_given_up():
    cluster = start_beyond_a_link()
    web = cluster.gateway()
    cluster("event", "create", "gala", "--grid", "1x16x16")
    for buyer in range(1, 257):
        _, held = web("POST", "/v1/events/gala/holds", {"buyer": str(buyer), "best": {"count": 1}})
        order = {"payload_base64": base64.b64encode(os.urandom(16_000)).decode()}
        assert web("POST", f"/v1/events/gala/holds/{held['hold']}/purchase", order)[0] == 201
    system(*f"tc -n far qdisc add dev eth0 {SLOW}".replace("5mbit", "1mbit").split())
    before = bytes_received()
    assert web("GET", "/v1/events/gala/orders?limit=256&payloads=true", timeout=1)[0] == 0
    eventually(lambda: bytes_received() > before + 100_000, "the answer to begin")
    eventually(link_is_idle)
    promise(bytes_received() - before < 1_000_000, "the gateway pulled far past its 5 s")
    status, _ = web("GET", "/v1/events/gala/orders?limit=48&payloads=true")
    promise(status == 200, "a caller that waits must get a page that takes over 5 s")


if __name__ == "__main__":
    scenario.main()
