"""Directories that an earlier release has left in the middle of a move, or without an end block.

The previous one is found as in previous_release_test.py.
"""

import shutil
import signal

from data_files import has_order, start_and_hear as start_replicas
from leftovers import unpack
from machines import (bring_up, places_of, promise_the_sale, recover, recover_with_loss, sell,
                      selling, start, start_and_hear, stop)
from previous_release_test import OLD, main
from rig import PROGRAM
from scenario import PATIENCE_S, eventually, promise


def test_a_copied_log_without_an_end_block_is_taken_only_with_the_loss_accepted():
    cluster, _ = unpack("no_end_block")
    shutil.rmtree(cluster.marks(0, 0))
    start_replicas(cluster, 0, 2)
    recover_with_loss(cluster)
    promise(has_order(cluster, 1), "the sale is gone")


def begin_a_move(log_format):
    """The previous release vacates three of five, and vouches for their copies."""
    cluster, machines = selling(flags=("--log-format", log_format))
    stop(*machines)
    for machine in machines:
        machine.program = OLD
    originals = machines[2:]
    for original in originals:
        original("vacate")
    copies = [original.copy(site=1) for original in originals]
    for copy in copies:
        copy.program = OLD
        copy("vouch", "--yes")
    return cluster, machines[:2], originals, copies


def upgrade_and_promise_a_refusal(*machines):
    for machine in machines:
        machine.program = PROGRAM
        before = machine.image()
        promise(machine.start().wait(PATIENCE_S) == 1, f"{machine.name} runs")
        machine.stop()
        assert "tessera recover --lend" in machine.said(), machine.said()
        promise(machine.image() == before, f"{machine.name} has changed its files")


def recover_from(cluster, peers, lenders):
    new = [lender.successor(site=2) for lender in lenders]
    for peer in peers:
        peer.program = PROGRAM
    for lender in lenders:
        lender.lend()
    start_and_hear(*peers, *new)
    recover_with_loss(cluster, places_of([*peers, *new]))
    cluster.wait_ready()


def test_both_ends_of_a_move_are_refused_and_recover_reads_either():
    cluster, peers, originals, copies = begin_a_move(5)
    bring_up(*peers, *copies)
    stop(*peers)
    sell(cluster)
    stop(*copies)
    again = [copy.copy(site=1) for copy in copies]
    for copy, next_copy in zip(copies, again):
        copy("vacate")
        next_copy.program = OLD
        next_copy("vouch", "--yes")
    upgrade_and_promise_a_refusal(*originals, *copies, *again)
    recover_from(cluster, peers, [copies[0], *again[1:]])
    promise_the_sale(cluster)


def test_a_move_that_was_called_off_late_in_format_3_keeps_what_one_peer_has():
    cluster, (a, b), originals, copies = begin_a_move(3)
    bring_up(a, b, *copies)
    stop(b, copies[0])
    sell(cluster)
    stop(a, *copies)
    for original in originals:
        original("vouch", "--yes", "--accept-loss")
    start(a, b, *originals)
    eventually(lambda: all("left behind" in one.log() for one in originals), "their learning it")
    cluster.stop(how=signal.SIGTERM)  # So that what they have logged is on their disks too.
    upgrade_and_promise_a_refusal(*originals)
    recover_from(cluster, (a, b), originals)
    promise_the_sale(cluster)


def test_the_previous_releases_files_move_without_a_loss():
    cluster, old = selling(3, flags=("--log-format", 5))
    stop(*old)
    for machine in old:
        machine.program = OLD
    bring_up(*old[:2])
    sell(cluster)
    stop(*old)
    new = [machine.successor(site=2) for machine in old]
    for machine in old:
        machine.program = PROGRAM
        machine.lend()
    start_and_hear(*new)
    said = recover(cluster, places_of(new)).stdout
    promise("Nothing was lost" in said, "it reports a loss")
    promise("tessera upgrade finish" in said, "it is silent about the new format")
    promise_the_sale(cluster)
    stop(*old)
    old[0].program = OLD
    promise(old[0].start().wait(PATIENCE_S) == 1, "the previous release ignores the fence")


main()
