"""A process whose surroundings fail goes on, or ends and says why."""

import fcntl
import os
import re
import resource
import signal
import subprocess

import scenario
from rig import PROGRAM, Cluster
from scenario import PATIENCE_S, eventually


def stalled_pipe():
    """Its two ends. It is full."""
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    return reader, writer


def test_a_stalled_reader_of_the_log_holds_nothing_up():
    cluster = Cluster.init()
    pipes = [stalled_pipe() for _ in range(3)]
    for replica, (_, writer) in enumerate(pipes):
        cluster.start(0, replica, stderr=writer)
    cluster.wait_ready()
    cluster("event", "create", "gala", "--grid", "1x1x10")
    leader = cluster.leader()
    cluster.stop((0, leader))
    cluster.sell("gala", 1)

    read, unread = {0, 1, 2} - {leader}
    os.set_blocking(pipes[read][0], False)
    with open(pipes[read][0], "rb", buffering=0) as late:
        lines = bytearray()
        eventually(lambda: lines.extend(late.read() or b"") or b"ready, at" in lines, "the lines")
    assert cluster.stop((0, unread), how=signal.SIGTERM) == [0]


def test_a_replica_that_fails_ends_though_its_log_is_not_read():
    cluster = Cluster.up(1, 1)
    second = cluster.spawn("second", "serve", "--config", cluster.file, "--group", 0,
                           "--replica", 0, stderr=stalled_pipe()[1])
    assert second.wait(PATIENCE_S) == 1


def test_a_start_that_is_refused_a_thread_says_so():
    cluster = Cluster.up(1, 1)
    cluster.stop(how=signal.SIGTERM)
    serve = ["serve", "--group", 0, "--replica", 0, "--data", cluster.data(0, 0),
             "--marks", cluster.marks(0, 0)]
    for words, running in (serve, "ready, at"), (["gateway", "--threads", 4], "listening"):
        # Each thread's stack takes 1 GiB of the address space.
        for threads in range(64):
            limits = ["timeout", "--signal=KILL", PATIENCE_S,
                      "prlimit", f"--stack={1 << 30}", f"--as={(2 * threads + 1) << 29}"]
            with subprocess.Popen(
                    [*map(str, [*limits, PROGRAM, *words, "--config", cluster.file])], text=True,
                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                    env=os.environ | {"MALLOC_ARENA_MAX": "1"}) as process:
                said = ""
                while running not in said and (line := process.stdout.readline()):
                    said += line
                if running in said:
                    process.terminate()
                    break
            assert process.returncode == 1 and re.search("^tessera: ", said, re.M), (
                threads, process.returncode, said)
        else:
            raise AssertionError("it never started")


def test_a_process_that_is_refused_memory_says_so():
    cluster = Cluster.up(1, 1)
    replica = cluster.processes[0, 0].may_exit()
    resource.prlimit(replica.pid, resource.RLIMIT_AS, (1, 1))
    for event in range(1000):
        if replica.poll() is None:
            cluster("event", "create", f"e{event}", "--grid", "50x50x100", "--timeout", "2s",
                    check=False)
    last = cluster.log(0, 0).splitlines()[-1]
    assert replica.poll() == 1 and last.startswith("tessera: "), (replica.poll(), last)


scenario.main()
