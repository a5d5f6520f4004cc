"""Replicas move by `recover`, and the operator then goes back to the machines that they left."""

import shutil
import signal

import scenario
from machines import (all_ready, bring_up, hold, move_by_recover, places_of, promise_the_sale,
                      recover, recover_with_loss, sell, selling, start_and_hear, stop)
from scenario import PATIENCE_S, eventually, known_issue, promise, within


def promise_no_sale(cluster, machine):
    """To a web host that has heard of nothing since that machine got its file."""
    promise(hold(cluster, timeout="2s", **machine.as_a_stale_caller()).returncode != 0,
            "the seat was held again")


def move_and_sell(size, moving, away=()):
    """Returns the first machines and the new group, all stopped. `away` miss the sale."""
    cluster, old = selling(size)
    stop(*old)
    group = move_by_recover(cluster, old, moving)
    stop(*(group[place] for place in away))
    sell(cluster)
    stop(*group)
    return cluster, old, group


def test_the_old_hosts_of_a_whole_group_sell_nothing_and_can_have_it_back():
    cluster, old, new = move_and_sell(3, range(3))
    start_and_hear(*old)
    promise_no_sale(cluster, old[0])
    refused = recover(cluster, places_of(old), check=False)
    promise("--accept-loss" in refused.stderr, f"it goes back to before a sale: {refused}")
    start_and_hear(*new)
    promise("Nothing was lost" in recover(cluster, places_of(old)).stdout, "it reports a loss")
    stop(*new)
    promise_the_sale(cluster)


def test_old_hosts_that_are_emptied_disturb_nothing():
    cluster, old, new = move_and_sell(3, range(3))
    for machine in old:
        shutil.rmtree(machine.data)
    start_and_hear(*old)
    promise_no_sale(cluster, old[0])
    bring_up(*new)
    promise_the_sale(cluster)


def test_a_sale_that_no_peer_knows_of_needs_the_loss_accepted():
    cluster, old, _ = move_and_sell(3, (1, 2), away=[0])
    old[2].reboot()
    start_and_hear(*old)
    recover_with_loss(cluster, places_of(old))
    cluster.wait_ready()
    sell(cluster)


def test_a_lone_old_host_sells_nothing_whatever_becomes_of_its_mark():
    cluster, (old,), _ = move_and_sell(1, [0])
    link = old.home / "link"
    link.symlink_to(old.marks)
    copied = shutil.copytree(old.data, old.home / "copied")
    for old.data, old.marks in ((old.data, link), (old.data, old.home / "other-marks"),
                                (copied, old.home / "copied-marks")):
        start_and_hear(old)
        promise_no_sale(cluster, old)
        promise(old.vouch().returncode != 0, "it is vouched for")
        refused = recover(cluster, old.address, check=False)
        promise("--accept-loss" in refused.stderr, f"it goes back to before a sale: {refused}")
        old.stop()


def test_old_hosts_with_new_marks_sell_nothing_beside_a_peer():
    cluster, old, _ = move_and_sell(3, (1, 2))
    for machine in old[1:]:
        machine.marks = machine.home / "other-marks"
    start_and_hear(*old[1:])
    promise_no_sale(cluster, old[1])
    start_and_hear(old[0])
    promise_no_sale(cluster, old[1])


def test_a_short_log_is_a_loss_even_with_its_own_mark():
    cluster, (lone,) = selling(1)
    stop(lone)
    earlier = shutil.copytree(lone.data / "segments", lone.home / "earlier")
    bring_up(lone)
    sell(cluster)
    stop(lone)
    shutil.copytree(earlier, lone.data / "segments", dirs_exist_ok=True)
    new = lone.successor(site=2)
    lone.lend()
    start_and_hear(new)
    recover_with_loss(cluster, new.address)
    sell(cluster)


def test_files_that_were_set_aside_count_for_no_fence():
    cluster, machines = selling(3)
    sell(cluster)
    cluster.stop(how=signal.SIGTERM)
    for machine in machines[1:]:
        shutil.rmtree(machine.marks)
    start_and_hear(*machines)
    recover_with_loss(cluster)
    promise_the_sale(cluster)


def test_a_peer_of_lost_successors_returns_to_old_hosts_that_did_not_wait_for_it():
    cluster, old = selling()
    stop(*old)
    stop(*move_by_recover(cluster, old, (2, 3, 4)))
    start_and_hear(*old[2:])
    recover_with_loss(cluster, places_of(old))
    sell(cluster)
    old[1].start()
    promise(within(PATIENCE_S, lambda: all_ready(*old[1:])), "the group stopped")
    promise(not any("stopped answering" in one.log() for one in old), "the group diverged")
    promise_the_sale(cluster)


def lose_the_successors(new_disks):
    """They have sold a seat with one peer, which has the only copy of that sale."""
    cluster, old = selling()
    stop(*old)
    a, b, *new = move_by_recover(cluster, old, (2, 3, 4))
    for machine in new if new_disks else ():
        machine.stop()
        shutil.rmtree(machine.data)
        bring_up(machine)
        cluster.wait_ready()
    stop(b, new[0])
    sell(cluster)
    stop(a, *new)
    start_and_hear(*old)
    promise_no_sale(cluster, old[2])
    recover_with_loss(cluster, places_of(old))
    cluster.wait_ready()
    promise_the_sale(cluster)
    sell(cluster, 4)


def test_old_hosts_keep_what_one_peer_of_their_lost_successors_has():
    lose_the_successors(new_disks=False)


def test_so_they_do_if_those_successors_had_all_rejoined():
    lose_the_successors(new_disks=True)


def test_a_move_begins_just_after_a_majority_has_stopped():
    cluster, old = selling()
    sell(cluster)
    leader = cluster.leader()
    moving = [machine.place for machine in old if machine.place != leader][:3]
    stop(*(old[place] for place in moving))
    move_by_recover(cluster, old, moving)
    promise_the_sale(cluster)


def give_up_the_old_hosts_and_let_them_boot():
    cluster, old = selling(3)
    stop(*old)
    new = [machine.copy(site=1) for machine in old]
    start_and_hear(*new)
    recover_with_loss(cluster)
    sell(cluster)
    web = cluster.gateway("--call-timeout-ms", 2000)
    eventually(lambda: web("GET", "/v1/events/gala")[0] == 200, "the gateway")
    stop(*new)
    bring_up(*old)
    return cluster, old, web


def test_hosts_that_were_not_fenced_sell_nothing_to_a_caller_that_knows_better():
    cluster, _, web = give_up_the_old_hosts_and_let_them_boot()
    promise(hold(cluster, timeout="2s").returncode != 0, "an old host answers the command line")
    seats = [{"section": "S1", "row": "1", "seat": "3"}]
    status, answer = web("POST", "/v1/events/gala/holds", {"buyer": "2", "seats": seats})
    promise(status in (429, 504), f"an old host answers: {answer}")


@known_issue
def test_nor_to_one_that_has_heard_nothing_new():
    cluster, old, _ = give_up_the_old_hosts_and_let_them_boot()
    promise(hold(cluster, **old[0].as_a_stale_caller()).returncode != 0, "the seat was held again")


scenario.main()
