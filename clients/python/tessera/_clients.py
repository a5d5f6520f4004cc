"""The two clients, which differ only in where their engine runs."""

import asyncio
import ssl
import weakref
from collections.abc import AsyncGenerator, Generator
from contextlib import aclosing
from typing import Any, Self

from . import api
from ._engine import Engine, Settings
from ._feed import Follower
from ._gateways import Urls, read_pools
from ._request import Awaiting, Blocking, Request, T, check_timeout
from ._seat_map import LiveMap
from ._thread import EngineThread, this_process


class BaseClient(api.Operations):
    def __init__(self, gateways: Urls, token: str, *, timeout: float = 20,
                 overload_retries: int = 2, tls: ssl.SSLContext | None = None) -> None:
        """Make one client and keep it. A call gives its answer, or raises NotDone or Unknown.

        gateways: URLs. In a list of n lists, the one at index `group % n` serves a group while
            any of it works.
        timeout: In seconds, for all tries of a call together.
        overload_retries: How often a call that was shed is sent again, each after a second or so.
        tls: For https, in place of the default context.
        """
        self._settings = Settings(read_pools(gateways, token, tls), check_timeout(timeout),
                                  overload_retries)
        # By process or by loop. A forked child keeps its parent's and never touches them, because
        # the two share sockets and the kernel's list of what the loop waits for.
        self._engines: dict[Any, Any] = {}


class Client(BaseClient, Blocking):
    """For any number of threads, whose calls share batches. It works on both sides of a fork."""

    def _thread(self) -> EngineThread:
        process = this_process()
        if process not in self._engines:
            # No lock guards this, since a fork could copy it locked.
            new = EngineThread(self._settings)
            if self._engines.setdefault(process, new) is new:
                # A client that is dropped must not leave its thread behind.
                weakref.finalize(self, new.abandon, process).atexit = False
            else:
                new.close()
        thread: EngineThread = self._engines[process]
        return thread

    def _call(self, request: Request[Any]) -> Any:
        return self._thread().call(request)

    def follow_changes(self, event: str, *,
                       after: api.Decimal | int | None = None) -> Generator[api.Change, None, None]:
        """Each change after the cursor `after`, or else from the loop's start, once, in order."""
        thread = self._thread()
        yield from thread.iterate(Follower(thread.engine).changes(event, after))

    def follow_offers(self, event: str, *,
                      after: api.Decimal | int | None = None) -> Generator[api.Offer, None, None]:
        """Each offer after the cursor `after`, or else from the list's first, once, in order."""
        thread = self._thread()
        yield from thread.iterate(Follower(thread.engine).offers(event, after))

    def follow_seat_map(self, event: str) -> Generator[LiveMap, None, None]:
        """The event's map as it is now, and a new one whenever changes have arrived."""
        thread = self._thread()
        yield from thread.iterate(Follower(thread.engine).maps(event))

    def close(self) -> None:
        """Refuses new calls, waits for the open ones, and ends the feeds."""
        self._thread().close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.close()


async def flatten(pages: AsyncGenerator[list[T], None]) -> AsyncGenerator[T, None]:
    async with aclosing(pages):
        async for page in pages:
            for item in page:
                yield item


class AsyncClient(BaseClient, Awaiting):
    """For asyncio. A write that you cancel may still take effect, so give it a key of your own."""

    def _engine(self) -> Engine:
        loop = asyncio.get_running_loop()
        engine: Engine | None = self._engines.get(loop)
        if engine is None:
            for known in list(self._engines):
                if known.is_closed():
                    self._engines.pop(known, None)
            engine = self._engines[loop] = Engine(self._settings, loop)
        return engine

    async def _call(self, request: Request[T]) -> T:
        return await self._engine().ask(request)

    def follow_changes(self, event: str, *,
                       after: api.Decimal | int | None = None) -> AsyncGenerator[api.Change, None]:
        """Each change after the cursor `after`, or else from the loop's start, once, in order."""
        return flatten(Follower(self._engine()).changes(event, after))

    def follow_offers(self, event: str, *,
                      after: api.Decimal | int | None = None) -> AsyncGenerator[api.Offer, None]:
        """Each offer after the cursor `after`, or else from the list's first, once, in order."""
        return flatten(Follower(self._engine()).offers(event, after))

    def follow_seat_map(self, event: str) -> AsyncGenerator[LiveMap, None]:
        """The event's map as it is now, and a new one whenever changes have arrived."""
        return flatten(Follower(self._engine()).maps(event))

    async def close(self) -> None:
        """In this loop it refuses new calls, waits for the open ones, and ends the feeds."""
        await self._engine().close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *error: object) -> None:
        await self.close()
