"""Carries calls to gateways, in batches, until each has an outcome or its time is up."""

import asyncio
import json
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass, field
from time import monotonic
from typing import Any

from ._budget import RetryBudget
from ._call import Call, Waiter, pause_s
from ._errors import CLOSED, Trouble
from ._gateways import Address, Exchange, Gateway, Gateways
from ._http import BROKEN
from ._keys import MAX_EVENTS, Keys
from ._request import Request, T

# Of all open calls. Further ones are refused at once, but calls on a hold get twice the room.
MAX_OPEN_BYTES = 64 << 20
# With each call's overhead, this also keeps a batch under the gateway's 1,000 items.
MAX_BATCH_BYTES = 512 << 10
MAX_ITEM_BYTES = 128 << 10
# With n batches under way, the next waits n² times this after the last. So a lone call goes at
# once, a busy client's batches fill, and a group that is silent for 5 s takes about 30 connections.
GAP_S = 0.0005
# A gateway answers within 5 s, if only to say that the group has not.
SILENCE_S = 6
SWEEP_S = 0.025
# A gateway says these before a request has run, and another gateway may take it.
TURNED_AWAY = "unauthorized", "too_many_connections"
FULL = {"code": "overloaded", "title": "This client has too many calls open"}


@dataclass(frozen=True)
class Settings:
    pools: list[list[Address]]
    timeout: float
    overload_retries: int


@dataclass
class Lane:
    """The calls for one group, so that a group which is down delays no other's."""

    group: int | None
    waiting: list[Call] = field(default_factory=list)
    under_way: int = 0
    sent_at: float = 0
    flush: asyncio.Handle | None = None


class Engine:
    """Everything but `prepare` belongs to the thread that runs `loop`."""

    def __init__(self, settings: Settings, loop: asyncio.AbstractEventLoop) -> None:
        self.settings = settings
        self.loop = loop
        self.closing = False
        self._gateways = Gateways(settings.pools, self._spawn)
        self._keys = Keys()
        self._budget = RetryBudget()
        self._groups: dict[str, int] = {}
        self._lanes: dict[int | None, Lane] = {}
        self._open: set[Call] = set()
        self._open_bytes = 0
        self._sweeping = False
        self._tasks: set[asyncio.Task[None]] = set()

    def prepare(self, request: Request[Any], waiter: Waiter) -> Call:
        key = (request.key or self._keys.next(request.home)) if request.route.keyed else None
        return Call(request, key, request.timeout or self.settings.timeout, waiter)

    def submit(self, call: Call) -> None:
        if self.closing or self._open_bytes > MAX_OPEN_BYTES and (
                self._open_bytes > 2 * MAX_OPEN_BYTES or not call.is_on_hold()):
            call.missed(CLOSED if self.closing else FULL, False)
            return call.waiter.set_exception(call.error())
        self._open.add(call)
        self._open_bytes += call.size
        if not self._sweeping:
            self._sweep()
        self._dispatch(call)

    def ask(self, request: Request[T]) -> "asyncio.Future[T]":
        answer: asyncio.Future[T] = self.loop.create_future()
        self.submit(self.prepare(request, answer))
        return answer

    def gateway_for(self, home: str) -> Gateway:
        return self._gateways.pick(self._groups.get(home))

    async def close(self) -> None:
        self.closing = True
        while self._open:
            await asyncio.sleep(SWEEP_S)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        for gateway in self._gateways.all:
            gateway.close()
        await asyncio.sleep(0)  # The loop closes the sockets in its next turn.

    def _spawn(self, work: Coroutine[Any, Any, None]) -> None:
        task = self.loop.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)

    def _end(self, call: Call) -> bool:
        """Returns whether anybody still waits for it."""
        if call not in self._open:
            return False
        self._open.remove(call)
        self._open_bytes -= call.size
        return not call.waiter.cancelled()

    def _give_up(self, call: Call) -> None:
        if self._end(call):
            call.waiter.set_exception(call.error())

    def _drop_unwanted(self, calls: Iterable[Call]) -> None:
        now = monotonic()
        for call in [call for call in calls if call.deadline <= now or call.waiter.cancelled()]:
            self._give_up(call)

    def _sweep(self) -> None:
        self._drop_unwanted(self._open)
        self._sweeping = bool(self._open)
        if self._sweeping:
            self.loop.call_later(SWEEP_S, self._sweep)

    def _retry(self, call: Call, retry_after: int | None = None, elsewhere: bool = False) -> None:
        """`elsewhere` says that another gateway may take what this one never will."""
        untried = elsewhere and call.may_go_elsewhere(len(self._gateways.all))
        if not untried and not call.wants_retry(self.settings.overload_retries, self._budget):
            return self._give_up(call)
        pause = pause_s(call.tries, None if untried else retry_after)
        if monotonic() + pause >= call.deadline:
            return self._give_up(call)
        self.loop.call_later(pause, self._dispatch, call)

    def _dispatch(self, call: Call) -> None:
        if call not in self._open:
            return
        if not call.request.route.batched or call.size > MAX_ITEM_BYTES:
            return self._spawn(self._send_alone(call))
        group = self._groups.get(call.request.home)
        lane = self._lanes.get(group) or self._lanes.setdefault(group, Lane(group))
        lane.waiting.append(call)
        # At the end of this turn of the loop, whose other calls thus come along.
        lane.flush = lane.flush or self.loop.call_soon(self._flush, lane)

    def _flush(self, lane: Lane) -> None:
        wait = lane.sent_at + GAP_S * lane.under_way**2 - monotonic()
        if wait > 0:
            lane.flush = self.loop.call_later(wait, self._flush, lane)
            return
        calls, lane.waiting, lane.flush = lane.waiting, [], None
        lane.sent_at = monotonic()
        self._drop_unwanted(calls)
        batches: list[list[Call]] = []
        room = 0
        for call in filter(self._open.__contains__, calls):
            if call.size > room:
                batches.append([])
                room = MAX_BATCH_BYTES
            batches[-1].append(call)
            room -= call.size
        for batch in batches:
            lane.under_way += 1
            self._spawn(self._send_batch(lane, dict(enumerate(batch))))

    def _still_open(self, calls: Iterable[Call]) -> list[Call]:
        """One that has ended while its connection was being made may have been called not done."""
        if left := [call for call in calls if call in self._open]:
            return left
        raise TimeoutError("the connection came too late")

    async def _send_batch(self, lane: Lane, calls: dict[int, Call]) -> None:
        def begin() -> bytes:
            nonlocal calls
            calls = dict(enumerate(self._still_open(calls.values())))
            return b"".join([call.line() for call in calls.values()])

        gateway = self._gateways.pick(lane.group)
        exchange = Exchange("POST", "/v1/batch", min(SILENCE_S, self.settings.timeout / 2),
                            {"Content-Type": "application/x-ndjson"}, begin)
        gateway.busy += 1
        try:
            with await gateway.send(exchange) as response:
                if response.status != 200:
                    # None ran. The gateway may be full, or lack the token.
                    problem = await response.problem()
                    for call in calls.values():
                        self._turn_away(gateway, call, problem, response.number("retry-after"))
                    return
                gateway.failed_at = 0
                async for lines in response.lines():
                    for line in json.loads(b"[%b]" % b",".join(lines)):
                        self._answer(gateway, calls[line["item"]], line["status"] < 300,
                                     line["body"], line.get("group"), line.get("retry_after"))
                        del calls[line["item"]]
            if calls:
                raise EOFError("the answer to a batch ended early")
        except BROKEN as error:
            self._lose(calls.values(), gateway.fail(error))
        finally:
            gateway.busy -= 1
            lane.under_way -= 1
            if lane.flush:
                lane.flush.cancel()
                lane.flush = self.loop.call_soon(self._flush, lane)

    async def _send_alone(self, call: Call) -> None:
        request, route = call.request, call.request.route

        def begin() -> bytes:
            self._still_open([call])[0].under_way = True
            return request.body

        gateway = self.gateway_for(request.home)
        headers = {"Content-Type": route.body} if route.body else {}
        if call.key:
            headers["Idempotency-Key"] = call.key
            if call.is_first():
                headers["Tessera-First-Try"] = "true"
        # A large upload may keep a gateway at work for longer.
        silence = call.timeout / 2 if request.body else min(SILENCE_S, call.timeout / 2)
        exchange = Exchange(route.method, request.target, silence, headers, begin)
        gateway.busy += 1
        try:
            with await gateway.send(exchange) as response:
                done = response.status < 300
                read: Any = bytes.decode if "text/plain; version=" in response.type else json.loads
                answer = read(await response.body()) if done else await response.problem()
            gateway.failed_at = 0
            self._answer(gateway, call, done, answer, response.number("tessera-group"),
                         response.number("retry-after"))
        except BROKEN as error:
            self._lose([call], gateway.fail(error))
        finally:
            gateway.busy -= 1

    def _answer(self, gateway: Gateway, call: Call, done: bool, body: Any, group: int | None,
                retry_after: int | None) -> None:
        if group is not None and call.request.home:
            if len(self._groups) >= MAX_EVENTS:
                self._groups.clear()
            self._groups[call.request.home] = group
        if done or "position" in body:
            self._budget.earn()
        if done:
            if self._end(call):
                call.waiter.set_result(body)
        elif body["code"] in TURNED_AWAY:
            self._turn_away(gateway, call, body, retry_after)
        else:
            call.refused(body)
            self._retry(call, retry_after)

    def _turn_away(self, gateway: Gateway, call: Call, problem: Trouble,
                   retry_after: int | None) -> None:
        gateway.fail(problem["code"])
        call.missed(problem, problem["status"] >= 500)
        self._retry(call, retry_after, elsewhere=True)

    def _lose(self, calls: Iterable[Call], problem: Trouble) -> None:
        for call in calls:
            call.missed(problem, call.under_way)
            self._retry(call)
