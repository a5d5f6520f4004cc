"""Public seat maps, from a gateway and through nginx's cache."""

import os
import re
import signal
import socket
import subprocess
import time
import unittest
from contextlib import suppress

import contract
from harness import Caller, ClusterTest, eventually, seats, tessera


def public(event: str) -> str:
    return event.replace("/events/", "/public/") + "/seat-map"


class Crowd(ClusterTest):
    def test_a_viewer_gets_the_map_and_then_only_what_differs(self) -> None:
        event = self.create()
        self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(1)})
        with self.gateway("--public-events", self.publish(event)) as (caller, _):
            viewer = Caller(caller.url, None)
            first = viewer.get(public(event))
            self.assertEqual(first["states"], "h" + "f" * 19)
            for seat, end in [(2, "release"), (3, "purchase")]:
                hold = self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(seat)})
                self.sale.post(f"{event}/holds/{hold['hold']}/{end}", {})
            after = f"{public(event)}?after={first['version']}"
            eventually(lambda: viewer.get(after)["states"] == "..s" + "." * 17)
            self.assertEqual(viewer.get(after + "0")["states"], "hfs" + "f" * 17)
            self.assertEqual(viewer.get(after + "&channel=x").status, 400)

    def test_only_listed_events_are_public(self) -> None:
        one, other = self.create(), self.create()
        with self.gateway("--public-events", self.publish(one)) as (caller, child):
            viewer = Caller(caller.url, None)
            self.assertEqual(viewer.get(public(other)).text,
                             viewer.get(public("/v1/events/nothing")).text)
            self.assertEqual(viewer.get(f"{one}/seat-map").status, 401)
            self.publish(other)
            child.send_signal(signal.SIGHUP)
            eventually(lambda: [viewer.get(public(e)).status for e in (one, other)] == [404, 200])
        command = self.gateway_command("--port", 0, "--public-events", self.publish("/gala"))
        self.assertIn("'gala' is not an event's ID", tessera(*command, check=False).stderr)

    @unittest.skipUnless(os.path.exists("/usr/sbin/nginx"), "it needs packages/web.txt")
    def test_the_manuals_nginx_keeps_a_map_for_at_most_a_second(self) -> None:
        event = self.create()
        manual = (contract.ROOT / "docs/gateway.md").read_text()
        (site,) = re.findall(r"```nginx\n(.*?)```", manual, re.DOTALL)
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        with self.gateway("--public-events", self.publish(event)) as (caller, _):
            for old, new in [("listen 80", f"listen {address}"), ("/var/cache", self.folder),
                             ("http://127.0.0.1:8080", caller.url)]:
                site = site.replace(old, str(new))
            paths = "".join(f"{kind}_temp_path {self.folder}/nginx;"
                            for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
            config = self.folder / "nginx.conf"
            config.write_text(("user root;" if os.geteuid() == 0 else "") +
                              f"daemon off; pid {self.folder}/nginx.pid; events {{}}"
                              f"http {{ access_log off; {paths} {site} }}")
            nginx = self.enterContext(
                subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-c", config]))
            self.addCleanup(nginx.terminate)
            viewer = Caller(f"http://{address}", None)

            def shows(states: str) -> bool:
                with suppress(ConnectionError):
                    return bool(viewer.get(public(event))["states"].startswith(states))
                return False

            began = time.time()
            eventually(lambda: shows("f"))
            for seat in (1, 2):
                self.assertTrue(all(shows("") for _ in range(50)))
                self.sale.post(f"{event}/holds", {"buyer": "1", "seats": seats(seat)})
                time.sleep(1.5)
                self.assertTrue(shows("h" * seat))
            asked = sum(count for name, count in caller.metrics().items()
                        if "answers_total" in name and "public" in name)
            self.assertLessEqual(asked, time.time() - began + 2)


if __name__ == "__main__":
    unittest.main()
