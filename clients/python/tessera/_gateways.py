"""Connections to one gateway, and the choice among gateways."""

import asyncio
import functools
import math
import random
import re
import ssl
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from time import monotonic
from typing import Any
from urllib.parse import urlsplit

from ._errors import Trouble, no_answer
from ._http import BROKEN, PIECE_BYTES, Response

# Below the gateway's 75 s and most balancers' 60 s, so that no request meets a closing connection.
IDLE_S = 30
PROBE_GAP_S = 1
PROBE_SILENCE_S = 2

Urls = str | Sequence[str] | Sequence[Sequence[str]]
# Reading the system's certificates takes many milliseconds.
default_tls = functools.cache(ssl.create_default_context)


class Address:
    """Where a gateway is, and what each request tells it."""

    def __init__(self, url: str, token: str, tls: ssl.SSLContext | None) -> None:
        parts = urlsplit(url.strip())
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"{url!r} is no http:// or https:// URL")
        if not isinstance(token, str) or not re.fullmatch("[!-~]+", token.strip()):
            raise ValueError("token must be one line of sale.token or operator.token")
        self.tls = (tls or default_tls()) if parts.scheme == "https" else None
        self.host = parts.hostname
        self.port = parts.port or (443 if self.tls else 80)
        self.prefix = parts.path.rstrip("/")
        self.name = parts.netloc.rpartition("@")[2]
        self.headers = {"Host": self.name, "Authorization": f"Bearer {token.strip()}"}


def read_pools(urls: Urls, token: str, tls: ssl.SSLContext | None) -> list[list[Address]]:
    given: list[Any] = [urls] if isinstance(urls, str) else list(urls)
    pools = given if given and not isinstance(given[0], str) else [given]
    if not all(pools):
        raise ValueError("a list of gateways is empty")
    known = {url: Address(url, token, tls) for pool in pools for url in pool}
    return [[known[url] for url in pool] for pool in pools]


@dataclass(slots=True)
class Exchange:
    method: str
    target: str
    silence: float  # It fails once the connection has been still for so many seconds.
    headers: dict[str, str] = field(default_factory=dict)
    # Gives the body once there is a connection. It raises if nobody waits for the answer any more.
    begin: Callable[[], bytes] = bytes


@dataclass(slots=True)
class Borrowed:
    """A response and its connection. It is not made with asynccontextmanager, since a loop that
    ends would close that generator at the same time as a feed that is suspended inside it."""

    response: Response
    give_back: Callable[[], None]

    def __enter__(self) -> Response:
        return self.response

    def __exit__(self, *error: object) -> None:
        self.give_back()


class Gateway:
    def __init__(self, address: Address) -> None:
        self.busy = 0  # Calls and batches under way.
        self.failed_at = 0.0  # 0 while it works.
        self.probed_at = 0.0
        self._address = address
        # The newest is last, with the time since when it is idle.
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter, float]] = []
        self._in_use: set[asyncio.StreamWriter] = set()

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        while self._idle and self._idle[0][2] < monotonic() - IDLE_S:
            self._idle.pop(0)[1].transport.abort()
        while self._idle:
            reader, writer, _ = self._idle.pop()
            if not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.transport.abort()
        at = self._address
        return await asyncio.open_connection(at.host, at.port, ssl=at.tls, limit=PIECE_BYTES)

    async def send(self, exchange: Exchange) -> Borrowed:
        """Use the result in a `with` block, at whose end the connection goes back."""
        async with asyncio.timeout(exchange.silence):
            reader, writer = await self._connect()
        self._in_use.add(writer)
        response = Response(reader, exchange.silence)

        def give_back() -> None:
            self._in_use.remove(writer)
            if response.reusable:
                self._idle.append((reader, writer, monotonic()))
            else:
                writer.transport.abort()

        try:
            await response.ask(writer, exchange.method, self._address.prefix + exchange.target,
                               self._address.headers | exchange.headers, exchange.begin())
        except BaseException:
            give_back()
            raise
        return Borrowed(response, give_back)

    def fail(self, why: object) -> Trouble:
        """Calls avoid it from now on, until it answers a probe."""
        self.failed_at = monotonic()
        return no_answer(f"{self._address.name}: {why!r}")

    async def probe(self) -> None:
        with suppress(*BROKEN):
            with await self.send(Exchange("GET", "/healthz", PROBE_SILENCE_S)) as response:
                await response.body()
                if response.status < 500:
                    self.failed_at = 0
        self.probed_at = monotonic()

    def close(self) -> None:
        for writer in (*self._in_use, *(writer for _, writer, _ in self._idle)):
            writer.transport.abort()
        self._idle.clear()


class Gateways:
    def __init__(self, pools: list[list[Address]],
                 spawn: Callable[[Coroutine[Any, Any, None]], None]) -> None:
        known = {address: Gateway(address) for pool in pools for address in pool}
        # Each client has its own order, so that many quiet ones spread out and each keeps one
        # connection. The program may have seeded the usual generator.
        sample = random.SystemRandom().sample
        self._pools = [[known[address] for address in sample(pool, len(pool))] for pool in pools]
        self.all = sample(list(known.values()), len(known))
        self._spawn = spawn

    def pick(self, group: int | None) -> Gateway:
        """The least busy that works, in the group's pool if possible. Else the first to fail."""
        pool = self.all if group is None else self._pools[group % len(self._pools)]
        return (self._least_busy(pool) or self._least_busy(self.all)
                or min(self.all, key=lambda gateway: gateway.failed_at))

    def _least_busy(self, pool: list[Gateway]) -> Gateway | None:
        best: Gateway | None = None
        for gateway in pool:
            if not gateway.failed_at:
                if best is None or gateway.busy < best.busy:
                    best = gateway
            elif monotonic() > max(gateway.failed_at, gateway.probed_at) + PROBE_GAP_S:
                gateway.probed_at = math.inf
                self._spawn(gateway.probe())
        return best
