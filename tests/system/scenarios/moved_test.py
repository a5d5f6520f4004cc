"""Moves that take more than the plain steps: with a reboot, back again, or of two replicas."""

import shutil

import scenario
from machines import bring_up, hold, sell, selling, start, stop
from scenario import PATIENCE_S, eventually, known_issue, promise, within


def promise_a_wait_for_all(cluster, moved, running, absent):
    """If the copy sold now, its original could sell the same seat with those that are absent."""
    start(moved, *running)
    eventually(lambda: "--vacated" in moved.log() or moved.is_ready(), "its wait")
    promise(not moved.is_ready() and hold(cluster, 9, "1s").returncode != 0,
            "it sells, though two replicas know nothing of the move")
    start(*absent)
    eventually(moved.is_ready, "its readiness")


def move_away_and_copy_back(first, others):
    """Returns the second host, which keeps its files. All are then stopped."""
    stop(first, *others)
    second = first.copy(site=1)
    shutil.rmtree(first.data)
    second("vouch", "--yes")
    bring_up(second, *others)
    stop(second, *others)
    shutil.copytree(second.data, first.data)
    return second


def test_a_move_outlasts_a_reboot_until_the_copy_has_caught_up():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    moved = c.copy(site=1)
    moved("vouch", "--yes")
    moved.reboot()
    moved("vouch", "--yes")
    promise_a_wait_for_all(cluster, moved, (d, e), (a, b))

    eventually(lambda: not list(moved.marks.glob("*.moved")), "the end of the move")
    stop(a, b, moved, d, e)
    moved.reboot()
    moved("vouch", "--yes")
    start(moved, d, e)
    sell(cluster)


def test_a_copy_back_on_an_earlier_host_waits_for_all():
    cluster, (a, b, c, d, e) = selling()
    move_away_and_copy_back(c, (a, b, d, e))
    c.reboot()
    c("vouch", "--yes")
    promise_a_wait_for_all(cluster, c, (d, e), (a, b))


def test_a_start_before_the_vouch_does_not_hide_a_move_back():
    cluster, (a, b, c, d, e) = selling()
    move_away_and_copy_back(c, (a, b, d, e))
    c.reboot()
    c.start()
    eventually(lambda: c.log().count("serving") == 2, "its start")
    c.stop()
    c("vouch", "--yes")
    promise_a_wait_for_all(cluster, c, (d, e), (a, b))


def test_a_vacated_host_does_not_start_on_an_empty_directory():
    _, (_, _, c) = selling(3)
    c.stop()
    c("vacate")
    shutil.rmtree(c.data)
    before = c.image()
    process = c.start()
    within(PATIENCE_S, lambda: process.poll() is not None or c.log().count("serving") > 1)
    promise(process.poll() == 1, "the vacated host runs")
    c.stop()
    assert "has left this machine" in c.log()
    assert c.image() == before
    shutil.rmtree(c.marks)
    bring_up(c)


@known_issue
def test_two_copies_that_were_left_behind_do_not_witness_for_each_other():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    new = [machine.copy(site=1) for machine in (c, d)]
    for machine in new:
        machine("vouch", "--yes")
    bring_up(a, b, *new, e)
    stop(a, b)
    sell(cluster)
    stop(*new, e)
    start(a, b, c, d)
    promise(hold(cluster, timeout="8s").returncode != 0, "the seat was held again")


@known_issue
def test_a_copy_back_on_an_earlier_host_does_not_take_its_old_proof():
    cluster, (a, b, c, d, e) = selling()
    second = move_away_and_copy_back(c, (a, b, d, e))
    start(c, d, e)
    if not within(8, c.is_ready):
        return
    sell(cluster)
    stop(c, d, e)
    start(a, b, second)
    promise(hold(cluster, timeout="8s").returncode != 0, "the seat was held again")


scenario.main()
