"""The page, in headless Chromium. Set TESSERA_SCREENSHOTS to a folder to keep pictures."""

import os
import shutil
import unittest
from typing import Any

from harness import Caller, ClusterTest, eventually, seats, small_manifest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.actions.action_builder import ActionBuilder

# The window's coordinates of the first pixel on the map that has a colour of the style sheet.
FIND_COLOUR = """
const canvas = document.getElementById('map');
const colour = parseInt(getComputedStyle(canvas).getPropertyValue(arguments[0]).slice(1), 16);
const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
const {left, top} = canvas.getBoundingClientRect();
for (let i = 0; i < data.length; i += 4) {
  if ((data[i] << 16 | data[i + 1] << 8 | data[i + 2]) !== colour || data[i + 3] < 255) continue;
  return [left + i / 4 % canvas.width + 2, top + i / 4 / canvas.width + 4].map(Math.round);
}
return null;
"""


class Page(ClusterTest):
    shape = ["--groups", "2", "--replicas", "3"]

    def setUp(self) -> None:
        options: Any = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium") or "chromium"
        for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                     "disable-background-networking", "disable-component-update",
                     "disable-dev-shm-usage", "window-size=1400,1000",
                     *["no-sandbox"] * (os.geteuid() == 0)):
            options.add_argument(f"--{flag}")
        driver = Service(shutil.which("chromedriver") or "chromedriver")
        self.browser = self.enterContext(webdriver.Chrome(service=driver, options=options))

    def find(self, selector: str) -> Any:
        return self.browser.find_element("css selector", selector)

    def see(self, selector: str, text: str) -> None:
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        eventually(lambda: text in self.browser.execute_script(script, selector))

    def spot(self, colour: str) -> Any:
        return self.browser.execute_script(FIND_COLOUR, f"--{colour}")

    def click_seat(self, colour: str) -> None:
        actions: Any = ActionBuilder(self.browser)
        actions.pointer_action.move_to_location(*eventually(lambda: self.spot(colour))).click()
        actions.perform()

    def open(self, caller: Caller, event: str) -> None:
        self.browser.get(f"{caller.url}/#token={caller.token}")
        self.see("#live", "on sale")
        self.find(f"option[value={event.split('/')[-1]}]").click()
        self.see("#count-free", f"{caller.get(event)['total']['free']:,}")
        self.assertNotIn("token", self.browser.current_url)

    def picture(self, name: str) -> None:
        if folder := os.environ.get("TESSERA_SCREENSHOTS"):
            self.browser.save_screenshot(f"{folder}/{name}.png")

    def complaints(self) -> list[str]:
        return [line["message"] for line in self.browser.get_log("browser")
                if line["level"] == "SEVERE"]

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
        self.see("#message", "not available")
        self.assertEqual(self.find("#basket").text, "")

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
