"""Moves of earlier releases' replicas, with this release's command line.

The previous one is found as in previous_release_test.py.
"""

import shutil

from data_files import SMALL_LOG, has_order, sell, vouch
from leftovers import unpack
from previous_release_test import OLD, main
from rig import Cluster
from scenario import promise


def sell_and_stop():
    cluster = Cluster.init(flags=("--log-format", 5), **SMALL_LOG)
    for replica in range(3):
        cluster.start(0, replica, program=OLD)
    cluster("event", "create", "gala", "--grid", "1x1x5", "--timeout", "60s")
    cluster.stop((0, 2))
    sell(cluster, 1)
    cluster.stop()
    return cluster


def test_a_log_without_an_end_block_gets_no_plain_vouch_if_vacate_was_skipped():
    cluster, _ = unpack("no_end_block")
    shutil.rmtree(cluster.marks(0, 0))
    done = vouch(cluster, 0)
    promise(done.returncode != 0 and "after `tessera vacate`" in done.stderr, done)


def test_its_log_is_taken_without_a_loss_if_it_was_copied_after_vacate():
    cluster = sell_and_stop()
    cluster("vacate", "--group", 0, "--replica", 0, "--marks", cluster.marks(0, 0))
    shutil.rmtree(cluster.marks(0, 0))
    done = vouch(cluster, 0, "--vacated")
    promise(done.returncode == 0, done)
    for replica in 0, 2:
        cluster.start(0, replica, program=OLD)
    promise(has_order(cluster, 1), "the sale is gone")


main()
