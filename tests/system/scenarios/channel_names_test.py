"""A slip in a channel's name keeps no places off sale."""

import scenario
from machines import hold, selling
from scenario import promise


def test_set_aside_makes_no_channel_that_differs_only_in_case():
    cluster, _ = selling(1)
    cluster("event", "set-aside", "gala", "presale", "--seats", "S1", 1, 1, "--timeout", "60s")
    for name in ("Presale", "pre-sale", "presale "):
        slip = cluster("event", "set-aside", "gala", name, "--seats", "S1", 1, 2, "--timeout",
                       "60s", check=False)
        promise("unknown_channel" in slip.stdout + slip.stderr, slip)
    cluster("event", "open-channel", "gala", "presale", "--timeout", "60s")
    assert hold(cluster, 1).returncode == 0, "the presale has not ended"
    promise("conflict" not in hold(cluster, 2).stdout, "a seat is off sale after the presale")


scenario.main()
