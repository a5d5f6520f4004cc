"""What a group sees of a gateway."""

import re
import socket
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import ClusterTest


def ports_heard_by(replica: socket.socket) -> set[int]:
    ports = set()
    with suppress(BlockingIOError):
        while True:
            ports.add(replica.recvfrom(1, socket.MSG_DONTWAIT)[1][1])
    return ports


class Senders(ClusterTest):
    shape = ["--groups", "2", "--replicas", "1"]

    def silent_replica(self) -> socket.socket:
        """It has the next port too, as a real one does."""
        while True:
            data, control = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in "ab")
            data.bind(("127.0.0.1", 0))
            with suppress(OSError, OverflowError):
                control.bind(("127.0.0.1", data.getsockname()[1] + 1))
                return data

    def test_all_threads_reach_a_group_as_one_client(self) -> None:
        text = (self.folder / "cluster.toml").read_text()
        names = re.findall(r"127\.0\.0\.1:\d+", text)
        config = self.folder / "silent.toml"
        # One at a time, since the client of a silent group asks the others for its events.
        for group in (0, 1):
            event, replica = self.create(group=group), self.silent_replica()
            config.write_text(text.replace(names[group], f"127.0.0.1:{replica.getsockname()[1]}"))
            with self.gateway("--call-timeout-ms", 300, config=config, threads=8) as (caller, _):
                # Connections are dealt out in turn, so every thread gets two.
                with ThreadPoolExecutor(16) as pool:
                    answers = list(pool.map(caller.get, [event] * 16))
                self.assertEqual(caller.get("/readyz?all=true").problem,
                                 (503, "unreachable", "not_done"))
            self.assertEqual({answer.status for answer in answers}, {504})
            # The other only asks where the group is, for /readyz.
            self.assertEqual(len(ports_heard_by(replica)), 2)


if __name__ == "__main__":
    unittest.main()
