"""What the page says stays true after Back, in an outage, and when others change the facts."""

import unittest

from browser import PageTest
from harness import Caller, eventually, seats
from relay import relay_to


class PageTruth(PageTest):
    def setUp(self) -> None:
        super().setUp()
        self.event = self.create()

    def test_a_page_from_the_browsers_cache_tells_of_the_latest_sale(self) -> None:
        self.open(self.sale, self.event)
        page = self.browser.current_url
        self.press("#hold-best")
        self.see("#countdown", "held for")
        # First it was left with a hold, and then with the previous customer's receipt.
        for order, total in [("ord_1", "100.00"), ("ord_2", "50.00")]:
            self.browser.execute_script(
                "const order = arguments[0];"
                "addEventListener('pageshow', () => localStorage.restored = order)", order)
            self.browser.get(f"{page}icon.svg")
            self.browser.get(page)
            self.see("#live", "on sale")
            if order == "ord_2":
                self.pick("Stalls B 1")
                self.press("#hold")
            self.press("#buy")
            self.see("#message", f"Bought: order {order}, {total}")
            self.browser.back()
            self.browser.back()
            self.see("#live", "on sale")
            self.see("#message", f"Bought: order {order}, {total}")
            self.assertEqual(self.browser.execute_script("return localStorage.restored"), order)

    def test_the_countdown_stops_while_nothing_is_heard_of_the_hold(self) -> None:
        relay = self.enterContext(relay_to(self.sale.url))
        self.open(Caller(relay.url, self.sale.token), self.event)
        self.press("#hold-best")
        self.see("#countdown", "held for 1")
        relay.lose_request = b"/v1/"
        self.see("#trouble", "A hold stands still")
        self.see("#countdown", "at last look")
        shown = self.find("#countdown").text
        self.skip_an_hour()
        self.let_timers_run()
        self.assertEqual(self.find("#countdown").text, shown)
        relay.lose_request = None
        eventually(lambda: "last look" not in self.find("#countdown").text)
        self.see("#countdown", "held for 1")

    def test_a_reload_in_an_outage_shows_what_was_left_at_the_last_look(self) -> None:
        self.open(self.sale, self.event)
        self.press("#hold-best")
        self.see("#countdown", "held for 14:5")
        first = self.find("#countdown").text
        for _ in range(3):
            self.let_timers_run()
        self.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                     {"source": "fetch = () => Promise.reject(new TypeError())"})
        self.browser.refresh()
        self.see("#countdown", "at last look")
        self.assertLess(self.find("#countdown").text, first)

    def test_messages_follow_their_facts(self) -> None:
        self.open(self.sale, self.event)
        self.operator.post(f"{self.event}/pause")
        self.press("#hold-best")
        self.see("#message", "The sale is paused")
        self.operator.post(f"{self.event}/resume")
        eventually(lambda: not self.find("#message").text)
        self.pick("Stalls B 9")
        self.press("#hold-best")
        self.see("#message", "taken out of the basket: Stalls, row B, seat 9")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        self.sale.post(f"{self.event}/orders/ord_1/refund", {"seats": seats(1)})
        self.see("#message.bad", "Refunded since: Stalls, row A, seat 1.")
        self.sale.post(f"{self.event}/orders/ord_1/refund", {})
        self.see("#message.bad", "seat 1; Stalls, row A, seat 2.")
        self.assertNotIn("Bought", self.find("#message").text)

    def test_a_phone_shows_the_limit_the_basket_and_the_message(self) -> None:
        self.browser.set_window_size(400, 700)
        self.browser.get(self.sale.url)
        eventually(self.find("#sign-in").is_displayed)
        self.open(self.sale, self.event)  # The link changes only the fragment.
        self.browser.execute_script("document.getElementById('party').value = 63")
        self.press("#hold-best")
        self.assertIn("62", self.find("#party").get_property("validationMessage"))
        self.browser.execute_script("document.getElementById('party').value = 6")
        self.press("#hold-best")
        self.see("#countdown", "held for")
        places = self.find("#places")
        self.assertEqual(places.get_property("scrollHeight"), places.get_property("clientHeight"))
        self.press("#buy")
        self.see("#message", "Bought")
        self.assertTrue(self.browser.execute_script(
            "scrollTo(0, 0); return arguments[0].getBoundingClientRect().bottom <= innerHeight",
            self.find("#message")))
        self.picture("phone")


if __name__ == "__main__":
    unittest.main()
