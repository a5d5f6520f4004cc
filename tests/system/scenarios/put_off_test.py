"""A hold that waits for the clocks to agree costs its group little, and delays no other call."""

import os
import struct
from datetime import datetime, timedelta, timezone

import scenario
from machines import selling, stop
from scenario import BIN, eventually, promise, within


def closing_soon():
    cluster, machines = selling()
    closes_at = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(minutes=30)
    cluster("event", "amend", "gala", "--closes-at", closes_at.isoformat(), "--timeout", "60s")
    return cluster, machines


def raise_a_doubt(cluster, machines):
    """Leaves three replicas, one of which has restarted an hour ahead."""
    sound, _, ahead, *down = machines
    stop(ahead, *down)
    lag = ahead.home / "lag"
    lag.write_bytes(struct.pack("qq", -3600, 0))
    cluster.processes[ahead.name] = cluster.spawn(
        ahead.name, *ahead.words("serve"), program="unshare", serves=True,
        env=os.environ | {"LD_PRELOAD": str(BIN / "libslow_clock.so"), "CLOCK_LAG": str(lag)})
    eventually(lambda: "so a sale that opens or closes" in cluster("status", check=False).stdout
               and sound.is_ready() and ahead.is_ready(), "the doubt")


def promise_few_entries_for_one_hold(cluster, machine, **options):
    before = machine.metric("commit_index")
    held = cluster("hold", "gala", "--buyer", 200, "--seats", "S1", 1, 400, "--timeout", "3s",
                   check=False, **options)
    assert held.returncode == 3, "the hold was not put off"
    entries = machine.metric("commit_index") - before
    promise(entries < 150, f"one call made {entries} entries")


def test_a_hold_that_is_put_off_is_seldom_sent_again_and_a_retry_is_answered():
    cluster, machines = closing_soon()
    web = cluster.gateway()

    def keyed_hold():
        return web("POST", "/v1/events/gala/holds", {"buyer": "1", "best": {"count": 1}}, key="one")
    eventually(lambda: keyed_hold()[0] == 201, "the first hold")
    granted = keyed_hold()[1]["hold"]

    raise_a_doubt(cluster, machines)
    promise_few_entries_for_one_hold(cluster, machines[0])
    promise(within(20, lambda: keyed_hold()[0] == 201), "a granted hold's retry waits")
    assert keyed_hold()[1]["hold"] == granted


if __name__ == "__main__":
    scenario.main()
