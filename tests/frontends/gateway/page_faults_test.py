"""What the page does and says while the network, the gateway or the cluster fails."""

import shutil
import signal
import time
import unittest
from collections.abc import Callable

from browser import PageTest
from harness import Caller, eventually, seats, send_signal, small_manifest
from relay import relay_to


class PageFaults(PageTest):
    def setUp(self) -> None:
        super().setUp()
        self.relay = self.enterContext(relay_to(self.sale.url))
        self.clerk = Caller(self.relay.url, self.sale.token)

    def hold_two(self, event: str) -> None:
        self.open(self.clerk, event)
        self.press("#hold-best")
        self.see("#countdown", "held for")

    def buy_a_short_hold(self, in_time: Callable[[str], bool]) -> str:
        """Returns the event, once a hold made after the page's has expired on the server.

        `in_time` says whether Buy came before the deadline. If a busy machine made it late, the
        case has not been set up, so it is set up anew with twice the time."""
        for hold_ms in (3000, 6000, 12000, 24000, 48000):
            event = self.create(small_manifest(hold_ms=hold_ms))
            self.browser.get("about:blank")
            self.open(self.clerk, event)
            self.press("#hold-best")
            self.see("#feed", "held")
            eventually(lambda: self.find("#buy").is_enabled() or self.find("#message").text)
            self.find("#buy").click()
            if in_time(event):
                later = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1, row="B")})
                eventually(lambda: self.sale.get(f"{event}/holds/{later['hold']}").status == 410)
                self.let_timers_run()
                return event
        self.fail("Buy never came before the hold's deadline")

    def see_recovery(self) -> None:
        eventually(lambda: not self.find("#trouble").is_displayed())
        self.see("#live", "on sale")

    def test_nothing_is_sold_while_the_chosen_event_has_not_loaded(self) -> None:
        before, chosen = self.create(), self.create()
        self.open(self.clerk, before)
        self.click_seat("free")
        self.relay.lose_request = f"{chosen}/manifest".encode()
        self.choose(chosen)
        for button in ("#hold", "#hold-best"):
            self.browser.execute_script("arguments[0].click()", self.find(button))
        time.sleep(0.5)
        self.assertEqual(self.sale.get(before)["total"]["held"], 0)
        self.assertIsNone(self.spot("free"))
        self.assertEqual((self.find("#basket").text, self.find("#count-free").text), ("", "–"))
        self.relay.lose_request = None
        self.press("#hold-best")
        self.see("#countdown", "held for")
        self.assertEqual([self.sale.get(e)["total"]["held"] for e in (before, chosen)], [0, 2])

    def test_a_purchase_whose_answer_is_lost_is_never_called_expired(self) -> None:
        def is_sold(event: str) -> bool:
            eventually(lambda: self.sale.get(event)["total"]["held"] == 0)
            return bool(self.sale.get(event)["total"]["sold"] == 2)

        self.relay.lose_answer = b"/purchase"
        self.buy_a_short_hold(is_sold)
        self.assertNotIn("expired", self.find("#message").text)
        self.see("#message", "not known whether the purchase went through")
        self.skip_an_hour()
        self.let_timers_run()
        self.assertNotIn("expired", self.find("#message").text)
        self.picture("unknown")
        self.browser.refresh()
        self.see("#countdown", "waiting for the answer")
        self.relay.lose_answer = None
        self.see("#message", "Bought: order ord_1, 100.00")

    def test_an_open_purchase_is_shown_after_a_reload_in_an_outage(self) -> None:
        event = self.create()
        self.hold_two(event)
        self.relay.lose_answer = b"/purchase"
        self.press("#buy")
        eventually(lambda: self.sale.get(event)["total"]["sold"] == 2)
        try:
            for replica in (0, 1):
                self.signal_replica(0, replica, signal.SIGSTOP)
            self.browser.refresh()
            self.see("#message", "not known whether the purchase went through")
            self.see("#total", "100.00")
            self.assertFalse(self.find("#hold-best").is_enabled())
        finally:
            for replica in (0, 1):
                self.signal_replica(0, replica, signal.SIGCONT)
        self.relay.lose_answer = None
        self.see("#message", "Bought: order ord_1, 100.00")

    def test_a_lost_purchase_is_called_expired_only_by_its_own_answer(self) -> None:
        def is_sent(_: str) -> bool:
            return "not known" in eventually(lambda: self.find("#message").text)

        self.relay.lose_request = b"/purchase"
        event = self.buy_a_short_hold(is_sent)
        self.assertEqual(self.sale.get(event)["total"]["held"], 0)
        self.assertIn("not known whether the purchase went through", self.find("#message").text)
        self.relay.lose_request = None
        self.see("#message", "expired")
        self.assertEqual(self.sale.get(event)["total"]["sold"], 0)

    def test_a_hold_whose_answer_is_lost_is_made_once(self) -> None:
        event = self.create()
        self.open(self.clerk, event)
        self.relay.lose_answer = b"/holds"
        self.press("#hold-best")
        self.see("#message", "not known whether the hold went through")
        self.browser.refresh()
        self.relay.lose_answer = None
        self.see("#countdown", "held for")
        self.assertEqual(self.sale.get(event)["total"]["held"], 2)

    def test_a_hold_that_runs_out_is_called_expired(self) -> None:
        event = self.create(small_manifest(hold_ms=1000))
        self.open(self.clerk, event)
        self.press("#hold-best")
        self.see("#message", "expired")
        self.assertEqual(self.find("#basket").text, "")

    def test_a_change_that_comes_late_does_not_hide_the_next(self) -> None:
        event = self.create()
        self.open(self.clerk, event)
        self.skip_an_hour()
        self.relay.lose_request = b"/seat-map"
        for seat in (1, 2):
            self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(seat)})
            self.see("#feed", f"row A, seat {seat}")

    def test_each_outage_has_its_own_words(self) -> None:
        event = self.create()
        with self.gateway("--call-timeout-ms", 1000) as (caller, gateway):
            self.relay.gateway_url = caller.url
            self.hold_two(event)
            try:
                for replica in (0, 1):
                    self.signal_replica(0, replica, signal.SIGSTOP)
                self.see("#trouble", "The ticket servers are not answering")
                self.see("#live", "offline")
            finally:
                for replica in (0, 1):
                    self.signal_replica(0, replica, signal.SIGCONT)
            self.see_recovery()
            try:
                send_signal(gateway.pid, signal.SIGSTOP)
                self.press("#buy")
                for place in ("#trouble", "#message"):
                    self.see(place, "The gateway has stopped answering")
                self.picture("hung")
            finally:
                gateway.kill()
        self.see("#trouble", "The gateway cannot be reached")
        self.relay.gateway_url = self.sale.url
        self.see("#message", "Bought: order ord_1")
        self.see_recovery()

    def test_a_revoked_token_asks_for_another_and_keeps_the_sale(self) -> None:
        self.hold_two(self.create())
        keys = shutil.copytree(self.folder / "keys", self.folder / "rotated-keys")
        (keys / "sale.token").write_text("the-token-that-replaces-it\n")
        with self.gateway("--keys", keys) as (caller, _):
            self.relay.gateway_url = caller.url
            self.see("#sign-in-error", "revoked. Your basket is kept")
            self.find("#token").send_keys("the-token-that-replaces-it\n")
            self.press("#buy")
            self.see("#message", "Bought: order ord_1")


if __name__ == "__main__":
    unittest.main()
