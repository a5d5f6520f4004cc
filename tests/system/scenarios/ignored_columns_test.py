"""A venue's file has columns that the import does not read."""

import re
from pathlib import Path
from urllib.parse import quote

import scenario
from rig import Cluster
from scenario import promise

VENUE = "Section,Row,Seat,Price,Door,Owner's note\nS,A,1,10,N,\nS,A,2,10,N,low\n"


def test_the_printed_flag_loads_the_file_by_either_way():
    cluster = Cluster.up(replicas=1)
    Path("venue.csv").write_text(VENUE)
    refused = cluster("event", "create", "gala", "--csv", "venue.csv", check=False)
    flag = re.search(r"--ignore '([^']*)'", refused.stdout + refused.stderr)
    promise(refused.returncode == 2 and flag, refused)
    created = cluster.json("event", "create", "gala", "--csv", "venue.csv", "--ignore", flag[1])
    promise(created["seats"] == 2, created)

    web = cluster.gateway()
    status, problem = web("POST", "/v1/imports?name=play", VENUE, "create")
    promise(status == 400 and flag[0] in problem["detail"], problem)
    ignore = f"ignore={quote(flag[1])}"
    promise(web("POST", f"/v1/imports?name=play&{ignore}", VENUE, "create")[0] == 201, "refused")
    more = VENUE + "S,B,1,10,S,\n"
    promise(web("POST", "/v1/events/play/imports", more, "add")[0] == 400, "it was not asked")
    promise(web("POST", f"/v1/events/play/imports?{ignore}", more, "add")[0] == 200, "refused")


scenario.main()
