"""The rig itself."""

import os
import resource
import signal

import exits
import scenario
from rig import Cluster
from scenario import eventually


def test_servers_that_end_by_themselves_are_noticed_despite_a_restart():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    cluster = Cluster.up()
    cluster.gateway()
    ends = {cluster.processes[0, 0]: signal.SIGABRT, cluster.processes[0, 1]: signal.SIGKILL,
            cluster.processes["gateway", 8080]: signal.SIGTERM}
    for process, number in ends.items():
        os.kill(process.pid, number)
        eventually(lambda: process.poll() is not None, "its end")
    cluster.stop()
    cluster.start_all()
    assert len(found := exits.unplanned()) == len(ends), found
    for process, number in ends.items():
        process.may_exit(number)


if __name__ == "__main__":
    scenario.main()
