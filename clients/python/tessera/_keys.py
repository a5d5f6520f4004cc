"""Keys that no copy of this process makes, and that a group stores as cheaply as a plain count.

Each has a strand, a counter and a draw: see "Strands" in docs/state.md.
"""

import os
import sys
import time
from collections.abc import Iterator

STRAND_MARK = "d7a35c91"
STRAND_LENGTH = 4095
# What a client remembers about events, it forgets at this many.
MAX_EVENTS = 65536

if sys.platform == "linux":
    from_kernel = os.getrandom  # Unlike urandom it keeps the GIL, which saves a switch of threads.
else:
    from_kernel = os.urandom


def draw() -> str:
    """A restored kernel may repeat its numbers, but hardly at the same nanosecond."""
    return (int.from_bytes(from_kernel(8)) ^ time.time_ns()).to_bytes(8).hex()


def new_key() -> str:
    """A key to save before a write, so that you can repeat the write after your own crash."""
    return draw() + draw()


class Keys:
    """For any thread. If two begin a strand at once, each one's key is still unique."""

    def __init__(self) -> None:
        self._strands: dict[str, tuple[str, Iterator[int]]] = {}

    def next(self, home: str) -> str:
        """`home` is the path of an event, or empty."""
        if not home:
            return new_key()
        strand = self._strands.get(home)
        while not (strand and (counter := next(strand[1], 0))):
            if len(self._strands) >= MAX_EVENTS:
                self._strands.clear()
            strand = f"tessera:{STRAND_MARK}{draw()[8:]}", iter(range(1, STRAND_LENGTH + 1))
            self._strands[home] = strand
        return f"{strand[0]}{draw()}:{counter}"
