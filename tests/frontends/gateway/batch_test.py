"""Each item of a batch fares as it would alone."""

import json
import signal
import unittest
from contextlib import ExitStack, closing
from typing import Any

from harness import ClusterTest, seats, send_signal, small_manifest, tessera

ONE_PLACE = {"buyer": "1", "standing": {"pool": "Floor", "count": 1}}


class Batches(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3"]

    def test_an_item_gets_the_answer_of_a_lone_call(self) -> None:
        event = self.create()
        holds, client = f"{event}/holds", "tessera:" + "5a" * 16
        calls: list[tuple[str, Any, str]] = [
            (holds, {"buyer": "1", "seats": seats(1), "payload": 'é\n"}'}, "a"),
            (holds, {"buyer": "2", "seats": seats(1)}, ' "b" '),
            (holds, {"buyer": "2", "seats": seats(99)}, "c"),
            (holds, ONE_PLACE, f"{client}:1"),
            (holds, ONE_PLACE, f"{client}:2"),
            (holds, ONE_PLACE, f"{client}:02"),
            (holds, ONE_PLACE, f"{client}:{2**64 - 1}"),
            (holds, ONE_PLACE, f"tessera:{'5A' * 16}:2"),
            (holds, {"buyer": None}, "d"),
            (holds, {}, "e"),
            (holds, ONE_PLACE, "k" * 256),
            (holds, {"payload": "x" * (128 << 10)}, "f"),
            (f"{event}/pause", {}, "g"),
            (f"{event}/seat-map", {}, "h"),
            ("/v1/events/nowhere/holds", ONE_PLACE, "i"),
            ("/v2", {}, "j"),
        ]
        lines = self.sale.batch([{"path": p, "body": body, "key": key} for p, body, key in calls])
        self.assertEqual([line["status"] for line in lines],
                         [201, 409, 400, *[201] * 5, 400, 400, 400, 413, 403, 405, 404, 404])
        for line, call in zip(lines, calls):
            alone = self.sale.post(*call)
            self.assertEqual((line["status"], line["body"], str(line.get("group"))),
                             (alone.status, alone.body, str(alone.headers["Tessera-Group"])))
        self.assertEqual(self.sale.get(event)["total"]["held"], 6)

    def test_the_command_line_can_repeat_a_call_with_a_counted_key(self) -> None:
        event, key = self.create(), f"tessera:{'5a' * 16}:1"
        held = self.sale.post(f"{event}/holds", {"buyer": "7", "best": {"count": 1}}, key)
        again = tessera("hold", event.split("/")[-1], "--buyer", 7, "--best", 1, "--key", key,
                        "-c", self.folder / "cluster.toml")
        self.assertIn(held["hold"], again.stdout)
        self.assertEqual(self.sale.get(event)["total"]["held"], 1)

    def test_reads_large_and_small(self) -> None:
        manifest = small_manifest()
        manifest["sections"][0]["rows"][0]["seats"] = [str(n) for n in range(5000)]
        event = self.create(manifest)
        paths = [f"{event}/manifest", f"{event}/changes?limit=1", f"{event}/seat-map", event]
        for line, path in zip(self.sale.batch([{"method": "GET", "path": p} for p in paths]),
                              paths):
            alone, stamp = self.sale.get(path), {"position": 0, "time": 0}
            self.assertEqual(line["body"] | stamp, alone.body | stamp)
            self.assertEqual(line["cluster"], alone.headers["Tessera-Cluster"])

    def test_a_bad_line_fails_alone(self) -> None:
        event = self.create()
        good = json.dumps({"body": ONE_PLACE, "path": f"{event}/holds"})
        bad: list[Any] = [
            "{", "[]", "7", "{}", good[:-1], good + good, good + "}", good[:-1] + ',"path":"/"}',
            good.replace('"1"', "tru"), good.replace('"1"', '"\\ud800"'),
            good.replace('"1"', '"1","buyer":"2"'), good[:-1] + ',"key":null}',
            good[:-1] + ',"Key":"k"}', {"path": f"{event}/holds", "body": "{}"},
            {"path": "/v1/batch"}, {"method": "GET", "path": "/metrics"},
            {"method": "GET", "path": "/"}, {"method": "GET", "path": f"{event}/changes/stream"}]
        lines = self.sale.batch([*bad, "\r", good + "\r"])
        self.assertEqual([line["status"] for line in lines], [400] * len(bad) + [201])
        self.assertEqual(lines[-1]["item"], len(bad) + 1)
        self.assertEqual(self.sale.get(event)["total"]["held"], 1)

    def test_limits(self) -> None:
        event = self.create()
        line = json.dumps({"path": f"{event}/holds", "body": ONE_PLACE})
        for body, key, status in [(f"{line}\n" * 1001, None, 413), ("\n", None, 400),
                                  (line + " " * (1 << 20), None, 413), (line, "key", 400)]:
            answer = self.sale.post("/v1/batch", body, key)
            self.assertEqual((answer.status, answer["outcome"]), (status, "not_done"))
        self.assertEqual(len({one["body"]["hold"] for one in self.sale.batch([line] * 1000)}), 1000)

    def test_a_gateway_that_is_behind_refuses_holds_before_purchases(self) -> None:
        event = self.create()
        hold = self.sale.post(f"{event}/holds", ONE_PLACE)["hold"]
        # These are short, so that the kernel keeps all that is sent to a stopped gateway.
        items = [{"path": f"{event}/holds"}] * 999 + [{"path": f"{event}/holds/{hold}/purchase"}]
        # The later peers read nothing until the first has its whole answer.
        with self.gateway("--request-timeout-ms", 120_000, threads=1) as (caller, child), \
                ExitStack() as stack:
            peers = [stack.enter_context(closing(caller.connect())) for _ in range(100)]
            try:
                send_signal(child.pid, signal.SIGSTOP)
                for peer in peers:
                    peer.request("POST", "/v1/batch", "\n".join(map(json.dumps, items)),
                                 caller.headers())
            finally:
                send_signal(child.pid, signal.SIGCONT)
            answers = [{line["item"]: line["status"] for line in map(json.loads, one.getresponse())}
                       for one in peers]
        endings = {(statuses[0], statuses[999]) for statuses in answers}
        self.assertEqual(endings, {(400, 201), (429, 201)})

    def test_a_silent_group_holds_back_no_other_answer(self) -> None:
        items = [{"path": f"{self.create(group=g)}/holds", "body": ONE_PLACE} for g in (1, 0)]
        with self.gateway("--call-timeout-ms", 120_000) as (caller, child), \
                closing(caller.connect()) as connection:
            # The connection serves again, and a gateway that is stopping finishes the batch.
            for stop in (False, True):
                try:
                    for replica in range(3):
                        self.signal_replica(1, replica, signal.SIGSTOP)
                    connection.request("POST", "/v1/batch", "\n".join(map(json.dumps, items)),
                                       caller.headers())
                    response = connection.getresponse()
                    first = json.loads(response.readline())
                    if stop:
                        child.terminate()
                finally:
                    for replica in range(3):
                        self.signal_replica(1, replica, signal.SIGCONT)
                self.assertFalse(response.will_close)
                second = json.loads(response.read())
                self.assertEqual([(line["item"], line["status"]) for line in (first, second)],
                                 [(1, 201), (0, 201)])


if __name__ == "__main__":
    unittest.main()
