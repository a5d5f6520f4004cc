"""Calls that wait for a silent group leave room for the others, whichever way they come."""

import json
import selectors
import signal
import time
import unittest
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from typing import Any

from harness import (PATIENCE_S, Answer, Caller, ClusterTest, read_answer, seats, small_manifest,
                     tessera)

ONE_PLACE = {"buyer": "1", "standing": {"pool": "Floor", "count": 1}}
# A silent group's calls may have twelve of these connections, and strangers' calls four.
PLACES = 16
SMALL = ("--max-connections", PLACES, "--call-timeout-ms", 2 * PATIENCE_S * 1000)


class Silence(ClusterTest):
    shape = ["--groups", "2", "--replicas", "1"]

    def send(self, caller: Caller, method: str, path: str, body: str | None) -> HTTPConnection:
        peer = self.peers.enter_context(closing(caller.connect()))
        peer.request(method, path, body, caller.headers())
        return peer

    def start_batch(self, caller: Caller, items: list[Any]) -> Any:
        """Returns the rest of the answer. The last line's comes once all others have been read."""
        lines = "\n".join(map(json.dumps, [*items, {"path": "/v2"}]))
        answer = self.send(caller, "POST", "/v1/batch", lines).getresponse()
        self.assertEqual(json.loads(answer.readline())["status"], 404)
        return answer

    @contextmanager
    def silent(self, group: int, caller: Caller, read: str) -> Iterator[None]:
        """The gateway learns of the silence from that read."""
        with ExitStack() as self.peers:
            self.signal_replica(group, 0, signal.SIGSTOP)
            self.peers.callback(self.signal_replica, group, 0, signal.SIGCONT)
            self.start_batch(caller, [{"method": "GET", "path": read}])
            time.sleep(0.15)  # Only a lower bound: a group is silent after 100 ms.
            yield

    def first_refusal(self, caller: Caller, method: str, path: str, body: Any = None) -> Answer:
        """Of more calls than may wait."""
        with selectors.DefaultSelector() as answered:
            for _ in range(PLACES - 2):
                peer = self.send(caller, method, path, None if body is None else json.dumps(body))
                answered.register(peer.sock, selectors.EVENT_READ, peer)
            ready = answered.select(PATIENCE_S)
        self.assertTrue(ready, "all of them wait")
        refusal = read_answer(ready[0][0].data, method, path, body)
        self.assertIn("not answering", refusal["detail"])
        return refusal

    def tour(self, group: int) -> tuple[str, str]:
        """The paths of a new series and of its date."""
        series = self.operator.post("/v1/series", {"name": self.id(), "group": group})["event"]
        return f"/v1/events/{series}", self.create(series=series)

    def test_a_date_whose_labels_are_cached_is_where_its_series_has_gone(self) -> None:
        (tour, date), other = self.tour(group=0), self.create(group=0)
        with self.gateway(*SMALL, threads=1) as (caller, _):
            self.assertEqual(caller.post(f"{date}/holds", ONE_PLACE).status, 201)
            tessera("event", "move", tour.rpartition("/")[2], "--to", 1, "--pin",
                    "-c", self.folder / "cluster.toml")
            self.assertEqual(caller.get(tour).headers["Tessera-Group"], "1")
            with self.silent(1, caller, tour):
                self.assertEqual(self.first_refusal(caller, "POST", f"{date}/holds", ONE_PLACE)
                                 .problem, (429, "overloaded", "not_done"))
                self.assertEqual(caller.post(f"{other}/holds", ONE_PLACE).status, 201)

    def test_a_package_that_needs_the_catalogue_for_a_name(self) -> None:
        tour, date = self.tour(group=1)
        package = {"buyer": "1", "parts": [{"event": "oslo", "seats": seats(1)}]}
        with self.gateway(*SMALL, threads=1) as (caller, _):
            self.assertEqual([caller.get(event).status for event in (tour, date)], [200, 200])
            with self.silent(0, caller, "/v1/events"):
                self.assertEqual(self.first_refusal(caller, "POST", f"{tour}/packages", package)
                                 .problem, (429, "overloaded", "not_done"))
                self.assertEqual(caller.post(f"{date}/holds", ONE_PLACE).status, 201)

    def test_consumers_and_creations_which_may_be_repeats(self) -> None:
        date = {"name": "oslo", "manifest": small_manifest(), "series": "tour"}
        calls: list[tuple[str, str, Any, str]] = [
            ("GET", "/v1/consumers", None, "not_done"),
            ("GET", "/v1/consumers/books/feed", None, "not_done"),
            ("POST", "/v1/consumers/books/drop", {}, "not_done"),
            ("POST", "/v1/events", date, "unknown"),
            ("POST", "/v1/series", {"name": "spring"}, "unknown")]
        for method, path, body, outcome in calls:
            with self.subTest(path), self.gateway(*SMALL, threads=1) as (caller, _):
                operator = Caller(caller.url, self.operator.token)
                with self.silent(0, caller, "/v1/events"):
                    self.assertEqual(self.first_refusal(operator, method, path, body).problem,
                                     (429, "overloaded", outcome))

    def test_the_crowd_leaves_room_for_buyers_and_an_item_takes_no_connections_share(self) -> None:
        event = self.create(group=1)
        with self.gateway(*SMALL, "--public-events", self.publish(event), threads=1) as (caller, _):
            self.assertEqual(caller.get(event).status, 200)
            with self.silent(1, caller, event):
                public = event.replace("events", "public") + "/seat-map"
                self.assertEqual(self.first_refusal(Caller(caller.url, None), "GET", public).status,
                                 429)
                answer = self.start_batch(caller,
                                          [{"path": f"{event}/holds", "body": ONE_PLACE}] * 100)
                buyer = self.send(caller, "POST", f"{event}/holds", json.dumps(ONE_PLACE))
                caller.get("/healthz")  # The one thread has then read the hold.
                self.signal_replica(1, 0, signal.SIGCONT)
                self.assertEqual([json.loads(line)["status"] for line in answer], [201] * 100)
                self.assertEqual(buyer.getresponse().status, 201)


if __name__ == "__main__":
    unittest.main()
