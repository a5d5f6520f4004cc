"""One request over all its tries: whether to try again, and what the tries prove together."""

import random
from time import monotonic
from typing import Any, Protocol

from ._budget import RetryBudget
from ._errors import NotDone, TesseraError, Trouble, Unknown, no_answer
from ._request import Request, to_json

# What a call takes in memory or in a batch, beyond its target and body. A key may be all escapes.
OVERHEAD_BYTES = 640
FIRST_PAUSE_S = 0.01
LONGEST_PAUSE_S = 1


def is_passing(problem: Trouble) -> bool:
    """Whether waiting may mend it."""
    if problem["code"] == "payload_damaged":  # No retry mends it.
        return False
    status = problem.get("status")
    return status is None or status in (408, 429) or status >= 500


def pause_s(tries: int, retry_after: int | None = None) -> float:
    if retry_after:
        return retry_after * random.uniform(1, 1.5)
    return random.uniform(0, min(FIRST_PAUSE_S * 2 ** min(tries - 1, 32), LONGEST_PAUSE_S))


class Waiter(Protocol):
    """An asyncio future, or what a thread waits on."""

    def cancelled(self) -> bool: ...

    def set_result(self, answer: Any, /) -> None: ...

    def set_exception(self, error: BaseException, /) -> None: ...


class Call:
    tries = 0  # Those that have ended.
    under_way = False  # A gateway may have the present try.
    _sheds = 0
    _in_doubt = False  # A try of this call may have taken effect.
    _problem: Trouble = {}

    def __init__(self, request: Request[Any], key: str | None, timeout: float,
                 waiter: Waiter) -> None:
        self.request = request
        self.key = key
        self.timeout = timeout
        self.waiter = waiter
        self.size = OVERHEAD_BYTES + len(request.target) + len(request.body)
        self.deadline = monotonic() + timeout
        # The caller's key may have been tried before this call. So may a write that takes no key.
        self._inherited = request.key is not None or not request.route.keyed

    def is_first(self) -> bool:
        """Whether it is certain that no try has taken effect."""
        return not (self._in_doubt or self._inherited)

    def line(self) -> bytes:
        """Begins a try in a batch."""
        self.under_way = True
        first = ',"first":true' if self.is_first() else ""
        request = self.request
        key = f',"key":{to_json(self.key)}{first}' if self.key else ""
        head = f'{{"method":"{request.route.method}","path":"{request.target}"{key}'.encode()
        return b'%b,"body":%b}\n' % (head, request.body) if request.body else head + b"}\n"

    def missed(self, problem: Trouble, may_have_run: bool) -> None:
        """The try ended without an answer to this very request."""
        self.tries += 1
        self._problem = problem
        self.under_way = False
        self._in_doubt |= may_have_run and self.request.route.method != "GET"

    def refused(self, problem: Trouble) -> None:
        """A gateway has read the request and its key, and answered with a problem."""
        # If a key that was made here is taken, a copy of this process may have sent the same call.
        certain = (problem["outcome"] == "not_done"
                   and not (problem["code"] == "id_reused" and self.request.key is None))
        self.missed(problem, not certain)
        if certain:
            self._inherited = False
            # Only the result that the log has under the key speaks for a try still on its way.
            if "position" in problem and self.key:
                self._in_doubt = False

    def wants_retry(self, overload_retries: int, budget: RetryBudget) -> bool:
        """Overload must end when its cause does, so a call that is shed soon gives up."""
        if not is_passing(self._problem):
            return False
        must_settle = self._in_doubt and self.request.key is None
        if self._problem.get("status") != 429 or must_settle:
            return True
        self._sheds += 1
        return self._sheds <= overload_retries and (self.is_on_hold() or budget.spend())

    def is_on_hold(self) -> bool:
        """Someone who has a hold waits for it."""
        return "/holds/" in self.request.route.path

    def may_go_elsewhere(self, gateways: int) -> bool:
        """If two gateways are overloaded, all may be, and asking each would multiply their load."""
        return self.tries < min(gateways, 2 if self._problem["status"] == 429 else gateways)

    def error(self) -> TesseraError:
        route = self.request.route
        unknown = route.method != "GET" and (self._in_doubt or self._inherited or self.under_way)
        problem = self._problem or no_answer(f"{self.timeout} s have passed")
        return (Unknown if unknown else NotDone)(route.name, problem, self.key)
