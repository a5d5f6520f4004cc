"""The entries that a replica keeps on its disk for a peer that is away."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import scenario
from rig import Cluster
from scenario import eventually, promise

MIB = 1 << 20
SECRET = "a buyer's name and address"


def large_cluster():
    cluster = Cluster.up(retained_bytes=12 * MIB, log_bytes=16 * MIB)
    for replica in range(3):  # Only a large state is worth a spill.
        with (cluster.data(0, replica) / "state/ballast").open("wb") as ballast:
            ballast.truncate(65 * MIB)
    cluster("event", "create", "gala", "--grid", "3x50x50")
    return cluster, cluster.gateway()


def sell(web, buyer, payload="x" * 16000):
    held = web("POST", "/v1/events/gala/holds", {"buyer": str(buyer), "best": {"count": 1}})[1]
    return web("POST", f"/v1/events/gala/holds/{held['hold']}/purchase",
               {"payload": payload}, f"buy-{buyer}")[1]["order"]


def sell_until_it_spills(cluster, web):
    with ThreadPoolExecutor(8) as pool:
        for first in range(100, 7000, 100):
            list(pool.map(lambda buyer: sell(web, buyer), range(first, first + 100)))
            if list(cluster.folder.glob("*/state/spill/*")):
                return
    raise AssertionError("nobody spilled")


def files_with_the_secret(cluster):
    return subprocess.run(["grep", "-rlsF", SECRET, cluster.folder], capture_output=True).stdout


def test_an_erased_payload_does_not_return_to_the_disk():
    cluster, web = large_cluster()
    order = sell(web, 1, SECRET)
    assert files_with_the_secret(cluster)
    cluster("event", "erase-payload", "gala", order)
    eventually(lambda: not files_with_the_secret(cluster), "the erasure", 150)
    time.sleep(6)  # The wiping of the log has one more step.
    absent = 0, (cluster.leader() + 1) % 3
    cluster.stop(absent)
    sell_until_it_spills(cluster, web)
    promise(not (found := files_with_the_secret(cluster)), f"it is back in {found}")
    cluster.start_all()
    promise("installed a snapshot" not in cluster.log(*absent), "the spill did not do")


def test_a_spill_holds_no_payload_that_an_erasure_would_have_to_reach():
    cluster, web = large_cluster()
    cluster.stop((0, (cluster.leader() + 1) % 3))
    sell_until_it_spills(cluster, web)
    spill = min(cluster.folder.glob("*/state/spill/*"))
    eventually(lambda: spill.stat().st_size >= MIB, "the spill's first write")
    promise(b"x" * 32 not in spill.read_bytes(), "the spill's payloads can be read")


scenario.main()
