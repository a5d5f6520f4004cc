"""`tessera keys`, where each host has its own copy of the key folder."""

import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

import scenario
from previous_release_test import GATEWAY, WORKLOAD, venue
from rig import Cluster
from scenario import PATIENCE_S, eventually, promise, within

STEPS = ("add", "switch", "retire")
versions = itertools.count()


def give_keys(cluster, *hosts):
    """As Kubernetes updates a secret: every file is a link through one that is swapped."""
    for host in map(Path, hosts):
        version = shutil.copytree(cluster.folder / "keys", host / f"..{next(versions)}")
        (host / "..next").symlink_to(version.name)
        (host / "..next").rename(host / "..data")
        for file in version.iterdir():
            if not (host / file.name).is_symlink():
                (host / file.name).symlink_to(f"..data/{file.name}")


def up(groups):
    """Replica N of each group is on host-N."""
    cluster = Cluster.init(groups)
    give_keys(cluster, "host-0", "host-1", "host-2", "web", "forgotten")
    for group, replica in itertools.product(range(groups), range(3)):
        cluster.start(group, replica, "--keys", f"host-{replica}")
    cluster.wait_ready()
    Path("venue.csv").write_text(venue(100))
    cluster("event", "create", "gala", "--csv", "venue.csv")
    return cluster


def expect_rest(cluster, *sentences):
    eventually(lambda: cluster.json("status", check=False)["rotation"] == list(sentences),
               f"the status to say {sentences}")


def expect_refusal(cluster, words, why):
    def is_refused():
        done = cluster(*words.split(), check=False)
        assert done.returncode != 0, done
        return why in done.stdout + done.stderr
    eventually(is_refused, f"{words} to say: {why}")


def test_all_three_are_rotated_with_no_failed_request():
    cluster = up(2)
    web = cluster.gateway("--keys", "web", "--call-timeout-ms", 30_000)
    held = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)
    purchase = ("POST", f"/v1/events/gala/holds/{held['hold']}/purchase", {}, "bought-before")
    original = web(*purchase)
    Path("load.toml").write_text(WORKLOAD)
    over = threading.Event()

    def bench(name, *flags):
        # A busy machine may void the timing, which is not under test.
        cluster("bench", "load.toml", "--rate", 400, "--timeout", 30, "--report", name, *flags,
                check=False)
        report = json.loads(Path(name).read_text())
        assert report["check"]["ok"], report["check"]
        assert report["answered"] == report["offered"] > 0, report["outcomes"]

    def repeat(work):
        for turn in itertools.count(2):
            work(turn)
            if over.wait(0.1):
                return

    pool = ThreadPoolExecutor(4)
    load = [pool.submit(repeat, work) for work in (
        lambda turn: bench(f"library-{turn}", "--set", "moves_per_s=2"),
        lambda turn: bench(f"http-{turn}", "--gateway", GATEWAY),
        lambda turn: cluster.sell("gala", turn),
        lambda turn: (cluster("backup", f"backup-{turn}"), over.wait(1)))]
    eventually(lambda: any(one.get("requests_applied", 0) > 200 for one in cluster.status()))
    for step in STEPS:
        cluster("keys", step, "--wait-s", PATIENCE_S)
        give_keys(cluster, "host-0", "host-1", "host-2", "web")
    expect_rest(cluster)
    over.set()
    for work in load:
        work.result()

    assert original[0] == 201 and web(*purchase) == original
    for group in (0, 1):
        cluster("event", "move", "gala", "--to", group)
    expect_refusal(cluster, "status --keys forgotten", "get the cluster's current operator.key")
    expect_refusal(cluster, "event list --timeout 1s --keys forgotten",
                   "get the cluster's current sale.key")


def test_no_step_cuts_off_a_replica_or_a_caller_unless_it_is_told_to():
    cluster = up(1)
    web = cluster.gateway("--keys", "forgotten")
    expect_refusal(cluster, "keys switch", "tessera keys add")
    cluster("keys", "add")
    expect_refusal(cluster, "keys retire", "tessera keys switch")
    give_keys(cluster, "host-0", "host-1")
    expect_refusal(cluster, "keys switch --wait-s 0", "g0-r2 lacks the newest replica.key")
    cluster.stop((0, 2))
    expect_refusal(cluster, "keys switch --wait-s 0", "g0-r2 does not answer")
    cluster("keys", "switch", "--without", "g0-r2")
    give_keys(cluster, "host-0", "host-1")

    def is_served_and_named():
        served = web("GET", "/v1/events/gala")[0] == 200
        return served and any("has just used the previous sale.key" in sentence
                              for sentence in cluster.json("status", check=False)["rotation"])
    eventually(is_served_and_named, "the gateway with the old key")
    viewer = HTTPConnection(web.host, web.port)  # Keeps the gateway calling.
    viewer.request("GET", "/v1/events/gala/changes/stream",
                   headers={"Authorization": f"Bearer {web.token}"})
    expect_refusal(cluster, "keys retire --without g0-r2 --wait-s 0", "the previous sale.key")
    cluster("keys", "retire", "--without", "g0-r2", "--cut-off-callers")
    viewer.close()
    give_keys(cluster, "host-0")
    expect_rest(cluster, "g0-r1 lacks the newest sale.key", "g0-r2 does not answer",
                "g0-r1 lacks the newest operator.key", "g0-r1 lacks the newest replica.key")
    give_keys(cluster, "host-1")
    expect_rest(cluster)
    eventually(lambda: b"has retired this key" in web.raw("GET", "/v1/events/gala")[1])
    log = cluster.folder / "gateway-8080.out"
    eventually(lambda: "has retired this key" in log.read_text())
    Path("forgotten/sale.key").write_text("use 12")
    eventually(lambda: "it keeps its earlier key" in log.read_text())

    # Both come back as soon as they have the files.
    give_keys(cluster, "forgotten")
    eventually(lambda: web("GET", "/v1/events/gala")[0] == 200)
    cluster.start(0, 2, "--keys", "host-2")
    eventually(lambda: "uses a retired replica.key" in cluster.log(0, 0) + cluster.log(0, 1))
    give_keys(cluster, "host-2")
    cluster.wait_ready()


def warnings_of(cluster):
    return [one["warnings"] for one in cluster.status()]


def await_keys(cluster, *hosts):
    """Gives them the files, and waits until their replicas have read them."""
    def taken():
        return [cluster.log(0, host).count("has taken its changed key files") for host in hosts]

    before = taken()
    give_keys(cluster, *(f"host-{host}" for host in hosts))
    eventually(lambda: all(now > then for now, then in zip(taken(), before)), "the new keys")


def restart(cluster, replica):
    cluster.stop((0, replica))
    cluster.start(0, replica, "--keys", f"host-{replica}")


def test_a_replica_is_well_whenever_it_restarts_and_while_it_is_one_step_behind():
    cluster = up(1)

    def expect_all_well(when):
        # A sale comes after the statuses by which the replicas compare their keys.
        promise(within(PATIENCE_S, lambda: all(one["ready"] for one in cluster.status())
                       and cluster.sell("gala", next(versions) + 1)
                       and cluster("status", check=False).returncode == 0),
                f"{when}: {warnings_of(cluster)}")

    for step in STEPS:
        cluster("keys", step, "--wait-s", PATIENCE_S)
        for host in range(3):
            await_keys(cluster, host)
            restart(cluster, host)
            expect_all_well(f"with {step} on {host + 1} hosts")


def test_a_replica_that_has_missed_the_new_sale_key_is_not_ready_until_it_has_the_file():
    cluster = up(1)
    cluster.stop((0, 2))
    for step, *flags in ("add",), ("switch", "--without", "g0-r2"):
        cluster("keys", step, "sale", "--wait-s", PATIENCE_S, *flags)
        await_keys(cluster, 0, 1)
    cluster.start(0, 2, "--keys", "host-2")

    def only_it_is_blamed():
        return [["sale.key" in one for one in some] for some in warnings_of(cluster)] == [
            [], [], [True]]
    promise(within(PATIENCE_S, only_it_is_blamed), warnings_of(cluster))
    promise(not cluster.status()[2]["ready"], "it is ready, though no caller can reach it")
    give_keys(cluster, "host-2")
    cluster.wait_ready()


if __name__ == "__main__":
    scenario.main()
