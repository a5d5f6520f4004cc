"""Each caller holds a seat and releases or buys it, until standard input ends.

Every call is a write with 1,000 bytes of payload, and every answer is checked.
"""

import asyncio
import json
import random
import secrets
import sys
import threading
import time
from collections.abc import Generator
from contextlib import suppress
from typing import Any

import tessera

PLAN = json.loads(sys.argv[1])
NOISE = secrets.token_urlsafe(1 << 19)
sold_seats: set[tuple[str, str, str]] = set()
errors: list[str] = []
visits: list[float] = []  # How long each good one took.
stopped = threading.Event()


def payload() -> str:
    at = random.getrandbits(19)
    return NOISE[at:at + 1000]


def caller(client: Any, buyer: int) -> Generator[Any, Any, None]:
    """Yields what each call returns, and is sent its answer."""
    event = PLAN["events"][buyer % len(PLAN["events"])]
    rounds = buyer
    while not stopped.is_set():
        start, rounds = time.monotonic(), rounds + 1
        held = yield client.create_hold(event, buyer=buyer, best={"count": 1}, payload=payload())
        (place,) = held["seats"]
        seat = event, place["row"], place["seat"]
        assert held["event"] == event and held["total"] == place["price"], held
        assert seat not in sold_seats, held
        if rounds % 8 == 0:
            done = yield client.purchase_hold(event, held["hold"], payload=payload())
            assert done["total"] == held["total"] and seat not in sold_seats, done
            sold_seats.add(seat)
        else:
            done = yield client.release_hold(event, held["hold"], all=True, payload=payload())
        assert done["event"] == event and int(done["position"]) > int(held["position"]), done
        visits.append(time.monotonic() - start)


def with_threads(buyers: range) -> None:
    def run(steps: Generator[Any, Any, None]) -> None:
        answer = None
        with suppress(StopIteration):
            while True:
                answer = steps.send(answer)

    threading.excepthook = lambda failure: errors.append(repr(failure.exc_value))
    with tessera.Client(PLAN["gateways"], PLAN["token"]) as client:
        threads = [threading.Thread(target=run, args=[caller(client, buyer)]) for buyer in buyers]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()


async def with_asyncio(buyers: range) -> None:
    async def run(steps: Generator[Any, Any, None]) -> None:
        answer = None
        with suppress(StopIteration):
            while True:
                answer = await steps.send(answer)

    async with tessera.AsyncClient(PLAN["gateways"], PLAN["token"]) as client:
        runs = [run(caller(client, buyer)) for buyer in buyers]
        errors.extend(map(repr, filter(None, await asyncio.gather(*runs, return_exceptions=True))))


def await_end() -> None:
    sys.stdin.read()
    stopped.set()


threading.Thread(target=await_end).start()
began, cpu_before = time.monotonic(), time.process_time()
everyone = range(1, PLAN["callers"] + 1)
with_threads(everyone) if PLAN["kind"] == "threads" else asyncio.run(with_asyncio(everyone))
print(json.dumps({"calls": 2 * len(visits), "sold": len(sold_seats), "failed": len(errors),
                  "errors": errors[:5], "slowest_s": max(visits, default=0),
                  "wall_s": time.monotonic() - began, "cpu_s": time.process_time() - cpu_before}))
