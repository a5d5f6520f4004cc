"""Commands that read page after page, while the disk that has the pages cannot keep up."""

import ctypes
import os
import re
import subprocess
from contextlib import contextmanager
from pathlib import Path

import scenario
from rig import Cluster, Web, port_of
from scenario import PATIENCE_S, eventually, promise

PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_DETACH, WAIT_FOR_THREADS = 0x4206, 0x4207, 17, 0x40000000


def ptrace(request, thread):
    libc = ctypes.CDLL(None, use_errno=True)
    assert libc.ptrace(request, thread, None, None) == 0, os.strerror(ctypes.get_errno())


@contextmanager
def hung_reads(replica):
    """Stops only the threads that read answers from the disk."""
    threads = [int(task.name) for task in Path(f"/proc/{replica.pid}/task").iterdir()
               if subprocess.run(["grep", "-sqx", "fetch", task / "comm"]).returncode == 0]
    assert threads
    for thread in threads:
        ptrace(PTRACE_SEIZE, thread)
        ptrace(PTRACE_INTERRUPT, thread)
        os.waitpid(thread, WAIT_FOR_THREADS)
    yield
    for thread in threads:
        ptrace(PTRACE_DETACH, thread)


def refusals():
    metrics = Web(port_of(0, 0) + 2)("GET", "/metrics")[1]
    return int(re.findall(r"^tessera_fetches_refused.* (\d+)$", metrics, re.MULTILINE)[0])


def test_an_export_outlasts_a_page_that_is_shed():
    cluster = Cluster.up(replicas=1)
    cluster("event", "create", "gala", "--grid", "1x1x2")
    hold = cluster.json("hold", "gala", "--buyer", 1, "--best", 1)["hold"]
    cluster("buy", "gala", hold, "--reference", "buyer-1", "--payload", "on the disk")
    export = ("event", "export", "gala", "--json", "--timeout")

    def fill_the_queue():
        cluster(*export, "100ms", check=False)
        return refusals()

    with hung_reads(cluster.processes[0, 0]):
        eventually(fill_the_queue, "a first refusal")
        before = refusals()
        patient = cluster.spawn("export", *export, f"{2 * PATIENCE_S}s", "--config", cluster.file,
                                stdout=subprocess.PIPE)
        # The third refusal sheds a read. Up to five more are for those that filled the queue.
        eventually(lambda: refusals() > before + 9 or patient.poll() is not None, "refusals")
    output = patient.communicate(timeout=PATIENCE_S)[0]
    promise(patient.returncode == 0 and b"buyer-1" in output, (patient.returncode, output))


if __name__ == "__main__":
    scenario.main()
