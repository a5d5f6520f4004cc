"""The clients under load, while a real cluster's gateways and replicas fail."""

import json
import signal
import unittest
from contextlib import ExitStack
from typing import Any

from harness import PATIENCE_S, Caller, ClusterTest, eventually, send_signal, tessera
from installed import KINDS, arena, finish_load, for_each_kind, start
from relay import relay_to


def lose_a_hold(sale: Caller, kind: str, event: str, buyer: int) -> tuple[dict[str, Any], str]:
    """Makes a hold whose every answer is lost. Returns the fields for a retry, and its ID."""
    fields: Any = {"buyer": buyer, "best": {"count": 2}}
    with relay_to(sale.url) as relay:
        relay.lose_answer = b"POST"
        with start(kind, gateways=relay.url, token=sale.token, timeout=3) as client:
            lost = client.attempt("createHold", event, **fields)
    assert lost["outcome"] == "unknown", lost
    (taken,) = eventually(lambda: sale.get(f"/v1/events/{event}/buyers/{buyer}")["holds"])
    return fields | {"key": lost["key"]}, taken["hold"]


class Faults(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3", "--set", "warm_bytes=0"]

    def await_sales(self, events: list[str]) -> None:
        for event in events:
            def sold() -> Any:
                return self.sale.get(f"/v1/events/{event}").body.get("total", {}).get("sold", 0)

            before = eventually(sold)
            eventually(lambda: sold() > before + 20)

    def test_no_call_fails_and_none_is_doubled(self) -> None:
        events = {kind: [self.create(arena(), group=group).split("/")[-1] for group in (0, 1)]
                  for kind in KINDS}
        every = [event for kind in KINDS for event in events[kind]]
        with ExitStack() as stack:
            callers, gateways = zip(*(stack.enter_context(self.gateway(threads=1))
                                      for _ in range(5)))
            pools = [[callers[0].url], [caller.url for caller in callers[1:]]]
            plan: Any = {"gateways": pools, "token": self.sale.token, "callers": 32}
            loads = [stack.enter_context(start(kind, "load", **plan, events=events[kind]))
                     for kind in KINDS]
            self.await_sales(every)
            # Group 0's only gateway falls silent, as a machine does that has lost its power.
            send_signal(gateways[0].pid, signal.SIGSTOP)
            stack.callback(gateways[0].kill)
            self.await_sales(every)
            send_signal(gateways[0].pid, signal.SIGCONT)
            for stop in gateways[1].terminate, gateways[2].kill, gateways[3].kill, gateways[0].kill:
                self.await_sales(every)
                stop()
            self.await_sales(every)
            self.kill_leader(1)
            self.await_sales(every)
            for kind in KINDS:
                tessera("event", "move", "-c", self.folder / "cluster.toml", events[kind][0],
                        "--to", 1, "--timeout", f"{PATIENCE_S}s")
            self.await_sales(every)
            for load in loads:
                load.input.close()
            reader = stack.enter_context(start("node", **plan))
            for load in loads:
                print(load.kind, json.dumps(finish_load(load, events[load.kind], reader)))

    @for_each_kind
    def test_another_process_settles_an_unknown_call_with_its_key(self, kind: str) -> None:
        event = self.create().split("/")[-1]
        fields, hold = lose_a_hold(self.sale, kind, event, buyer=1)
        with start(kind, gateways=self.sale.url, token="stale") as client:
            refused = client.attempt("createHold", event, **fields)
        self.assertEqual((refused["code"], refused["outcome"]), ("unauthorized", "unknown"))
        with start(kind, gateways=self.sale.url, token=self.sale.token) as client:
            found = client.createHold(event, **fields)
            cursor = client.getSeatMap(event)["cursor"]
        self.assertEqual((found["hold"], cursor), (hold, "1"))

    @for_each_kind
    def test_a_feed_goes_on_through_another_gateway(self, kind: str) -> None:
        event = self.create(group=0).split("/")[-1]
        with self.gateway() as (one, first), self.gateway() as (other, second):
            pools = [[one.url], [other.url]]
            with start(kind, gateways=pools, token=one.token, timeout=3) as client:
                client.getAvailability(event, timeout=PATIENCE_S)
                client.followChanges(event, after="0")
                cursors = []
                for gateway in first, second:
                    for _ in range(3):
                        self.sale.post(f"/v1/events/{event}/holds",
                                       {"buyer": "1", "best": {"count": 1}})
                    cursors += [client.next()["cursor"] for _ in range(3)]
                    gateway.kill()
                self.assertEqual(cursors, list("123456"))
                self.assertEqual(client.attempt("next")["code"], "no_answer")


class Upgrade(ClusterTest):
    shape = ["--replicas", "3", "--log-format", "3", "--set", "warm_bytes=0"]

    def test_a_key_from_before_the_switch_finds_its_answer_after_it(self) -> None:
        event = self.create().split("/")[-1]
        holds = [lose_a_hold(self.sale, kind, event, buyer) for buyer, kind in enumerate(KINDS, 1)]
        eventually(lambda: tessera("upgrade", "finish", "-c", self.folder / "cluster.toml",
                                   check=False).returncode == 0)
        for kind, (fields, hold) in zip(KINDS, holds):
            with start(kind, gateways=self.sale.url, token=self.sale.token) as client:
                self.assertEqual(client.createHold(event, **fields)["hold"], hold)


if __name__ == "__main__":
    unittest.main()
