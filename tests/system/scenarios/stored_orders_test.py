"""`dump-log --orders` lists the sales in a stopped replica's state."""

import json
import os
import subprocess
from pathlib import Path

import scenario
from machines import selling
from readiness_test import await_checkpoints, damage_payload_in, payload
from rig import PROGRAM, Cluster
from scenario import PATIENCE_S, known_issue, promise

ORDERS_EACH = 10  # Their lines overfill the smallest pipe.


def test_damage_that_the_first_check_has_missed_is_named():
    """That check reads only 64 MiB. So this damages the command's own copy, just after it."""
    cluster, (machine,) = selling(1)
    cluster("event", "create", "play", "--grid", "1x1x500")
    numbers = {"gala": range(ORDERS_EACH), "play": range(ORDERS_EACH, 2 * ORDERS_EACH)}
    for event in numbers:
        for number in numbers[event]:
            held = cluster.json("hold", event, "--buyer", number, "--best", 1, "--timeout", "60s")
            cluster("buy", event, held["hold"], "--payload", payload(number), "--timeout", "60s")
    await_checkpoints([machine])
    machine.stop()
    words = ("dump-log", machine.data, "--orders")
    whole = cluster(*words).stdout.splitlines()
    promise(len(whole) == 2 * ORDERS_EACH, whole)

    scratch = Path("scratch").absolute()
    scratch.mkdir()
    dump = subprocess.Popen([PROGRAM, *words, "--config", cluster.file], bufsize=0, pipesize=4096,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                            env=os.environ | {"TMPDIR": str(scratch)})
    first = dump.stdout.read(1)  # It now waits for the pipe, amid its first event.
    (copy,) = (path for path in scratch.iterdir() if path.is_dir())
    for event in numbers:
        damage_payload_in(copy, numbers[event][-1])
    rest, error = dump.communicate(timeout=PATIENCE_S)
    promise(dump.returncode == 1 and b"is damaged" in error, (dump.returncode, error))
    shown = (first + rest).decode().splitlines()
    # The events come in any order.
    promise(len(shown) >= ORDERS_EACH and set(shown) < set(whole), shown)


def test_the_orders_of_a_series_and_its_dates_are_listed_as_they_are_exported():
    cluster = Cluster.up(1, 1, log_bytes=16 << 20)
    cluster("series", "create", "tour")
    for date in ("oslo", "rome"):
        cluster("event", "create", date, "--series", "tour", "--grid", "1x1x9")
    cluster.sell("tour", 1, "--date", "oslo", "--date", "rome", "--best", 2)
    cluster.sell("rome", 2)
    exported = [json.loads(line) for event in ("tour", "oslo", "rome")
                for line in cluster("event", "export", event, "--json").stdout.splitlines()]
    cluster("backup", "saved")  # So that it has a checkpoint.
    cluster.stop()
    lines = cluster("dump-log", cluster.data(0, 0), "--orders").stdout.splitlines()
    listed = [json.loads(line) for line in lines]
    promise(len(listed) == len(exported) == 4, listed)
    for order in listed:
        promise(any(all(one.get(field) == order.get(field) for field in ("order", "seats", "parts"))
                    for one in exported), (order, exported))


@known_issue
def test_the_orders_of_an_event_that_has_just_arrived_are_listed():
    cluster = Cluster.up(2, 1, balance="off", log_bytes=16 << 20)
    cluster("event", "create", "gala", "--grid", "1x1x5", "--group", 0, "--timeout", "60s")
    cluster.sell("gala", 1, "--best", 1, "--timeout", "60s")
    cluster("backup", "saved")  # So that group 1 has a checkpoint.
    cluster("event", "move", "gala", "--to", 1, "--timeout", "60s")
    cluster.stop()
    listed = cluster("dump-log", cluster.data(1, 0), "--orders")
    promise("buyer-1" in listed.stdout, listed)


scenario.main()
