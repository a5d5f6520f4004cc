"""A move that competes with its event's sale for a processor."""

import os
import subprocess
from contextlib import contextmanager

import scenario
from rig import Cluster
from scenario import BIN, known_issue, promise


@contextmanager
def holds(cluster, event, rate):
    """Gives a function that returns the answered and the failed holds of the next seconds."""
    words = [BIN / "keyed_holds", cluster.file, event.removeprefix("evt_"), str(rate)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as load:
        def count(seconds):
            lines = [map(int, load.stdout.readline().split()) for _ in range(2 * seconds)]
            return map(sum, zip(*lines))
        try:
            yield count
        finally:
            load.kill()


@known_issue
def test_moving_an_event_with_random_keys_sheds_no_calls():
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    cluster = Cluster.up(2, 1, balance="off")
    event = cluster.json("event", "create", "gala", "--grid", "1x10x10", "--group", 0)["event"]
    with holds(cluster, event, 1_000_000) as count:
        capacity = next(count(3)) / 3
    with holds(cluster, event, 0.7 * capacity + 1) as count:
        count(1)
        answered, failed = count(2)
        if failed > answered / 100:
            print(f"This processor is too busy to tell: {failed} holds failed without a move.")
            return
        cluster("event", "move", "gala", "--to", 1, "--no-wait", check=False)
        answered, failed = count(5)
    promise(failed <= answered / 100, f"{failed} holds failed, and {answered} were answered")


scenario.main()
