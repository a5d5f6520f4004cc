"""What a gateway tells operators and load balancers."""

import unittest
from concurrent.futures import ThreadPoolExecutor

from harness import Caller, ClusterTest, seats, tessera

HOLDS = 'operation="POST /v1/events/{event}/holds"'


class Metrics(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3"]

    def test_every_thread_s_answers_are_counted_and_timed(self) -> None:
        holds = f"{self.create()}/holds"
        with self.gateway(threads=4) as (caller, _):
            with ThreadPoolExecutor(8) as pool:
                for buyer in range(40):
                    pool.submit(caller.post, holds, {"buyer": str(buyer), "seats": seats(1)})
            caller.get("/v1/events/nothing/of/the/kind")
            metrics = caller.metrics()
        answers = {name.partition("{")[2][:-1]: count for name, count in metrics.items()
                   if name.startswith("tessera_gateway_answers_total")}
        self.assertEqual(answers, {f'{HOLDS},status="201",code="ok"': 1,
                                   f'{HOLDS},status="409",code="conflict"': 39,
                                   'operation="other",status="404",code="no_such_path"': 1})
        waits = "tessera_gateway_wait_seconds"
        buckets = [count for name, count in metrics.items()
                   if name.startswith(f"{waits}_bucket{{{HOLDS}")]
        self.assertEqual(buckets, sorted(buckets))
        self.assertEqual((buckets[-1], metrics[f"{waits}_count{{{HOLDS}}}"]), (40, 40))
        self.assertGreater(metrics[f"{waits}_sum{{{HOLDS}}}"], 0)
        stages = [total for name, total in metrics.items()
                  if name.startswith("tessera_gateway_stage_seconds_sum")]
        self.assertEqual(len(stages), 10)
        self.assertGreater(sum(stages), 0)
        self.assertGreater(metrics['tessera_gateway_stage_seconds_count{stage="log"}'], 40)

    def test_they_need_a_token(self) -> None:
        self.assertEqual(Caller(self.sale.url, None).get("/metrics").status, 401)

    def test_answers_name_their_event_s_group(self) -> None:
        for group in (0, 1):
            event = self.create(group=group)
            wanted = {"buyer": "1", "seats": seats(1)}
            for answer in (self.sale.post(f"{event}/holds", wanted),
                           self.sale.post(f"{event}/holds", wanted),
                           self.sale.get(f"{event}/seat-map")):
                self.assertEqual(answer.headers["Tessera-Group"], str(group))
        config = self.folder / "cluster.toml"
        tessera("event", "move", event.split("/")[-1], "--to", 0, "-c", config)
        for _ in range(4):
            self.assertEqual(self.sale.get(event).headers["Tessera-Group"], "0")

    def test_so_do_those_about_a_new_or_archived_event(self) -> None:
        created = self.operator.post("/v1/imports?name=brief&group=0",
                                     "section,row,seat,tier,price\nS,A,1,t,1\n")
        self.assertEqual((created.status, created.headers["Tessera-Group"]), (201, "0"))
        tessera("event", "move", "brief", "--to", 1, "-c", self.folder / "cluster.toml")
        event = "/v1/events/" + created.body["event"]
        for status, answer in ((409, self.operator.post(f"{event}/archive", {})),
                               (200, self.operator.post(f"{event}/archive", {"force": True})),
                               (410, self.sale.get(event))):
            self.assertEqual((answer.status, answer.headers["Tessera-Group"]), (status, "1"))


if __name__ == "__main__":
    unittest.main()
