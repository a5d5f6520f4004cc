"""Stories of restarts, power cuts and outages, in which no file is harmed."""

import signal
import time

from rig import drop
from runbooks.steps import STOPS, chance, some, stumble, thin
from scenario import promise


def restart(op, rng):
    """The runbook "Restart a group"."""
    for host in some(rng, op.group):
        op.stop([host], signal.SIGTERM)
        promise(host.stopped_cleanly, f"{host} failed on SIGTERM: {host.last_words()}")
        if chance(rng, 0.3):
            host.reboot()
        op.start([host])
        promise(op.wait(host.is_ready), f"{host} is not ready after its restart")
        if chance(rng, 0.3):
            to = rng.choice(op.group)
            done = op.cluster("hand-over", "--group", 0, "--to", to.place, check=False)
            op.say(f"hand over to {to}: {done.returncode} {done.stderr.strip()}")


def power_cuts(op, rng):
    if chance(rng, 0.5):
        thin(op, rng)
    for _ in range(rng.randint(1, 3)):
        hosts = rng.choice((op.group, some(rng, op.group)))
        op.cut_power(hosts, rng)
        stumble(op, rng, hosts)
        op.start(some(rng, op.group, op.spare_votes() + 1))
        time.sleep(rng.uniform(0, 1))


def wrong_size(op, rng):
    """Some hosts start with a cluster file that lists too few replicas."""
    kept = op.group[:-2]
    hosts = some(rng, kept)
    op.stop(hosts, rng.choice(STOPS))
    op.shaken.update(hosts)
    text = op.cluster.file.read_text()
    for last in op.group[-2:]:
        assert f', "{last.address}"' in text, text
        text = text.replace(f', "{last.address}"', "")
    for host in hosts:
        (host.home / "cluster.toml").write_text(text)
    op.say(f"{hosts} have a file with {len(kept)} replicas")
    op.start(hosts)
    promise(op.wait(lambda: not any(host.runs() for host in hosts), 20), "a wrong size is taken")
    op.hand_out_file()


def full_disks(op, rng):
    """Some replicas run on a full disk, and some start on one. Then the operator makes room."""
    hosts = some(rng, op.group)
    op.shaken.update(hosts)
    op.say(f"the disks of {hosts} fill")
    for host in hosts:
        host.leave_room(rng.choice((0, 8, 40, 300)) << 10)
    time.sleep(rng.uniform(0, 1))
    op.stop(again := some(rng, hosts), rng.choice(STOPS))
    op.start(again)
    op.linger()
    op.expect_truth()
    op.say("make room")
    for host in hosts:
        host.leave_room()


def outage(op, rng):
    """Faults that last, of which `status` must tell if they stop the sale."""
    hosts = some(rng, op.group)
    how = rng.choice(("hung", "paused", "cut off", "cut off"))
    op.say(f"{hosts} are {how}")
    for host in hosts:
        if how == "hung":
            host.hung.touch()
        elif how == "paused":
            host.process.send_signal(signal.SIGSTOP)
    if how == "cut off":
        theirs, ours = (",".join(host.ip for host in one) for one in (hosts, op.group))
        drop(*op.losses, f"ip saddr {{ {theirs} }} ip daddr {{ {ours} }}")
    op.expect_truth()
    if len(hosts) <= op.spare_votes():
        op.expect_sales()
    if chance(rng, 0.4):
        op.cut_power(hosts, rng)
    op.say("that ends")
    drop(*op.losses)
    for host in hosts:
        host.hung.unlink(missing_ok=True)
        if host.runs():
            host.process.send_signal(signal.SIGCONT)
