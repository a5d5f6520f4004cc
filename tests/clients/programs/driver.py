"""Reads a list of calls from each line, makes them all at once, and prints their outcomes.

A call is [operationId, path parameters, fields]. The call "next" reads from the latest feed.
"""

import asyncio
import json
import re
import ssl
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import tessera

options = json.loads(sys.argv[1])
blocks = options.pop("kind") == "threads"
if "ca" in options:
    options["tls"] = ssl.create_default_context(cadata=options.pop("ca"))
client: Any = tessera.Client(**options) if blocks else tessera.AsyncClient(**options)
feeds: list[Any] = []


async def run(name: str, places: list[Any], fields: dict[str, Any]) -> dict[str, Any]:
    method: Any = next if blocks else anext
    if name == "next":
        places = [feeds[-1], None]
    else:
        method = getattr(client, re.sub("([A-Z])", r"_\1", name).lower())
        if name == "cancelEvent":
            fields = {"event_": fields["event"]}
    if name.startswith("follow"):
        feeds.append(method(*places, **fields))
        return {"outcome": "done"}
    try:
        answer = await (asyncio.to_thread(method, *places, **fields) if blocks
                        else method(*places, **fields))
    except tessera.TesseraError as error:
        return error.problem | {"outcome": error.outcome, "key": error.key}
    return {"outcome": "done"} | ({"text": answer} if isinstance(answer, str) else answer or {})


def with_functions(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: dict if value == "()" else value for name, value in fields.items()}


async def main() -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(200))
    while line := await asyncio.to_thread(sys.stdin.readline):
        calls = json.loads(line, object_hook=with_functions)
        outcomes = await asyncio.gather(*(run(*call) for call in calls))
        print(json.dumps(outcomes), flush=True)
    await run("close", [], {})


asyncio.run(main())
