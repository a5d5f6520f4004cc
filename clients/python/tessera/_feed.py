"""Follows an event's changes or offers from gateway to gateway, without a gap or a repeat."""

import asyncio
import json
from collections.abc import AsyncGenerator
from contextlib import aclosing
from time import monotonic
from typing import Any

from . import api
from ._call import is_passing, pause_s
from ._engine import Engine
from ._errors import NotDone
from ._gateways import Exchange
from ._http import BROKEN
from ._request import Awaiting, Request, Route
from ._seat_map import LiveMap, advance

# A gateway writes to a quiet stream every 5 s, but may wait as long again for a silent group.
SILENCE_S = 12
CHANGES, OFFERS = (Route(f"follow_{feed}", "GET", ["/v1/events/", f"/{feed}/stream"], ["after"],
                         body="", parts=[], keyed=False, batched=False)
                   for feed in ("changes", "offers"))


class Follower(api.Operations, Awaiting):
    """Its generators give lists of what has arrived together, and end when the engine closes."""

    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._call = engine.ask

    def changes(self, event: str, after: object) -> AsyncGenerator[list[api.Change], None]:
        return self._pages(CHANGES, event, after)

    def offers(self, event: str, after: object) -> AsyncGenerator[list[api.Offer], None]:
        return self._pages(OFFERS, event, after)

    async def _start(self, feed: Route, event: str) -> tuple[str, object]:
        """The event's ID, since a cursor must not follow its name to another, and the cursor."""
        if feed is OFFERS:
            return (await self.get_waiting_list(event))["event"], 0
        now = await self.get_seat_map(event)
        return now["event"], now["cursor"]

    async def _pages(self, feed: Route, event: str,
                     after: object) -> AsyncGenerator[list[Any], None]:
        if after is None:
            event, after = await self._start(feed, event)
        failing_since, tries = 0.0, 0
        while not self._engine.closing:
            request: Request[None] = Request(feed, [event], {"after": after})
            gateway = self._engine.gateway_for(request.home)
            problem = None
            try:
                with await gateway.send(Exchange("GET", request.target, SILENCE_S)) as response:
                    if not response.type.startswith("text/event-stream"):
                        problem = await response.problem()
                    elif not self._engine.closing:
                        failing_since = 0
                        async for lines in response.lines():
                            page = [json.loads(line[5:]) for line in lines if line[:5] == b"data:"]
                            if page and "code" in page[-1]:
                                problem = page.pop()
                            if page:
                                after, tries = page[-1]["cursor"], 0
                                yield page
                problem = problem or gateway.fail("the stream has ended")
            except BROKEN as error:
                problem = gateway.fail(error)
            failing_since = failing_since or monotonic()
            is_late = monotonic() > failing_since + self._engine.settings.timeout
            if is_late or not is_passing(problem):
                raise NotDone(feed.name, problem)
            tries += 1
            await asyncio.sleep(pause_s(tries))

    async def maps(self, event: str) -> AsyncGenerator[list[LiveMap], None]:
        live: LiveMap | None = None
        while live is None:
            live = await self._read_map(event)
            event, cursor = live["event"], live["cursor"]
            yield [live]
            try:
                async with aclosing(self.changes(event, cursor)) as pages:
                    async for page in pages:
                        if not (live := live and advance(live, page)):
                            break
                        yield [live]
            except NotDone as error:
                if error.code != "cursor_too_old":
                    raise
                live = None

    async def _read_map(self, event: str) -> LiveMap:
        while True:
            venue = await self.get_manifest(event)
            now = await self.get_seat_map(venue["event"])
            if now["revision"] == venue["revision"]:
                return LiveMap(event=now["event"], cursor=now["cursor"], revision=now["revision"],
                               manifest=venue["manifest"], states=now["states"], pools=now["pools"])
