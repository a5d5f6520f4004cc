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
        events = [self.create(group=group) for group in (0, 1)]
        replicas = [self.silent_replica() for _ in events]
        names = iter(f"127.0.0.1:{replica.getsockname()[1]}" for replica in replicas)
        text, count = re.subn(r"127\.0\.0\.1:\d+", lambda _: next(names),
                              (self.folder / "cluster.toml").read_text())
        self.assertEqual(count, 2)
        config = self.folder / "silent.toml"
        config.write_text(text)
        with self.gateway("--call-timeout-ms", 300, config=config, threads=8) as (caller, _):
            for event in events:
                # Connections are dealt out in turn, so every thread gets two.
                with ThreadPoolExecutor(16) as pool:
                    answers = list(pool.map(caller.get, [event] * 16))
                self.assertEqual({answer.status for answer in answers}, {504})
        self.assertEqual([len(ports_heard_by(replica)) for replica in replicas], [1, 1])


if __name__ == "__main__":
    unittest.main()
