"""Forks as gunicorn does, while the parent's threads are calling. Prints how many holds it made."""

import asyncio
import gc
import json
import os
import sys
import threading
import time

import tessera

plan = json.loads(sys.argv[1])
client = tessera.Client(plan["gateways"], plan["token"])
async_client = tessera.AsyncClient(plan["gateways"], plan["token"])
holds = []
stopped = threading.Event()


def hold() -> None:
    holds.append(client.create_hold("gala", buyer=1))


async def hold_in_a_loop() -> None:
    async with async_client:
        holds.append(await async_client.create_hold("gala", buyer=1))


def keep_calling() -> None:
    while not stopped.is_set():
        hold()


hold()
asyncio.run(hold_in_a_loop())
threads = [threading.Thread(target=keep_calling) for _ in range(4)]
for thread in threads:
    thread.start()
for _ in range(plan["children"]):
    if os.fork() == 0:
        hold()
        asyncio.run(hold_in_a_loop())
        client = tessera.Client(plan["gateways"], plan["token"])
        gc.collect()
        sys.exit()
    assert os.wait()[1] == 0
stopped.set()
for thread in threads:
    thread.join()

# A client that is dropped takes its thread along.
client = tessera.Client(plan["gateways"], plan["token"])
while threading.active_count() > 1:
    time.sleep(0.01)
print(len(holds) + 2 * plan["children"])
