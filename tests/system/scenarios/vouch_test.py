"""`vouch` speaks to a running replica, from anywhere, and means only that its machine rebooted."""

import subprocess

import scenario
from machines import promise_the_sale, sell, selling, start_and_hear, stop
from rig import PROGRAM
from scenario import PATIENCE_S, promise


def test_it_is_taken_just_after_a_majority_has_stopped():
    cluster, machines = selling()
    sell(cluster)
    leader = cluster.leader()
    rebooted, *gone = [machine for machine in machines if machine.place != leader][:3]
    stop(rebooted, *gone)
    rebooted.reboot()
    start_and_hear(rebooted)
    done = rebooted.vouch()
    promise("no longer waits" in done.stdout, done)
    promise_the_sale(cluster)


def test_it_outlasts_the_container_from_which_it_came():
    cluster, (a, b, c) = selling(3)
    sell(cluster)
    stop(a, b, c)
    # A shell, an init, a pipeline, and a job that has the container's memory too.
    for command in ('"$@"; exit $?', 'exec timeout 60 "$@"', '"$@" 2>&1 | cat | tee log',
                    '{ sleep 600 >&- 2>&- & "$@"; }'):
        a.reboot()
        start_and_hear(a)
        done = subprocess.run(
            ["unshare", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c",
             f"mount -t tmpfs shm /dev/shm && {command}", "sh", PROGRAM, "vouch", "-c",
             cluster.file, "-g", "0", "-r", "0", "--yes"],
            capture_output=True, text=True, check=True, timeout=PATIENCE_S)
        assert "no longer waits" in done.stdout, done
        a.stop()
        start_and_hear(a)
        promise("needs no vouching" in a.vouch().stdout, "the vouch is already gone")
    b.start()
    promise_the_sale(cluster)


def test_what_it_no_longer_does_names_the_new_step():
    cluster, (lone,) = selling(1)
    lone.stop()
    before = lone.image()
    for words, step in ((["vacate", "--data", lone.data], "tessera replace"),
                        (["vouch", "--yes", "--vacated"], "tessera recover"),
                        (["vouch", "--accept-loss", "--yes"], "tessera recover"),
                        (["vouch", "--yes", "--stopped-groups", "1,2"], "tessera recover"),
                        (["vouch", "--yes", "--stopped", "1,2"], "while it runs"),
                        (["vouch", "--yes", "--data", lone.data], "while it runs"),
                        (["vouch", "--yes", "--marks", lone.marks], "while it runs"),
                        (["vouch", "--yes"], "It must run")):
        done = cluster(*words, "--group", 0, "--replica", 0, check=False)
        promise(done.returncode == 1 and step in done.stderr, done)
    assert lone.image() == before


scenario.main()
