"""Runs the examples for curl and C++. tests/clients runs the others."""

import json
import os
import subprocess
import unittest
from typing import Any

from contract import ROOT
from harness import BIN, ClusterTest

EXAMPLES = ROOT / "examples"


class Examples(ClusterTest):
    def run_example(self, *command: Any) -> "subprocess.CompletedProcess[str]":
        settings = {
            "TESSERA_URL": self.sale.url,
            "TESSERA_SALE_TOKEN": self.sale.token or "",
            "TESSERA_OPERATOR_TOKEN": self.operator.token or "",
        }
        return subprocess.run(list(map(str, command)), env=os.environ | settings, text=True,
                              capture_output=True, timeout=300)

    def check_sells(self, *command: Any) -> None:
        event = self.create(name=self.id())
        done = self.run_example(*command, self.id())
        self.assertRegex(done.stdout, r"^(held Stalls, row A, seat \d+\n){2}bought ord_1 for 10000",
                         done.stderr)
        self.assertEqual(self.sale.get(event)["total"]["sold"], 2)
        self.assertNotEqual(self.run_example(*command, "no such event").returncode, 0)

    def test_curl(self) -> None:
        done = self.run_example(EXAMPLES / "sell.sh")
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        order = json.loads(done.stdout.splitlines()[-1])
        self.assertEqual((len(order["seats"]), order["payload"]), (2, "Ada Lovelace"))

    def test_cpp(self) -> None:
        self.check_sells(BIN / "sell_example", self.folder / "cluster.toml")


if __name__ == "__main__":
    unittest.main()
