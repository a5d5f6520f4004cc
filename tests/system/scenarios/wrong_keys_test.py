"""A replica with a key of another cluster is not shown as well, and `status` names the key."""

import secrets
import shutil

import scenario
from machines import all_ready, sell, selling, stop
from rig import Web
from scenario import eventually, promise, within


def restart_with_another(key):
    cluster, machines = selling(3)
    wrong = machines[1]
    wrong.reboot()
    (wrong.home / "keys").unlink()
    shutil.copytree(cluster.folder / "keys", wrong.home / "keys")
    (wrong.home / "keys" / key).write_text(secrets.token_hex(32) + "\n")
    wrong.start()

    def only_it_is_blamed():
        return [[key in warning for warning in one["warnings"]]
                for one in cluster.status()] == [[], [True], []]
    promise(within(20, only_it_is_blamed), f"status does not name the key: {cluster.status()}")
    promise(not wrong.is_ready() and cluster("status", check=False).returncode != 0, "all is well")
    sell(cluster)
    return cluster, machines, wrong


def test_a_replica_with_another_sale_key_is_not_ready():
    cluster, machines, wrong = restart_with_another("sale.key")
    eventually(lambda: "sale.key" in Web(wrong.port + 2)("GET", "/readyz")[1], "its reason")
    stop(wrong)
    shutil.copy(cluster.folder / "keys/sale.key", wrong.home / "keys")
    wrong.start()
    eventually(lambda: all_ready(*machines), "their readiness")


def test_a_replica_with_another_replica_key_blames_no_other():
    restart_with_another("replica.key")


scenario.main()
