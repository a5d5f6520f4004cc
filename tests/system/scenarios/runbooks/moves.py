"""Stories in which replicas change hosts, and the hosts that they have left boot again."""

import time

from machines import places_of
from runbooks import harm
from runbooks.steps import STOPS, aftershocks, chance, leave_behind, some, stumble, thin
from scenario import promise


def boot_old_hosts(op, rng, hosts):
    """Their units are still enabled. One whose address is in use cannot be up."""
    for host in hosts:
        rebooted = chance(rng, 0.5)
        if not any(one.address == host.address and one.runs() for one in op.group + op.left):
            if rebooted:
                host.reboot()
            op.start([host])


def old_hosts_sell_nothing(op, rng):
    """They run beside the group, and then in its place, with those that missed its last sales."""
    boot_old_hosts(op, rng, op.left)
    op.expect_sales()
    if chance(rng, 0.7):
        places = {host.place for host in op.left}
        stayed = [host for host in op.group if host.place not in places]
        behind = rng.sample(stayed, min(len(stayed), op.spare_votes()))
        leave_behind(op, rng, behind)
        op.stop(op.others(behind))
        boot_old_hosts(op, rng, op.left)
        op.start(behind)
        op.shop.ask_through(rng.choice(op.left).home / "cluster.toml")
    op.stop([host for host in op.left if host.address in {one.address for one in op.group}])


def tidy_up(op, rng):
    """Old hosts may boot before the operator gets to the last step, which it may put off."""
    aftershocks(op, rng)
    op.recover()
    if chance(rng, 0.5) and op.left:
        old_hosts_sell_nothing(op, rng)
        op.recover()
    op.retire(op.left if chance(rng, 0.7) else op.left[:-len(op.group)])


def destinations(op, rng, olds):
    keep_addresses = chance(rng, 0.3)
    news = []
    for old in olds:
        earlier = [host for host in op.spare if host.place == old.place]
        if chance(rng, 0.7) and earlier:
            news.append(earlier[-1])
            op.spare.remove(news[-1])
        else:
            news.append(op.new_host(old.place, old.network if keep_addresses else None))
    return news


def take_place(op, old, new):
    op.stop([host for host in op.left if host.address == new.address])
    op.group[old.place] = new
    op.left.append(old)


def edit_the_file(op, old, new):
    draft = op.cluster.folder / "draft"
    draft.write_text(op.cluster.file.read_text().replace(f'"{old.address}"', f'"{new.address}"'))
    draft.rename(op.cluster.file)


def name(new):
    """A newcomer has the present cluster file, which lacks its address."""
    new.get_file()
    new.flags = "--name", new.address


def copy(op, rng, old, new, bad=False):
    files = harm.read(old.data)
    what = rng.choice(harm.SPOILERS)(files, rng) if bad else "whole"
    op.say(f"copy {old} to {new}: {what}")
    new.receive(files)


def move_minority(op, rng):
    """An operator copies directories and edits the file by hand. Those replicas rejoin."""
    olds = some(rng, op.group, most=op.spare_votes())
    news = destinations(op, rng, olds)
    stale = chance(rng, 0.3)
    if stale:
        for old, new in zip(olds, news):
            copy(op, rng, old, new)
        thin(op, rng, but=olds)
    op.stop(op.group if stale else olds, rng.choice(STOPS))
    for old, new in zip(olds, news):
        bad = chance(rng, 0.4)
        if not stale:
            copy(op, rng, old, new, bad)
        op.lost.add(new)
        edit_the_file(op, old, new)
        take_place(op, old, new)
    op.hand_out_file()
    if chance(rng, 0.5):
        boot_old_hosts(op, rng, [old for old, new in zip(olds, news) if old.address != new.address])
    stumble(op, rng, news)
    tidy_up(op, rng)


def lend(op, olds, news):
    """Returns the flags of `recover`. A host whose address a new one has takes another."""
    elsewhere = []
    for old in olds:
        op.say(f"lend {old}")
        if old.address in {new.address for new in news}:
            elsewhere.append(old.address.replace("127.1.", "127.2."))
            old.lend("--listen", elsewhere[-1])
        else:
            old.lend()
    return ("--old", ",".join(elsewhere)) if elsewhere else ()


def recover_onto(op, rng, olds, news):
    """Those old hosts are stopped. One place of five may stay silent, and nothing may be lost."""
    silent = some(rng, olds, most=1) if len(op.group) == 5 and chance(rng, 0.3) else []
    for old, new in zip(olds, news):
        name(new)
        take_place(op, old, new)
    op.shaken.update(news)  # A copy that broke off may be refused.
    stumble(op, rng, news)
    lent = [old for old in olds if old not in silent]
    words = "recover", "--group", 0, places_of(op.group), *lend(op, lent, news)
    promise(op.wait(lambda: op.hear(op.group)), "the new hosts do not run")
    if chance(rng, 0.4):
        op.cut_short(rng.uniform(0, 0.6), *words)
        if chance(rng, 0.4):
            op.cut_power(some(rng, op.group), rng)
            promise(op.wait(lambda: op.hear(op.group)), "the new hosts do not run")
    for _ in range(rng.choice((1, 1, 2))):
        done = op.run(*words)
        promise(done.returncode == 0 and "may be lost" not in done.stdout, f"recover: {done}")
    op.stop(olds)
    op.hand_out_file()


def move_majority(op, rng):
    """The runbook "Move a stopped group". Copies are of no use to it, and must do no harm."""
    olds = some(rng, op.group, op.spare_votes() + 1)
    news = destinations(op, rng, olds)
    if chance(rng, 0.3):  # A first copy while it runs.
        copy(op, rng, olds[0], news[0])
    # The first one's copy is the likeliest to be bad, and it has sales that these lack.
    if chance(rng, 0.8):
        thin(op, rng, but=olds[:1])
    op.stop(rng.choice((olds, op.group)), rng.choice(STOPS))
    for old, new in zip(olds, news) if chance(rng, 0.5) else ():
        copy(op, rng, old, new, bad=chance(rng, 0.8 if old is olds[0] else 0.2))
    if chance(rng, 0.15):
        op.cut_power(some(rng, olds + news), rng)
    op.lost.update(news)
    recover_onto(op, rng, olds, news)
    op.lost.clear()
    if chance(rng, 0.15):
        op.say("go back")
        op.recover()
        op.stop(news, rng.choice(STOPS))
        op.left = [host for host in op.left if host not in olds]
        olds, news = news, olds
        recover_onto(op, rng, olds, news)
    if chance(rng, 0.3):
        boot_old_hosts(op, rng, [old for old, new in zip(olds, news) if old.address != new.address])
    tidy_up(op, rng)


def replace_one(op, rng, old):
    new = op.new_host(old.place)
    words = "replace", "--group", 0, "--replica", old.place, new.address
    if chance(rng, 0.7):  # Or else the new machine is not there yet.
        name(new)
        op.hear([new])
    dying = chance(rng, 0.3) and all(host.runs() for host in op.group) and not op.lost
    if chance(rng, 0.4) or dying:
        dead = rng.sample(op.others([old]), op.spare_votes()) if dying else []
        op.stop(dead)
        op.cut_short(rng.uniform(0, 0.5 if dying else 0.15), *words)
        if dying:
            op.expect_sales()
        op.start(dead)

    for _ in range(rng.choice((1, 1, 2))):
        promise(op.wait(lambda: op.run(*words).returncode == 0), "replace keeps failing")
    op.group[old.place] = new
    op.left.append(old)
    op.lost.discard(old)
    op.lost.add(new)
    op.stop([old], rng.choice(STOPS))
    op.hand_out_file()
    if chance(rng, 0.3):
        boot_old_hosts(op, rng, [old])
    stumble(op, rng, [new])
    op.start([new])


def replace(op, rng):
    """The runbook "Replace a machine". A successor may itself be replaced before it is ready."""
    places = [host.place for host in some(rng, op.group, most=op.spare_votes())]
    op.cut_power([op.group[place] for place in places if chance(rng, 0.5)], rng)
    for place in places + places[:chance(rng, 0.3)]:
        old = op.group[place]
        if chance(rng, 0.2):
            op.stop([old])
            new = op.group[place] = op.new_host(place, old.network)
            op.say(f"{new} has the name of {old}")
            op.lost.discard(old)
            op.lost.add(new)
            op.left.append(old)
            op.retire([old])
            op.start([new])
        else:
            replace_one(op, rng, old)
        time.sleep(rng.uniform(0, 0.5))
    tidy_up(op, rng)


def replace_many(op, rng):
    """The same runbook for any number of places, in one command."""
    olds = some(rng, op.group)
    news = [op.new_host(old.place) for old in olds]
    op.cut_power(some(rng, olds, 0, min(len(olds), op.spare_votes() - 1)), rng)
    for new in news:
        name(new)
    op.hear(news)
    words = "replace", "--group", 0, *(f"{new.place}={new.address}" for new in news)
    if chance(rng, 0.4):
        op.cut_short(rng.uniform(0, 1), *words)
        op.expect_sales()
    for _ in range(rng.choice((1, 1, 2))):
        done = op.run(*words)
        promise(done.returncode == 0, f"replace fails: {done.stderr}")
    op.stop(olds, rng.choice(STOPS))
    for old, new in zip(olds, news):
        take_place(op, old, new)
    op.expect_sales()  # The gateway's file is the operator's, but the replicas' are old.
    op.hand_out_file()
    tidy_up(op, rng)
