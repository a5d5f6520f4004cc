"""The metrics of real processes, and the shipped alerts on them, as promtool sees both."""

import json
import re
import time
from pathlib import Path

import yaml

import scenario
from rig import Cluster, Web, port_of
from scenario import ROOT, eventually, promise, system

RULES = ROOT / "packaging/prometheus/alerts.yaml"
GONE = None
# For each alert: a pattern for some series of a healthy cluster, and the values that they take, as
# promtool's START+STEP. Those that are GONE end after one sample.
FAULTS = {
    "NoMetrics": ("ready{", GONE),
    "NoLeader": ('is_leader{group="1"', "0+0"),
    "ReplicaDown": ('group="1",replica="2"', GONE),
    "ReplicaNotReady": ('ready{group="1",replica="2"', "0+0"),
    "ReplicaWaits": ("awaited_peers", "2+0"),
    "ReplicaLags": ("losing_ground", "1+0"),
    "MajorityNeedsSnapshot": ("hollow", "1+0"),
    "NoProof": ("keeps_no_proof", "1+0"),
    "Diverged": ("diverged", "1+0"),
    "LostSales": ("lost_entries", "1+0"),
    "Elections": ("_term{", "1+1"),
    "CallsShed": ("requests_shed", "0+100"),
    "CallsFail": ('status="504"', "0+100"),
    "DiskFilling": ("disk_free", "1000+0"),
    "DiskSuspect": ("rejoins", "1+0"),
    "ClockWrong": ("clock_timestamp", "6+30"),
    "NameUnresolved": ("names_unresolved", "1+0"),
    "DatagramsOverflow": ("datagrams_overflowed", "0+5"),
    "DatagramsRejected": ("datagrams_rejected", "0+5"),
    "UpgradeUnfinished": ("tessera_log_format", "3+0"),
    "BackupOld": ("last_backup", "0+0"),
    "BackupLags": ("last_backup", "0+30x10 300+0"),
}
TAKE_A_DAY = {None, "UpgradeUnfinished", "BackupOld"}


def scrape(web):
    return web.raw("GET", "/metrics")[1].decode()


def monitor(group, replica):
    return Web(port_of(group, replica) + 2)


def case_of(healthy, alert, pattern="^$", values=GONE):
    """A test that this alert fires, and no other."""
    samples = 120 * 27 if alert in TAKE_A_DAY else 30
    series = []
    for name, usual in healthy.items():
        chosen = values if re.search(pattern, name) else usual
        series.append({"series": name,
                       "values": f"{chosen}x{samples}" if chosen else f"{usual}x0 stale"})
    firing = [{"labels": f'{{alertname="Tessera{alert}"}}', "value": 1}] if alert else []
    return {"interval": "30s", "input_series": series, "promql_expr_test": [{
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{30 * samples}s", "exp_samples": firing}]}


def test_each_alert_fires_for_its_own_fault_and_has_a_runbook():
    rules = yaml.safe_load(RULES.read_text())["groups"][0]["rules"]
    assert [rule["alert"] for rule in rules] == [f"Tessera{name}" for name in FAULTS]
    assert all(f"| `{name}` |" in (ROOT / "docs/monitoring.md").read_text() for name in FAULTS)

    cluster = Cluster.init(2, log_bytes=16 << 20)
    web = cluster.gateway("--call-timeout-ms", 200)
    assert web("GET", "/v1/events")[0] == 504
    cluster.start_all()
    cluster("hand-over", "--group", 1, "--to", 0)

    def all_well():
        pages = [scrape(monitor(group, one)) for group in (0, 1) for one in range(3)]
        ones = re.findall(r"^tessera_(ready|group_open|is_leader){.*} 1$", "".join(pages), re.M)
        return len(ones) == 6 + 6 + 2 and pages

    eventually(lambda: value_of("is_leader", 1))
    pages = [scrape(web), *eventually(all_well)]
    for page in pages[:2]:
        system("promtool", "check", "metrics", input=page)

    used = set(re.findall(r"tessera_\w+", RULES.read_text()))
    healthy = {name + labels: f"{value}+0" for name, labels, value in re.findall(
        r"^(\w+)({.*}) (.*)", "".join(pages), re.M) if name in used}
    assert {name.split("{")[0] for name in healthy} == used
    for name in healthy:
        if "timestamp" in name:  # promtool's clock starts at 0.
            healthy[name] = "0+30"
        elif "disk_" in name:  # This machine's may be nearly full.
            healthy[name] = "1000000+0"
        elif "rejoins" in name:  # A founder that starts late does.
            healthy[name] = "0+0"
    cases = [case_of(healthy, None), case_of(healthy, "NoLeader", 'group="1"'),
             case_of(healthy, "DiskSuspect", "damaged", "1+0"),
             *(case_of(healthy, alert, *fault) for alert, fault in FAULTS.items())]
    Path("cases.json").write_text(json.dumps(
        {"rule_files": [str(RULES)], "evaluation_interval": "5m", "tests": cases}))
    system("promtool", "test", "rules", "cases.json")


def value_of(name, group=0):
    found = re.search(f"^tessera_{name}{{.*}} (.*)", scrape(monitor(group, 0)), re.M)
    return found and float(found[1])


def test_the_metrics_follow_sales_through_a_move_and_keep_a_backups_time():
    def await_sales(group, *wanted):
        eventually(lambda: wanted == tuple(value_of(f"group_{name}", group) for name in (
            "free_places", "held_places", "sold_places", "orders")), wanted)

    cluster = Cluster.up(2, 1)
    cluster("event", "create", "gala", "--grid", "1x1x9", "--group", 0)
    cluster.sell("gala", 1, "--best", 3)
    cluster("hold", "gala", "--buyer", 2, "--best", 2)
    await_sales(0, 4, 2, 3, 1)
    system("promtool", "check", "metrics", input=scrape(monitor(0, 0)))
    cluster("event", "move", "gala", "--to", 1)
    await_sales(1, 4, 2, 3, 1)
    await_sales(0, 0, 0, 0, 0)
    assert abs(value_of("clock_timestamp_seconds") - time.time()) < 60

    assert value_of("last_backup_timestamp_seconds") == 0
    began = time.time()
    cluster("backup", "saved")
    noted = eventually(lambda: value_of("last_backup_timestamp_seconds"), "the backup's time")
    promise(began - 1 < noted < time.time(), noted)
    cluster.stop()
    cluster.start_all()
    assert cluster("backup", "saved", check=False).returncode == 1
    promise(value_of("last_backup_timestamp_seconds") == noted, "it has changed")


scenario.main()
