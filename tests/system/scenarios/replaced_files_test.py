"""Single files that another program replaces or writes to, under a running replica."""

import time

import scenario
from data_files import sell, selling
from scenario import PATIENCE_S, promise, system

LONGEST_REST_S = 2  # Between two looks at files whose names have not changed.


def fill_a_segment(cluster):
    """Past the end of the first, and well short of a trim."""
    web = cluster.gateway()
    for _ in range(100):
        web("POST", f"/v1/events/gala/holds/hold_{0:016}/purchase", {"payload": "x" * 16_000})
    assert (cluster.data(0, 0) / "segments/0001.seg").read_bytes()[8:12] == b"TFRM"


def expect_a_stop(cluster, file):
    held = cluster("hold", "gala", "--buyer", 1, "--best", 1, "--timeout", "2s", check=False)
    promise(held.returncode != 0, "it confirmed a hold")
    assert cluster.processes[0, 0].wait(PATIENCE_S) == 1
    assert f"{file.name} was deleted or replaced" in cluster.log(0, 0)


def with_an_earlier_copy_of_a_segment():
    cluster = selling(replicas=1)
    cluster.processes[0, 0].may_exit()
    segment = cluster.data(0, 0) / "segments/0000.seg"
    system("cp", "-a", segment, "earlier")
    return cluster, segment


def test_a_replaced_older_segment_stops_its_replica():
    cluster, segment = with_an_earlier_copy_of_a_segment()
    fill_a_segment(cluster)
    system("mv", "earlier", segment)
    expect_a_stop(cluster, segment)


def test_a_copy_over_an_older_segment_stops_its_replica():
    cluster, segment = with_an_earlier_copy_of_a_segment()
    fill_a_segment(cluster)
    system("cp", "-a", "earlier", segment)
    time.sleep(LONGEST_REST_S)
    expect_a_stop(cluster, segment)


def test_touching_the_segments_stops_no_replica():
    cluster = selling(replicas=1)
    cluster.processes[0, 0].may_exit()
    fill_a_segment(cluster)
    folder = cluster.data(0, 0) / "segments"
    for seat in 1, 2:  # The second time, it has read the older segment at its start.
        system("touch", *folder.iterdir(), folder / "new name")  # That makes it look at once.
        (folder / "new name").unlink()
        held = cluster("hold", "gala", "--buyer", seat, "--best", 1, "--timeout", "20s",
                       check=False)
        promise(held.returncode == 0, "it stopped")
        cluster.stop()
        cluster.start_all()


def test_a_write_into_an_older_segment_stops_its_replica():
    cluster, segment = with_an_earlier_copy_of_a_segment()
    fill_a_segment(cluster)
    with segment.open("r+b") as file:
        file.seek(32)  # Into the first frame's header.
        file.write(b"other bytes")
    (segment.parent / "new name").touch()
    expect_a_stop(cluster, segment)


def test_a_copy_over_the_newest_segment_stops_its_replica():
    cluster, segment = with_an_earlier_copy_of_a_segment()
    sell(cluster, 1)
    system("cp", "-a", "earlier", segment)
    expect_a_stop(cluster, segment)


def test_a_table_that_is_replaced_by_half_of_it_stops_its_replica():
    cluster = selling(replicas=1)
    cluster.processes[0, 0].may_exit()
    table = min(cluster.data(0, 0).glob("state/*/*.sst"))
    half = table.with_name("half")
    half.write_bytes(table.read_bytes()[:table.stat().st_size // 2])
    half.rename(table)
    expect_a_stop(cluster, table)


scenario.main()
