"""Containers: the shipped manifests, Docker's defaults, an image's layers and limits."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pods
import scenario
from rig import Cluster, Web, image_of, roll_back, settings, tessera
from scenario import ROOT, eventually, promise, system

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


# The first two mounts keep it from this machine's own state folders.
DOCKER = """mount --bind -o ro /var/lib /var/lib; mount --rbind /var/tmp /var/tmp
mount -t tmpfs shm /dev/shm; mkdir -p layer; mount -t tmpfs layer layer
mkdir layer/data; mount --bind "$0" layer/data
export HOME=$PWD/layer; unset XDG_STATE_HOME; exec "$@"
"""


def run_with_one_volume(cluster, replica, *words):
    cluster.processes[0, replica] = cluster.spawn(
        f"g0-r{replica}", *words, "--config", cluster.file, "--group", 0, "--replica", replica,
        "--data", "layer/data",
        prefix=("unshare", "--mount", "sh", "-ec", DOCKER, cluster.data(0, replica)))
    return cluster.processes[0, replica]


def test_containers_with_one_volume_and_no_flags_sell_again_when_made_anew():
    cluster = Cluster.init()
    for name in "gala", "opera":
        for replica in A, B, C:
            run_with_one_volume(cluster, replica, "serve")
        cluster.wait_ready()
        cluster("event", "create", name, "--grid", "1x1x5")
        cluster.sell("gala", len(name))
        cluster.stop()
    promise("new incarnation" not in cluster.log(0, A), "it lost its mark")
    promise("--proofs" in cluster.log(0, A), "it does not say that its proof will be lost")


def test_a_vouch_that_would_end_with_its_container_fails_and_shows_the_way():
    cluster = Cluster.init()
    cluster.start(0, A)
    cluster.start(0, B)
    run_with_one_volume(cluster, C, "serve")
    cluster.wait_ready()
    cluster("event", "create", "gala", "--grid", "1x1x5")
    assert "--proofs" not in cluster.log(0, A)
    cluster.stop((0, B), (0, C))
    promise(run_with_one_volume(cluster, C, "vouch", "--yes").wait() == 1, "it reports success")
    assert run_with_one_volume(cluster, C, "vouch", "--yes", "--proofs", "memory").wait() == 1
    os.mkdir("memory")
    system("mount", "-t", "tmpfs", "run", "memory")
    assert run_with_one_volume(cluster, C, "vouch", "--yes", "--proofs", "memory").wait() == 0
    run_with_one_volume(cluster, C, "serve", "--proofs", "memory")
    cluster.sell("gala", 1, "--best", 1, "--timeout", "60s")


def test_a_replica_whose_data_is_in_an_images_layer_rejoins():
    cluster = Cluster.up(log_bytes=16 << 20)
    cluster("event", "create", "gala", "--grid", "1x1x5")
    cluster.stop((0, C))
    shutil.rmtree(cluster.marks(0, C))
    cluster.data(0, C).rename("image")
    for folder in "upper", cluster.data(0, C):
        os.mkdir(folder)
    system("mount", "-t", "tmpfs", "upper", "upper")
    for folder in "upper/files", "upper/work":
        os.mkdir(folder)
    system("mount", "-t", "overlay", "overlay", cluster.data(0, C), "-o",
           "userxattr,lowerdir=image,upperdir=upper/files,workdir=upper/work")
    cluster.start_all()
    cluster.stop((0, A))
    cluster.sell("gala", 1, "--best", 1, "--timeout", "60s")


def test_warming_takes_a_quarter_of_a_small_limit():
    system("mount", "-t", "tmpfs", "mock", "/sys/fs/cgroup")
    os.mkdir("/sys/fs/cgroup/memory")
    for name in "memory.max", "memory/memory.limit_in_bytes":
        Path("/sys/fs/cgroup", name).write_text(f"{512 << 20}\n")

    def idle_mib(warm_bytes):
        cluster = Cluster.up(replicas=1, folder=f"warm-{warm_bytes}", warm_bytes=warm_bytes)
        time.sleep(1.5)
        status = Path(f"/proc/{cluster.processes[0, 0].pid}/status").read_text()
        cluster.stop()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10

    added = idle_mib(1 << 30) - idle_mib(0)
    promise(added <= 128 + 32, f"warming added {added} MiB")


def test_a_local_cluster_keeps_to_the_ports_that_it_is_given():
    refused = tessera("init", "narrow", "--groups", 2, "--ports", "7000-7030", check=False)
    promise(refused.returncode == 1 and "from 7000 to 7030" in refused.stderr, refused)
    tessera("cluster", "up", "cluster", "--groups", 2, "--replicas", 1, "--ports", "7000-7041")
    promise(sorted(Cluster().groups()) == [["127.0.0.1:7000"], ["127.0.0.1:7021"]], "other ports")


scenario.main()
