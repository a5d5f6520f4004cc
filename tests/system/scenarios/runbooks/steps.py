"""What stories share."""

import signal
import time

from runbooks.hosts import files_in

# `run_runbooks.py --with NAME` puts one in. This one hits row 28 of docs/known-issues.md.
LEFT_OUT = {"every-state-damaged"}
STOPS = signal.SIGKILL, signal.SIGTERM


def chance(rng, odds):
    return rng.random() < odds


def some(rng, hosts, least=1, most=None):
    return rng.sample(hosts, rng.randint(least, len(hosts) if most is None else most))


def leave_behind(op, rng, hosts):
    """Stops them while the others sell on, so that the last sales have no copy to spare."""
    op.stop(hosts, rng.choice(STOPS))
    op.expect_sales(rng.randint(2, 6))


def thin(op, rng, but=()):
    behind = rng.sample(op.others(but), op.spare_votes())
    leave_behind(op, rng, behind)
    return behind


def some_syncs(rng, host):
    """A start first syncs each file and folder, and its own work comes after."""
    first = len(files_in(host.data)) + len(host.data.parents) if chance(rng, 0.8) else 0
    return first + rng.randrange(rng.choice((15, 50)))


def stumble(op, rng, hosts):
    """Starts that are cut short."""
    for host in hosts:
        while chance(rng, 0.3):
            syncs = some_syncs(rng, host)
            if not host.runs():
                op.reap(host)
                op.say(f"start {host}, to be killed after {syncs} syncs")
                host.start(syncs)
                op.wait(lambda: not host.runs(), 0.5)
                op.stop([host])


def aftershocks(op, rng):
    """Kills and power cuts that come while the group is still getting over a fault."""
    while chance(rng, 0.35):
        op.start(op.group)
        time.sleep(rng.uniform(0.1, 1.2))
        hosts = rng.choice((op.group, some(rng, op.group), some(rng, op.group)))
        if chance(rng, 0.7):
            op.cut_power(hosts, rng)
        else:
            op.stop(hosts)
