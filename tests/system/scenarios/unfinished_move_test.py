"""Moves whose copies never meet all their peers."""

import scenario
from machines import all_ready, bring_up, hold, sell, selling, start, stop
from scenario import PATIENCE_S, eventually, known_issue, promise, within

LEFT_BEHIND = "its files were left behind"


def move(*machines):
    for machine in machines:
        machine("vacate")
    copies = [machine.copy(site=1) for machine in machines]
    for copy in copies:
        copy("vouch", "--yes")
    return copies


def await_their_wait_for(place, *copies):
    def waits(copy):
        latest = copy.log().rpartition("it waits for replica ")[2]
        return latest.startswith(f"{place}: it is a copy")
    eventually(lambda: all(map(waits, copies)), "their wait")


def call_off(copies, originals):
    for copy in copies:
        copy("vacate")
    for original in originals:
        original("vouch", "--yes", "--vacated")
    bring_up(*originals)


def promise_that_it_joins(machine, originals):
    machine.start()
    within(PATIENCE_S, lambda: all_ready(machine, *originals) or any(
        LEFT_BEHIND in original.log() for original in originals))
    promise(not any("its proof is stale" in original.log() for original in originals),
            "the group stopped when a replica returned")
    assert all_ready(machine, *originals)


def test_a_replica_that_met_the_abandoned_copies_returns_to_a_selling_group():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copies = move(c, d, e)
    start(a, *copies)
    await_their_wait_for(b.place, *copies)
    stop(a, *copies)
    call_off(copies, (c, d, e))
    sell(cluster)
    promise_that_it_joins(a, (c, d, e))
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def call_off_after_meeting_the_peers_in_turn():
    """The copies begin their lines, but never vote. Returns the one replica that knows of them."""
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copies = move(c, d, e)
    start(a, *copies)
    await_their_wait_for(b.place, *copies)
    a.stop()
    b.start()
    await_their_wait_for(a.place, *copies)
    stop(b, *copies)
    call_off(copies, (c, d, e))
    sell(cluster)
    return cluster, b, (c, d, e)


@known_issue
def test_a_replica_that_recorded_the_abandoned_lines_returns_to_a_selling_group():
    _, b, originals = call_off_after_meeting_the_peers_in_turn()
    promise_that_it_joins(b, originals)


def test_the_advised_vouch_mends_a_move_that_was_called_off_late():
    cluster, b, originals = call_off_after_meeting_the_peers_in_turn()
    b.start()
    eventually(lambda: all("If the move was called off" in original.log()
                           for original in originals), "the advice")
    stop(b, *originals)
    for original in originals:
        original("vouch", "--yes", "--vacated")
    bring_up(b, *originals)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_a_copy_that_waits_for_a_dead_peer_joins_a_leader_by_the_advised_vouch():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copy, = move(c)
    bring_up(a, b, d)
    copy.start()
    await_their_wait_for(e.place, copy)
    sell(cluster)
    assert copy("vouch", "--yes", "--vacated", check=False).returncode != 0, "it is running"
    copy.stop()
    assert "has a leader" in copy("vouch", "--yes", check=False).stderr
    done = copy("vouch", "--yes", "--vacated", check=False)
    promise(done.returncode == 0, f"the advised vouch is refused: {done.stderr}")
    bring_up(copy)
    assert "new incarnation" not in copy.log()
    a.stop()
    promise("conflict" in hold(cluster).stdout, "the sale was lost")
    sell(cluster, 4)


scenario.main()
