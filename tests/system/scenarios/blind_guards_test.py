"""Mistakes that `vouch` or a start should refuse, though they are hard to see."""

import shutil
import subprocess
from pathlib import Path

import scenario
from data_files import has_order, replace_folder, sell, selling, vouch
from rig import PROGRAM, Web, port_of
from scenario import PATIENCE_S, eventually, known_issue, promise, within
from wrong_directory_test import file_with_size


def break_off_a_second_copy(at_once=False):
    cluster = selling()
    data = cluster.data(0, 0)
    cluster.stop((0, 0))
    shutil.copytree(data, "copy")
    cluster.start_all()
    cluster.stop((0, 2))  # So the sale needs replica 0.
    sell(cluster, 1)
    cluster.stop()
    for file in () if at_once else filter(Path.is_file, data.iterdir()):
        shutil.copy(file, "copy")
    replace_folder(data, "copy")
    shutil.rmtree(cluster.marks(0, 0))
    return cluster


def test_vouch_refuses_a_second_copy_that_broke_off_before_the_log():
    promise_a_refusal_until_the_loss_is_accepted(break_off_a_second_copy())


def test_a_start_before_the_vouch_does_not_hide_that_the_copy_broke_off():
    cluster = break_off_a_second_copy()
    starts = cluster.log(0, 0).count("serving")
    cluster.start(0, 0)
    eventually(lambda: cluster.log(0, 0).count("serving") > starts, "its start")
    cluster.stop((0, 0))
    assert any(cluster.data(0, 0).glob("set-aside/*"))
    promise_a_refusal_until_the_loss_is_accepted(cluster)


@known_issue
def test_a_vacated_second_copy_that_broke_off_at_once_loses_no_sale():
    """What is left is the first copy, bit for bit."""
    cluster = break_off_a_second_copy(at_once=True)
    if vouch(cluster, 0, "--vacated").returncode != 0:
        return
    for replica in 0, 2:
        cluster.start(0, replica)
    sell(cluster, 2)
    assert has_order(cluster, 2)
    promise(has_order(cluster, 1), "the group sells on without a confirmed sale")


def promise_a_refusal_until_the_loss_is_accepted(cluster):
    refused = vouch(cluster, 0)
    promise(refused.returncode != 0, "vouch took a copy that lacks a sale")
    assert "log-end is from write" in refused.stderr, refused
    assert vouch(cluster, 0, "--accept-loss").returncode == 0
    assert vouch(cluster, 0).returncode == 0


def test_vouch_refuses_a_memory_that_ends_with_its_containers_shell():
    cluster = selling()
    cluster.stop()
    # The last command keeps the shell from becoming the program.
    entrypoint = 'mount -t tmpfs shm /dev/shm && "$@"; echo "exit $?"'
    done = subprocess.run(["unshare", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c",
                           entrypoint, "sh", PROGRAM, "vouch", "-c", cluster.file, "-g", "0",
                           "-r", "0", "--yes"],
                          capture_output=True, text=True, check=True, timeout=PATIENCE_S)
    promise(not done.stdout.endswith("exit 0\n"), "it reported a vouch that is already gone")
    assert "ends with this container" in done.stderr, done


def test_vouch_refuses_a_memory_that_ends_with_its_containers_init():
    cluster = selling()
    cluster.stop()
    Path("entrypoint").write_text(f"{PROGRAM} vouch -c {cluster.file} -g 0 -r 0 --yes; exit $?")
    # `timeout` stands in for the init, which starts one command and ends with it.
    done = subprocess.run(["unshare", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c",
                           "mount -t tmpfs shm /dev/shm && exec timeout 60 sh entrypoint"],
                          capture_output=True, text=True, timeout=PATIENCE_S)
    promise(done.returncode != 0, "it reported a vouch that is already gone")
    assert "ends with this container" in done.stderr, done


def promise_a_refusal_behind(command):
    cluster = selling()
    cluster.stop()
    entrypoint = f"mount -t tmpfs shm /dev/shm && {command}"
    done = subprocess.run(["unshare", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-c",
                           entrypoint, "sh", PROGRAM, "vouch", "-c", cluster.file, "-g", "0",
                           "-r", "0", "--yes"],
                          capture_output=True, text=True, check=True, timeout=PATIENCE_S)
    promise("ends with this container" in done.stdout, done.stdout)


def test_vouch_refuses_a_memory_that_only_its_own_pipeline_shares():
    promise_a_refusal_behind('"$@" 2>&1 | cat | tee log')


@scenario.known_issue
def test_vouch_refuses_a_memory_that_only_a_job_in_its_container_shares():
    promise_a_refusal_behind('{ sleep 600 >&- 2>&- & "$@" 2>&1 || true; }')


def test_an_empty_directory_learns_of_a_wrong_group_size_from_peers_that_start_later():
    cluster = selling()
    cluster.stop()
    shutil.rmtree(cluster.data(0, 0))
    process = cluster.start(0, 0, file=file_with_size(cluster, 5)).may_exit()
    eventually(lambda: process.poll() or Web(port_of(0, 0) + 2)("GET", "/readyz")[0], "its start")
    cluster.start_all(wait=False)
    sell(cluster, 1)
    promise(within(10, process.poll) == 1, "it goes on with the wrong size")
    assert "founded with 3" in cluster.log(0, 0)


scenario.main()
