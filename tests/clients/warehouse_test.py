"""examples/warehouse.py copies the feed of orders into a real PostgreSQL."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from contract import ROOT
from harness import (Answer, Caller, ClusterTest, cluster_down, cluster_up, eventually,
                     small_manifest, tessera)

POSTGRES = max(Path("/usr/lib/postgresql").glob("*/bin"))


def settled(caller: Caller, method: str, path: str, body: Any = None, key: Any = None) -> Answer:
    def known() -> Answer | None:
        answer = caller.call(method, path, body, key)
        return None if answer.status in (429, 504) else answer

    answer: Answer = eventually(known)
    assert answer.status < 300, answer.text
    return answer


def floor(count: int) -> dict[str, Any]:
    return {"standing": {"pool": "Floor", "count": count}}


class Warehouse(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3", "--set", "warm_bytes=0"]

    def setUp(self) -> None:
        self.buyers = itertools.count(1)
        folder = self.enterContext(tempfile.TemporaryDirectory(dir="/tmp"))
        # PostgreSQL refuses to run as root.
        user = "nobody" if os.getuid() == 0 else None
        if user:
            shutil.chown(folder, user)
        subprocess.run([f"{POSTGRES}/initdb", "-N", "-A", "trust", "-U", "shop", "-E", "UTF8",
                        "--no-locale", "data"], user=user, cwd=folder, check=True,
                       stdout=subprocess.DEVNULL)
        server = self.enterContext(subprocess.Popen(
            [f"{POSTGRES}/postgres", "-F", "-D", "data", "-h", "", "-k", folder,
             "--log_min_messages=fatal"],
            user=user, cwd=folder))
        self.addCleanup(server.send_signal, signal.SIGINT)
        self.database = f"host={folder} user=shop dbname=postgres"
        eventually(lambda: self.query("SELECT 1"))

    def query(self, sql: str) -> list[Any]:
        """Nothing, until the server and the table are there."""
        done = subprocess.run([f"{POSTGRES}/psql", "-XAtc", sql, self.database],
                              capture_output=True)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def cli(self, *arguments: Any) -> "subprocess.CompletedProcess[str]":
        return tessera(*arguments, "-c", self.folder / "cluster.toml", check=False)

    def insist(self, *arguments: Any) -> None:
        eventually(lambda: self.cli(*arguments).returncode == 0)

    def consume(self, *gateways: Caller) -> "subprocess.Popen[bytes]":
        settings = {"TESSERA_URL": " ".join(gateway.url for gateway in gateways),
                    "TESSERA_OPERATOR_TOKEN": self.operator.token or "",
                    "PYTHONPATH": str(ROOT / "clients/python")}
        consumer = self.enterContext(subprocess.Popen(
            [sys.executable, "-B", f"{ROOT}/examples/warehouse.py", "books", self.database],
            env=os.environ | settings))
        self.addCleanup(consumer.kill)
        return consumer

    def open_event(self, name: str, group: int) -> str:
        manifest = small_manifest()
        manifest["pools"][0]["capacity"] = 1_000_000
        body = {"name": name, "manifest": manifest, "group": group}
        return str(settled(self.operator, "POST", "/v1/events", body, name)["event"])

    def trade(self, event: str) -> None:
        buyer = str(next(self.buyers))

        def post(path: str, body: Any) -> Answer:
            return settled(self.operator, "POST", f"/v1/events/{event}/{path}", body, buyer + path)

        hold = post("holds", {"buyer": buyer} | floor(4))["hold"]
        order = post(f"holds/{hold}/purchase", {"reference": buyer, "payload": "secret"})["order"]
        post(f"orders/{order}/refund", floor(1))
        post(f"orders/{order}/change", {"give_up": floor(2), "pass_on": floor(1), "to": "0"})

    def sell_a_tour(self) -> list[str]:
        """One package, of which a date is then cancelled. Returns the series and its dates."""
        def post(path: str, body: Any) -> Answer:
            return settled(self.operator, "POST", f"/v1/{path}", body, f"{path} {body.get('name')}")

        tour = post("series", {"name": "tour"})["event"]
        dates = [post("events", {"name": town, "series": tour, "manifest": small_manifest()})
                 ["event"] for town in ("Oslo", "Rome")]
        parts = [{"event": date} | floor(2) for date in dates]
        hold = post(f"events/{tour}/packages", {"buyer": "1", "parts": parts})["hold"]
        post(f"events/{tour}/holds/{hold}/purchase", {"reference": "zero \0, text \\u0000"})
        post(f"events/{dates[0]}/cancel", {"event": dates[0]})
        return [tour, *dates]

    def expect_exports(self, events: list[str]) -> None:
        exported: dict[tuple[str, str], Any] = {}
        for event in events:
            path, after = f"/v1/events/{event}/orders?after=", "ord_0"
            while orders := settled(self.operator, "GET", path + after)["orders"]:
                exported |= {(event, order["order"]): order for order in orders}
                after = orders[-1]["order"]
        self.assertEqual({event for event, _ in exported}, set(events))
        for order in exported.values():
            order |= {name: order[name].replace("\0", "\ufffd")
                      for name in ("reference", "package_reference") if name in order}
        eventually(lambda: exported == {
            (event, order["order"]): order
            for event, order in self.query("SELECT jsonb_build_array(event, body) FROM orders")})

    def await_more_rows(self) -> None:
        before = sum(self.query("SELECT count(*) FROM records"))
        eventually(lambda: sum(self.query("SELECT count(*) FROM records")) > before + 20)

    def copy_while_group_1_is_silent(self, event_in_group_0: str) -> None:
        with ExitStack() as later:
            for replica in range(3):
                self.signal_replica(1, replica, signal.SIGSTOP)
                later.callback(self.signal_replica, 1, replica, signal.SIGCONT)
            later.callback(self.consume(self.operator).kill)
            self.expect_exports([event_in_group_0])

    def trade_amid_faults(self, events: list[str]) -> None:
        closed = threading.Event()

        def keep_trading() -> None:
            while not closed.wait(0.02):
                for event in events:
                    self.trade(event)

        with ThreadPoolExecutor() as pool:
            trading = pool.submit(keep_trading)
            try:
                for group in 0, 1:
                    with self.gateway() as (doomed, gateway):
                        consumer = self.consume(doomed, self.operator)
                        self.await_more_rows()
                        self.insist("event", "move", events[group], "--to", 1 - group)
                        gateway.kill()
                        self.kill_leader(group)
                        self.insist("event", "move", events[2], "--to", 1 - group)
                        self.await_more_rows()
                        consumer.kill()
            finally:
                closed.set()
            trading.result()

    def restore(self, backup: Path) -> None:
        cluster_down(self.folder)
        self.folder = self.folder.with_name("restored")
        tessera("restore", backup, self.folder, "--replicas", 1)
        self.addCleanup(cluster_down, self.folder)
        cluster_up(self.folder)
        self.operator = Caller((self.folder / "gateway.url").read_text().strip(),
                               (self.folder / "keys/operator.token").read_text().strip())

    def test_its_rows_equal_the_exports_after_faults_and_after_a_restore(self) -> None:
        events = [self.open_event(f"night-{at}", at % 2) for at in range(3)]
        self.trade(events[0])
        self.insist("feed", "add", "books")
        self.copy_while_group_1_is_silent(events[0])
        self.trade_amid_faults(events)

        # The consumer has never met this event.
        unmet = self.open_event("unmet", 1)
        self.trade(unmet)
        archive = ("event", "archive", unmet, "--yes", "--force")
        eventually(lambda: '"consumer":"books"' in self.cli(*archive, "--json").stdout)
        tour = self.sell_a_tour()
        backup = self.folder.with_name("backup")
        self.insist("backup", backup)
        lost = self.open_event("lost", 0)
        for event in *events, lost:
            self.trade(event)
        settled(self.operator, "POST", f"/v1/events/{events[0]}/orders/ord_1/refund", {}, "lost")
        old = {"receipt": settled(self.operator, "GET", "/v1/consumers/books/feed")["receipt"]}
        consumer = self.consume(self.operator)
        self.expect_exports([*events, *tour, unmet, lost])
        self.insist(*archive)
        consumer.kill()

        self.restore(backup)
        settled(self.operator, "POST", "/v1/consumers/books/acknowledge", old)
        self.trade(events[0])
        consumer = self.consume(self.operator)
        self.expect_exports([*events, *tour, unmet])
        consumer.kill()

        def is_read_by_hand() -> bool:
            page = json.loads(self.cli("feed", "read", "books", "--json").stdout)
            self.cli("feed", "acknowledge", "books", page.get("receipt", ""))
            return bool(page.get("records") == page.get("unread_groups") == [])

        self.trade(unmet)
        eventually(is_read_by_hand)
        self.insist(*archive)


if __name__ == "__main__":
    unittest.main()
