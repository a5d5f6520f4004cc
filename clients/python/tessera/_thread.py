"""An engine on a thread of its own, for callers that block."""

import asyncio
import os
import sys
import threading
from collections import deque
from collections.abc import AsyncGenerator, Callable, Generator
from typing import Any, cast

from ._call import Call
from ._engine import Engine, Settings
from ._errors import CLOSED
from ._request import Request, T

_forks: list[None] = []
if sys.platform != "win32":
    os.register_at_fork(after_in_child=lambda: _forks.append(None))


def this_process() -> tuple[int, int]:
    """A child can get a dead ancestor's ID, and a server written in C may fork unannounced."""
    return os.getpid(), len(_forks)


def first_of(queue: deque[T]) -> T | None:
    try:
        return queue.popleft()
    except IndexError:
        return None


class Baton:
    """Each thread wakes the next. If all woke at once, they would only fight for the GIL."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._loop = loop
        self._ready: deque[threading.Lock] = deque()
        self._watched = False

    def add(self, lock: threading.Lock) -> None:
        self._ready.append(lock)
        if len(self._ready) == 1:
            self._loop.call_soon(self.pass_on)
        elif not self._watched:
            self._watch(None)

    def pass_on(self) -> None:
        if lock := first_of(self._ready):
            lock.release()

    def _watch(self, first_before: object) -> None:
        """A thread that a signal has interrupted drops the baton."""
        try:
            first = self._ready[0]
        except IndexError:
            self._watched = False
            return
        if first is first_before:
            self.pass_on()
        self._watched = True
        self._loop.call_later(sys.getswitchinterval(), self._watch, first)


class Wait:
    """A bare lock, which costs a fraction of a concurrent.futures.Future."""

    _answer: Any = None
    _error: BaseException | None = None

    def __init__(self, baton: Baton) -> None:
        self._baton = baton
        self._lock = threading.Lock()
        self._lock.acquire()

    def cancelled(self) -> bool:
        return False

    def set_result(self, answer: Any) -> None:
        self._answer = answer
        self._baton.add(self._lock)

    def set_exception(self, error: BaseException) -> None:
        self._error = error
        self._baton.add(self._lock)

    def fail_without_loop(self, error: BaseException) -> None:
        self._error = error
        self._lock.release()

    def result(self) -> Any:
        self._lock.acquire()
        self._baton.pass_on()
        if self._error:
            raise self._error
        return self._answer


def turn_away(call: Call) -> None:
    call.missed(CLOSED, False)
    cast(Wait, call.waiter).fail_without_loop(call.error())


class EngineThread:
    """The thread starts with the first call."""

    def __init__(self, settings: Settings) -> None:
        self._loop = asyncio.new_event_loop()
        self.engine = Engine(settings, self._loop)
        self._baton = Baton(self._loop)
        self._stop = asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="tessera", daemon=True)
        self._inbox: deque[Call] = deque()
        self._rung = False  # The loop has been asked to take the inbox.
        # Guards starting and closing, so that nothing is handed to a loop that will not run it.
        self._lock = threading.RLock()
        self._closed = False

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve())

    async def _serve(self) -> None:
        await self._stop.wait()
        await self.engine.close()
        # Readers of feeds, which find their connections closed.
        others = asyncio.all_tasks() - {asyncio.current_task()}
        await asyncio.gather(*others, return_exceptions=True)

    def _is_running(self) -> bool:
        if self._thread.ident is None and not self._closed:
            self._thread.start()
        return not self._closed

    def _take_inbox(self, take: Callable[[Call], None]) -> None:
        self._rung = False
        while call := first_of(self._inbox):
            take(call)

    def call(self, request: Request[Any]) -> Any:
        wait = Wait(self._baton)
        self._inbox.append(self.engine.prepare(request, wait))
        # Only a batch's first call takes the lock, or the threads would queue for it.
        if not self._rung:
            with self._lock:
                if self._is_running():
                    self._rung = True
                    self._loop.call_soon_threadsafe(self._take_inbox, self.engine.submit)
                else:
                    self._take_inbox(turn_away)
        return wait.result()

    def iterate(self, pages: AsyncGenerator[list[T], None]) -> Generator[T, None, None]:
        """If the caller leaves early, the loop closes `pages` once nothing refers to it."""

        async def next_page() -> list[T]:
            return await anext(pages, [])

        while True:
            with self._lock:
                if not self._is_running():
                    return
                page = asyncio.run_coroutine_threadsafe(next_page(), self._loop)
            if not page.result():
                return
            yield from page.result()

    def close(self, wait: bool = True) -> None:
        with self._lock:
            if self._thread.ident is None:
                self._loop.close()
            elif not self._closed:
                self._loop.call_soon_threadsafe(self._stop.set)
            self._closed = True
        if wait and self._thread.ident:
            self._thread.join()

    def abandon(self, process: tuple[int, int]) -> None:
        if process == this_process():
            self.close(wait=False)
