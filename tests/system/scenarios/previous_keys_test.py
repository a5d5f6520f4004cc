"""Idempotency keys, which format 6 stores in another way than the real previous release does.

That release is found as in previous_release_test.py.
"""

from concurrent.futures import ThreadPoolExecutor

from previous_release_test import OLD, main
from rig import Cluster, addresses, tessera
from scenario import eventually, promise

# More than fit one page of a bundle.
KEYS_A_ROUND = 200


def test_their_retries_get_the_first_answers_through_a_step_back_the_switch_and_a_restore() -> None:
    cluster = Cluster.up(groups=2, replicas=1, flags=("--log-format", 5), balance="off")
    cluster("event", "create", "gala", "--grid", "4x20x20", "--group", 0)
    web = cluster.gateway()
    firsts: list[object] = []

    def hold(key: int) -> object:
        def answered() -> object:
            body = {"buyer": str(key + 1), "best": {"count": 1}}
            status, answer = web("POST", "/v1/events/gala/holds", body, f"key-{key}")
            # A busy machine may shed a call, or let it time out.
            return (status, answer) if 0 < status < 500 and status != 429 else None

        status, answer = eventually(answered, "an answer")
        assert status == 201, answer
        return answer

    def retry_all_and_hold_more(when: str) -> None:
        with ThreadPoolExecutor(8) as pool:
            answers = list(pool.map(hold, range(len(firsts) + KEYS_A_ROUND)))
        promise(answers[:len(firsts)] == firsts, f"a retry got another answer {when}")
        firsts[:] = answers

    def restart_from_a_checkpoint(backup: str, **options: object) -> None:
        cluster("backup", backup)
        cluster.stop((0, 0))
        cluster.start(0, 0, **options)
        cluster.wait_ready()

    retry_all_and_hold_more("at first")
    restart_from_a_checkpoint("first", program=OLD)
    retry_all_and_hold_more("from the previous release")
    restart_from_a_checkpoint("second")
    cluster("upgrade", "finish")
    retry_all_and_hold_more("after the switch")
    restart_from_a_checkpoint("third")
    retry_all_and_hold_more("after a restart")
    cluster("event", "move", "gala", "--to", 1)
    retry_all_and_hold_more("after a move")

    cluster("backup", "last")
    cluster.stop()
    tessera("restore", "last", "restored", "--group", addresses(0, 1, 2),
            "--group", addresses(1, 1, 2))
    restored = Cluster("restored")
    restored.start_all()
    for group in (0, 1):
        restored("group", "open", group)
    web = restored.gateway(port=8081)
    retry_all_and_hold_more("after a restore")


main()
