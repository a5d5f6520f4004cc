"""Finds the replicas and gateways that have ended by themselves, which fails a scenario."""

import os
import signal
import subprocess
from contextlib import suppress

CRASHES = {-signal.SIGABRT, -signal.SIGBUS, -signal.SIGFPE, -signal.SIGILL, -signal.SIGSEGV,
           -signal.SIGSYS, -signal.SIGTRAP}
STOPS = (signal.SIGKILL, signal.SIGTERM, signal.SIGINT)


class Server(subprocess.Popen):
    """A process that must run until the test stops it, calls `wait`, or calls `may_exit`."""

    started = []

    def __init__(self, *words, **options):
        self.allowed = set()
        super().__init__(*words, **options)
        self.started.append(self)

    def may_exit(self, *signals):
        """Lets it end with any exit code, or by one of these signals."""
        self.allowed |= {*range(128), *(-number for number in signals)}
        return self

    def wait(self, timeout=None):
        if not self.allowed:
            self.may_exit()
        return super().wait(timeout)

    def send_signal(self, sig):
        if sig in STOPS:
            # None stands for no ending, and keeps `wait` from excusing one that came earlier.
            self.allowed |= {0, -sig} if self.poll() is None else {None}
        super().send_signal(sig)


def unplanned():
    """Call it last, and from the namespace's first process, which inherits every daemon."""
    found = [f"`{' '.join(server.args)}` ended by itself, with {server.returncode}"
             for server in Server.started if server.poll() not in {None, *server.allowed}]
    with suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            if (code := os.waitstatus_to_exitcode(ended[1])) in CRASHES:
                found.append(f"process {ended[0]} crashed, with {code}")
    return found
