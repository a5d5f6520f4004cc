"""A few seeds of the runbooks' test. runbooks/ has the test, and run_runbooks.py runs any seeds.

Between them they follow every runbook.
"""

import scenario
from runbooks.play import play


def test_seed_1():
    play(1)


def test_seed_9():
    play(9)


def test_seed_10():
    play(10)


def test_seed_25():
    play(25)


def test_seed_26():
    play(26)


def test_seed_41():
    play(41)


scenario.main()
