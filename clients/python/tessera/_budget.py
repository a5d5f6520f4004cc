"""Keeps the retries of shed calls from feeding the overload that shed them."""

from math import exp
from time import monotonic

# A client may retry this many, and a fifth as many as were answered in the last ten seconds or so.
SPARE_RETRIES = 100
RETRIES_PER_ANSWER = 0.2
MEMORY_S = 10


class RetryBudget:
    def __init__(self) -> None:
        self._left: float = SPARE_RETRIES
        self._faded_at = monotonic()

    def earn(self) -> None:
        self._fade()
        self._left += RETRIES_PER_ANSWER

    def spend(self) -> bool:
        """Returns False if nothing is left."""
        self._fade()
        if self._left < 1:
            return False
        self._left -= 1
        return True

    def _fade(self) -> None:
        now = monotonic()
        kept = exp((self._faded_at - now) / MEMORY_S)
        self._left = SPARE_RETRIES + (self._left - SPARE_RETRIES) * kept
        self._faded_at = now
