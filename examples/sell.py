#!/usr/bin/env python3
"""Holds and buys the best two seats of an event. Usage: sell.py EVENT

Needs TESSERA_URL and TESSERA_SALE_TOKEN, and only the standard library.
"""

import json
import os
import sys
import time
import uuid
from http.client import HTTPException
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen


class Refused(Exception):
    """The write certainly did not happen."""


def send(request: Request) -> dict[str, Any]:
    """One try. Any error but Refused leaves its outcome unknown."""
    try:
        with urlopen(request, timeout=15) as response:
            answer: dict[str, Any] = json.load(response)
            return answer
    except HTTPError as error:
        text = error.read().decode(errors="replace")
        from_tessera = error.headers.get_content_type() == "application/problem+json"
        if from_tessera and json.loads(text)["outcome"] == "not_done":
            raise Refused(text) from None
        raise OSError(text) from None


def write(path: str, body: dict[str, Any]) -> dict[str, Any]:
    """Retries under one key until the outcome is known, so it takes effect at most once."""
    key = str(uuid.uuid4())
    request = Request(
        f"{os.environ['TESSERA_URL']}/v1/{path}",
        json.dumps(body).encode(),
        {
            "Authorization": f"Bearer {os.environ['TESSERA_SALE_TOKEN']}",
            "Content-Type": "application/json",
            "Idempotency-Key": key,
        },
    )
    last = ""
    for _ in range(5):
        try:
            return send(request)
        except (OSError, HTTPException) as error:
            last = str(error)
        time.sleep(1)
    raise TimeoutError(f"outcome unknown; retry later with the key {key}: {last}")


def main() -> None:
    holds = f"events/{quote(sys.argv[1], safe='')}/holds"
    hold = write(holds, {"buyer": "43", "best": {"count": 2}})
    for seat in hold["seats"]:
        print(f"held {seat['section']}, row {seat['row']}, seat {seat['seat']}")
    order = write(f"{holds}/{hold['hold']}/purchase", {"payload": "Grace Hopper"})
    print(f"bought {order['order']} for {order['total']}")


if __name__ == "__main__":
    main()
