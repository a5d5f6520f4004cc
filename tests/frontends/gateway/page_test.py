"""A clerk's work on the page, while all is well."""

import unittest

from browser import PageTest
from harness import eventually, seats, small_manifest, tessera
from selenium.webdriver.common.keys import Keys

# Makes window.drawn the texts that the map has drawn.
NOTE_TEXTS = """
const context = document.getElementById('map').getContext('2d');
window.drawn = new Set();
context.fillText = (text, ...where) => {
  window.drawn.add(text);
  CanvasRenderingContext2D.prototype.fillText.call(context, text, ...where);
};
"""


class Page(PageTest):
    shape = ["--groups", "2", "--replicas", "3"]

    def test_pick_hold_and_buy(self) -> None:
        event = self.create()
        self.open(self.operator, event)
        self.click_seat("free")
        self.see("#basket", "Stalls, row A, seat 1")
        self.find("#hold").click()
        self.see("#countdown", "held for 1")
        self.see("#count-held", "1")
        self.picture("held")
        self.find("#buy").click()
        self.see("#message", "order ord_1, 50.00")
        self.assertEqual(self.sale.get(f"{event}/seat-map")["states"], "s" + "f" * 19)

        self.find("#hold-best").click()
        self.see("#total", "100.00")
        self.find("#release").click()
        self.see("#feed", "released")
        for group in (1, 2):
            self.see(f".group:nth-child({group}) .replica.leader", "%")
            self.see(f".group:nth-child({group}) .rate", "requests/s")
        self.assertEqual(self.complaints(), [])

    def test_others_sales_appear_and_win_a_race(self) -> None:
        event = self.create()
        self.open(self.sale, event)
        self.see("#cluster-note", "operator token")
        self.click_seat("free")
        self.assertIsNone(self.spot("held"))
        self.sale.post(f"{event}/holds", {"buyer": "7", "seats": seats(1, 2)})
        eventually(lambda: self.spot("held"))
        self.see("#feed", "Stalls, row A, seat 1 +1")
        self.find("#hold").click()
        self.see("#message", "Stalls, row A, seat 1 is not available")
        self.assertEqual(self.find("#basket").text, "")

    def test_added_seats_and_new_prices_appear_without_a_reload(self) -> None:
        event = self.create()
        self.open(self.operator, event)
        self.operator.post(f"{event}/block", {"areas": [{"section": "Stalls"}]})
        eventually(lambda: self.spot("blocked"))
        self.operator.post(f"{event}/amend", {"prices": [{"tier": "full", "price": 7000}]})
        self.add_new(f"{event}/imports", "section,row,seat,tier\nStalls,C,1,full\n")
        self.click_seat("free")
        self.see("#basket", "Stalls, row C, seat 1")
        self.see("#total", "70.00")
        self.assertEqual(self.complaints(), [])

    def test_a_double_click_on_hold_only_holds(self) -> None:
        event = self.create()
        self.open(self.sale, event)
        self.click_seat("free")
        for held, button in enumerate(("#hold", "#hold-best")):
            # The second click comes after the answer, and at the same spot.
            self.hands().click(self.find(button)).perform()
            self.see("#countdown", "held for")
            self.hands().click().pause(0.3).perform()
            total = self.sale.get(event)["total"]
            self.assertEqual((total["held"], total["sold"]), (held + 1, 0))
            self.press("#release")
            self.see("#message", "Released")

    def test_prices_have_the_events_decimals(self) -> None:
        for decimals, price, shown in [(0, "5000", "10,000"), (3, "1.250", "2.500")]:
            path = f"/v1/imports?name=money{decimals}&decimals={decimals}"
            made = self.operator.post(path, f"section,row,from,to,price\nS,A,1,9,{price}")
            self.browser.get("about:blank")
            self.open(self.sale, f"/v1/events/{made['event']}")
            self.press("#hold-best")
            self.see("#countdown", "held for")
            self.assertEqual(self.find("#total").text, shown)
            self.press("#buy")
            self.see("#message", "Bought")
            self.assertTrue(self.find("#message").text.endswith(f", {shown}"))

    def test_decimals_that_were_never_stored_are_not_guessed(self) -> None:
        event = self.create(small_manifest() | {"decimals_assumed": True})
        self.open(self.sale, event)
        self.press("#hold-best")
        self.see("#total", "10,000 minor units")
        self.operator.post(f"{event}/amend", {"decimals": 1})
        self.see("#total", "1,000.0")

    def test_the_basket_survives_a_reload_and_a_look_at_another_event(self) -> None:
        event, other = self.create(), self.create()
        self.open(self.sale, event)
        self.find("#customer").send_keys("42")
        self.click_seat("free")
        self.browser.refresh()
        self.see("#basket", "Stalls, row A, seat 1")
        self.press("#hold")
        self.see("#countdown", "held for")
        self.choose(other)
        eventually(self.find("#hold-best").is_enabled)
        self.assertEqual(self.find("#basket").text, "")
        self.choose(event)
        self.browser.refresh()
        self.see("#countdown", "held for")
        self.press("#buy")
        self.see("#message", "Bought")
        self.assertEqual(len(self.sale.get(f"{event}/buyers/42")["orders"]), 1)

    def test_the_limit_counts_each_customer(self) -> None:
        self.open(self.sale, self.create(small_manifest(max_per_buyer=2)))
        for number, customer in enumerate(("", "", "Ada@example.org", "7"), 1):
            self.find("#customer").send_keys(customer)
            self.press("#hold-best")
            self.press("#buy")
            self.see("#message", f"order ord_{number}")
        self.find("#customer").send_keys(" ada@EXAMPLE.org")
        self.press("#hold-best")
        self.see("#message", "this customer over the limit")

    def test_orders_and_holds_are_found_again(self) -> None:
        event = self.create()
        self.open(self.sale, event)
        self.find("#customer").send_keys("Ada Lovelace")
        self.press("#hold-best")
        eventually(self.find("#reference").is_enabled)
        self.find("#reference").send_keys("till 3/17?")
        self.press("#buy")
        self.see("#message", "order ord_1")
        self.sale.post(f"{event}/orders/ord_1/refund", {"seats": seats(2)})
        self.browser.refresh()
        self.see("#recent", "ord_1")
        self.press("#recent button")
        self.see("#found", "Refunded 50.00: Stalls, row A, seat 2")
        self.picture("found")

        self.sale.post(f"{event}/holds", {"buyer": "9", "seats": seats(5, row="B")})
        order, none = "ord_1 · till 3/17? · 100.00", "no such order"
        for text, found in [("ord_2", none), ("till 3/17?", order), ("Ada", none),
                            ("ada lovelace", order), ("9", "row B, seat 5")]:
            self.find("#order-text").clear()
            self.find("#order-text").send_keys(f"{text}\n")
            self.see("#found", found)
        self.press("#found button")
        self.press("#buy")
        self.see("#message", "order ord_2, 50.00")

    def test_a_stadium_has_titles_and_sells_by_keyboard_alone(self) -> None:
        tessera("event", "create", "stadium", "--grid", "100x50x50",
                "-c", self.folder / "cluster.toml")
        event = f"/v1/events/{self.sale.get('/v1/events/stadium')['event']}"
        self.open(self.sale, event)
        self.browser.execute_script(NOTE_TEXTS)
        self.press("#zoom-fit")
        titles = {f"S{number}" for number in range(1, 101)}
        eventually(lambda: set(self.browser.execute_script("return [...drawn]")) == titles)
        self.picture("stadium")

        self.find("#seat-text").send_keys("s71, row 11, seat 1\n", "S71 11 99")
        self.see("#matches", "No seat has that name")
        self.find("#seat-text").send_keys(Keys.ESCAPE, "s71 11", Keys.DOWN)
        self.picture("search")
        self.hands().send_keys(Keys.DOWN, Keys.ENTER).perform()
        self.see("#basket", "S71, row 11, seat 2")
        eventually(lambda: self.spot("mine"))
        self.find("#hold").send_keys(Keys.ENTER)
        self.see("#countdown", "held for")
        # The keyboard stays in the basket, but not on the button that buys.
        eventually(lambda: self.browser.switch_to.active_element == self.find("#reference"))
        self.hands().send_keys(Keys.ENTER, Keys.TAB, Keys.ENTER).perform()
        self.see("#message", "order ord_1")
        sold = self.sale.get(f"{event}/orders/ord_1")["seats"]
        self.assertEqual([(s["section"], s["row"], s["seat"]) for s in sold],
                         [("S71", "11", "1"), ("S71", "11", "2")])

    def test_markup_and_formulas_in_labels_stay_text(self) -> None:
        markup, formula = "<img src=x onerror=document.title=1>", '=HYPERLINK("x")'
        manifest = small_manifest()
        manifest["sections"][0]["name"] = manifest["pools"][0]["name"] = markup
        manifest["sections"][0]["rows"][0]["label"] = formula
        self.open(self.operator, self.create(manifest, name=f"</select>{markup}"))
        self.click_seat("free")
        self.find("#hold").click()
        for place in ("#basket", "#feed"):
            self.see(place, f"{markup}, row {formula}, seat 1")
        self.picture("markup")
        self.assertEqual(self.browser.title, "Tessera")
        self.assertEqual(len(self.browser.find_elements("css selector", "img")), 1)
        self.assertEqual(self.complaints(), [])
        refused = "try { document.body.innerHTML = '<p>'; } catch (error) { return error.name; }"
        self.assertEqual(self.browser.execute_script(refused), "TypeError")

    def test_signing_out_forgets_all_but_a_hold(self) -> None:
        held, picked = self.create(), self.create()
        self.open(self.sale, held)
        self.press("#hold-best")
        self.see("#countdown", "held for")
        self.choose(picked)
        self.pick("A1")
        self.press("#sign-out")
        stored = "return Object.keys(sessionStorage).sort()"
        kept = ["cluster", held.removeprefix("/v1/")]
        eventually(lambda: self.browser.execute_script(stored) == kept)
        self.see("#sign-in", "Paste the token")
        self.find("#token").send_keys(f"{self.sale.token}\n")
        self.choose(held)
        self.see("#countdown", "held for")

    def test_sign_in(self) -> None:
        self.create()
        self.browser.get(self.sale.url)
        self.find("#token").send_keys("wrong\n")
        self.see("#sign-in-error", "bearer token")
        self.picture("sign-in")
        self.find("#token").clear()
        self.find("#token").send_keys(f"{self.sale.token}\n")
        self.see("#live", "on sale")


if __name__ == "__main__":
    unittest.main()
