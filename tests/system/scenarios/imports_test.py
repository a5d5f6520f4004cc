"""Manifests and baskets, as programs send them to the gateway."""

import itertools
import signal
import threading
import time

import scenario
from rig import Cluster
from scenario import promise


def manifest(*sections, seats=("1", "2"), **more):
    rows = [{"label": "A", "tier": "T", "seats": list(seats)}]
    return {"tiers": [{"name": "T", "price": 5000}],
            "sections": [{"name": name, "rows": rows} for name in sections]} | more


def test_json_passes_the_checks_of_a_spreadsheet():
    web = Cluster.up(replicas=1).gateway()
    assert web("POST", "/v1/events", {"name": "gala", "manifest": manifest("Stalls")})[0] == 201
    for bad in (manifest("Stalls", "Balcony", "BALCONY"), manifest("Stalls", "Box", "Box "),
                manifest("Stalls", seats=("1", "2", "3", "3.0")), manifest("Stalls", "#REF!"),
                manifest("Stalls", pools=[{"name": "Stalls", "tier": "T", "capacity": 2}])):
        for path, body in (("/v1/events", {"name": "other"}), ("/v1/events/gala/seats", {})):
            status, answer = web("POST", path, body | {"manifest": bad}, "key")
            promise((status, answer.get("outcome")) == (400, "not_done"), (bad, answer))


def test_an_events_own_manifest_loads_again():
    web = Cluster.up(replicas=1).gateway()
    venue = ("section,row,first seat,last seat,standing,price\n"
             "Floor,A,1,10,,5\nFloor,B,1,10,,5\nFloor,,,,20 more,5\nBox,A,1,3,,5\nBox,,,,7,5\n")
    assert web("POST", "/v1/imports?name=gala", venue)[0] == 201
    # The box's seats grow to its pool's size.
    assert web("POST", "/v1/events/gala/imports", venue + "Box,B,1,4,,5\n")[1]["added_seats"] == 4
    own = web("GET", "/v1/events/gala/manifest")[1]["manifest"]
    answer = web("POST", "/v1/events/gala/seats?dry_run=true", {"manifest": own})[1]
    promise(answer.get("added_standing") == 0, answer)
    status, answer = web("POST", "/v1/events", {"name": "again", "manifest": own})
    promise(status == 201, answer)
    promise(web("GET", "/v1/events/again/manifest")[1]["manifest"] == own, "it has changed")

    unmarked = {name: value for name, value in own["pools"][0].items() if name != "more"}
    for total in (unmarked, unmarked | {"name": "Total", "more": True}):
        answer = web("POST", "/v1/events", {"name": "x", "manifest": own | {"pools": [total]}})[1]
        promise("looks like a total" in answer.get("detail", ""), answer)


def test_a_retried_addition_outlasts_the_stating_of_decimals():
    cluster = Cluster.up(replicas=1, flags=("--log-format", 4))
    web = cluster.gateway()
    venue = "section,row,first seat,last seat,tier\nStalls,A,1,2,T\nStalls,B,1,5,T\n"
    for name in ("before", "after"):
        event = {"name": name, "manifest": manifest("Stalls", decimals_assumed=True)}
        assert web("POST", "/v1/events", event)[0] == 201
        first = web("POST", f"/v1/events/{name}/imports", venue, "key")
        assert first[1]["added_seats"] == 5, first
        assert web("POST", f"/v1/events/{name}/amend", {"decimals": 0})[0] == 200
        for text in (venue, venue.replace("\n", "\r\n")):
            again = web("POST", f"/v1/events/{name}/imports", text, "key")
            promise(again == first, again)
        status, other = web("POST", f"/v1/events/{name}/imports", venue + "Stalls,C,1,2,T", "key")
        promise((status, other["outcome"]) == (422, "not_done"), other)
        cluster("upgrade", "finish")


def test_a_basket_may_have_standing_places_and_no_seats():
    web = Cluster.up(replicas=1).gateway()
    assert web("POST", "/v1/imports?name=gala", "Section,Capacity,Price\nFloor,200,20\n")[0] == 201
    basket = {"buyer": "7", "seats": [], "standing": {"pool": "Floor", "count": 2}}
    status, held = web("POST", "/v1/events/gala/holds", basket)
    promise(status == 201 and held["total"] == 4000, held)


def test_a_read_that_is_run_again_keeps_to_its_groups_format():
    cluster = Cluster.up(flags=("--log-format", 4))
    web = cluster.gateway("--call-timeout-ms", 1000 * scenario.PATIENCE_S)

    def hiccup():  # So that others step in for a replier.
        for replica in itertools.cycle(range(3)):
            for how in (signal.SIGSTOP, signal.SIGCONT):
                cluster.processes[0, replica].send_signal(how)
                time.sleep(0.04)

    threading.Thread(target=hiccup, daemon=True).start()
    for number in range(60):
        status, answer = web("POST", f"/v1/imports?name=e{number}",
                             "section,row,seat,price\nS,A,1,10\n", f"key-{number}")
        promise(status == 201 or answer["outcome"] == "unknown", answer)


def test_a_file_in_another_currency_is_no_retry():
    web = Cluster.up(replicas=1).gateway()

    def create(heading, price, key):
        text = f"section,row,seat,{heading}\nS,A,1,{price}"
        return web("POST", "/v1/imports?name=gala", text.encode(), key)

    first = create("price (EUR)", "10", "key")
    assert first[0] == 201, first
    for key in ("key", "another key", None):
        for heading, price in (("price (USD)", "10"), ("price", "CHF 10")):
            status, answer = create(heading, price, key)
            promise((status, answer.get("outcome")) == (409, "not_done"), (key, heading, answer))
        promise(create("price ($)", "10", key)[0] == 409, (key, "another sign"))
    promise(create("price (EUR)", "10.00", "key") == first, "the same file, saved again")
    promise(create("price (€)", "10", "key") == first, "the same currency, by its sign")


def test_a_file_with_other_runs_is_no_retry():
    web = Cluster.up(replicas=1).gateway()
    venue = "section,row,seat,run,price\nS,A,1,,10\n"
    # Release 0.3.0 reads these two alike.
    files = [venue + f"Box,A,Anna,{run},10\nBox,A,Bert,{run},10\n" for run in ("", "x")]
    # And release 0.2.0 these two.
    sides = [venue + "".join(f"S,B,{seat},{run},10\n" for seat in "135642") for run in ("x", "")]
    for name, (one, other) in (("parted", files), ("joined", reversed(files)), ("sides", sides)):
        create = f"/v1/imports?name={name}"
        first = web("POST", create, one, name)
        assert first[0] == 201, first
        for key in (name, f"{name}-again", None):
            answer = web("POST", create, other, key)
            promise((answer[0], answer[1].get("outcome")) == (409, "not_done"), (key, answer))
        promise(web("POST", create, one, name) == first, name)

        assert web("POST", f"/v1/imports?name=more-{name}", venue)[0] == 201
        add = f"/v1/events/more-{name}/imports"
        first = web("POST", add, one, "key")
        assert first[1]["added_seats"] == one.count("\n") - 2, first
        answer = web("POST", add, other, "key")
        promise(answer[1].get("code") == "id_reused", answer)
        for again in (one, "\ufeff" + one.replace("\n", "\r\n"), one.rstrip()):
            promise(web("POST", add, again.encode(), "key") == first, (name, again))


if __name__ == "__main__":
    scenario.main()
