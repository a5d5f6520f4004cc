"""Plays one seed: picks its group and its stories, and checks the sales after each."""

import os
import random
from pathlib import Path

from rig import Cluster, drop, settings, tessera
from runbooks import backups, disks, moves, stops
from runbooks.manual import Operator
from runbooks.shop import GRID, Shop
from runbooks.steps import LEFT_OUT, aftershocks
from scenario import system

STORIES_IN_A_SEED = 4
WEIGHTS = {
    stops.restart: 2, stops.power_cuts: 2, stops.wrong_size: 1, stops.full_disks: 2,
    stops.outage: 2,
    disks.disks_gone_in_a_power_cut: 2, disks.bad_disks: 4, disks.damaged_states: 1,
    disks.rollback: 3, disks.lost_marks: 2, disks.files_vanish: 2, disks.replaced_segment: 1,
    moves.move_minority: 3, moves.move_majority: 7, moves.replace: 3, moves.replace_many: 2,
    backups.backup: 1, backups.restore: 3, backups.deploy_again: 2,
}


def name_of(story):
    return story.__name__.replace("_", "-")


def found(seed, rng):
    """Returns the operator of a new group that sells."""
    cluster = Cluster.init(1, 1, folder="cluster")
    shop = Shop(cluster, seed, pause_s=rng.choice((0.02, 0.06, 0.06)),
                payload_bytes=rng.choice((200, 4_000, 16_000)), erasing=rng.choice((0, 0.01, 0.1)))
    op = Operator(cluster, shop, sync_ms=rng.choice((0, 1, 4)))
    op.group = [op.new_host(place) for place in range(rng.choice((3, 5, 5)))]
    op.settings = settings(log_bytes=16 << 20, retained_bytes=rng.choice((1, 256)) << 20,
                           catch_up_entries=rng.choice((8, 512)),
                           copies=rng.choice(("auto", "all", "majority")))
    op.losses = rng.choice(([], [], ["meta l4proto udp numgen random mod 100 < 2"]))
    drop(*op.losses)
    op.say(f"{op.group}, with {' '.join(op.settings[1::2])}, syncs of {op.sync_ms} ms, "
           f"losses of {op.losses}, payloads of up to {shop.payload_bytes} bytes, "
           f"and erasures at odds of {shop.erasing}")
    tessera("init", "founded", "--group", ",".join(host.address for host in op.group), *op.settings)
    backups.deploy(op, Path("founded"))
    op.start(op.group)
    cluster("event", "create", "gala", "--grid", GRID, "--hold-time", "10h", "--timeout", "60s")
    shop.open()
    op.recover()
    return op


def tell(seed, only):
    rng = random.Random(seed)
    op = found(seed, rng)
    weights = {story: WEIGHTS[story] for story in WEIGHTS if not only or name_of(story) in only}
    chosen = rng.choices(list(weights), list(weights.values()), k=STORIES_IN_A_SEED)
    for number, story in enumerate(chosen):
        op.say(f"== {name_of(story)}")
        # Each has its own draws, since how many it takes can depend on timing.
        own = random.Random(f"{seed} {number}")
        story(op, own)
        aftershocks(op, own)
        op.recover()
        op.shop.audit()
    op.say("== every request once more")
    op.shop.retry_all()
    op.shop.audit(payloads=True)
    op.say(f"{len(op.shop.orders)} orders are in order")


def play(seed, only=(), put_in=()):
    LEFT_OUT.difference_update(put_in)
    try:
        tell(seed, only)
    except Exception as failure:
        print(f"Seed {seed} failed, after the steps above: {failure}")
        if os.environ.get("KEEP"):
            system("sh", "-c", "mkdir kept && cp -a r?-host* kept || true")  # They are mounts.
        raise
