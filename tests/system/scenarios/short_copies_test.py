"""`vouch` takes a copy only if a record says that its log is whole."""

import os
import shutil

import scenario
from data_files import BLOCK, contents, flip, replace_folder, sell, selling, vouch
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


def expect_a_refusal(cluster, what):
    promise("--accept-loss" in vouch(cluster, 0).stderr, f"vouch took a log {what}")


def test_a_log_that_ends_in_zeros_or_in_filler_is_refused():
    cluster = selling()
    file, at = sold_without_replica_2(cluster)
    shutil.rmtree(cluster.marks(0, 0))
    whole = file.read_bytes()
    for byte in b"\0", b"\xee":
        file.write_bytes(whole[:at].ljust(len(whole), byte))
        expect_a_refusal(cluster, f"that ends in {byte}")
        promise(tessera("dump-log", cluster.data(0, 0), check=False).returncode == 1,
                "dump-log called it whole")
    file.write_bytes(whole)
    assert vouch(cluster, 0).returncode == 0


def test_a_mark_from_an_earlier_stay_excuses_nothing():
    cluster = selling()
    cluster.stop((0, 0))
    cluster.marks(0, 0).rename("earlier")
    cluster.stop()
    assert vouch(cluster, 0).returncode == 0
    cluster.start_all()
    file, at = sold_without_replica_2(cluster)
    shutil.rmtree(cluster.marks(0, 0))
    os.rename("earlier", cluster.marks(0, 0))
    flip(file, at + 80)
    expect_a_refusal(cluster, "with a flipped bit")
    os.truncate(file, at)
    expect_a_refusal(cluster, "that was cut")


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
    expect_a_refusal(cluster, "that lacks what it acknowledged")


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
    expect_a_refusal(cluster, "that lacks what it acknowledged")
    cluster.start_all()
    eventually(lambda: not (cluster.data(0, 0) / "lack").exists(), "the end of the lack")
    cluster.stop()
    assert vouch(cluster, 0).returncode == 0


scenario.main()
