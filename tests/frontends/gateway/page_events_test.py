"""The page follows its events, and says nothing of one that it does not know."""

import signal
import time
import unittest

from browser import PageTest
from harness import Caller, cluster_down, cluster_up, eventually, small_manifest, tessera
from relay import relay_to

TIME_OUT_ONE_WRITE = """
const real = fetch;
window.fetch = async (url, options) => {
  if (options.method !== 'POST') return real(url, options);
  window.fetch = real;
  return new Response('{"status": 504, "code": "timed_out", "outcome": "unknown"}',
                      {status: 504, headers: {'Content-Type': 'application/problem+json'}});
};
"""


class Events(PageTest):
    shape = ["--groups", "2", "--replicas", "3"]

    def setUp(self) -> None:
        super().setUp()
        self.relay = self.enterContext(relay_to(self.sale.url))
        self.clerk = Caller(self.relay.url, self.sale.token)

    def archive(self, event: str) -> None:
        tessera("event", "archive", event.split("/")[-1], "--yes", "--force",
                "-c", self.folder / "cluster.toml")

    def menu(self) -> list[str]:
        script = "return [...document.getElementById('events').options].map(({text}) => text)"
        return list(self.browser.execute_script(script))

    def hold_two(self, event: str) -> None:
        self.open(self.clerk, event)
        self.press("#hold-best")
        self.see("#countdown", "held for")

    def test_the_menu_follows_names_and_archives(self) -> None:
        event, other = self.create(name="gala"), self.create(name="matinee")
        self.open(self.clerk, event)
        self.operator.post(f"{event}/rename", {"name": "premiere"})
        self.archive(other)
        self.create(name="matinee")
        self.create(name="last")
        eventually(lambda: "last" in self.menu())
        self.assertEqual(self.menu()[-3:], ["premiere", "matinee", "last"])
        self.see("#events option:checked", "premiere")

    def test_an_archived_event_has_no_basket_and_stays_chosen(self) -> None:
        self.create()
        event = self.create(name="night")
        self.hold_two(event)
        self.archive(event)
        self.create(name="night")
        for _ in range(2):
            self.see("#live", "archived")
            self.see("#message", "the places in the basket are gone")
            self.see("#events option:checked", "night (archived)")
            self.assertEqual((self.find("#basket").text, self.find("#countdown").text), ("", ""))
            self.assertFalse(self.find("#buy").is_enabled() or self.find("#hold-best").is_enabled())
            self.assertIsNone(self.spot("free"))
            self.browser.refresh()

    def test_a_purchase_that_an_archive_leaves_in_doubt_says_so(self) -> None:
        event = self.create()
        self.hold_two(event)
        self.relay.lose_answer = b"/purchase"
        self.press("#buy")
        self.see("#message", "not known whether the purchase went through")
        self.archive(event)
        self.browser.refresh()
        self.relay.lose_answer = None
        self.see("#message", "archived. It is not known whether the purchase went through")

    def test_a_purchase_in_another_event_goes_on_after_a_reload(self) -> None:
        event, other = self.create(), self.create()
        self.hold_two(event)
        self.relay.lose_request = b"/purchase"
        self.press("#buy")
        self.see("#message", "not known whether the purchase went through")
        self.choose(other)
        self.browser.refresh()
        self.see("#elsewhere", "waiting for the answer")
        self.relay.lose_request = None
        self.see("#elsewhere", "see how it ended")
        self.assertEqual(self.sale.get(event)["total"]["sold"], 2)
        self.browser.refresh()
        self.see("#elsewhere", "see how it ended")
        self.press("#elsewhere button")
        self.see("#message", "Bought: order ord_1, 100.00")
        self.choose(other)
        self.assertEqual(self.find("#elsewhere").text, "")

    def test_many_windows_sell(self) -> None:
        event = self.create()
        self.hold_two(event)
        first = self.browser.current_window_handle
        for _ in range(7):
            self.browser.switch_to.new_window("window")
            self.browser.get(f"{self.clerk.url}/#token={self.clerk.token}")
            self.see("#live", "on sale")
        self.browser.switch_to.window(first)
        self.press("#buy")
        self.see("#message", "Bought")

    def test_no_seat_is_shown_before_its_state_is_known(self) -> None:
        before, chosen = self.create(), self.create()
        self.open(self.clerk, before)
        self.relay.lose_request = f"{chosen}/seat-map".encode()
        self.choose(chosen)
        self.see("#trouble", "cannot be reached")
        self.let_timers_run()
        self.assertIsNone(self.spot("sold"))
        self.assertEqual(self.find("#empty").text, "Loading…")
        self.assertFalse(self.find("#seat-text").is_enabled())
        self.relay.lose_request = None
        self.pick("A3")

    def test_a_sale_needs_only_its_own_group(self) -> None:
        event = self.create(name="apart", group=1)
        with self.gateway("--call-timeout-ms", 2000) as (caller, _):
            self.relay.gateway_url = caller.url
            self.hold_two(event)
            try:
                for replica in (0, 1):
                    self.signal_replica(0, replica, signal.SIGSTOP)
                self.browser.refresh()
                self.see("#countdown", "held for")
                eventually(self.find("#events-note").is_displayed)
                eventually(lambda: not self.find("#trouble").is_displayed())
                self.see("#events option:checked", "apart")
                self.press("#buy")
                self.see("#message", "Bought")
            finally:
                for replica in (0, 1):
                    self.signal_replica(0, replica, signal.SIGCONT)
            eventually(lambda: not self.find("#events-note").is_displayed())

    def test_another_cluster_at_the_same_address_gets_no_basket(self) -> None:
        def found(name: str) -> tuple[Caller, str]:
            folder = self.folder.parent / name
            self.addCleanup(cluster_down, folder)
            cluster_up(folder, "--groups", 1, "--replicas", 3)
            self.relay.gateway_url = (folder / "gateway.url").read_text().strip()
            caller = Caller(self.relay.url, (folder / "keys/operator.token").read_text().strip())
            made = caller.post("/v1/events", {"name": name, "manifest": small_manifest()})
            return caller, f"/v1/events/{made['event']}"

        caller, event = found("rehearsal")
        self.open(caller, event)
        self.pick("A1")
        self.relay.lose_request = b"/holds"
        self.press("#hold")
        self.see("#message", "not known whether the hold went through")
        caller, namesake = found("opera")
        self.assertEqual(namesake, event)
        eventually(self.find("#token").is_displayed)
        # Meanwhile the hold is retried, and only a read that names no cluster is answered.
        self.relay.lose_request = b"GET /v1/events"
        self.find("#token").send_keys(f"{caller.token}\n")
        time.sleep(3)
        self.relay.lose_request = None
        self.see("#message", "another cluster")
        self.assertEqual((self.menu(), self.find("#basket").text), (["opera"], ""))
        self.assertEqual(caller.get(event)["total"]["held"], 0)

    def test_a_retry_waits_for_a_read_that_names_the_cluster(self) -> None:
        event = self.create()
        self.open(self.clerk, event)
        self.pick("A1")
        self.relay.lose_request = b" /v1/events"
        self.press("#hold")
        self.see("#message", "not known whether the hold went through")
        self.relay.lose_request = b"GET /v1/events"
        time.sleep(3)
        self.assertEqual(self.sale.get(event)["total"]["held"], 0)
        self.relay.lose_request = None
        eventually(lambda: self.sale.get(event)["total"]["held"] == 1)

    def test_a_retry_waits_for_that_read_after_a_504_too(self) -> None:
        event = self.create()
        self.open(self.clerk, event)
        self.pick("A1")
        self.browser.execute_script(TIME_OUT_ONE_WRITE)
        self.relay.lose_request = b"GET /v1/events"
        self.press("#hold")
        self.see("#message", "not known whether the hold went through")
        self.let_timers_run()
        self.assertEqual(self.sale.get(event)["total"]["held"], 0)
        self.relay.lose_request = None
        self.see("#countdown", "held for")

    def test_references_of_dots_are_found(self) -> None:
        event = self.create()
        self.open(self.clerk, event)
        for number, reference in enumerate((".", "..", "a+b &c"), 1):
            held = self.sale.post(f"{event}/holds", {"buyer": "1", "best": {"count": 1}})
            self.sale.post(f"{event}/holds/{held['hold']}/purchase", {"reference": reference})
            self.find("#order-text").clear()
            self.find("#order-text").send_keys(f"{reference}\n")
            self.see("#found", f"ord_{number} · {reference} · ")


if __name__ == "__main__":
    unittest.main()
