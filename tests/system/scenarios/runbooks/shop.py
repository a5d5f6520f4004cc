"""Buyers who hold and buy seats through a gateway, retry until they know, and check each answer.

Holds outlast a run and nothing is given back, so a seat goes to one buyer for good. Some payloads
are erased, which makes replicas trim their logs and rewrite their states.
"""

import json
import math
import random
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from rig import Web
from scenario import PATIENCE_S, Broken, promise, within

BUYERS = 3
SEATS_IN_ROW = 200
GRID = f"1x200x{SEATS_IN_ROW}"
EVENT = "/v1/events/gala"
UNKNOWN = {0, 429, 504}


@dataclass
class Write:
    path: str
    body: dict
    key: str
    answer: tuple = None
    answered_at: float = math.inf

    def reopen_if_after(self, time):
        if self.answered_at > time:
            self.answer, self.answered_at = None, math.inf
        return self.answer is None

    def result(self):
        """What it gave, or None if it was refused or is open."""
        return json.loads(self.answer[1]) if self.answer and self.answer[0] < 300 else None


@dataclass
class Sale:
    buyer: int
    seat: int
    payload: str
    hold: Write
    purchase: Write = None
    erasure: Write = None
    # A restore does not take these back.
    tried_to_buy: bool = False
    tried_to_erase: bool = False
    began_at: float = field(default_factory=time.monotonic)

    def order(self):
        bought = self.purchase and self.purchase.result()
        return bought and bought["order"]

    def is_erased(self):
        return bool(self.erasure and self.erasure.result())


def label(seat):
    row, number = divmod(seat, SEATS_IN_ROW)
    return {"section": "S1", "row": str(row + 1), "seat": str(number + 1)}


def labels_in(places):
    return [{key: seat[key] for key in ("section", "row", "seat")} for seat in places["seats"]]


class Closed(Exception):
    pass


class Shop:
    def __init__(self, cluster, seed, pause_s, payload_bytes, erasing):
        self.cluster, self.seed = cluster, seed
        self.pause_s, self.payload_bytes, self.erasing = pause_s, payload_bytes, erasing
        self.lock = threading.Lock()
        self.sales, self.flaws, self.threads = [], [], []
        self.holders = {}  # By seat.
        self.orders = {}  # Each number's sale, also of those that a restore has dropped.
        self.seats_asked = 0
        self.newest = None  # Of the sales that were confirmed, the one that began last.
        self.closing = threading.Event()

    def open(self):
        self.token = self.cluster.gateway("--call-timeout-ms", 1000).token
        self.closing.clear()
        self.threads = [threading.Thread(target=self.browse, args=(n,)) for n in range(BUYERS)]
        for thread in self.threads:
            thread.start()

    def close(self):
        """Requests that are under way stay open."""
        self.closing.set()
        self.cluster.stop(("gateway", 8080))
        for thread in self.threads:
            thread.join()

    def check(self):
        if self.flaws:
            raise self.flaws[0]

    def sells(self, seconds=PATIENCE_S, since=None):
        """Whether a sale that begins from now on is confirmed in time."""
        since = since or time.monotonic()
        sold = within(seconds, lambda: self.flaws or self.sold_since(since))
        self.check()
        return sold

    def sold_since(self, since):
        return self.newest is not None and self.newest.began_at > since

    def browse(self, number):
        rng = random.Random(f"{self.seed} {number} {len(self.sales)}")
        try:
            while not self.closing.wait(rng.uniform(0, 2 * self.pause_s)):
                self.finish(self.begin(rng))
                earlier = rng.choice(rng.choice((self.sales, self.sales[-20:])))
                if rng.random() < self.erasing:
                    self.erase(earlier)
                self.look_again(earlier)
        except Closed:
            pass
        except Broken as flaw:
            self.flaws.append(flaw)
        except Exception:
            self.flaws.append(AssertionError(traceback.format_exc()))

    def begin(self, rng):
        with self.lock:
            if self.seats_asked and rng.random() < 0.25:
                seat = rng.randrange(max(0, self.seats_asked - 20), self.seats_asked)
            else:
                seat, self.seats_asked = self.seats_asked, self.seats_asked + 1
            buyer = len(self.sales) + 1
            hold = Write(f"{EVENT}/holds", {"buyer": str(buyer), "seats": [label(seat)],
                                            "payload": f"basket {buyer}"}, f"{buyer}/hold")
            noise = rng.randbytes(rng.randrange(self.payload_bytes // 2)).hex()
            self.sales.append(Sale(buyer, seat, f"<receipt {buyer}>{noise}", hold))
            return self.sales[-1]

    def call(self, method, path, body=None, key=None, was_done=False):
        while not self.closing.is_set():
            status, text = Web(8080, self.token).raw(method, path, body, key)
            if status not in UNKNOWN:
                return status, text
            promise(not (was_done and b"not_done" in text), f"{key} was done, but got {text}")
            time.sleep(0.02)
        raise Closed

    def send(self, write):
        answer = self.call("POST", write.path, write.body, write.key, write.result())
        with self.lock:
            if write.answer is None:
                write.answer, write.answered_at = answer, time.monotonic()
        promise(answer == write.answer,
                f"a retry of {write.key} got {answer}, and its first try {write.answer}")

    def finish(self, sale):
        """Sends its writes, for the first time or again."""
        self.send(sale.hold)
        if not (held := sale.hold.result()):
            promise(b'"conflict"' in sale.hold.answer[1], f"{sale.hold.key}: {sale.hold.answer}")
            return
        promise(labels_in(held) == [label(sale.seat)], f"{sale.hold.key} got other seats: {held}")
        holder = self.holders.setdefault(sale.seat, sale)
        promise(holder is sale, f"buyers {holder.buyer} and {sale.buyer} both got one seat")
        with self.lock:
            sale.tried_to_buy = True
            sale.purchase = sale.purchase or Write(
                f"{EVENT}/holds/{held['hold']}/purchase",
                {"reference": f"buyer-{sale.buyer}", "payload": sale.payload}, f"{sale.buyer}/buy")
        self.send(sale.purchase)
        promise(sale.order(), f"buyer {sale.buyer} could not buy a hold: {sale.purchase.answer}")
        first = self.orders.setdefault(sale.order(), sale)
        promise(first is sale, f"buyers {first.buyer} and {sale.buyer} both got {sale.order()}")
        with self.lock:
            if not self.sold_since(sale.began_at):
                self.newest = sale
        if sale.erasure:
            self.send(sale.erasure)
            promise(sale.is_erased(), f"{sale.erasure.key}: {sale.erasure.answer}")

    def erase(self, sale):
        with self.lock:
            if (order := sale.order()) and not sale.erasure:
                sale.tried_to_erase = True
                sale.erasure = Write(f"{EVENT}/orders/{order}/erase-payload", {}, f"{order}/erase")

    def look_again(self, sale):
        order, was_erased = sale.order(), sale.is_erased()
        self.finish(sale)
        if order:
            status, text = self.call("GET", f"{EVENT}/orders/{order}")
            promise(status == 200, f"the confirmed {order} of buyer {sale.buyer} is gone: {text}")
            self.compare(json.loads(text), sale, was_erased)

    @staticmethod
    def compare(order, sale, was_erased, has_payload=True):
        """`was_erased` tells of the time before the order was read."""
        found = order["buyer"], order["reference"], labels_in(order)
        same = found == (str(sale.buyer), f"buyer-{sale.buyer}", [label(sale.seat)])
        if order.get("erased"):
            same &= sale.tried_to_erase and not order.get("payload")
        elif has_payload:
            same &= not was_erased and order.get("payload") == sale.payload
        promise(same, f"the order of buyer {sale.buyer} is now {str(order)[:400]}")

    def export(self, payloads):
        orders, query = {}, f"limit=256&payloads={json.dumps(payloads)}"
        after = ""
        while True:
            status, text = self.call("GET", f"{EVENT}/orders?{query}{after}")
            promise(status == 200, f"the export failed: {text}")
            page = json.loads(text)
            if not page["orders"]:
                return orders
            orders |= {order["order"]: order for order in page["orders"]}
            after = f"&after={page['next']}&seen={page['seen']}"

    def audit(self, payloads=False):
        """Every confirmed order is there, and no other but those that buyers have asked for."""
        confirmed = [(order, sale, sale.is_erased()) for sale in list(self.sales)
                     if (order := sale.order())]
        orders, = self.side_by_side(self.export, [payloads])
        lost = [order for order, _, _ in confirmed if order not in orders]
        promise(not lost, f"{len(lost)} confirmed orders are gone: {lost[:10]}")
        for order, sale, was_erased in confirmed:
            self.compare(orders[order], sale, was_erased, payloads)
        for order in orders.values():
            sale = self.sales[int(order["buyer"]) - 1]
            promise(sale.tried_to_buy, f"nobody asked for {order['order']}")
            self.compare(order, sale, False, payloads)
        promise(len({order["buyer"] for order in orders.values()}) == len(orders),
                "a purchase made two orders")
        self.check()

    def retry_all(self):
        sales = list(self.sales)
        self.side_by_side(self.finish, sales)
        for sale in sales:
            if not sale.hold.result():
                rivals = [other for other in list(self.sales) if other.seat == sale.seat
                          and other.began_at < sale.hold.answered_at]
                self.side_by_side(self.finish, [one for one in rivals if not one.hold.answer])
                promise(any(other.hold.result() for other in rivals),
                        f"buyer {sale.buyer} was refused a seat that nobody had")

    def side_by_side(self, work, items):
        pool = ThreadPoolExecutor(8)
        try:
            return list(pool.map(work, items, timeout=2 * PATIENCE_S))
        except TimeoutError:
            raise Broken("the group has stopped answering") from None
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    def ask_through(self, file):
        """A web host with an old cluster file asks for the seat that was sold last."""
        sale = self.newest
        done = self.cluster("hold", "gala", "--buyer", 0, "--seats", *label(sale.seat).values(),
                            "--timeout", "1s", file=file, check=False)
        promise(done.returncode != 0, f"old hosts gave away the seat of {sale.order()}")

    def go_back_to(self, backup_began_at):
        """Whatever was answered after a backup began may be in it or not, so it is open again."""
        for sale in self.sales:
            if sale.erasure:
                sale.erasure.reopen_if_after(backup_began_at)
            if sale.purchase and sale.purchase.reopen_if_after(backup_began_at):
                sale.erasure = None
            if sale.hold.reopen_if_after(backup_began_at):
                sale.purchase = None
                if self.holders.get(sale.seat) is sale:
                    del self.holders[sale.seat]
        self.newest = None
