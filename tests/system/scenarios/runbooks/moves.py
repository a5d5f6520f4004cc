"""Stories in which replicas change hosts, and the hosts that they have left boot again."""

import time

from runbooks import harm
from runbooks.manual import side_by_side
from runbooks.steps import (LEFT_OUT, STOPS, aftershocks, chance, leave_behind, some, some_syncs,
                            stumble, thin)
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
            if not news[-1].copied_vacated:
                op.old_marks.add(news[-1])
        else:
            news.append(op.new_host(old.place, old.network if keep_addresses else None))
    return news


def take_place(op, old, new):
    draft = op.cluster.folder / "draft"
    draft.write_text(op.cluster.file.read_text().replace(f'"{old.address}"', f'"{new.address}"'))
    draft.rename(op.cluster.file)
    op.stop([host for host in op.left if host.address == new.address])
    op.group[old.place] = new
    op.left.append(old)
    if new.vacated:
        op.shaken.add(new)
    new.vacated = new.copied_vacated = False


def copy(op, rng, old, new, bad=False):
    files = harm.read(old.data)
    what = rng.choice(harm.SPOILERS)(files, rng) if bad else "whole"
    op.say(f"copy {old} to {new}: {what}")
    new.receive(files)


def vacate(op, rng, host):
    if chance(rng, 0.2):
        op.run(host, "vacate", syncs=0)
    for _ in range(rng.choice((1, 1, 2))):
        promise(op.run(host, "vacate").returncode == 0, f"vacate fails on {host}")
    host.vacated = host.copied_vacated = True


def move_minority(op, rng):
    """The runbook "Moving data", for replicas that simply rejoin."""
    olds = some(rng, op.group, most=op.spare_votes())
    news = destinations(op, rng, olds)
    stale = chance(rng, 0.3)
    if stale:
        for old, new in zip(olds, news):
            copy(op, rng, old, new)
        thin(op, rng, but=olds)
    op.stop(op.group if stale else olds, rng.choice(STOPS))
    for old, new in zip(olds, news):
        if chance(rng, 0.7):
            vacate(op, rng, old)
        bad = chance(rng, 0.4)
        if not stale:
            copy(op, rng, old, new, bad)
        # An original that was not vacated may run again, and then its copy is stale.
        (op.markless if old.vacated and not (bad or stale) else op.lost).add(new)
        take_place(op, old, new)
    op.hand_out_file()
    if chance(rng, 0.5):
        boot_old_hosts(op, rng, [old for old, new in zip(olds, news) if old.address != new.address])
    stumble(op, rng, news)
    tidy_up(op, rng)


def copy_all(op, rng, olds, news):
    """Returns the bad copies. `vouch` need not see every flaw, so they are a minority."""
    bad = []
    for old, new in zip(olds, news):
        if chance(rng, 0.8 if old is olds[0] else 0.2) and len(bad) < op.spare_votes():
            bad.append(new)
        copy(op, rng, old, new, new in bad)
    return bad


def vouch_all(op, rng, olds, news, doubtful):
    def settle_in(plan):
        old, new, syncs, twice = plan
        vacated = says_vacated and old.vacated
        if syncs is not None:
            op.run(new, "vouch", "--yes", syncs=syncs)
        refusal = op.vouch(new, vacated)
        if new in doubtful and new in op.markless:
            new.empty()
            copy(op, rng, old, new)
            op.lost.discard(new)
            refusal = op.vouch(new, vacated)
        elif new in doubtful:  # What passed may be an earlier copy, which parts from the old mark.
            old.copied_vacated = False
        refusal = op.insist(new, refusal, old, vacated)
        if twice and not refusal:
            refusal = op.vouch(new, vacated)
        promise(not refusal, f"vouch refuses a whole copy on {new}: {refusal}")

    says_vacated = chance(rng, 0.6)
    op.markless.update(news)
    side_by_side(settle_in, [(old, new, rng.choice((None, some_syncs(rng, new))), chance(rng, 0.2))
                             for old, new in zip(olds, news)])


def call_off(op, rng, olds, news):
    """The manual allows a vouch for the old copies where they are, which is a move back."""
    op.say("call the move off")
    not_vacated = [old for old in olds if not old.vacated]
    for old, new in zip(olds, news):
        vacate(op, rng, new)
        op.left.remove(old)
        take_place(op, new, old)
    op.hand_out_file()
    op.lost.clear()
    op.markless = set(olds)
    for old, refusal in zip(olds, side_by_side(op.vouch, olds)):
        if old in not_vacated:
            refusal = op.insist(old, refusal, old)
        elif refusal and "were vacated here" in refusal:  # The copies have not been started since.
            refusal = op.vouch(old, False, "--accept-loss")
        promise(not refusal, f"vouch refuses the original on {old}: {refusal}")


def move_majority(op, rng):
    """The runbook "Moving data", with `vouch`."""
    olds = some(rng, op.group, op.spare_votes() + 1)
    news = destinations(op, rng, olds)
    if chance(rng, 0.3):  # A first copy while it runs, to keep the pause short.
        copy(op, rng, olds[0], news[0])
    # The first one's copy is the likeliest to be bad, and it has sales that these lack.
    behind = thin(op, rng, but=olds[:1]) if chance(rng, 0.8) else []
    op.stop(rng.choice((olds, op.group)), rng.choice(STOPS))
    # A majority of old hosts that are not vacated is beyond the fault model.
    forgotten = some(rng, olds, most=op.spare_votes()) if chance(rng, 0.3) else []
    # The order of release 0.3.0's manual.
    copies_first = "copy-before-vacate" not in LEFT_OUT and chance(rng, 0.5)
    doubtful = copy_all(op, rng, olds, news) if copies_first else []
    for old in olds:
        if old not in forgotten:
            vacate(op, rng, old)
            old.copied_vacated = not copies_first
    if not copies_first:
        doubtful = copy_all(op, rng, olds, news)
    op.lost.update(doubtful)
    for old, new in zip(olds, news):
        take_place(op, old, new)
    op.hand_out_file()
    if chance(rng, 0.2):  # The operator forgets to vouch at first.
        op.shaken.update(news)
        op.start(news)
        time.sleep(rng.uniform(0.2, 1))
        op.stop(news)
    if chance(rng, 0.15):
        op.cut_power(cut := some(rng, news), rng)
        doubtful += cut
    vouch_all(op, rng, olds, news, doubtful)
    if chance(rng, 0.15):
        call_off(op, rng, olds, news)
        olds, news = news, olds
    op.vouch_again.update(news)
    if chance(rng, 0.3):
        boot_old_hosts(op, rng, [old for old, new in zip(olds, news) if old.address != new.address])
    if chance(rng, 0.8) and behind:
        op.start([news[0], *(op.group[host.place] for host in behind)])
        op.linger()
    stumble(op, rng, news)
    tidy_up(op, rng)


def replace_one(op, rng, old):
    new = op.new_host(old.place)
    words = "replace", "--group", 0, "--replica", old.place, new.address
    dying = chance(rng, 0.3) and all(host.runs() for host in op.group) and not op.lost
    if chance(rng, 0.4) or dying:
        dead = rng.sample(op.others([old]), op.spare_votes()) if dying else []
        op.stop(dead)
        op.say(f"replace {old} with {new}, cut short")
        command = op.cluster.spawn("replace", *words, "--config", op.cluster.file)
        time.sleep(rng.uniform(0, 0.5 if dying else 0.15))
        command.kill()
        command.wait()
        if dying:
            op.expect_sales()
        op.start(dead)

    def replaced():
        done = op.cluster(*words, check=False)
        op.say(f"replace {old} with {new}: {done.returncode} {done.stderr.strip()}")
        return done.returncode == 0

    for _ in range(rng.choice((1, 1, 2))):
        promise(op.wait(replaced), "replace keeps failing")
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
