"""Moves that are called off, or whose copies never meet all their peers."""

import re
import shutil
import signal
from pathlib import Path

import scenario
from machines import all_ready, bring_up, get_ready, hold, sell, selling, start, stop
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
        original("vouch", "--yes", "--vacated", "--accept-loss")
    bring_up(*originals)


def promise_that_it_joins(machine, originals):
    machine.start()
    joined = get_ready([machine, *originals], lambda: any(
        LEFT_BEHIND in original.log() for original in originals))
    promise(not any("its proof is stale" in original.log() for original in originals),
            "the group stopped when a replica returned")
    assert joined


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


def test_copies_that_met_their_peers_in_turn_leave_no_trace():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copies = move(c, d, e)
    start(a, *copies)
    await_their_wait_for(b.place, *copies)
    a.stop()
    await_their_wait_for(f"{a.place} and {b.place}", *copies)
    b.start()
    await_their_wait_for(a.place, *copies)
    stop(b, *copies)
    call_off(copies, (c, d, e))
    sell(cluster)
    promise_that_it_joins(b, (c, d, e))


@known_issue
def test_a_peer_of_copies_that_were_ready_returns_to_originals_that_did_not_wait_for_it():
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copies = move(c, d, e)
    bring_up(a, b, *copies)
    stop(a, b, *copies)
    call_off(copies, (c, d, e))
    sell(cluster)
    b.start()
    signs = "its proof is stale", "stopped answering"
    promise(not within(PATIENCE_S / 4, lambda: any(
        sign in original.log() for sign in signs for original in (c, d, e))), "the group stopped")


def call_off_too_late(new_disks=False):
    """The copies have sold a seat with one peer. Returns once the originals have been told."""
    cluster, (a, b, c, d, e) = selling()
    stop(a, b, c, d, e)
    copies = move(c, d, e)
    bring_up(a, b, *copies)
    for copy in copies if new_disks else ():
        copy.stop()
        shutil.rmtree(copy.data)
        bring_up(copy)
        cluster.wait_ready()
    stop(b, copies[0])
    sell(cluster)
    stop(a, *copies)
    for copy in copies:
        copy("vacate")
    for original in c, d, e:
        original("vouch", "--yes", "--accept-loss")
    start(a, b, c, d, e)
    eventually(lambda: all(LEFT_BEHIND in original.log() for original in (c, d, e)), "the advice")
    cluster.stop(how=signal.SIGTERM)  # That gives them time to sync what they have heard.
    return cluster, (a, b), (c, d, e), copies


def test_originals_that_were_left_behind_get_no_vouch_but_take_the_copies_files():
    cluster, peers, originals, copies = call_off_too_late()
    for flags in (), ("--vacated",):
        done = originals[0]("vouch", "--yes", *flags, check=False)
        promise("may have sold since" in done.stderr, "it vouches for files that lack a sale")
    for original, copy in zip(originals, copies):
        shutil.rmtree(original.data)
        shutil.copytree(copy.data, original.data)
        original("vouch", "--yes")
    bring_up(*peers, *originals)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_originals_that_overrule_their_copies_keep_what_one_peer_has():
    cluster, peers, originals, _ = call_off_too_late()
    for original in originals:
        original("vouch", "--yes", "--accept-loss")
    machines = *peers, *originals
    start(*machines)
    promise(get_ready(machines, lambda: any("stopped answering" in one.log() for one in machines)),
            "the group stopped as diverged")
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_originals_whose_lost_copies_had_all_rejoined_sell_by_the_advised_steps():
    cluster, peers, originals, _ = call_off_too_late(new_disks=True)
    for original in originals:
        original("vouch", "--yes", "--accept-loss")
    start(*peers, *originals)
    advice = "stop replica 0 and 1, move their data directories away, and start them empty"
    promise(within(PATIENCE_S, lambda: advice in cluster("status", check=False).stdout),
            "status names no next step")
    stop(*peers)
    for peer in peers:
        shutil.rmtree(peer.data)
    start(*peers)
    promise(within(PATIENCE_S, lambda: all_ready(*peers, *originals)), "no leader comes")
    sell(cluster, 4)


def test_a_vacated_copy_beside_a_leader_is_told_how_it_can_start():
    cluster, (a, b, c) = selling(3)
    stop(a, b, c)
    copy, = move(c)
    copy("vacate")
    bring_up(a, b)
    sell(cluster)
    for flags in (), ("--vacated",):
        done = copy("vouch", "--yes", *flags, check=False)
        mark = re.search(r"has a leader.* delete (\S+) and it will rejoin", done.stderr)
        promise(mark and done.returncode != 0, f"it says: {done.stdout}{done.stderr}")
    Path(mark[1]).unlink()
    bring_up(copy)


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
