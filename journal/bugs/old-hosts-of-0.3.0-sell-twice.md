# Two old hosts that run 0.3.0 still sell a seat twice (open)

An outside tester (a model) found it, with the script `hosts-6`.

**How it shows.** In format 4, C and D move without `vacate`, and their copies sell a seat with E. The old hosts start with 0.3.0, and sell it again with A and B.

**Cause.** 0.3.0 knows no [lines of stays](../lines-of-stays.md). It outbids its successor's stay by one, which puts it in the successor's line, so A and B count it.

**Why it is open.** A and B could refuse a peer of 0.3.0 whose line is above zero. But a moved replica that goes back to 0.3.0 and reboots tells them just such a stay, and going back must work until the switch.
We tried no fix. `vacate` prevents it, since 0.3.0 refuses a vacated mark. docs/guarantees.md states the limit.

**Test.** `scenarios.previous_hosts.two_old_hosts_of_the_previous_release_stay_behind` is expected to fail.
