#!/usr/bin/env python3
"""A small shop that sells through an event's waiting list. Usage: shop.py EVENT

Each line of its input is a buyer's number, and stands for a fan who asks for two seats. It runs
until it is stopped, and may be started again at any time. It needs TESSERA_URL, TESSERA_SALE_TOKEN
and the client: see docs/web-clients.md.
"""

import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

import tessera

T = TypeVar("T")
PAYMENT_MS = 120_000  # About the longest that a buyer takes to pay.
# No retry can settle these, so a person must look at the event's export.
UNSETTLED = "event_archived", "name_reused"
PASSING = "overloaded", "no_answer", "timed_out", "unreachable"  # Waiting may mend these.


def say(text: str) -> None:
    os.write(1, f"{text}\n".encode())  # In one piece, since many threads speak.


class Payments:
    """Stands for your provider. It declines every buyer whose number ends in 0.

    Each step names its payment by the hold, so that repeating it has no second effect.
    """

    def authorize(self, hold: str, buyer: str, amount: int) -> bool:
        """Sets the money aside on the card, and takes none. Raises OSError in an outage."""
        return not buyer.endswith("0")

    def capture(self, hold: str, amount: int) -> None:
        say(f"charged {amount} for {hold}")

    def void(self, hold: str) -> None:
        say(f"charged nothing for {hold}")


def settled(call: Callable[[], T]) -> T:
    """Repeats a call until its outcome is known. A write must name its key."""
    while True:
        try:
            return call()
        except tessera.TesseraError as error:
            if error.code in UNSETTLED or (error.outcome == "not_done"
                                           and error.code not in PASSING):
                raise
            time.sleep(1)


def join(tickets: tessera.Client, event: str, buyer: str) -> None:
    key = tessera.new_key()
    try:
        entry = settled(
            lambda: tickets.join_waiting_list(event, buyer=buyer, best={"count": 2}, key=key))
        say(f"buyer {buyer} is {entry['state']}")
    except tessera.NotDone as refusal:
        say(f"buyer {buyer} cannot join: {refusal.code}")


def authorize(tickets: tessera.Client, payments: Payments, event: str,
              offer: tessera.api.Offer) -> bool:
    """Tries for as long as the hold lives, so a frozen one outlasts the provider's outage."""
    hold = offer["hold"]
    while True:
        key = tessera.new_key()
        settled(lambda: tickets.extend_hold(event, hold, for_ms=PAYMENT_MS, key=key))
        with suppress(OSError):
            return payments.authorize(hold, offer["buyer"], offer["total"])
        time.sleep(1)


def check_out(tickets: tessera.Client, payments: Payments, event: str,
              offer: tessera.api.Offer) -> str:
    """Money moves only after the purchase, so nobody pays for a hold that has ended."""
    hold = offer["hold"]
    if offer["state"] == "offered":
        with suppress(tessera.NotDone):  # It has ended or been bought, and the purchase says which.
            if not authorize(tickets, payments, event, offer):
                # The next in line gets the seats now, and not when the hold expires.
                settled(lambda: tickets.release_hold(event, hold, all=True, key=f"release-{hold}"))
    try:
        order = settled(lambda: tickets.purchase_hold(event, hold, key=f"buy-{hold}"))
    except tessera.NotDone as refusal:
        payments.void(hold)
        return f"got nothing: {refusal.code}"
    payments.capture(hold, order["total"])
    return f"bought {order['order']}"


def main(name: str) -> None:
    tickets = tessera.Client(os.environ["TESSERA_URL"], os.environ["TESSERA_SALE_TOKEN"])
    event, payments = tickets.get_waiting_list(name)["event"], Payments()

    def admit_fans() -> None:
        for line in sys.stdin:
            join(tickets, event, line.strip())

    def serve(offer: tessera.api.Offer) -> None:
        try:
            say(f"buyer {offer['buyer']} {check_out(tickets, payments, event, offer)}")
        except Exception as error:
            say(f"buyer {offer['buyer']} needs a person's help with {offer['hold']}: {error}")

    threading.Thread(target=admit_fans, daemon=True).start()
    with ThreadPoolExecutor(64) as checkouts:
        # From the first offer, so that a restart finishes every payment that it cut short. To skip
        # those that are done, save the cursor below which all are, and give it as `after`.
        cursor = "0"

        def follow() -> None:
            nonlocal cursor
            for offer in tickets.follow_offers(event, after=cursor):
                checkouts.submit(serve, offer)
                cursor = offer["cursor"]

        settled(follow)


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    try:
        main(sys.argv[1])
    except tessera.TesseraError as problem:
        sys.exit(str(problem))
