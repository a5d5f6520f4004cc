"""What a group sheds when it is past its capacity, and what it does not."""

import os
import threading
from collections import Counter

import scenario
from rig import Cluster, settings, tessera
from scenario import eventually, promise, system


def test_a_purchase_is_not_shed_with_its_look_ups():
    for line in ("mount -t tmpfs tmpfs /run", "ip netns add far",
                 "ip link add uplink type veth peer eth0 netns far",
                 "ip address add 10.9.0.2/24 dev uplink", "ip link set uplink up",
                 "ip -n far address add 10.9.0.1/24 dev eth0", "ip -n far link set eth0 up",
                 "ip -n far link set lo up",
                 "tc qdisc add dev uplink root tbf rate 5mbit burst 64k latency 200ms"):
        system(*line.split())
    tessera("init", "cluster", "--group", "10.9.0.1:7000", *settings())
    cluster = Cluster()
    cluster.start(0, 0, prefix=("nsenter", "--net=/run/netns/far"))
    cluster.wait_ready()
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


if __name__ == "__main__":
    scenario.main()
