"""Restored clusters, and spares that idle beside another copy of their backup."""

import shutil
import time
from pathlib import Path

import scenario
from rig import Cluster, addresses, settings, tessera
from scenario import eventually, promise, system, within


def restore(folder, groups, site, replicas=1, **changed):
    lists = [word for group in range(groups)
             for word in ("--group", addresses(group, replicas, site))]
    tessera("restore", "saved", folder, *lists, *settings(**changed))
    return Cluster(folder)


def number(identifier):
    return int(identifier.split("_")[-1])


def test_a_spare_whose_group_was_draining_stays_a_spare():
    cluster = Cluster.up(groups=2, replicas=1)
    for name in ("pinned", "free"):
        cluster("event", "create", name, "--grid", "1x1x9", "--group", 1)
        cluster("event", "pin", name)
    # With no group to take it, the free one is still there when the backup is taken.
    for group in (0, 1):
        cluster("group", "drain", group, "--no-wait")
    cluster("event", "unpin", "free")
    cluster("backup", "saved")
    cluster.stop()
    selling, spare = restore("selling", 2, site=2), restore("spare", 2, site=3)
    for copy in (spare, selling):
        copy.start_all()
    spare("group", "open", 0)
    # Time for its balancer to act. If that is slow, the test only shows less.
    within(5, lambda: spare.json("event", "where", "free")["group"] == 0)
    kept = {name: selling.sell(name, 1)["order"] for name in ("pinned", "free")}
    cursor = selling.gateway(port=8081)("GET", "/v1/events/pinned/seat-map")[1]["cursor"]
    selling.stop()

    web = spare.gateway()
    changes = f"/v1/events/pinned/changes?after={cursor}"
    promise(web("GET", changes)[0] == 410, "a lost cursor, before any write")
    for name, order in kept.items():
        promise(number(spare.sell(name, 2)["order"]) > number(order), f"{name} ran backwards")
    promise(web("GET", changes)[0] == 410, "a lost cursor, after a write")
    eventually(lambda: spare.json("event", "where", "free")["group"] == 0, "the drain to go on")


def test_an_event_that_is_created_again_shares_no_number_with_the_lost_one():
    cluster = Cluster.up(replicas=1)
    cluster("backup", "saved")
    cluster("event", "create", "gala", "--grid", "1x1x9")
    lost = cluster.sell("gala", 1)["order"]
    cluster.stop()
    restored = restore("restored", 1, site=2)
    restored.start_all()
    # This group has seen no restore.
    restored("add-group", addresses(1, 1, site=2))
    restored.start_all()
    restored("event", "create", "gala", "--grid", "1x1x9", "--group", 1)
    restored.sell("gala", 2)
    promise(restored("refund", "gala", lost, check=False).returncode != 0, "a stranger's refund")


def test_a_hold_keeps_the_time_that_it_had_left_in_the_backup():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 3))
    cluster("event", "create", "gala", "--grid", "1x1x9")
    held = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)
    cluster("backup", "saved")
    cluster.stop()
    time.sleep(6)
    restored = restore("restored", 1, site=2)
    restored.start_all()
    shown = restored.json("show-hold", "gala", held["hold"])
    promise(shown["expires_at"] > held["expires_at"], "the hold aged in the backup")
    # The lost cluster would have given this cursor to its next change.
    status, _ = restored.gateway()("GET", "/v1/events/gala/changes?after=2")[:2]
    promise(status == 410, "a lost cursor was given out again")


def test_a_revision_is_not_given_out_again():
    cluster = Cluster.up(groups=2, replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9", "--group", 0)
    tier = cluster.json("event", "show", "gala")["manifest"]["tiers"][0]["name"]

    def reprice(copy, price):
        return copy.json("event", "amend", "gala", "--price", f"{tier}={price}")["revision"]

    def sell(copy, buyer):
        order = copy.sell("gala", buyer)
        orders[order["order"]] = order["total"]

    orders = {}
    sell(cluster, 1)
    reprice(cluster, 11)
    sell(cluster, 2)
    cluster("backup", "saved")
    lost = reprice(cluster, 12)
    cluster.stop()
    restored = restore("restored", 2, site=2)
    restored.start_all()
    web = restored.gateway()
    for price in (13, 14):
        revision = reprice(restored, price)
        promise(revision > lost, (revision, lost))
        sell(restored, price)
        restored("event", "move", "gala", "--to", price % 2)
        for view in ("manifest", "seat-map"):
            promise(web("GET", f"/v1/events/gala/{view}")[1]["revision"] == revision, view)
    promise(len(set(orders.values())) == 4, orders)
    restored.stop((0, 0), (1, 0))
    restored.start_all()
    for order, total in orders.items():
        shown = web("GET", f"/v1/events/gala/orders/{order}")[1]
        promise(shown["seats"][0]["price"] == total, shown)
        promise(restored.json("order", "gala", order)["seats"] == shown["seats"], order)


def test_a_restored_directory_without_its_state_founds_nothing():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9")
    order = cluster.sell("gala", 1)["order"]
    cluster("backup", "saved")
    cluster.stop()
    restored = restore("restored", 1, site=2)
    state = restored.data(0, 0) / "state"
    shutil.move(state, "whole")
    for leave in (lambda: None, state.mkdir):
        leave()
        replica = restored.start(0, 0)
        eventually(lambda: replica.poll() is not None
                   or restored("status", check=False).returncode == 0)
        promise(replica.may_exit().poll() not in (None, 0), "it has founded an empty group")
        promise("lacks the backup's state" in restored.log(0, 0), restored.log(0, 0))
    shutil.rmtree(state)
    shutil.move("whole", state)
    restored.start(0, 0)
    restored.wait_ready()
    restored("order", "gala", order)


def test_no_backup_holds_the_service_key():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9")
    hold = ("hold", "gala", "--buyer", 1, "--best", 1, "--key", "kept")
    held = cluster.json(*hold)
    for site in (2, 3):
        key = (cluster.folder / "keys/service.key").read_text()[:64]
        shutil.rmtree("saved", ignore_errors=True)
        cluster("backup", "saved")
        cluster.stop()
        cluster = restore(f"restored-{site}", 1, site)
        for file in (*Path("saved").rglob("*"), *(cluster.folder / "keys").iterdir()):
            found = file.read_bytes() if file.is_file() else b""
            promise(key.encode() not in found and bytes.fromhex(key) not in found, file)
        cluster.start_all()
        promise(cluster.json(*hold) == held, "a retry has another answer")
    # A group that no backup had knows the holds too.
    cluster("add-group", addresses(1, 1, site=3))
    cluster.start_all()
    cluster("event", "move", "gala", "--to", 1)
    cluster("buy", "gala", held["hold"], "--reference", "late")


def test_a_backup_after_an_erasure_needs_only_room_for_its_copies():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x9")
    held = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)
    order = cluster.json("buy", "gala", held["hold"], "--payload", "Ada Lovelace")["order"]
    Path("small").mkdir()
    system("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", "small")
    cluster("backup", "small/before")
    cluster("event", "erase-payload", "gala", order)
    done = cluster("backup", "small/after", check=False)
    promise(done.returncode == 0, done.stderr)


if __name__ == "__main__":
    scenario.main()
