"""Stories of lost, damaged and old files."""

import time
from contextlib import suppress

from runbooks import harm
from runbooks.steps import LEFT_OUT, STOPS, chance, some, stumble, thin
from scenario import promise


def disks_gone_in_a_power_cut(op, rng):
    """The runbook "After a reboot", to its last step."""
    behind = thin(op, rng)
    op.cut_power(op.group, rng)
    for host in some(rng, rng.choice((op.group, op.others(behind))), most=op.spare_votes()):
        if chance(rng, 0.3):
            op.say(f"{host}: {harm.spoil_mark(host, rng)}")
            op.markless.add(host)
        else:
            op.say(f"{host} has a new disk")
            host.empty()
            op.lost.add(host)


def bad_disks(op, rng):
    """A minority comes back with damaged, empty or old data, beside those that missed sales."""
    victims = some(rng, op.group, most=op.spare_votes())
    earlier = {host: harm.read(host.data) for host in victims}  # While they run.
    behind = thin(op, rng, but=victims)
    op.stop(op.others(behind), rng.choice(STOPS))
    for host in victims:
        op.lost.add(host)
        how = rng.choice(("spoilt", "spoilt", "spoilt", "empty", "old", "old over new", "mark"))
        if how in ("empty", "old"):
            host.empty()
        if how.startswith("old"):
            host.receive(earlier[host])
        if how == "spoilt":
            how = harm.spoil_in_place(host, rng, harm.SPOILERS)
        if how == "mark":
            how = harm.spoil_mark(host, rng)
        op.say(f"the disk of {host}: {how}")
    stumble(op, rng, victims)
    op.start(victims + behind)
    op.linger()


def damaged_states(op, rng):
    """Every log is sound, so this may hit a majority."""
    op.wait(lambda: all(harm.payloads(harm.read(host.data / "state")) for host in op.group))
    hosts = some(rng, op.group, most=len(op.group) - ("every-state-damaged" in LEFT_OUT))
    if chance(rng, 0.5):
        op.stop(hosts := hosts[:len(op.group) - 1], rng.choice(STOPS))
        for host in hosts:
            op.say(f"the disk of {host}: {harm.spoil_in_place(host, rng, harm.STATE_SPOILERS)}")
        return
    for number, host in enumerate(hosts):
        op.say(f"the disk of {host}: {harm.rot_payload(host, number)}")
    time.sleep(rng.uniform(0, 2))
    op.stop(hosts)  # A start finds what no reader has met.


def rollback(op, rng):
    """One machine's disks return to an earlier image. Its memory does not."""
    victim = rng.choice(op.group)
    roams = chance(rng, 0.5)
    if roams and chance(rng, 0.5):
        op.stop(op.group)
        victim.reboot()
        op.start([victim])
        op.vouch([victim])
    op.stop([victim])
    image = victim.image()
    if roams:
        op.say(f"the disks of {victim} go to another machine, and the first keeps its memory")
        first, victim.memory = victim.memory, victim.memory.with_name(f"{victim}-{rng.random()}")
    op.recover()
    behind = thin(op, rng, but=[victim])
    op.stop(op.others(behind))
    op.say(f"roll {victim} back")
    victim.reboot()
    victim.roll_back(image)
    if roams:
        victim.memory = first
    if chance(rng, 0.3):
        op.cut_power(some(rng, op.group), rng)
    stumble(op, rng, [victim])
    op.start([victim, *behind])
    op.linger()


def lost_marks(op, rng):
    """A majority loses its marks, and the operator must recover the group."""
    if chance(rng, 0.5):
        thin(op, rng)
    hosts = some(rng, op.group, op.spare_votes() + 1)
    op.stop(rng.choice((hosts, op.group)), rng.choice(STOPS))
    for host in hosts:
        op.say(f"{host}: {harm.spoil_mark(host, rng)}")
    op.markless.update(hosts)
    stumble(op, rng, hosts)


def files_vanish(op, rng):
    """A cleaner takes files from running replicas. They exit, and the operator puts them back."""
    hosts = some(rng, op.group)
    pattern = rng.choice(("data", "data/state", "data/state/[0-9]*/*", "data/state/[0-9]*/*",
                          "data/segments/*", "data/identity", "marks/*"))
    op.say(f"take {pattern} from {hosts}")
    op.shaken.update(hosts)
    taken = {}
    for host in hosts:
        for number, path in enumerate(sorted(host.home.glob(pattern))):
            with suppress(FileNotFoundError):  # The replica was done with it.
                taken[path] = path.rename(host.home / f"taken-{number}")

    def is_safe():
        running = [host for host in op.group if host.runs()]
        return len(running) <= op.spare_votes() or not set(running) & set(hosts)

    promise(op.wait(is_safe, 20), f"replicas go on selling without {pattern}")
    op.stop(hosts)
    for path, aside in taken.items():
        promise(not path.is_dir(), f"a replica made a new {path}")
        aside.rename(path)


def replaced_segment(op, rng):
    """An earlier copy of a segment lands in a running replica's directory."""
    host = rng.choice(op.group)
    files = harm.read(host.data)
    op.expect_sales(5)
    name, _ = harm.some_frame(files, rng)
    op.say(f"put an earlier {name} into {host}")
    op.lost.add(host)
    (host.home / "draft").write_bytes(files[name])
    (host.home / "draft").rename(host.data / name)
    if not op.wait(lambda: not host.runs(), 4):  # Then it must have been done with that file.
        op.stop([host])
        op.recover()
        promise("new incarnation" not in host.said(), f"{host} went on without {name}")
