"""A vouch for the files that `vacate` left, which cannot show whether their copies have sold."""

import shutil
import signal

import scenario
from machines import bring_up, hold, sell, selling, start, stop
from rig import tessera
from scenario import eventually, known_issue, promise


def sell_on_copies(cluster, originals, *flags, beside=()):
    for original in originals:
        original("vacate")
    copies = [original.copy(site=1) for original in originals]
    for copy in copies:
        copy("vouch", "--yes", *flags)
    bring_up(*copies, *beside)
    sell(cluster)
    stop(*copies, *beside)
    for copy in copies:
        copy("vacate")
    return copies


def promise_a_refusal(original, *flags):
    done = original("vouch", "--yes", *flags, check=False)
    promise(done.returncode != 0 and "were vacated here" in done.stderr,
            f"it says: {done.stdout}{done.stderr}")


def test_the_originals_of_a_whole_group_are_refused_but_take_their_copies_files():
    cluster, originals = selling(3)
    stop(*originals)
    for original, copy in zip(originals, sell_on_copies(cluster, originals)):
        promise_a_refusal(original)
        shutil.rmtree(original.data)
        shutil.copytree(copy.data, original.data)
        original("vouch", "--yes")
    bring_up(*originals)
    promise("conflict" in hold(cluster).stdout, "the sale was lost")


def test_originals_whose_copies_sold_unknown_to_a_peer_need_the_loss_accepted():
    cluster, (a, b, c) = selling(3)
    stop(a, b, c)
    sell_on_copies(cluster, (b, c), "--vacated")
    promise_a_refusal(b, "--vacated")
    c.reboot()
    c("vacate")
    for original in b, c:
        promise_a_refusal(original)
        original("vouch", "--yes", "--accept-loss")
    b("vouch", "--yes")  # It is safe to repeat.
    bring_up(a, b, c)
    sell(cluster)


def test_the_original_of_a_lone_replica_is_refused_by_any_path_to_its_mark():
    cluster, (original,) = selling(1)
    stop(original)
    sell_on_copies(cluster, [original])
    promise_a_refusal(original)
    link = original.home / "link"
    link.symlink_to(original.marks)
    original.marks = link
    promise_a_refusal(original)


def test_originals_with_new_marks_wait_for_the_peer_that_tells_them():
    cluster, (a, b, c) = selling(3)
    stop(a, b, c)
    sell_on_copies(cluster, (b, c), beside=[a])
    for original in b, c:
        original.marks = original.home / "other-marks"
        original("vouch", "--yes")

    def promise_that_they_say(words):
        eventually(lambda: b.is_ready() or words in b.log() and words in c.log(), words)
        promise(hold(cluster, timeout="1s").returncode != 0, "the seat was held again")
    start(b, c)
    promise_that_they_say("it waits for replica 0: it is a copy")
    a.start()
    promise_that_they_say("its files were left behind")


@known_issue
def test_originals_with_new_marks_are_refused_if_no_peer_has_stayed():
    cluster, (original,) = selling(1)
    stop(original)
    sell_on_copies(cluster, [original])
    original.marks = original.home / "other-marks"
    promise_a_refusal(original)


def test_the_loss_of_a_call_off_is_not_that_of_a_short_log():
    cluster, (original,) = selling(1)
    stop(original)
    earlier = shutil.copytree(original.data / "segments", original.home / "earlier")
    bring_up(original)
    sell(cluster)
    stop(original)
    original("vacate")
    shutil.copytree(earlier, original.data / "segments", dirs_exist_ok=True)
    done = original("vouch", "--yes", "--accept-loss", check=False)
    promise("damaged or incomplete" in done.stderr, f"it says: {done.stdout}{done.stderr}")
    original("vouch", "--yes", "--accept-loss")
    bring_up(original)


def test_originals_that_had_set_their_files_aside_are_refused_too():
    cluster, (_, _, c) = selling(3)
    cluster.stop(how=signal.SIGTERM)  # A kill could tear its last write.
    shutil.rmtree(c.marks)
    c.start()
    eventually(lambda: c.log().count("serving") == 2, "its start")
    c.stop()
    assert any((c.data / "set-aside").iterdir())
    c("vacate")
    promise_a_refusal(c)


def test_a_copy_on_another_disk_of_the_same_host_calls_nothing_off():
    cluster, machines = selling(3)
    sell(cluster)
    stop(*machines)
    for machine in machines:
        words = machine.words("vacate")
        if machine.place == 0:  # As release 0.3.0's manual has it.
            words = words[:words.index("--data")]
        tessera(*words, program="unshare")
        machine.data = shutil.copytree(machine.data, machine.home / "new-disk")
        done = machine("vouch", "--yes", check=False)
        promise(done.returncode == 0, done.stderr)
    start(*machines)
    promise("conflict" in hold(cluster).stdout, "the group does not answer with the sale")


scenario.main()
