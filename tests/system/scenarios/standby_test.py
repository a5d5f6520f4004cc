"""A restored cluster's holds stand still until its first write, in whichever group."""

import shutil
import time
from datetime import datetime

import scenario
from rig import Cluster, addresses, settings, tessera
from scenario import PATIENCE_S, eventually, promise, within

STANDS_STILL = "Group 1 was restored, and its holds stand still"


def restore_with_a_hold(hold_s, *flags):
    """All of `gala`, in group 1, is held. `play` is in group 2."""
    old = Cluster.up(3, 1, flags=flags, balance="off")
    old("event", "create", "play", "--grid", "1x1x5", "--group", 2)
    old("event", "create", "gala", "--grid", "1x1x1", "--group", 1, "--hold-time", f"{hold_s}s")

    def back_up_a_live_hold():
        shutil.rmtree("saved", ignore_errors=True)
        hold = old.json("hold", "gala", "--buyer", 1, "--best", 1)["hold"]
        old("backup", "saved")
        return not is_free(old) and hold

    hold = eventually(back_up_a_live_hold, "a backup that is quicker than the hold")
    old.stop()
    groups = [word for group in range(3) for word in ("--group", addresses(group, 1))]
    tessera("restore", "saved", "restored", *groups, *settings(balance="off"))
    new = Cluster("restored")
    new.start_all()
    eventually(lambda: STANDS_STILL in new("status", check=False).stdout, "status to say so")
    return new, hold


def is_free(cluster):
    return cluster.json("availability", "gala")["total"]["free"] == 1


def test_a_write_to_one_group_starts_the_holds_of_all_even_of_one_that_was_down():
    cluster, _ = restore_with_a_hold(4)
    cluster.stop((1, 0))
    play = cluster.json("event", "show", "play")["event"]
    cluster.stop((0, 0))
    cluster.sell(play, 2)
    cluster.stop((2, 0))
    cluster.start_all()
    promise(within(30, lambda: is_free(cluster)), "it stays sold out")
    eventually(lambda: (done := cluster("status", check=False)).returncode == 0
               and STANDS_STILL not in done.stdout, "status to follow")


def test_reads_restarts_a_backup_and_a_new_group_start_no_hold():
    cluster, hold = restore_with_a_hold(4)
    cluster("add-group", addresses(3, 1))
    cluster.stop((0, 0), (2, 0))
    cluster.start_all()
    cluster("backup", "again")
    promise(not within(5, lambda: is_free(cluster)), "the hold has run out")
    cluster("buy", "gala", hold)


def test_an_idle_standby_of_format_4_ages_no_hold():
    cluster, hold = restore_with_a_hold(600, "--log-format", 4)
    web = cluster.gateway()

    def gains_an_idle_time():
        def deadline():
            answer = web("GET", f"/v1/events/gala/holds/{hold}")[1]
            return datetime.fromisoformat(answer["expires_at"]).timestamp()
        before = deadline()
        time.sleep(6)  # Only a gap of over 5 s is returned. The calls of a start may split one.
        return deadline() > before + 5

    promise(within(20, gains_an_idle_time), "the hold ages")


def expect_a_watched_standby_to_age_no_hold(log_format):
    cluster, hold = restore_with_a_hold(600, "--log-format", log_format)
    web = cluster.gateway()

    def read(what):
        answers = []
        eventually(lambda: answers.append(web("GET", f"/v1/events/gala/{what}"))
                   or answers[-1][0] == 200, what)
        return answers[-1][1]

    def time_left():
        answer = read(f"holds/{hold}")
        end, now = (datetime.fromisoformat(answer[name]) for name in ("expires_at", "time"))
        return (end - now).total_seconds()

    before, cursor, began = time_left(), read("seat-map")["cursor"], time.monotonic()
    promise(not within(3, lambda: time_left() != before), "the hold ages")
    changes = read(f"changes?after={cursor}")["changes"]
    promise(len(changes) <= time.monotonic() - began + 2, f"the feed has {len(changes)} changes")
    cluster.sell("play", 2)
    promise(within(PATIENCE_S, lambda: time_left() < before - 1), "a write does not start it")


def test_a_standby_of_format_3_that_is_read_all_the_time_ages_no_hold():
    expect_a_watched_standby_to_age_no_hold(3)


def test_a_standby_of_format_4_that_is_read_all_the_time_ages_no_hold():
    expect_a_watched_standby_to_age_no_hold(4)


scenario.main()
