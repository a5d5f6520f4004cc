"""Drives the page in headless Chromium. Set TESSERA_SCREENSHOTS to a folder to keep pictures."""

import os
import shutil
from typing import Any

from harness import PATIENCE_S, Caller, ClusterTest, eventually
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


class PageTest(ClusterTest):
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
        self.browser.set_script_timeout(PATIENCE_S)
        self.browser.set_page_load_timeout(PATIENCE_S)

    def find(self, selector: str) -> Any:
        return self.browser.find_element("css selector", selector)

    def see(self, selector: str, text: str) -> None:
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        eventually(lambda: text in self.browser.execute_script(script, selector))

    def press(self, selector: str) -> None:
        eventually(self.find(selector).is_enabled)
        self.find(selector).click()

    def hands(self) -> Any:
        chains: Any = webdriver.ActionChains
        return chains(self.browser)

    def choose(self, event: str) -> None:
        option = f"option[value={event.split('/')[-1]}]"
        eventually(lambda: self.browser.find_elements("css selector", option))[0].click()

    def pick(self, name: str) -> None:
        before = self.find("#basket").text
        eventually(self.find("#seat-text").is_enabled)
        self.find("#seat-text").send_keys(f"{name}\n")
        eventually(lambda: self.find("#basket").text != before)

    def spot(self, colour: str) -> Any:
        # The map is drawn at the next frame, and until then shows what it was before.
        self.browser.execute_async_script("requestAnimationFrame(arguments[0])")
        return self.browser.execute_script(FIND_COLOUR, f"--{colour}")

    def skip_an_hour(self) -> None:
        """On the browser's clock, also after a reload."""
        script = "{const now = Date.now; Date.now = () => now() + 3600e3}"
        self.browser.execute_script(script)
        self.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})

    def let_timers_run(self) -> None:
        """The page's own timers, which are due sooner, have then had their turns."""
        self.browser.execute_async_script("setTimeout(arguments[0], 1500)")

    def click_seat(self, colour: str) -> None:
        actions: Any = ActionBuilder(self.browser)
        actions.pointer_action.move_to_location(*eventually(lambda: self.spot(colour))).click()
        actions.perform()

    def open(self, caller: Caller, event: str) -> None:
        self.browser.get(f"{caller.url}/#token={caller.token}")
        eventually(self.find("#to-office").is_displayed)
        self.press("#to-office")
        self.see("#live", "on sale")
        self.choose(event)
        self.see("#count-free", f"{caller.get(event)['total']['free']:,}")
        eventually(lambda: self.spot("free"))
        self.assertNotIn("token", self.browser.current_url)

    def picture(self, name: str) -> None:
        if folder := os.environ.get("TESSERA_SCREENSHOTS"):
            self.browser.save_screenshot(f"{folder}/{name}.png")

    def complaints(self) -> list[str]:
        return [line["message"] for line in self.browser.get_log("browser")
                if line["level"] == "SEVERE"]
