"""Moves that take more than the plain steps: with a reboot, back again, or of two replicas."""

import shutil

import scenario
from machines import bring_up, get_ready, hold, sell, selling, start, stop
from rig import tessera
from scenario import PATIENCE_S, eventually, known_issue, promise, within

LEFT_BEHIND = "its files were left behind"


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


def test_a_copy_waits_for_all_in_format_3_too():
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 3))
    stop(a, b, c, d, e)
    moved = c.copy(site=1)
    moved("vouch", "--yes")
    promise_a_wait_for_all(cluster, moved, (d, e), (a, b))
    stop(a, b)
    sell(cluster)
    stop(moved, d, e)
    promise_that_they_stay_behind(cluster, (c,), (a, b))


def test_a_start_before_the_vouch_does_not_hide_a_move_back():
    cluster, (a, b, c, d, e) = selling()
    move_away_and_copy_back(c, (a, b, d, e))
    c.reboot()
    c.start()
    eventually(lambda: c.log().count("serving") == 2, "its start")
    c.stop()
    c("vouch", "--yes")
    promise_a_wait_for_all(cluster, c, (d, e), (a, b))


def move_back_to_a_host_that_has_booted(lose_the_note):
    cluster, (a, b, c) = selling(3)
    stop(a, b, c)
    second = c.copy(site=1)
    second("vouch", "--yes")
    bring_up(a, b, second)
    sell(cluster)
    stop(a, b, second)
    c.reboot()
    c.start()
    eventually(lambda: "waits for" in c.log(), "its wait")
    c.stop()
    if lose_the_note:  # It is never synced.
        next(c.marks.glob("*.idle")).unlink()
    second("vacate")
    shutil.rmtree(c.data)
    shutil.copytree(second.data, c.data)
    done = c("vouch", "--yes", "--vacated", check=False)
    promise(done.returncode == 0, done.stderr)
    bring_up(a, b, c)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_vouch_takes_a_whole_copy_back_on_a_host_that_has_booted_meanwhile():
    move_back_to_a_host_that_has_booted(lose_the_note=False)


@known_issue
def test_vouch_takes_it_back_after_a_power_cut_of_that_host():
    move_back_to_a_host_that_has_booted(lose_the_note=True)


def test_vouch_refuses_a_copy_that_has_run_elsewhere_on_a_host_that_has_sold_meanwhile():
    cluster, (a, b, c) = selling(3)
    stop(a, b, c)
    second = c.copy(site=1)
    second("vouch", "--yes", "--vacated")
    start(a, second)
    eventually(second.is_ready, "its readiness")
    stop(a, second)
    c("vouch", "--yes")
    start(b, c)
    sell(cluster)
    stop(b, c)
    c.reboot()
    c.start()
    eventually(lambda: "waits for" in c.log(), "its wait")
    c.stop()
    second("vacate")
    shutil.rmtree(c.data)
    shutil.copytree(second.data, c.data)
    done = c("vouch", "--yes", check=False)
    promise("--accept-loss" in done.stderr, "it vouches for files that lack a sale")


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
    promise(get_ready([a], lambda: "it is a copy" in a.log()), "it waits for all the others")
    assert "new incarnation" not in a.log()


def test_the_sale_that_a_wrong_vouch_lost_can_be_listed():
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
    for machine in earlier:
        machine("vouch", "--yes", "--vacated")
    bring_up(*earlier)
    keeper.start()
    eventually(lambda: "set-aside" in cluster("status", check=False).stdout, "the warning")
    keeper.stop()
    aside, = keeper.data.glob("set-aside/*")
    promise("web-4711" in tessera("dump-log", aside, check=False).stdout, "it cannot be listed")


def test_a_vacated_host_does_not_start_on_an_empty_directory():
    _, (_, _, c) = selling(3)
    c.stop()
    c("vacate")
    shutil.rmtree(c.data)
    before = c.image()
    process = c.start().may_exit()
    within(PATIENCE_S, lambda: process.poll() is not None or c.log().count("serving") > 1)
    promise(process.poll() == 1, "the vacated host runs")
    c.stop()
    assert "has left this machine" in c.log()
    assert c.image() == before
    shutil.rmtree(c.marks)
    bring_up(c)


def promise_that_they_stay_behind(cluster, old, unaware):
    """The seat was sold without `unaware`, which would be a majority with the old copies."""
    said = [machine.log().count(LEFT_BEHIND) for machine in old]
    start(*unaware, *old)
    eventually(lambda: any(machine.is_ready() for machine in old) or all(
        machine.log().count(LEFT_BEHIND) > count for machine, count in zip(old, said)), "the wait")
    promise(hold(cluster, timeout="8s").returncode != 0, "the seat was held again")
    stop(*unaware, *old)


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
    promise_that_they_stay_behind(cluster, (c, d), (a, b))
    for machine in c, d:
        machine.reboot()
    promise_that_they_stay_behind(cluster, (c, d), (a, b))
    bring_up(a, b, c, d, e)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")
    assert "new incarnation" in c.log()


def test_a_copy_that_reboots_and_gets_no_second_vouch_waits_for_all():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    moved = c.copy(site=1)
    moved("vouch", "--yes")
    moved.reboot()
    start(moved, b, d, e)
    eventually(lambda: "--vacated" in moved.log() or moved.is_ready(), "its wait")
    promise(not moved.is_ready(), "it votes, though one replica knows nothing of the move")
    bring_up(a)
    eventually(moved.is_ready, "its readiness")


def test_a_copy_back_on_an_earlier_host_does_not_take_its_old_proof():
    cluster, (a, b, c, d, e) = selling()
    second = move_away_and_copy_back(c, (a, b, d, e))
    promise_a_wait_for_all(cluster, c, (d, e), (a, b))
    stop(a, b)
    sell(cluster)
    stop(c, d, e)
    promise_that_they_stay_behind(cluster, (second,), (a, b))


scenario.main()
