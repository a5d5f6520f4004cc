"""What the page says stays true after Back, in an outage, and when others change the facts."""

import signal
import unittest

from browser import PageTest
from harness import Caller, eventually, seats
from relay import relay_to

# Replica 2 of the first group is up, but not ready.
UNREADY = """
const send = window.fetch;
window.fetch = async (url, options) => {
  const answer = await send(url, options);
  if (url !== 'v1/cluster' || !answer.ok) return answer;
  const cluster = await answer.json();
  Object.assign(cluster.groups[0].replicas[2], {role: 'follower', ready: false});
  return Response.json(cluster, {headers: answer.headers});
};
"""


class PageTruth(PageTest):
    def setUp(self) -> None:
        super().setUp()
        self.event = self.create()

    def elsewhere(self, page: str, host: str) -> None:
        """Goes to that host, and then opens the page again by its address."""
        self.browser.get(page.replace("127.0.0.1", host) + "icon.svg")
        self.browser.get(page)
        self.see("#live", "on sale")

    def back_twice(self) -> None:
        self.browser.back()
        self.browser.back()

    def sell_around_visits_to(self, host: str) -> None:
        self.open(self.sale, self.event)
        page = self.browser.current_url
        self.press("#hold-best")
        self.see("#countdown", "held for")
        # First it was left with a hold, and then with the previous customer's receipt.
        for order, total in [("ord_1", "100.00"), ("ord_2", "50.00")]:
            self.elsewhere(page, host)
            if order == "ord_2":
                self.pick("Stalls B 1")
                self.press("#hold")
            self.press("#buy")
            self.see("#message", f"Bought: order {order}, {total}")
            self.back_twice()
            self.see("#live", "on sale")
            # A busy browser may end a page that leaves for another site before its last handler
            # has run. The next page then tells of the same sale as one from before it reopened.
            self.see("#message", f"order {order}, {total}")
            beginnings = ("Bought: ", *["This tab was copied or reopened"] * (host == "localhost"))
            self.assertTrue(self.find("#message").text.startswith(beginnings))
        self.elsewhere(page, host)
        self.press("#sign-out")
        eventually(lambda: self.browser.execute_script(
            "return document.getElementById('sign-in')?.checkVisibility()"))
        self.back_twice()
        eventually(self.find("#sign-in").is_displayed)

    def test_after_back_it_tells_of_the_latest_sale(self) -> None:
        self.sell_around_visits_to("127.0.0.1")

    def test_so_it_does_after_back_through_another_site(self) -> None:
        self.sell_around_visits_to("localhost")

    def test_a_page_that_missed_its_farewell_is_expected_to_doubt_its_own_sale(self) -> None:
        self.open(self.sale, self.event)
        self.press("#hold-best")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        self.browser.execute_script("addEventListener('pagehide', () => localStorage.clear())")
        self.browser.refresh()
        self.see("#message.bad", "bought before that, as order ord_1")

    def test_the_countdown_goes_on_while_only_the_link_is_cut(self) -> None:
        relay = self.enterContext(relay_to(self.sale.url))
        self.open(Caller(relay.url, self.sale.token), self.event)
        self.press("#hold-best")
        self.see("#countdown", "held for 1")
        relay.lose_request = b"/v1/"
        self.see("#trouble", "A hold can expire")
        self.see("#countdown", "held for at least 1")
        self.skip_an_hour()
        self.see("#countdown", "may have expired")
        relay.lose_request = None
        self.see("#countdown", "held for 1")

    def test_it_stops_in_an_outage_at_what_was_left_also_after_a_reload(self) -> None:
        self.open(self.sale, self.event)
        self.press("#hold-best")
        self.see("#countdown", "held for 14:5")
        first = self.find("#countdown").text
        for _ in range(3):
            self.let_timers_run()
        try:
            for replica in (0, 1):
                self.signal_replica(0, replica, signal.SIGSTOP)
            self.see("#trouble", "A hold stands still")
            self.see("#countdown", "at last look")
            shown = self.find("#countdown").text
            self.assertLess(shown, first)
            self.skip_an_hour()
            self.let_timers_run()
            self.assertEqual(self.find("#countdown").text, shown)
            self.browser.refresh()
            self.see("#countdown", shown)
        finally:
            for replica in (0, 1):
                self.signal_replica(0, replica, signal.SIGCONT)
        eventually(lambda: "last look" not in self.find("#countdown").text)
        self.see("#countdown", "held for 1")

    def test_a_found_order_shows_a_later_refund(self) -> None:
        held = self.sale.post(f"{self.event}/holds", {"buyer": "7", "seats": seats(1, 2)})
        self.sale.post(f"{self.event}/holds/{held['hold']}/purchase", {})
        self.open(self.sale, self.event)
        self.find("#order-text").send_keys("ord_1\n")
        self.see("#found", "seat 2")
        self.sale.post(f"{self.event}/orders/ord_1/refund", {"seats": seats(1)})
        self.see("#found", "Refunded 50.00")

    def test_the_menu_has_no_series_and_an_unready_replica_is_marked(self) -> None:
        series = self.operator.post("/v1/series", {"name": "tour"})["event"]
        self.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": UNREADY})
        self.open(self.operator, self.event)
        self.assertFalse(self.browser.find_elements("css selector", f"option[value={series}]"))
        self.see("#groups .down", "2 not ready")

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
