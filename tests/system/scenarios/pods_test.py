"""The shipped Kubernetes manifests, as pods.py runs them."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pods
import scenario
from rig import Cluster, Web, image_of, roll_back, settings, tessera
from scenario import PATIENCE_S, ROOT, eventually, promise

A, B, C, D, E = ALL = range(5)


class Deployment:
    """One group and a gateway, as `found` leaves them."""

    def __init__(self):
        names = [f"tessera-g0-{replica}.tessera-g0" for replica in ALL]
        pods.lay_network([*names, "gateway"])
        tessera("init", "cluster", "--group", ",".join(f"{name}:7000" for name in names),
                *settings(log_bytes=16 << 20))
        self.cluster, self.pods = Cluster(), {}
        Path("kubectl").write_text(f'#!/bin/sh\nexec {sys.executable} -B "{pods.__file__}" "$@"\n')
        Path("kubectl").chmod(0o700)
        found = subprocess.Popen([ROOT / "packaging/kubernetes/found", "cluster", "an-image"],
                                 env=os.environ | {"PATH": f"{Path.cwd()}:{os.environ['PATH']}"})
        applied = pods.OBJECTS / "StatefulSet-tessera-g0"
        eventually(lambda: applied.exists() and "image: an-image" in applied.read_text())
        self.start(*ALL)
        self.await_ready(*ALL)
        Path("rolled-out").touch()
        assert found.wait() == 0
        self.cluster("event", "create", "gala", "--grid", "1x1x1")

    def start(self, *replicas, node=None):
        for one in replicas:
            self.pods[one] = pods.Pod("StatefulSet-tessera-g0", f"tessera-g0-{one}",
                                      node or f"node{one}")

    def stop(self, *replicas, how=signal.SIGKILL):
        return [self.pods.pop(one).stop(how) for one in replicas]

    def await_ready(self, *replicas):
        eventually(lambda: all(self.pods[one].passes("readiness") for one in replicas), "the pods")

    def hold(self, timeout):
        return self.cluster("hold", "gala", "--buyer", 2, "--best", 1, "--json", "--timeout",
                            timeout, check=False)


def test_pods_are_replaced_under_load_and_keep_their_votes():
    site = Deployment()
    gateway = pods.Pod("Deployment-tessera-gateway", "gateway", "node0")
    eventually(lambda: gateway.passes("readiness") and gateway.passes("liveness"), "the gateway")
    report = site.cluster.on_sale(seconds=8, rate=500)
    assert site.stop(*ALL, how=signal.SIGTERM) == [0] * 5
    site.start(A, B, C)  # So few go on only if each has its mark and its proof.
    site.await_ready(A, B, C)
    shutil.rmtree("volumes/data-tessera-g0-4")
    site.start(D, E, node="another")
    site.await_ready(*ALL)
    check = report()["check"]
    promise(check["ok"], check)
    web = Web(8080, Path("cluster/keys/sale.token").read_text().strip(), "gateway")
    held = web("POST", "/v1/events/gala/holds", {"buyer": "1", "best": {"count": 1}}, "key")
    promise("hold" in held[1], held)


def test_a_pods_volume_that_sold_on_a_second_node_and_returns_rolled_back_waits():
    site = Deployment()
    volume = Path("volumes/data-tessera-g0-2")
    site.cluster("hand-over", "--group", 0, "--to", E)
    site.await_ready(*ALL)
    time.sleep(0.5)  # For C to have all that A and B could know it to have.
    site.stop(C)
    image = image_of(volume)
    site.start(C, node="second")
    site.await_ready(C)
    site.stop(A, B)
    site.cluster.sell("gala", 1)
    site.stop(C, D, E)
    roll_back(image, volume)
    site.start(A, B, C)
    promise(site.hold("3s").returncode != 0, "the seat was held again")
    eventually(lambda: "It takes no part" in Path("tessera-g0-2.out").read_text(), "its exposure")
    assert site.pods[C].passes("liveness") and not site.pods[C].passes("readiness")
    site.start(D)
    promise("sold_out" in site.hold("60s").stdout, "the sale was lost")


def test_five_lost_volumes_do_not_found_the_group_again():
    site = Deployment()
    site.stop(*ALL)
    shutil.rmtree("volumes")
    site.start(*ALL)
    eventually(lambda: [one.get("rejoins") for one in site.cluster.status()] == [1] * 5)
    promise("timed_out" in site.hold("2s").stdout, "it answers")


def test_a_pod_does_not_start_without_its_nodes_vmclock():
    site = Deployment()
    site.stop(A)
    pod = pods.Pod("StatefulSet-tessera-g0", "tessera-g0-0", "node0", has_vmclock=True)
    promise(pod.process.wait(PATIENCE_S) == 1, "it would miss a rollback of its node")
    assert "Pass in the node's /dev/vmclock0" in Path("tessera-g0-0.out").read_text()


scenario.main()
