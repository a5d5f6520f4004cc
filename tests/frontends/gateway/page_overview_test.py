"""The operator's screen, under a load that reaches the replicas through no gateway."""

import os
import random
import re
import signal
import subprocess
import threading
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from browser import PageTest
from contract import ROOT
from harness import BIN, eventually, pid_in, small_manifest

# Feeds the page's arithmetic with three replicas whose counters are known exactly.
READ_TWICE = """
const [change, done] = arguments;
import('./readings.js').then(({Readings}) => {
  const cluster = (second, more) => ({groups: [{group: 0, leader: 0, replicas: [0, 1, 2].map(
    (replica) => ({replica, run: 'a', ready: true, warnings: [], clock_ms: 1000 * second,
                   requests: 5000 * second, shed: 0, sold: 7, commit: second, synced: second,
                   applied: second, stopped_us: 0, stages: [{stage: 'log', sum_us: second}],
                   waits: [{from_us: 2000, to_us: 4000, calls: 100 * second}],
                   ...more[replica]}))}]});
  const readings = new Readings();
  readings.add(cluster(1, {}));
  const {groups: [{verdict, replicas}], figures} = readings.add(cluster(3, change));
  done({...figures, ...verdict, reasons: replicas.flatMap(({reasons}) => reasons)});
});
"""


class Overview(PageTest):
    shape = ["--groups", "2", "--replicas", "3"]

    @contextmanager
    def load(self) -> Iterator[None]:
        command = [BIN / "tessera", "bench", ROOT / "workloads/onsale.toml", "--rate", 400, "-c",
                   self.folder / "cluster.toml", "--dir", self.folder.parent]
        for setting in ("duration_s=300", "traffic.shape=[[0, 1.0], [300, 1.0]]", "clients=2",
                        "inventory.events=4", "inventory.sections=10", "users=100000"):
            command += ["--set", setting]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as bench:
            try:
                yield
            finally:
                bench.kill()

    @contextmanager
    def stutter(self, group: int, *replicas: int) -> Iterator[None]:
        """Stops them together for 60% of the time, never for long enough to cause an election."""
        pids = [pid_in(self.folder / f"run/g{group}-r{replica}.pid") for replica in replicas]
        done = threading.Event()

        def run() -> None:
            while not done.is_set():
                stop_s = random.uniform(0.01, 0.03)
                for number, pause_s in (signal.SIGSTOP, stop_s), (signal.SIGCONT, stop_s * 2 / 3):
                    for pid in pids:
                        os.kill(pid, number)
                    time.sleep(pause_s)

        thread = threading.Thread(target=run)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def figure(self, selector: str) -> float:
        script = "return document.querySelector(arguments[0])?.textContent ?? '–'"
        text = self.browser.execute_script(script, f"{selector} b")
        return 0 if text == "–" else float(text.replace(",", ""))

    def test_the_sale_under_load_with_replicas_that_stutter(self) -> None:
        """It ends a group, so its name sorts last."""
        with self.load():
            self.browser.get(f"{self.operator.url}/#token={self.operator.token}")
            eventually(self.find("#overview").is_displayed)
            self.assertFalse(self.find("#main").is_displayed())
            for place in ("#plots", ".group:nth-child(1)", ".group:nth-child(2)"):
                eventually(lambda: self.figure(f"{place} span.rate") > 20)
                for name in ("p50", "p99", "sold"):
                    eventually(lambda: self.figure(f"{place} span.{name}") > 0)
                self.assertIn("L", self.find(f"{place} .line.rate").get_attribute("d"))
            markup = "<img src=x onerror=document.title=1>"
            event = self.operator.get("/v1/events")["events"][-1]["event"]
            self.operator.post(f"/v1/events/{event}/rename", {"name": markup})
            self.see("#hottest", markup)
            self.picture("overview")

            follower = ((self.operator.get("/v1/cluster")["groups"][0]["leader"] or 0) + 1) % 3
            address = self.operator.get("/v1/cluster")["groups"][0]["replicas"][follower]["address"]
            with self.stutter(0, follower), self.stutter(1, 0, 1, 2):
                self.see("#troubles", f"g0-r{follower} at {address}: it stands still for")
                self.see("#troubles", "Group 1 is stalling")
                self.see(".group:nth-child(2) .pill.bad", "stalling")
                self.picture("overview-stutter")
            self.assertEqual(self.complaints(), [])

            self.signal_replica(1, 2, signal.SIGKILL)
            self.see("#troubles", "no answer from")
            self.signal_replica(1, 1, signal.SIGKILL)
            self.see(".group:nth-child(2) .pill.bad", "down")
            self.assertGreater(self.figure(".group:nth-child(2) span.sold"), 0)
            self.picture("overview-down")

    def test_a_hot_events_list_and_frozen_holds_are_named(self) -> None:
        event = self.create(small_manifest(opens_at="2100-01-01T00:00:00Z"), name="final", group=0)
        self.operator.post(f"{event}/set-waiting-list", {})
        self.operator.post(f"{event}/freeze")
        joins = [{"path": f"{event}/waiting-list", "body": {"buyer": buyer, "best": {"count": 1}}}
                 for buyer in range(123)]
        self.browser.get(f"{self.operator.url}/#token={self.operator.token}")
        self.see("#troubles", "final: its holds are frozen")
        rows = "return [...document.querySelectorAll('#hottest tr')].map((row) => row.innerText)"
        # Joining again changes nothing, and keeps the event hot.
        eventually(lambda: self.sale.batch(joins) and any(
            re.fullmatch(r"final\s+0\s+[\d,]+\s+123", row)
            for row in self.browser.execute_script(rows)))

    def test_figures_and_verdicts_follow_from_the_counters(self) -> None:
        self.browser.get(self.sale.url)
        stopped = {"stopped_us": 1_200_000}
        late = {"waits": [{"from_us": 2000, "to_us": 4000, "calls": 300},
                          {"from_us": 400_000, "to_us": 500_000, "calls": 200}]}
        cases: list[tuple[Any, dict[str, Any], str]] = [
            ({}, {"word": "well", "rate": 5000, "p50": 3, "p99": 3.98, "sold": 7}, ""),
            ({2: stopped}, {"word": "weakened"}, "stands still for 60%"),
            ({0: stopped}, {"word": "stalling"}, "stands still for 60%"),
            ({1: stopped, 2: stopped}, {"word": "stalling"}, "majority stands still for 60%"),
            ({1: late}, {"word": "slow", "p99": 496}, "mostly for the disks"),
            ({0: {"shed": 50}}, {"word": "shedding", "shed": 25}, "past its capacity"),
            ({1: {"synced": 0}}, {"word": "weakened"}, "its disk is a second or more behind"),
            ({1: {"run": "b", "requests": 1}}, {"word": "well", "rate": 5000}, ""),
        ]
        for change, expected, words in cases:
            with self.subTest(change):
                read = self.browser.execute_async_script(READ_TWICE, change)
                self.assertEqual({name: read[name] for name in expected}, expected)
                self.assertIn(words, str([read.get("reason"), read["reasons"]]))


if __name__ == "__main__":
    unittest.main()
