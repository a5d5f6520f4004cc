"""What callers get while replicas and gateways fail."""

import json
import resource
import selectors
import signal
import threading
import unittest
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPException
from itertools import count, islice

from harness import (PATIENCE_S, Answer, Caller, ClusterTest, cluster_up, eventually, read_answer,
                     seats, small_manifest)

ONE_PLACE = {"buyer": "1", "standing": {"pool": "Floor", "count": 1}}


def settle(callers: list[Caller], path: str, key: str) -> Answer:
    """Retries one key through each gateway in turn, until the outcome is known."""
    def known() -> Answer | None:
        for caller in callers:
            try:
                answer = caller.post(path, ONE_PLACE, key)
            except (OSError, HTTPException):
                continue
            if answer.body.get("outcome") != "unknown":
                return answer
        return None

    answer: Answer = eventually(known)
    return answer


class Faults(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3"]

    @contextmanager
    def without_majority(self, group: int) -> Iterator[None]:
        try:
            for replica in (0, 1):
                self.signal_replica(group, replica, signal.SIGSTOP)
            yield
        finally:
            for replica in (0, 1):
                self.signal_replica(group, replica, signal.SIGCONT)

    def test_without_a_majority_the_outcome_is_unknown(self) -> None:
        event, elsewhere = self.create(group=1), self.create(group=0)
        holds = f"{event}/holds"
        quick = ("--call-timeout-ms", 1000)
        with self.gateway(*quick) as (warm, _), self.gateway(*quick) as (cold, _):
            first = settle([warm], holds, "first")
            with self.without_majority(1):
                lost = warm.post(holds, ONE_PLACE, "second")
                self.assertEqual(lost.problem, (504, "timed_out", "unknown"))
                self.assertEqual(lost.headers["Retry-After"], "1")
                self.assertEqual(warm.post(holds, ONE_PLACE, "first")["outcome"], "unknown")
                # This one can't even read the labels, so it sends nothing.
                self.assertEqual(cold.post(holds, ONE_PLACE, "first")["outcome"], "unknown")
                self.assertEqual(cold.post(holds, ONE_PLACE)["outcome"], "not_done")
                self.assertEqual(warm.get(event).problem, (504, "timed_out", "not_done"))
                other = self.sale.post(f"{elsewhere}/holds", {"buyer": "1", "seats": seats(1)})
                self.assertEqual(other.status, 201)
            self.assertEqual(settle([cold], holds, "first").text, first.text)
            self.assertEqual(settle([cold], holds, "second").status, 201)
        self.assertEqual(self.sale.get(event)["total"]["held"], 2)

    def test_an_event_source_is_told_to_come_back_in_an_outage(self) -> None:
        event = self.create(group=1)
        with self.gateway("--call-timeout-ms", 300) as (caller, _), self.without_majority(1), \
                closing(caller.connect()) as viewer:
            viewer.request("GET", f"{event}/changes/stream", None,
                           caller.headers() | {"Last-Event-ID": "0"})
            answer = viewer.getresponse()
            self.assertEqual((answer.status, answer.headers["Content-Type"], answer.read()),
                             (200, "text/event-stream", b"retry: 1000\n"))

    def test_a_silent_group_leaves_room_for_the_others(self) -> None:
        event, elsewhere = self.create(group=1), self.create(group=0)
        item = {"path": f"{event}/holds", "body": ONE_PLACE}
        # Holds start in turn, so each batch's last is refused once all the others have started.
        batch = "\n".join(map(json.dumps, [item] * 999 + [item | {"body": {}}]))
        with self.gateway("--call-timeout-ms", 120_000, threads=1) as (caller, child), \
                ExitStack() as peers:
            settle([caller], f"{event}/holds", "warm")
            with self.without_majority(1):
                for _ in range(40):
                    peer = peers.enter_context(closing(caller.connect()))
                    peer.request("POST", "/v1/batch", batch, caller.headers())
                    lines = peers.enter_context(peer.getresponse())
                    self.assertIn(999, (json.loads(line)["item"] for line in lines))
                retry, first, other = caller.batch([
                    item | {"key": "a"}, item | {"key": "b", "first": True},
                    item | {"path": f"{elsewhere}/holds"}])
                child.kill()
        self.assertEqual([line["status"] for line in (retry, first, other)], [429, 429, 201])
        self.assertEqual([line["body"]["outcome"] for line in (retry, first)],
                         ["unknown", "not_done"])

    def test_overload_is_shed_with_429(self) -> None:
        manifest = small_manifest()
        manifest["pools"][0]["capacity"] = 1_000_000
        event = self.create(manifest, group=1)
        # The bodies of calls that wait for a silent group get 64 MiB.
        body, crowd = ONE_PLACE | {"payload": "x" * 16384}, 4500
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        with self.gateway("--call-timeout-ms", 60_000, threads=1) as (caller, _):
            settle([caller], f"{event}/holds", "warm")
            with ExitStack() as stack, selectors.DefaultSelector() as answered:
                peers = [stack.enter_context(closing(caller.connect())) for _ in range(crowd)]
                with self.without_majority(1):
                    for peer in peers:
                        peer.request("POST", f"{event}/holds", json.dumps(body), caller.headers())
                        answered.register(peer.sock, selectors.EVENT_READ)
                    self.assertTrue(answered.select(PATIENCE_S))
                    # The crowd may have left room, if some of it was shed for waiting.
                    keyed = stack.enter_context(selectors.DefaultSelector())
                    for key in map(str, range(crowd)):
                        peers.append(peer := stack.enter_context(closing(caller.connect())))
                        peer.request("POST", f"{event}/holds", json.dumps(body),
                                     caller.headers() | {"Idempotency-Key": key})
                        keyed.register(peer.sock, selectors.EVENT_READ, peer)
                        caller.get("/healthz")  # Keeps pace with the gateway's one thread.
                        if refused := keyed.select(0):
                            break
                    self.assertTrue(refused, "no call with a key was refused")
                    peers.remove(peer := refused[0][0].data)
                    shed = read_answer(peer, "POST", f"{event}/holds", body)
                statuses = Counter(peer.getresponse().status for peer in peers)
        self.assertEqual(shed.problem, (429, "overloaded", "unknown"))
        self.assertEqual(shed.headers["Retry-After"], "1")
        self.assertEqual(set(statuses), {201, 429})
        self.assertLess(statuses[201], crowd)
        self.assertEqual(self.sale.get(event)["total"]["held"], 1 + statuses[201])

    def test_a_stopping_gateway_answers_what_it_has_taken(self) -> None:
        holds = f"{self.create(group=1)}/holds"
        with self.gateway("--call-timeout-ms", 60_000) as (caller, process):
            settle([caller], holds, "warm")
            connection = caller.connect()
            self.addCleanup(connection.close)
            with caller.stream(holds.replace("holds", "changes/stream")) as messages:
                with self.without_majority(1):
                    connection.request("GET", holds.removesuffix("/holds"), None, caller.headers())
                    for _ in range(2):  # One for each thread, which has then read the first.
                        caller.get("/healthz")
                    process.terminate()
                    self.assertEqual(list(messages), [])
                self.assertEqual(connection.getresponse().status, 200)

    def test_each_key_counts_once_while_a_leader_and_a_gateway_die(self) -> None:
        manifest = small_manifest()
        manifest["pools"][0]["capacity"] = 1_000_000
        event = self.create(manifest, group=1)
        answers: dict[str, Answer] = {}
        enough = threading.Event()

        def buy(callers: list[Caller], worker: int) -> None:
            for number in count():
                if enough.is_set():
                    return
                key = f"{worker}/{number}"
                answers[key] = settle(callers, f"{event}/holds", key)

        def go_on() -> None:
            goal = len(answers) + 100
            eventually(lambda: len(answers) >= goal)

        with self.gateway() as (doomed, process), ThreadPoolExecutor(8) as pool:
            with self.sale.stream(f"{event}/changes/stream") as messages:
                callers = [doomed, self.sale]
                workers = [pool.submit(buy, callers, worker) for worker in range(8)]
                try:
                    go_on()
                    leader = eventually(lambda: self.leaders_of(1))[0]
                    self.signal_replica(1, leader, signal.SIGKILL)
                    process.kill()
                    callers.remove(doomed)  # Or they might reach whoever takes its port next.
                    go_on()
                    cluster_up(self.folder)
                    go_on()
                finally:
                    enough.set()
                for worker in workers:
                    worker.result()
                cursors = [int(message["id"]) for message in islice(messages, len(answers))]

        self.assertEqual(cursors, list(range(1, len(answers) + 1)))
        self.assertEqual(len({answer["hold"] for answer in answers.values()}), len(answers))
        for key, answer in answers.items():
            self.assertEqual(settle([self.sale], f"{event}/holds", key).text, answer.text)
        self.assertEqual(self.sale.get(event)["total"]["held"], len(answers))

    def leaders_of(self, group: int) -> list[int]:
        leader = self.operator.get("/v1/cluster")["groups"][group]["leader"]
        return [] if leader is None else [leader]


if __name__ == "__main__":
    unittest.main()
