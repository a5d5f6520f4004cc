"""Leaves calls and feeds halfway. The client's other users must not notice."""

import asyncio
import json
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import FrameType

import tessera

plan = json.loads(sys.argv[1])
event = plan["event"]


def interrupt(number: int, frame: FrameType | None) -> None:
    if frame and frame.f_code.co_name == "result":
        raise InterruptedError


def call_often(client: tessera.Client) -> None:
    for _ in range(100):
        with suppress(InterruptedError):
            client.get_availability(event)


async def cancel_some() -> None:
    async with tessera.AsyncClient(plan["gateways"], plan["token"]) as client:
        for turns in range(20):
            doomed, other = (asyncio.create_task(client.get_availability(event)) for _ in range(2))
            for _ in range(turns):
                await asyncio.sleep(0)
            doomed.cancel()
            assert (await other)["event"] == event


asyncio.run(cancel_some())
with tessera.Client(plan["gateways"], plan["token"]) as shared:
    next(shared.follow_seat_map(event))
    shared.pause_sale(event)
    files = len(os.listdir("/proc/self/fd"))
    for _ in range(10):
        assert next(shared.follow_changes(event, after=0))["kind"] == "paused"
    while len(os.listdir("/proc/self/fd")) > files:
        time.sleep(0.01)

    with ThreadPoolExecutor(8) as pool:
        others = pool.map(call_often, [shared] * 8)
        signal.signal(signal.SIGALRM, interrupt)
        signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
        call_often(shared)
        signal.setitimer(signal.ITIMER_REAL, 0)
        list(others)
