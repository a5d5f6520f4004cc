"""A clerk is charged what the basket shows, or is told, whatever others do meanwhile."""

import signal
import unittest
from typing import Any

from browser import PageTest
from harness import Caller, eventually, seats, send_signal, small_manifest
from relay import relay_to

# Holds back the page's requests whose address or key has this text, until window.letGo().
HOLD_BACK = """
const [text, send] = [arguments[0], window.fetch];
const gate = new Promise((open) => window.letGo = open);
window.waiting = 0;
window.fetch = async (url, options) => {
  if (url.includes(text) || options.headers['Idempotency-Key']?.includes(text)) {
    window.waiting++;
    await gate;
  }
  return send(url, options);
};
"""

# The claim is the second purchase, by which the page learns whether the order is its own.
LOSE_THE_CLAIMS_ANSWER = """
const send = window.fetch;
window.fetch = async (url, options) => {
  const answer = await send(url, options);
  if (options.headers['Idempotency-Key']?.startsWith('page/')) throw new TypeError();
  return answer;
};
"""

# The website buys the hold first, with window.websites, and the two purchases share a log time.
BUY_JUST_AFTER_THE_WEBSITE = """
const send = window.fetch;
window.fetch = async (url, options) => {
  const key = options.headers['Idempotency-Key'];
  if (!url.endsWith('/purchase') || key.startsWith('page/')) return send(url, options);
  const headers = {...options.headers, 'Idempotency-Key': `web/${key}`};
  const first = await send(url, {...options, headers, body: JSON.stringify(window.websites)});
  const {time} = await first.json();
  return Response.json({...await (await send(url, options)).json(), time});
};
"""

# The next request whose address has window.stray meets a gateway with an older cluster file.
STRAY = """
const send = window.fetch;
window.fetch = async (url, options) => {
  if (!window.stray || !url.includes(window.stray)) return send(url, options);
  window.stray = null;
  const problem = {status: 404, code: 'unknown_event', outcome: 'not_done', detail: 'no group 1'};
  const headers = {'Content-Type': 'application/problem+json'};
  return new Response(JSON.stringify(problem), {status: 404, headers});
};
"""


class Basket(PageTest):
    def setUp(self) -> None:
        super().setUp()
        self.relay = self.enterContext(relay_to(self.sale.url))
        self.clerk = Caller(self.relay.url, self.sale.token)
        self.event = self.create()
        self.open(self.clerk, self.event)

    def amend(self, **changes: Any) -> None:
        self.assertEqual(self.operator.post(f"{self.event}/amend", changes).status, 200)

    def set_price(self, price: int) -> None:
        self.amend(prices=[{"tier": "full", "price": price}])

    def wait_for_price(self, shown: str) -> None:
        """Until the page has the manifest with it. This neither types nor moves the pointer."""
        hover = """
        const [clientX, clientY] = arguments;
        const move = new PointerEvent('pointermove', {clientX, clientY});
        document.getElementById('map').dispatchEvent(move);
        return document.getElementById('tip').textContent;
        """
        eventually(lambda: (at := self.spot("free")) and
                   shown in self.browser.execute_script(hover, *at))

    def web_hold(self, *numbers: int) -> str:
        held = self.sale.post(f"{self.event}/holds", {"buyer": "7", "seats": seats(*numbers)})
        return f"{self.event}/holds/{held['hold']}"

    def find_hold(self) -> None:
        self.find("#order-text").send_keys("7\n")
        self.see("#found", "Put in basket")

    def take_over(self) -> None:
        self.find_hold()
        self.press("#found button")
        self.see("#countdown", "held for")

    def order(self) -> Any:
        return self.sale.get(f"{self.event}/orders/ord_1")

    def see_warning(self, text: str) -> None:
        self.see("#message", text)
        self.assertEqual(self.find("#message").get_attribute("class"), "bad")
        self.assertNotIn("Bought", self.find("#message").text)

    def hold_back(self, text: str) -> None:
        self.browser.execute_script(HOLD_BACK, text)

    def wait_until_held_back(self) -> None:
        eventually(lambda: self.browser.execute_script("return waiting"))

    def test_picked_seats_follow_a_new_price(self) -> None:
        self.pick("A1")
        self.set_price(7000)
        self.see_warning("The total is now 70.00, not 50.00")
        self.pick("A2")
        self.assertEqual(self.find("#total").text, "140.00")
        other = self.create()
        self.choose(other)
        self.set_price(1000)
        self.browser.refresh()
        self.choose(self.event)
        self.see_warning("The total is now 20.00, not 140.00")
        self.assertEqual(self.find("#total").text, "20.00")

    def test_a_hold_at_another_price_than_was_shown_says_so(self) -> None:
        self.pick("A1")
        self.hold_back("/holds")
        self.press("#hold")
        self.wait_until_held_back()
        self.set_price(7000)
        self.browser.execute_script("letGo()")
        self.see("#countdown", "held for")
        self.see_warning("The total is now 70.00, not 50.00")

    def test_a_picked_seat_that_is_blocked_leaves_the_total(self) -> None:
        self.pick("A1")
        self.pick("A2")
        self.operator.post(f"{self.event}/block", {"seats": seats(1)})
        self.see_warning("Stalls, row A, seat 1 is not available")
        self.assertEqual(self.find("#total").text, "50.00")

    def test_a_picked_seat_that_is_lost_at_the_last_moment_is_named(self) -> None:
        self.pick("A1")
        self.pick("A2")
        self.hold_back("/holds")
        self.press("#hold")
        self.wait_until_held_back()
        self.web_hold(1)
        self.browser.execute_script("letGo()")
        self.see_warning("Stalls, row A, seat 1 is not available")
        self.assertEqual(self.find("#total").text, "50.00")

    def test_the_chosen_area_outlasts_a_correction_and_a_reload(self) -> None:
        self.browser.find_element("xpath", "//option[.='Floor (standing)']").click()
        self.set_price(7000)
        self.wait_for_price("70.00")
        for _ in range(2):
            self.press("#hold-best")
            self.see("#countdown", "held for")
            self.assertIn("2 × Floor", self.find("#basket").text)
            self.press("#release")
            self.see("#message", "Released")
            self.browser.refresh()

    def test_a_correction_does_not_cut_off_typing(self) -> None:
        self.find("#seat-text").send_keys("B")
        self.find("#customer").send_keys("1234")
        self.set_price(7000)
        self.wait_for_price("70.00")
        self.hands().send_keys("5678").perform()
        self.assertEqual(self.find("#seat-text").get_attribute("value"), "B")
        self.press("#hold-best")
        eventually(self.find("#reference").is_enabled)
        self.find("#reference").send_keys("card-47")
        self.set_price(8000)
        self.wait_for_price("80.00")
        self.hands().send_keys("11").perform()
        self.press("#buy")
        self.see("#message", "Bought: order ord_1, 140.00")
        self.assertEqual((self.order()["buyer"], self.order()["reference"]),
                         ("12345678", "card-4711"))

    def test_a_correction_moves_no_seat(self) -> None:
        self.pick("A5")
        self.press("#zoom-in")
        before = self.spot("mine")
        added = "section,row,from,to,tier\nCircle,A,1,60,full\n"
        self.add_new(f"{self.event}/imports", added)
        self.set_price(7000)
        self.wait_for_price("70.00")
        self.assertEqual(self.spot("mine"), before)
        self.pick("Circle A 60")

    def test_a_picked_seat_that_is_found_again_stays(self) -> None:
        self.pick("A5")
        self.find("#seat-text").send_keys("A5\n")
        self.pick("A6")
        self.see("#basket", "seat 6")
        self.assertIn("seat 5", self.find("#basket").text)
        self.find("#seat-text").send_keys("A5")
        self.see("#matches", "remove from basket")
        self.press("#matches button")
        eventually(lambda: "seat 5" not in self.find("#basket").text)
        self.assertIn("seat 6", self.find("#basket").text)

    def test_a_seat_is_found_in_the_digits_of_any_script(self) -> None:
        added = "section,row,seat,tier\nCircle,A,\u0661\u0662,full\nCircle,A,\u0669,full\n"
        self.add_new(f"{self.event}/imports", added.encode())
        self.set_price(7000)
        self.wait_for_price("70.00")
        for typed, found in (("Circle A 12", "seat \u0661\u0662"), ("A \u06f5", "seat 5"),
                             ("Circle A \u0669", "seat \u0669")):
            self.pick(typed)
            self.see("#basket", found)

    def test_the_basket_follows_its_hold(self) -> None:
        hold = self.web_hold(1, 2, 3, 4)
        self.take_over()
        self.sale.post(f"{hold}/release", {"seats": seats(3, 4)})
        self.see_warning("The total is now 100.00, not 200.00")
        self.assertNotIn("seat 3", self.find("#basket").text)
        self.sale.post(f"{hold}/release", {})
        self.see_warning("released")
        self.assertEqual((self.find("#basket").text, self.find("#countdown").text), ("", ""))

    def test_buy_stops_at_a_change_that_the_basket_has_not_shown(self) -> None:
        hold = self.web_hold(1, 2, 3, 4)
        self.take_over()
        self.relay.lose_request = b"/holds/"
        self.sale.post(f"{hold}/release", {"seats": seats(3, 4)})
        self.press("#buy")
        self.see("#countdown", "waiting for the answer")
        self.relay.lose_request = None
        self.see_warning("The total is now 100.00, not 200.00")
        self.assertEqual(self.sale.get(self.event)["total"]["sold"], 0)
        self.press("#buy")
        self.see("#message", "Bought: order ord_1, 100.00")

    def test_a_change_that_overtakes_the_purchase_is_told(self) -> None:
        hold = self.web_hold(1, 2)
        self.take_over()
        self.hold_back("/purchase")
        self.press("#buy")
        self.wait_until_held_back()
        self.sale.post(f"{hold}/release", {"seats": seats(1)})
        self.browser.execute_script("letGo()")
        self.see_warning("do not charge 100.00")
        self.see_warning("order ord_1, 50.00: Stalls, row A, seat 2")

    def test_a_hold_that_is_bought_elsewhere_is_no_sale_here(self) -> None:
        hold = self.web_hold(1)
        self.take_over()
        self.sale.post(f"{hold}/purchase", {"reference": "t1"})
        self.see_warning("already been bought, as order ord_1 with the reference t1")
        self.pick("A2")
        self.press("#found button")
        self.see_warning("already been bought")
        self.assertEqual(self.find("#recent").text, "")

    def test_a_purchase_elsewhere_that_overtakes_a_step_is_no_sale_here(self) -> None:
        for seat, (button, step) in enumerate((("#buy", "purchase"), ("#release", "release")), 1):
            self.browser.refresh()
            eventually(self.find("#order-text").is_enabled)
            hold = self.web_hold(seat)
            self.take_over()
            self.hold_back(f"/{step}")
            self.press(button)
            self.wait_until_held_back()
            bought = self.sale.post(f"{hold}/purchase")
            eventually(lambda: self.sale.get(self.event)["time"] > bought["time"])
            self.browser.execute_script("letGo()")
            self.see_warning(f"already been bought, as order ord_{seat} with no reference")

    def test_of_two_tills_that_buy_at_once_one_has_sold(self) -> None:
        self.web_hold(1)
        with self.gateway(threads=1) as (caller, gateway):
            self.relay.gateway_url = caller.url
            tills = []
            for _ in range(2):
                self.browser.switch_to.new_window("window")
                tills.append(self.browser.current_window_handle)
                self.open(self.clerk, self.event)
                self.take_over()
                self.hold_back("/purchase")
                self.press("#buy")
                self.wait_until_held_back()
            # The gateway finds both purchases when it wakes, and they get one time in the log.
            try:
                send_signal(gateway.pid, signal.SIGSTOP)
                for till in tills:
                    self.browser.switch_to.window(till)
                    self.browser.execute_script("letGo()")
                self.let_timers_run()
            finally:
                send_signal(gateway.pid, signal.SIGCONT)
            told = []
            for till in tills:
                self.browser.switch_to.window(till)
                self.see("#message", "ought")
                told.append(self.find("#message").text.startswith("Bought"))
        self.assertEqual(sorted(told), [False, True])
        self.assertRegex(self.order()["payload"], r"^box office \d+$")

    def test_a_purchase_of_the_website_at_the_same_log_time_is_not_the_tills(self) -> None:
        self.browser.execute_script(BUY_JUST_AFTER_THE_WEBSITE)
        for seat, body in ((1, {}), (2, {"payload": "Ada"})):
            self.web_hold(seat)
            self.find("#order-text").clear()
            self.take_over()
            self.browser.execute_script("window.websites = arguments[0]", body)
            self.press("#buy")
            self.see_warning(f"already been bought, as order ord_{seat}")

    def test_a_gateway_that_lacks_the_group_ends_no_sale(self) -> None:
        self.browser.execute_script(STRAY)
        self.press("#hold-best")
        self.see("#countdown", "held for")
        self.browser.execute_script("window.stray = '/holds/hold_'")
        eventually(lambda: self.browser.execute_script("return !window.stray"))
        self.browser.execute_script("window.stray = '/orders/ord_'")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        self.assertNotIn("payload", self.order().body)

    def open_a_copy(self) -> None:
        before = set(self.browser.window_handles)
        self.browser.execute_script("window.open(location.href)")
        (copy,) = eventually(lambda: set(self.browser.window_handles) - before)
        self.browser.switch_to.window(copy)

    def sales_of_a_tab_and_its_copy(self, copied_at: str) -> int:
        self.web_hold(1)
        self.take_over()
        self.hold_back(copied_at)
        self.press("#buy")
        self.wait_until_held_back()
        self.browser.execute_script("window.open(location.href); letGo()")
        eventually(lambda: len(self.browser.window_handles) == 2)
        sales = 0
        for tab in self.browser.window_handles:
            self.browser.switch_to.window(tab)
            self.see("#message", "ought")
            sales += self.find("#message").text.startswith("Bought")
        return sales

    def test_of_a_tab_and_a_copy_made_during_the_purchase_one_has_sold(self) -> None:
        self.assertEqual(self.sales_of_a_tab_and_its_copy("/purchase"), 1)

    def test_of_a_tab_and_a_copy_made_during_the_claim_one_has_sold(self) -> None:
        self.assertEqual(self.sales_of_a_tab_and_its_copy("page/"), 1)

    def test_a_reload_during_the_claim_keeps_the_sale(self) -> None:
        self.web_hold(1)
        self.take_over()
        self.browser.execute_script(LOSE_THE_CLAIMS_ANSWER)
        self.press("#buy")
        self.see("#message", "whether it was sold here")
        self.browser.refresh()
        self.see("#message", "Bought: order ord_1")

    def test_a_tab_that_was_reopened_during_the_claim_does_not_deny_the_sale(self) -> None:
        self.web_hold(1)
        self.take_over()
        self.browser.execute_script(LOSE_THE_CLAIMS_ANSWER)
        self.press("#buy")
        self.see("#message", "whether it was sold here")
        self.open_a_copy()
        self.see("#message", "may have paid already")

    def test_a_copy_of_a_finished_sale_is_no_second_one(self) -> None:
        self.press("#hold-best")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        self.browser.refresh()
        self.see("#message", "Bought: order ord_1")
        self.open_a_copy()
        self.see("#message", "bought before that, as order ord_1")
        self.browser.refresh()
        self.see("#message", "bought before that, as order ord_1")

    def test_a_receipt_outlasts_leaving_the_page(self) -> None:
        self.press("#hold-best")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        page = self.browser.current_url
        for come_back in (self.browser.back, lambda: self.browser.get(page)):
            self.browser.get(f"{page}icon.svg")
            come_back()
            self.see("#live", "on sale")
            self.see("#message", "Bought: order ord_1")

    def test_of_a_tab_and_a_copy_made_while_it_was_away_one_has_sold(self) -> None:
        self.press("#hold-best")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        page, original = self.browser.current_url, self.browser.current_window_handle
        self.browser.get(f"{page}icon.svg")
        self.open_a_copy()
        self.browser.get(page)
        self.see("#message", "Bought: order ord_1")
        self.browser.switch_to.window(original)
        self.browser.back()
        self.see("#message", "do not charge twice")

    def test_a_found_hold_that_is_sold_here_is_never_disowned(self) -> None:
        self.web_hold(1)
        self.take_over()
        self.browser.execute_script("window.stale = document.querySelector('#found button')")
        self.press("#buy")
        self.see("#message", "Bought: order ord_1")
        self.see("#found", "ord_1")
        self.assertNotIn("Held", self.find("#found").text)
        self.browser.execute_script("stale.click()")
        self.see("#message", "sold at this till, as order ord_1, 50.00")

    def test_a_long_reference_is_neither_cut_nor_sent(self) -> None:
        self.press("#hold-best")
        eventually(self.find("#reference").is_enabled)
        for reference, size in (("x" * 129, 129), ("é" * 65, 130)):
            self.find("#reference").send_keys(reference)
            self.press("#buy")
            self.see("#message", f"Shorten the reference: it takes {size} bytes")
            self.find("#reference").clear()
        self.find("#reference").send_keys("é" * 64)
        self.press("#buy")
        self.see("#message", "Bought")
        self.assertEqual(self.order()["reference"], "é" * 64)

    def test_nothing_of_a_customer_reaches_the_next(self) -> None:
        for ending in ("#release", None):
            self.find("#customer").send_keys("41")
            self.press("#hold-best")
            eventually(self.find("#reference").is_enabled)
            self.find("#reference").send_keys("for-41")
            if ending:
                self.press(ending)
            else:
                (hold,) = self.sale.get(f"{self.event}/buyers/41")["holds"]
                self.sale.post(f"{self.event}/holds/{hold['hold']}/release", {})
            self.see("#message", "eleased")
            for field in ("#customer", "#reference"):
                self.assertEqual(self.find(field).get_attribute("value"), "")
        self.press("#hold-best")
        self.press("#buy")
        self.see("#message", "Bought")
        self.assertEqual(self.order()["reference"], "")
        self.assertNotEqual(self.order()["buyer"], "41")

    def test_seats_are_found_by_their_own_labels(self) -> None:
        manifest = small_manifest()
        manifest["sections"][0]["rows"] = [
            {"label": "A", "tier": "full", "seats": [f"A{n}" for n in range(1, 13)]},
            {"label": "1", "tier": "full", "seats": ["101", "102"]}]
        self.choose(self.create(manifest))
        self.see("#count-free", "1,014")
        for typed, label in [("A7", "A7"), ("Stalls A8", "A8"), ("Stalls A 9", "A9"),
                             ("Stalls A A1", "A1"), ("Stalls 102", "102")]:
            self.pick(typed)
            self.see("#basket", f"seat {label}")


if __name__ == "__main__":
    unittest.main()
