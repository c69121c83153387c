"""A further fleet joins the running `gimlet` alliance, whose tariff group has standing consent."""

import shutil
import tomllib

from dejima.config.alliance import load_alliance
from dejima.verification.bench.gimlet.alliance import write_alliance
from dejima.verification.bench.gimlet.templates import get_statements
from dejima.verification.bench.gimlet.topology import create_region, get_min_new_ride_id
from dejima.verification.bench.parameters import GimletParameters
from tests.operations.test_reconfigure import (
    INCREMENT,
    install_files,
    wait_until_in_effect,
    wait_until_serving,
)
from tests.support.alliances import (
    GENEROUS_SETTINGS,
    ITEM_VIEW,
    AllianceBuilder,
    create_item_alliance,
    create_item_schema,
)
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.load import submit_continuously

TARIFF_GROUP = "pricing_1"
TARIFF_UPDATE = "UPDATE zone_tariff SET flag_fall = flag_fall + 1 WHERE zone_no = 1"
TARIFF_QUERY = "SELECT * FROM zone_tariff ORDER BY 1"
PARAMETERS = GimletParameters(
    scale=0.0005,
    app_count=1,
    dispatcher_count=3,
    fleet_count=5,
    hot_origin_count=1,
    rides_per_vehicle=2,
    suspension_timeout_seconds=60.0,
)


def read_alliance(directory, omitted_member=""):
    """Return the alliance in `directory`, without `omitted_member` and its groups of two."""
    alliance = AllianceBuilder()
    document = alliance.document = tomllib.loads((directory / "alliance.toml").read_text())
    document["settings"] |= GENEROUS_SETTINGS
    document["peers"].pop(omitted_member, None)
    tariff_group = document["groups"][TARIFF_GROUP]
    tariff_group["join_policy"] = "authority"
    for names in tariff_group["members"], tariff_group["tables"]["tariff"]["suspendable"]:
        names[:] = [name for name in names if name != omitted_member]
    groups = {
        name: each for name, each in document["groups"].items() if omitted_member not in each["members"]
    }
    document["groups"] = groups
    for name in document["peers"]:
        peer = alliance.peers[name] = tomllib.loads((directory / "peers" / name / "peer.toml").read_text())
        peer["shares"] = [share for share in peer["shares"] if share["group"] in groups]
        peer["http_workers"] = 0
        alliance.schemas[name] = (directory / "peers" / name / "schema.sql").read_text()
    return alliance


def propose_tariff_column(cluster, name):
    table = cluster.alliance.document["groups"][TARIFF_GROUP]["tables"]["tariff"]
    share = cluster.alliance.get_share(name, TARIFF_GROUP)
    share["view"] = share["view"].replace(" FROM ", ", 2 * flag_fall AS night_cents FROM ")
    share["on_update"] = "UPDATE zone_tariff SET flag_fall = new.base_fare_cents WHERE zone_no = old.zone_id"
    table["columns"]["night_cents"] = "integer"
    install_files(cluster, name)
    del table["columns"]["night_cents"]


def book_ride(cluster, parameters, app, fleet):
    """Return the id of a new ride with the first vehicle of `fleet`."""
    ride_id, vehicle_id = get_min_new_ride_id(parameters), fleet.vehicle_ids[0]
    values = {
        "ride": ride_id,
        "rider": 1,
        "dispatcher": fleet.get_dispatchers(vehicle_id)[0].number,
        "fleet": fleet.number,
        "serving_fleet": fleet.number,
        "vehicle": vehicle_id,
        "pickup": 1,
        "dropoff": 2,
        "amount": 100,
    }
    [sql] = get_statements(app.schema, "book")
    cluster.commit_transaction(app.name, {"sql": sql, "parameters": values})
    return ride_id


def run_fleet_join(start_alliance, template_directory, parameters):
    """The last fleet of `parameters` joins, while fleet_2 has a pending change and fleet_3 is suspended."""
    write_alliance(parameters, template_directory)
    region = create_region(parameters, 0)
    app, fleet = region.apps[0], region.fleets[-1]
    editors = sorted({member.name for member in (*fleet.dispatchers, *fleet.partners)} - {fleet.name})
    assert {"fleet_2", "fleet_3", app.name}.isdisjoint(editors)
    cluster = start_alliance(read_alliance(template_directory, fleet.name), deployed=True)
    propose_tariff_column(cluster, "fleet_2")
    invoke_command("member", "suspend", cluster.directory / "fleet_3", "fleet_3")
    cluster.stop_node("fleet_3")
    cluster.commit_when_available(app.name, TARIFF_UPDATE)

    alliance, extended = cluster.alliance, read_alliance(template_directory)
    alliance.document["groups"] = extended.document["groups"]
    alliance.document["peers"][fleet.name] = extended.document["peers"][fleet.name]
    alliance.peers[fleet.name], alliance.schemas[fleet.name] = (
        extended.peers[fleet.name],
        extended.schemas[fleet.name],
    )
    alliance.get_share(fleet.name, TARIFF_GROUP)["replace_rows"] = True
    with submit_continuously(cluster, [app.name], TARIFF_UPDATE) as statuses:
        cluster.provision_node(fleet.name)
        cluster.publish_alliance()
        cluster.start_node(fleet.name, wait=False)
        for name in editors:
            alliance.peers[name]["shares"] = extended.peers[name]["shares"]
            install_files(cluster, name)
        wait_until_serving(cluster, fleet.name)
        wait_until_in_effect(cluster, fleet.name, *editors)
    assert set(statuses) == {"committed"}
    assert cluster.query_rows(fleet.name, TARIFF_QUERY) == cluster.query_rows(app.name, TARIFF_QUERY)
    ride_id = book_ride(cluster, parameters, app, fleet)
    group = f"{fleet.name}_{fleet.get_dispatchers(fleet.vehicle_ids[0])[0].name}"
    assert cluster.query_rows(fleet.name, f"SELECT status FROM {group}_ride WHERE ride_id = {ride_id}") == [
        ("booked",)
    ]
    wait_until(lambda: fleet.name in cluster.get_status("fleet_2")["changes"][TARIFF_GROUP])
    for name in cluster.manifest.nodes.keys() - {fleet.name, *editors}:
        assert fleet.name not in load_alliance(cluster.directory / name).peers

    # Neither a restart nor the loss of the stored publication evicts the fleet.
    cluster.stop_node(app.name)
    data_directory = cluster.get_private_directory(app.name) / "data"
    shutil.rmtree(data_directory)
    for name in app.name, "fleet_3":
        cluster.start_node(name)
    invoke_command("member", "resume", cluster.directory / "fleet_3", "fleet_3")
    wait_until(lambda: not cluster.get_status(app.name)["changes"])
    cluster.commit_when_available("fleet_3", TARIFF_UPDATE)
    assert cluster.query_rows(fleet.name, TARIFF_QUERY) == cluster.query_rows("fleet_3", TARIFF_QUERY)
    invoke_command("verify", cluster.directory / fleet.name)
    return cluster, editors, statuses


def test_fleet_joins_by_one_publication_beside_a_pending_change_and_a_suspended_member(
    start_alliance, tmp_path
):
    run_fleet_join(start_alliance, tmp_path, PARAMETERS)


def test_promoted_standby_keeps_a_joiner_that_its_files_lack(start_alliance):
    alliance = create_item_alliance("ab", unreachable_timeout_ms=2000)
    alliance.document["groups"]["ab"]["join_policy"] = "authority"
    cluster = start_alliance(alliance, deployed=True)
    cluster.add_standbys("a", 2)
    cluster.alliance.add_peer("c", create_item_schema(0))
    cluster.alliance.peers["c"]["shares"].append({"group": "ab", "table": "item", "view": ITEM_VIEW})
    cluster.alliance.document["groups"]["ab"]["members"].append("c")
    cluster.provision_node("c")
    cluster.publish_alliance()
    cluster.start_node("c")
    wait_until(lambda: [each["role"] for each in cluster.get_status("a")["replicas"]].count("in_sync") == 2)

    cluster.kill_node("a")
    cluster.commit_when_available("c", INCREMENT)
    standbys = "a.standby1", "a.standby2"
    [primary] = (name for name in standbys if cluster.send_request(name, "GET", "/health").is_success)
    cluster.commit_when_available(primary, INCREMENT)
    assert cluster.get_status(primary)["changes"] == {}
    assert cluster.query_rows("c", "SELECT value FROM item WHERE id = 1") == [(2,)]
