"""Data directories that are copied to other machines. They never vote, and their originals may."""

import shutil

import scenario
from machines import (bring_up, get_ready, hold, promise_the_sale, recover_with_loss, replace,
                      sell, selling, start, start_and_hear, stop)
from rig import tessera
from scenario import eventually, promise


def promise_no_vote(cluster, copy, running, absent):
    """If the copy sold now, its original could sell the same seat with those that are absent."""
    start_and_hear(copy, *running)
    promise("it has no vote" in copy.vouch().stderr, "a vouch gives a copy a vote")
    promise(not copy.is_ready() and hold(cluster, 9, "1s").returncode != 0, "the copy sells")
    bring_up(*absent)
    eventually(copy.is_ready, "its readiness")


def promise_that_they_stay_behind(cluster, old, unaware):
    """The seat was sold without `unaware`, which would be a majority with the old hosts."""
    start_and_hear(*unaware, *old)
    for machine in old:
        machine.vouch()
    promise(hold(cluster, timeout="8s").returncode != 0, "the seat was held again")
    stop(*unaware, *old)


def copy_and_sell_without_its_original(*flags):
    cluster, (a, b, c, d, e) = selling(flags=flags)
    stop(a, b, c, d, e)
    copy = c.copy(site=1)
    start_and_hear(copy)
    copy.reboot()
    promise_no_vote(cluster, copy, (d, e), (a, b))
    cluster.wait_ready()
    stop(a, b)
    sell(cluster)
    stop(copy, d, e)
    promise_that_they_stay_behind(cluster, (c,), (a, b))
    copy.reboot()
    start_and_hear(copy, d, e)
    assert copy.vouch().returncode == 0
    promise_the_sale(cluster)


def test_a_copy_gets_its_vote_from_the_group_and_its_original_none():
    copy_and_sell_without_its_original()


def test_so_it_is_in_format_3():
    copy_and_sell_without_its_original("--log-format", 3)


def copy_away_and_back(reboot):
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    second = c.copy(site=1)
    shutil.rmtree(c.data)
    bring_up(a, b, second, d, e)
    stop(a, b, second, d, e)
    shutil.copytree(second.data, c.data)
    if reboot:
        c.reboot()
        start_and_hear(c)
        c.stop()
    promise_no_vote(cluster, c, (d, e), (a, b))
    cluster.wait_ready()
    stop(a, b)
    sell(cluster)
    stop(c, d, e)
    promise_that_they_stay_behind(cluster, (second,), (a, b))


def test_a_copy_back_on_an_earlier_host_does_not_take_its_old_proof():
    copy_away_and_back(reboot=False)


def test_nor_does_it_vote_after_a_reboot_and_a_start():
    copy_away_and_back(reboot=True)


def test_a_replica_returns_to_a_host_that_has_booted_and_lost_power_meanwhile():
    cluster, (a, b, c) = selling(3)
    second = c.successor(site=2)
    replace(cluster, second)
    sell(cluster)
    c.reboot()
    start_and_hear(c)
    c.reboot()
    shutil.rmtree(c.data)
    shutil.copytree(second.data, c.data, ignore=shutil.ignore_patterns("state"))
    replace(cluster, c)
    stop(a, second)
    promise_the_sale(cluster)


def test_a_copy_that_lacks_what_its_original_has_sold_does_not_take_its_place():
    cluster, (a, b, c) = selling(3)
    stop(a, b, c)
    second = c.copy(site=1)
    start_and_hear(a, second)
    stop(a, second)
    start(b, c)
    sell(cluster)
    stop(b, c)
    c.reboot()
    shutil.rmtree(c.data)
    shutil.copytree(second.data, c.data)
    start_and_hear(a, c)
    promise("it has no vote" in c.vouch().stderr, "it vouches for files that lack a sale")
    promise("--accept-loss" in cluster("recover", "-g", 0, check=False).stderr, "it goes on")
    b.start()
    promise_the_sale(cluster)


def test_a_mark_that_was_rolled_back_is_no_move():
    cluster, (a, b, c, d, e) = selling()
    a.stop()
    marks = {path: content for path, content in a.image().items() if a.marks in path.parents}
    for seat in 1, 2:
        bring_up(a)
        sell(cluster, seat)
        a.stop()
    e.stop()
    a.roll_back(a.image() | marks)
    a.reboot()
    a.start()
    assert get_ready([a], lambda: "new incarnation" in a.log())
    promise("new incarnation" not in a.log(), "it gives up its files")


def test_a_sale_that_was_given_up_can_be_listed():
    cluster, machines = selling(3)
    a, b, keeper = machines
    stop(*machines)
    earlier = [machine.copy(site=1) for machine in (a, b)]
    bring_up(*machines)
    held = cluster.json("hold", "gala", "--buyer", 1, "--best", 1, "--timeout", "60s")
    cluster("buy", "gala", held["hold"], "--reference", "web-4711", "--timeout", "60s")
    sell(cluster, 9)
    eventually(lambda: keeper.metric("applied_index") == max(
        machine.metric("commit_index") for machine in machines), "the keeper's applying it")
    stop(*machines)
    shutil.rmtree(keeper.marks)
    start_and_hear(*earlier)
    recover_with_loss(cluster)
    keeper.start()
    eventually(lambda: "set-aside" in cluster("status", check=False).stdout, "the warning")
    keeper.stop()
    promise(any("web-4711" in tessera("dump-log", aside, check=False).stdout
                for aside in keeper.data.glob("set-aside/*")), "it cannot be listed")


def test_two_old_hosts_do_not_witness_for_each_other():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    new = [machine.copy(site=1) for machine in (c, d)]
    bring_up(a, b, *new, e)
    cluster.wait_ready()
    stop(a, b)
    sell(cluster)
    stop(*new, e)
    promise_that_they_stay_behind(cluster, (c, d), (a, b))
    for machine in c, d:
        machine.reboot()
    promise_that_they_stay_behind(cluster, (c, d), (a, b))
    bring_up(a, b, c, d, e)
    promise_the_sale(cluster)


def test_copies_that_are_abandoned_leave_no_trace_in_the_peers_that_met_them():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copies = [machine.copy(site=1) for machine in (c, d, e)]
    start_and_hear(*copies)
    for peer in a, b:
        start_and_hear(peer)
        promise(hold(cluster, 9, "1s").returncode != 0, "the copies sell")
        peer.stop()
    stop(*copies)
    bring_up(c, d, e)
    sell(cluster)
    bring_up(a, b)
    promise(not any("It takes no part" in one.log() for one in (c, d, e)), "a proof was lost")
    promise_the_sale(cluster)


def test_an_old_host_does_not_hold_up_the_recovery_of_later_copies():
    cluster, (a, b, c, d, e) = selling()
    c.stop()
    successor = c.copy(site=1)
    bring_up(successor)
    cluster.wait_ready()
    sell(cluster)
    stop(a, b, successor, d, e)
    machines = a, b, c, d.copy(site=1), e.copy(site=1)
    start_and_hear(*machines)
    recover_with_loss(cluster)
    cluster.wait_ready()
    promise_the_sale(cluster)


def test_a_copy_on_another_disk_of_the_same_host_keeps_its_vote():
    cluster, machines = selling(3)
    sell(cluster)
    stop(*machines)
    for machine in machines:
        machine.data = shutil.copytree(machine.data, machine.home / "new-disk")
    start(*machines)
    promise_the_sale(cluster)
    assert not any("new incarnation" in machine.log() for machine in machines)


scenario.main()
