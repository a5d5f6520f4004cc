"""Machines that run the previous release, which knows less of stays."""

import previous_release_test
from machines import bring_up, hold, sell, selling, start, stop
from previous_release_test import OLD
from put_off_test import closing_soon, promise_few_entries_for_one_hold, raise_a_doubt
from rig import PROGRAM
from scenario import PATIENCE_S, known_issue, promise, within


def run(program, *machines):
    for machine in machines:
        machine.program = program


@known_issue
def test_two_old_hosts_of_the_previous_release_stay_behind():
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 4))
    stop(a, b, c, d, e)
    copies = [machine.copy(site=1) for machine in (c, d)]
    for copy in copies:
        copy("vouch", "--yes")
    bring_up(a, b, *copies, e)
    stop(a, b)
    sell(cluster)
    stop(*copies, e)
    run(OLD, c, d)
    start(a, b, c, d)
    promise(hold(cluster, timeout="20s").returncode != 0, "the seat was held again")


@known_issue
def test_going_back_and_forth_in_format_3_keeps_the_proof():
    cluster, (a, b, c, d, e) = selling(flags=("--log-format", 3))
    c.reboot()
    bring_up(c)
    c.stop()
    run(OLD, c)
    bring_up(c)
    stop(a, b, d)
    bring_up(a, b, d)  # An election makes it write its vote record.
    sell(cluster)
    stop(a, b, c, d, e)
    run(PROGRAM, c)
    start(a, b, c)
    within(PATIENCE_S, lambda: "its proof is stale" in c.log() or c.is_ready())
    promise(c.is_ready(), "three replicas with their proofs do not sell")


@known_issue
def test_its_client_pauses_before_it_repeats_a_hold_that_was_put_off():
    cluster, machines = closing_soon()
    raise_a_doubt(cluster, machines)
    promise_few_entries_for_one_hold(cluster, machines[0], program=OLD)


previous_release_test.main()
