"""Machines that run the previous release, beside those that run this one."""

import shutil

import previous_release_test
from machines import all_ready, bring_up, get_ready, hold, sell, selling, start, stop
from previous_release_test import OLD
from put_off_test import closing_soon, promise_few_entries_for_one_hold, raise_a_doubt
from rig import PROGRAM
from scenario import PATIENCE_S, eventually, promise, within

LEFT_BEHIND = "its files were left behind"


def run(program, *machines):
    for machine in machines:
        machine.program = program


def move(machines, peers):
    """The previous release moves them, without `vacate`. All then run this release."""
    copies = [machine.copy(site=1) for machine in machines]
    run(OLD, *copies)
    for copy in copies:
        copy("vouch", "--yes")
    bring_up(*peers, *copies)
    eventually(lambda: not any(any(one.marks.glob("*.moved")) for one in copies), "the move's end")
    stop(*copies)
    run(PROGRAM, *copies)
    bring_up(*copies)
    return copies


def promise_that_they_stay_behind(cluster, old, unaware):
    def refusals():
        return [one.log().count(LEFT_BEHIND) for one in old]
    before = refusals()
    start(*unaware, *old)
    eventually(lambda: any(machine.is_ready() for machine in old) or all(
        now > then for now, then in zip(refusals(), before)), "the refusals")
    promise(hold(cluster, timeout="3s").returncode != 0, "the seat was held again")
    stop(*unaware, *old)


def move_two_and_sell(log_format, go_back=False):
    """All are then stopped. A and B lack the sale, and the old C and D go back a release."""
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", log_format))
    stop(a, b, c, d, e)
    copies = move((c, d), (a, b, e))
    if go_back:
        stop(a, *copies)
        run(OLD, a, *copies)
        bring_up(a, *copies)
    stop(a, b)
    sell(cluster)
    stop(*copies, e)
    run(OLD, c, d)
    return cluster, (a, b, c, d, e)


def test_two_old_hosts_of_the_previous_release_stay_behind():
    cluster, (a, b, c, d, e) = move_two_and_sell(4)
    promise_that_they_stay_behind(cluster, (c, d), (a, b))
    for machine in c, d:
        machine.reboot()
    promise_that_they_stay_behind(cluster, (c, d), (a, b))

    run(PROGRAM, c, d)
    for machine in c, d:
        promise(machine.start().wait(PATIENCE_S) == 1, "it runs on files that were left behind")
        machine.stop()
        shutil.rmtree(machine.data)
    bring_up(a, b, c, d, e)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_old_hosts_that_are_upgraded_before_they_hear_of_the_move_rejoin():
    cluster, (a, b, c, d, e) = move_two_and_sell(5)
    run(PROGRAM, c, d)
    d.reboot()
    start(a, b, c, d)
    eventually(lambda: c.is_ready() or all("taken their place" in one.log() for one in (c, d)))
    promise(hold(cluster, timeout="3s").returncode != 0, "the seat was held again")
    bring_up(e)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_moved_replicas_go_back_to_the_previous_release_and_reboot():
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 4))
    stop(a, b, c, d, e)
    copies = move((c, d), (a, b, e))
    sell(cluster)
    for seat, program in (4, OLD), (5, PROGRAM):
        run(program, *copies)
        for machine in a, b, *copies, e:
            machine.reboot()
        bring_up(a, b, *copies)  # Each needs all the others as witnesses.
        sell(cluster, seat)
    assert not any("new incarnation" in copy.log() for copy in copies)


def promise_no_second_sale(cluster, *machines):
    start(*machines)
    promise(hold(cluster, timeout="20s").returncode != 0, "the seat was held again")


def test_old_hosts_of_the_previous_release_stay_behind_in_format_3():
    cluster, (a, b, c, d, _) = move_two_and_sell(3)
    promise_no_second_sale(cluster, a, b, c, d)


def test_old_hosts_stay_behind_beside_two_peers_of_the_previous_release():
    cluster, (a, b, c, d, _) = move_two_and_sell(4)
    run(OLD, a, b)
    promise_no_second_sale(cluster, a, b, c, d)


def test_old_hosts_stay_behind_after_their_copies_have_gone_back():
    cluster, (a, b, c, d, _) = move_two_and_sell(4, go_back=True)
    promise_no_second_sale(cluster, a, b, c, d)


def go_back_and_forth_in_format_3(meanwhile):
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 3))
    c.reboot()
    bring_up(c)
    c.stop()
    run(OLD, c)
    bring_up(c)
    stop(a, b, d)
    bring_up(a, b, d)  # An election makes it write its vote record.
    sell(cluster)
    meanwhile(cluster, c)
    eventually(lambda: len({machine.metric("applied_index") for machine in (a, b, c, d, e)}) == 1)
    stop(a, b, c, d, e)
    run(PROGRAM, c)
    start(a, b, c)
    promise(get_ready([c], lambda: "its proof is stale" in c.log()),
            "three replicas with their proofs do not sell")


def test_going_back_and_forth_in_format_3_keeps_the_proof():
    go_back_and_forth_in_format_3(lambda *_: None)


def test_a_moved_majority_goes_back_and_is_switched_by_the_previous_release():
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 3))
    stop(a, b, c, d, e)
    machines = a, b, *move((c, d, e), (a, b))
    sell(cluster)
    stop(*machines)
    run(OLD, *machines)
    bring_up(*machines)
    eventually(lambda: cluster("upgrade", "finish", program=OLD, check=False).returncode == 0,
               "the switch")
    for machine in machines:
        machine.stop()
        run(PROGRAM, machine)
        machine.start()
        promise(within(PATIENCE_S, lambda: all_ready(*machines)), f"{machine.name} stops it")
    promise("conflict" in hold(cluster).stdout, "the sale was lost")
    assert not any("new incarnation" in machine.log() for machine in machines)


def test_a_restart_stops_nothing_after_only_the_moved_replicas_went_back_and_switched():
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 3))
    stop(a, b, c, d, e)
    copies = move((c, d, e), (a, b))
    sell(cluster)
    stop(*copies)
    run(OLD, *copies)
    bring_up(*copies)
    eventually(lambda: cluster("upgrade", "finish", program=OLD, check=False).returncode == 0,
               "the switch")
    machines = a, b, *copies
    for machine in a, copies[0]:
        machine.stop()
        machine.start()
        promise(within(PATIENCE_S, lambda: all_ready(*machines)), f"{machine.name} stops it")
    promise("conflict" in hold(cluster).stdout, "the sale was lost")
    stop(*copies)
    run(PROGRAM, *copies)
    bring_up(*copies)
    assert not any("new incarnation" in machine.log() for machine in machines)


def fill_the_log(cluster, machine):
    def first_segment():
        return (machine.data / "segments/0000.seg").read_bytes()[:8]

    def is_reused():
        web("POST", f"/v1/events/gala/holds/hold_{0:016}/purchase", {"payload": "x" * 16_000})
        return first_segment() != before
    web, before = cluster.gateway(), first_segment()
    eventually(lambda: any(is_reused() for _ in range(100)), "a trim", 5 * PATIENCE_S)


def test_it_keeps_the_proof_after_the_previous_release_has_trimmed_its_log():
    go_back_and_forth_in_format_3(fill_the_log)


def test_its_client_pauses_before_it_repeats_a_hold_that_was_put_off():
    cluster, machines = closing_soon()
    raise_a_doubt(cluster, machines)
    promise_few_entries_for_one_hold(cluster, machines[0], program=OLD)


previous_release_test.main()
