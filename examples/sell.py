#!/usr/bin/env python3
"""Holds and buys the best two seats of an event. Usage: sell.py EVENT

Needs TESSERA_URL, TESSERA_SALE_TOKEN and the client: see docs/web-clients.md.
"""

import os
import sys

import tessera


def sell(tickets: tessera.Client, event: str) -> None:
    held = tickets.create_hold(event, buyer=43, best={"count": 2})
    for seat in held["seats"]:
        print(f"held {seat['section']}, row {seat['row']}, seat {seat['seat']}")
    # A key that you can derive again lets you repeat the purchase even after your own crash.
    order = tickets.purchase_hold(event, held["hold"], payload="Grace Hopper",
                                  key=f"buy-{held['hold']}")
    print(f"bought {order['order']} for {order['total']}")


with tessera.Client(os.environ["TESSERA_URL"], os.environ["TESSERA_SALE_TOKEN"]) as client:
    try:
        sell(client, sys.argv[1])
    except tessera.NotDone as refusal:
        sys.exit(f"not done: {refusal}")
    except tessera.Unknown as doubt:
        sys.exit(f"unknown, so repeat it with the key {doubt.key}: {doubt}")
