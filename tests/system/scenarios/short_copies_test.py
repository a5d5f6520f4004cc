"""Copies and old disks that lack a sale. No command takes one without saying so."""

import os
import shutil
from pathlib import Path

import scenario
from data_files import (BLOCK, contents, flip, has_order, replace_folder, sell, selling,
                        start_and_hear, vouch)
from rig import drop, ip_of, tessera
from scenario import eventually, promise


def place_of_sale(cluster, buyer):
    """The segment file of replica 0, and a block of the frame that has the sale."""
    for file, content in contents(cluster.data(0, 0) / "segments").items():
        if (at := content.find(b"buyer-%d" % buyer)) >= 0:
            return file, content.rindex(b"TFRM", 0, at) // BLOCK * BLOCK
    raise AssertionError("the log lacks the sale")


def sold_without_replica_2(cluster):
    cluster.stop((0, 2))
    sell(cluster, 1)
    cluster.stop()
    return place_of_sale(cluster, 1)


def promise_refusals(cluster, what):
    """Replicas 0 and 2 are a majority, and only replica 1 still has the sale."""
    start_and_hear(cluster, 0, 2)
    promise(vouch(cluster, 0).returncode != 0, f"vouch took a log {what}")
    refused = cluster("recover", "-g", 0, check=False)
    promise("--accept-loss" in refused.stderr, f"recover took a log {what}: {refused}")
    cluster.stop()


def promise_the_sale(cluster):
    cluster.start_all()
    promise(has_order(cluster, 1), "the group sells on without a confirmed sale")


def test_a_log_that_ends_in_zeros_or_in_filler_is_refused():
    cluster = selling()
    file, at = sold_without_replica_2(cluster)
    shutil.rmtree(cluster.marks(0, 0))
    whole = file.read_bytes()
    shutil.copytree(cluster.data(0, 0), "whole")
    for byte in b"\0", b"\xee":
        replace_folder(cluster.data(0, 0), "whole")
        file.write_bytes(whole[:at].ljust(len(whole), byte))
        promise(tessera("dump-log", cluster.data(0, 0), check=False).returncode == 1,
                "dump-log called it whole")
        promise_refusals(cluster, f"that ends in {byte}")
    promise_the_sale(cluster)


def test_a_mark_from_an_earlier_stay_excuses_nothing():
    cluster = selling()
    cluster.stop((0, 0))
    earlier = contents(cluster.marks(0, 0))
    cluster.start_all()
    file, at = sold_without_replica_2(cluster)
    shutil.copytree(cluster.data(0, 0), "whole")
    for spoil in lambda: flip(file, at + 80), lambda: os.truncate(file, at):
        replace_folder(cluster.data(0, 0), "whole")
        for mark, content in earlier.items():
            mark.unlink()
            mark.write_bytes(content)
        spoil()
        promise_refusals(cluster, "that was spoilt")
    promise_the_sale(cluster)


def break_off_a_second_copy(at_once):
    cluster = selling()
    data = cluster.data(0, 0)
    cluster.stop((0, 0))
    shutil.copytree(data, "copy")
    cluster.start_all()
    sold_without_replica_2(cluster)
    for file in () if at_once else filter(Path.is_file, data.iterdir()):
        shutil.copy(file, "copy")
    replace_folder(data, "copy")
    shutil.rmtree(cluster.marks(0, 0))
    for _ in range(2):  # The first start sets the files aside.
        promise_refusals(cluster, "that broke off")
    promise_the_sale(cluster)


def test_a_second_copy_that_broke_off_before_the_log_loses_no_sale():
    break_off_a_second_copy(at_once=False)


def test_nor_does_one_that_broke_off_at_once():
    """What is left is the first copy, bit for bit."""
    break_off_a_second_copy(at_once=True)


def image_of_replica_0(cluster):
    """Stops it. Returns the function that rolls its disks back to now."""
    cluster.stop((0, 0))
    shutil.copytree(cluster.data(0, 0), "image")
    marks = contents(cluster.marks(0, 0))

    def roll_back():
        replace_folder(cluster.data(0, 0), "image")
        for file, content in marks.items():
            with open(file, "r+b") as mark:  # A disk's image keeps the file's birth.
                mark.write(content)
    return roll_back


def test_a_log_that_the_leader_showed_to_be_short_is_refused():
    # Only the leader that got an acknowledgement remembers it, so it must stay.
    cluster = selling(election_timeout_ms=2000)
    roll_back = image_of_replica_0(cluster)
    hold = cluster.json("hold", "gala", "--buyer", 2, "--best", 1, "--timeout", "60s")["hold"]
    cluster("buy", "gala", hold, "--payload", os.urandom(2000).hex(), "--timeout", "60s")
    cluster.start_all()
    cluster.stop((0, 3 - cluster.leader()))  # So the sale needs replica 0.
    sell(cluster, 1)
    cluster.start_all()
    cluster.stop((0, 0))
    roll_back()
    # Without that payload it cannot catch up, after which its new files would be whole.
    drop(f"ip daddr {ip_of(0, 0)} meta length > 500")
    cluster.start(0, 0)
    eventually(lambda: "new incarnation" in cluster.log(0, 0), "a rejoin")
    cluster.stop()
    drop()
    promise_refusals(cluster, "that lacks what it acknowledged")


def test_a_log_that_a_peer_showed_to_be_short_is_refused_until_it_has_caught_up():
    cluster = selling()
    roll_back = image_of_replica_0(cluster)
    cluster.start_all()
    cluster.stop((0, 2))
    sell(cluster, 1)
    cluster.stop((0, 0))
    eventually(lambda: cluster.status()[1].get("leader", 1) is None, "the end of its leader")
    roll_back()
    cluster.start(0, 0)
    eventually(lambda: "was rolled back" in cluster.log(0, 0), "the peer's receipt")
    eventually(lambda: cluster.status()[0].get("role"), "the end of that turn")
    cluster.stop()
    promise_refusals(cluster, "that lacks what it acknowledged")
    promise_the_sale(cluster)
    eventually(lambda: not (cluster.data(0, 0) / "lack").exists(), "the end of the lack")
    cluster.stop()
    for proof in Path("/dev/shm").glob("*/*-g0-r0.*"):
        proof.unlink()
    start_and_hear(cluster, 0)
    assert vouch(cluster, 0).returncode == 0


scenario.main()
