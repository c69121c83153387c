"""The console in a browser, in front of a scripted peer and of real processes."""

import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import count

import httpx
import psycopg
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright

from dejima.client import Client, ClientError
from dejima.config.model import Group
from dejima.model.transactions import MemberReplies, Outcome, Status
from dejima.protocol.interface import RejectionCount
from tests.frontends.stub_peer import READ_TOKEN, WAIT_SECONDS, WRITE_TOKEN, StubPeer, create_refusal
from tests.frontends.test_credentials import write_credentials
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.replicas import REPLICAS, create_replicated_alliance, wait_until_in_sync
from tests.support.storage import list_storage_parts

OPENSSL_COMMAND = "openssl req -x509 -newkey rsa -nodes -days 5 -subj /CN=a -keyout short.pem -out short.pem"
MARKUP = "<img src=x onerror=alert(1)>"
BROKEN_WORDS_SCRIPT = """() => {
  const words = [], nodes = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  while (nodes.nextNode()) {
    for (const match of nodes.currentNode.data.matchAll(/\\w+/g)) {
      const range = new Range();
      range.setStart(nodes.currentNode, match.index);
      range.setEnd(nodes.currentNode, match.index + match[0].length);
      if (range.getClientRects().length > 1) words.push(match[0]);
    }
  }
  return words;
}"""


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium") or shutil.which("google-chrome") or pytest.skip("needs Chromium")
    expect.set_options(timeout=WAIT_SECONDS * 1000)
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=executable) as browser:
        yield browser


@pytest.fixture
def page(browser):
    script_errors = []
    with closing(browser.new_page(ignore_https_errors=True)) as page:
        page.on("pageerror", lambda error: script_errors.append(error))
        yield page
    assert script_errors == []


def sign_in(page, token=READ_TOKEN, url=None):
    if url is not None:
        page.goto(f"{url}/console/")
    page.get_by_label("Client token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def record_outcome(peer, outcome):
    peer.outcomes.append(outcome)
    with Client(peer.url, WRITE_TOKEN) as client, suppress(ClientError):
        client.execute_statement("UPDATE cab")


def test_sign_in_and_out_over_https(page, tmp_path):
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    with closing(StubPeer(**write_credentials(tmp_path / "tls")[1])) as peer:
        sign_in(page, "wrong", peer.url)
        expect(page.get_by_role("alert")).to_contain_text("no valid bearer token")
        sign_in(page, f"“{READ_TOKEN}”")
        expect(page.get_by_role("alert")).to_contain_text("without quotation marks")
        page.reload()
        sign_in(page)
        expect(page.locator("#state .healthy")).to_contain_text("ready")
        assert "unrelated" not in page.content()
        page.get_by_role("button", name="Sign out").click()
        assert "fleet" not in page.content()
        page.reload()
        expect(page.get_by_label("Client token")).to_be_visible()
    assert all(url.startswith(peer.url) for url in requested_urls)


def test_peer_that_takes_no_writes_shows_nothing_as_healthy(page, peer):
    sign_in(page, url=peer.url)
    for state in ("fenced", "resynchronizing", "mirror_unavailable"):
        peer.status.state = state
        page.reload()
        expect(page.locator("#state .failed")).to_contain_text(state)
        assert page.locator(".healthy").count() == 0


def test_timeline_explains_each_transaction_and_keeps_text_as_text(page, peer):
    sign_in(page, url=peer.url)
    page.get_by_label("Transaction id").fill("t1")
    expect(page.locator("#timeline")).to_contain_text("t1 is not among the last 0 outcomes")
    record_outcome(peer, Outcome(Status.COMMITTED, "t1", timeline=(10.0, 10.125, 10.375, 10.875, 11.0)))
    record_outcome(peer, Outcome(Status.COMMITTED, "t1"))
    record_outcome(peer, replace(create_refusal(Status.REJECTED, message=MARKUP), transaction_id="t2"))
    button = page.locator("#refusals").get_by_role("button", name="t2")
    expect(button).to_be_visible()
    expect(page.locator("#timeline")).to_contain_text("apply500 ms")
    button.click()
    expect(page.locator("#timeline")).to_contain_text(f"t2 rejected at fleet: {MARKUP}")

    page.evaluate("getSelection().selectAllChildren(document.querySelector('#groups td'))")
    record_outcome(peer, create_refusal(Status.REJECTED))
    peer.status.position = 1234
    expect(page.locator("#summary")).to_contain_text(re.compile("Commits per second0.*Position1,234"))
    expect(button).to_be_focused()
    assert "pool" in page.evaluate("getSelection().toString()")
    assert page.locator("img").count() == 0


def test_list_that_a_click_has_paused_says_so_until_it_is_resumed(page, peer):
    record_outcome(peer, Outcome(Status.COMMITTED, "t1"))
    sign_in(page, url=peer.url)
    transactions, resume_button = page.locator("#transactions"), page.get_by_role("button", name="Paused")
    transactions.get_by_role("button", name="t1").click()
    expect(resume_button).to_be_visible()

    record_outcome(peer, Outcome(Status.COMMITTED, "t2"))
    peer.status.position = 1234
    expect(page.locator("#summary")).to_contain_text("1,234")
    expect(transactions).not_to_contain_text("t2")
    resume_button.click()
    expect(transactions).to_contain_text("t2")
    expect(resume_button).to_have_count(0)


@pytest.mark.parametrize("width", [320, 540, 1000])
def test_narrow_window_breaks_no_word_and_shows_each_status(page, peer, width):
    transaction_id = "dispatcher_north-12-1234567.12"
    replies = MemberReplies("fleet", 1.0, [("fleet", 1.1, 0), ("dispatcher_north", 2.5, 0)])
    refusal = create_refusal(Status.REJECTED, message="the fare exceeds the agreed maximum for passengers")
    record_outcome(peer, replace(refusal, transaction_id=transaction_id, replies=replies))
    peer.status.incoming_rejections = [RejectionCount("rule_rejected", "no vehicle is available", 1234)]
    page.set_viewport_size({"width": width, "height": 700})
    sign_in(page, url=peer.url)

    expect(page.locator("#timeline")).to_contain_text("dispatcher_north (slowest)1,500 ms1,400 msnone")
    expect(page.locator("#rejections")).to_contain_text("1,234rule_rejectedno vehicle is available")
    assert page.evaluate(BROKEN_WORDS_SCRIPT) == []
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    for list_id in ("transactions", "refusals"):
        table = page.locator(f"#{list_id}")
        status_box = table.get_by_role("cell", name="rejected", exact=True).bounding_box()
        container_box = table.locator("..").bounding_box()
        assert status_box["x"] + status_box["width"] <= container_box["x"] + container_box["width"]


def test_pending_write_names_the_member_that_it_awaits_and_later_shows_its_outcome(page, peer):
    replies = MemberReplies("fleet", 1.0, [("fleet", 1.1, 0), ("dispatcher", 1.2, 0)], 1.3, [("fleet", 1.4)])
    peer.outcomes.append(Outcome(Status.PENDING, "p1", replies=replies))
    body = {"statements": [{"sql": "UPDATE cab"}]}
    httpx.post(f"{peer.url}/v1/transactions", json=body, headers={"Authorization": f"Bearer {WRITE_TOKEN}"})
    sign_in(page, url=peer.url)
    page.get_by_label("Transaction id").fill("p1")
    expect(page.locator("#timeline")).to_contain_text(re.compile(r"p1 pending.*dispatcher \(slowest\).*none"))

    peer.call_on_loop(peer.on_late_outcome, Outcome(Status.COMMITTED, "t1", pending_id="p1"))
    expect(page.locator("#timeline")).to_contain_text("t1 committed (first answered pending)")
    for name in ("transactions", "slow-transactions"):
        expect(page.locator(f"#{name}")).to_contain_text("t1committed")


def test_real_peers_report_members_rejections_and_late_outcomes(page, start_alliance):
    alliance = create_item_alliance("ab", "bc", unreachable_timeout_ms=60_000)
    alliance.get_share("c", "bc")["reject"] = [{"when": "new.value < 0", "message": "negative value"}]
    cluster = start_alliance(alliance)
    entry, witnesses = cluster.manifest.peers["a"], list(cluster.manifest.witnesses)
    assert cluster.submit_transaction("a", "UPDATE item SET value = -1")["status"] == "rejected"
    metric = 'dejima_incoming_rejections_total{code="rule_rejected",rule="negative value"} 1'
    wait_until(lambda: metric in cluster.send_request("c", "GET", "/metrics").text)

    def get_timeline(transaction_id):
        return cluster.send_request("a", "GET", f"/v1/timelines/{transaction_id}").json()

    def submit_increment(**options):
        return cluster.submit_transaction("a", "UPDATE item SET value = value + 1", **options)

    members = get_timeline(submit_increment()["transaction_id"])["members"]
    assert [each["name"] for each in members if None not in each.values()] == ["a", "b", "c"]
    assert get_timeline("unknown")["error"]["code"] == "unknown_transaction"

    for witness in witnesses:
        cluster.pause_node(witness)
    pending_id = wait_until(
        lambda: (
            (outcome := submit_increment(timeout_ms=500))["status"] == "pending" and outcome["transaction_id"]
        )
    )
    sign_in(page, entry.token, entry.http_url)
    page.get_by_label("Transaction id").fill(pending_id)
    expect(page.locator("#timeline")).to_contain_text(f"{pending_id} pending")
    for witness in witnesses:
        cluster.resume_node(witness)
    expect(page.locator("#timeline")).to_contain_text("(first answered pending)")
    assert get_timeline(get_timeline(pending_id)["transaction_id"])["pending_id"] == pending_id
    assert "slow_write" in [each["event"] for each in cluster.read_log("a")]


def test_many_groups_are_legible_on_a_phone_with_the_failed_one_first(page, peer):
    groups = {f"rides_of_fleet_{index}": Group(("fleet", f"fleet_{index}"), {}) for index in range(24)}
    peer.alliance = replace(peer.alliance, groups=groups)
    peer.status.unreachable_nodes, peer.status.hot_keys = ["fleet_17"], [("zone (id=1)", "fleet")]
    page.set_viewport_size({"width": 360, "height": 700})
    sign_in(page, url=peer.url)

    expect(page.locator("#groups td").first).to_have_text("✕ rides_of_fleet_17")
    expect(page.locator("#group-count")).to_have_text("23 of 24 take writes")
    expect(page.locator("#state .failed")).to_contain_text("degraded")
    expect(page.get_by_text("zone (id=1)")).to_have_count(1)
    assert min(label.bounding_box()["height"] for label in page.locator("#groups span, svg text").all()) >= 12
    assert page.evaluate("document.documentElement.scrollWidth") <= 360


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_outages_of_an_idle_member_are_shown(page, start_alliance, postgresql_peers):
    cluster = start_alliance(create_item_alliance("ab"))
    entry, witnesses = cluster.manifest.peers["a"], list(cluster.manifest.witnesses)
    sign_in(page, entry.token, entry.http_url)
    expect(page.locator("#rate-chart polyline.primary").first).to_be_attached()

    cluster.pause_node("a")
    expect(page.locator("#state .failed")).to_contain_text("no answer since")
    assert page.locator(".healthy").count() == 0
    cluster.resume_node("a")
    expect(page.locator("#rate-chart polyline.primary").nth(1)).to_be_attached()

    for witness in witnesses[:2]:
        cluster.kill_node(witness)
    expect(page.locator("#state .failed")).to_contain_text("no witness majority")


@pytest.mark.parametrize("postgresql_peers", [("a",)], indirect=True)
def test_real_commits_and_rejections_are_counted_and_explained(page, start_alliance, postgresql_peers):
    alliance = create_item_alliance("ab")
    alliance.get_share("b", "ab")["reject"] = [{"when": "new.value < 0", "message": "negative value"}]
    cluster = start_alliance(alliance)
    entry, poll_numbers, assignments = cluster.manifest.peers["a"], count(), ["value + 1"]

    def update_item(key):
        return cluster.submit_transaction(
            "ab"[key % 2], f"UPDATE item SET value = {assignments[-1]} WHERE id = {key}"
        )

    def write_before_poll(route):
        """The polls appear to be one second apart, with ten concurrent writes in between."""
        with ThreadPoolExecutor(10) as pool:
            list(pool.map(update_item, range(1, 11)))
        overview = cluster.send_request("a", "GET", route.request.url.removeprefix(entry.http_url)).json()
        route.fulfill(json=overview | {"time": next(poll_numbers)})

    page.route("**/overview?*", write_before_poll)
    sign_in(page, entry.token, entry.http_url)
    expect(page.locator("#summary dd").first).to_have_text("10")
    assignments.append("-1")
    expect(page.locator("#summary dd").first).to_have_text("0")
    page.unroute_all(behavior="wait")

    page.get_by_label("Transaction id").fill(update_item(2)["transaction_id"])
    expect(page.locator("#timeline")).to_contain_text("rejected at b: negative value")
    with psycopg.connect(entry.sql_url) as connection:
        connection.execute("UPDATE item SET value = 5")
        connection.commit()
        page.get_by_label("Transaction id").fill(
            *connection.execute("SHOW dejima.last_transaction_id").fetchone()
        )
    expect(page.locator("#timeline")).to_contain_text(re.compile("committed.*decide.*confirm"))


def test_deployed_peer_shows_its_expiry_fence_and_resynchronization_over_https(page, start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["client_certificate_file"] = "node.pem"
    cluster = start_alliance(alliance, deployed=True)
    cluster.commit_transaction("a", "UPDATE item SET value = 1")
    token = invoke_command("token", "create", cluster.directory / "a", "a", "--read-only")
    subprocess.run(OPENSSL_COMMAND.split(), cwd=cluster.get_private_directory("a"), check=True)
    cluster.reload_node("a")
    sign_in(page, token, cluster.manifest.peers["a"].http_url)
    for file, finding in (("short.pem", "certificate expires on"), ("node.pem", "None")):
        cluster.alliance.peers["a"]["client_certificate_file"] = file
        cluster.write_configuration("a")
        cluster.reload_node("a")
        expect(page.locator("#findings")).to_contain_text(finding)

    cluster.stop_node("a")
    for name in ("log", "mirror"):
        list_storage_parts(cluster, "a")[name].restore_copy(None)
    cluster.start_node("a", wait=False)
    expect(page.locator("#state .failed")).to_contain_text("fenced")
    assert page.locator(".healthy").count() == 0

    cluster.stop_node("a")
    cluster.stop_node("b")
    invoke_command("peer", "resynchronize", cluster.directory / "a", "a")
    cluster.start_node("a", wait=False)
    expect(page.locator("#state .failed")).to_contain_text("resynchronizing")
    assert page.locator(".healthy").count() == 0
    cluster.start_node("b", wait=False)
    expect(page.locator("#state .healthy")).to_contain_text("ready")


def test_standby_shows_its_role_until_it_takes_over(page, start_alliance):
    cluster = start_alliance(create_replicated_alliance(1, min_log_copies=1))
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    sign_in(page, cluster.manifest.peers["a"].token, cluster.manifest.nodes[standby].http_url)
    expect(page.locator("#state")).to_contain_text("standby")
    assert page.locator(".healthy").count() == 0

    cluster.kill_node(primary)
    expect(page.locator("#findings")).to_contain_text("a has no standby that could take over")
    expect(page.locator("#state .failed")).to_contain_text("degraded")


def test_group_takes_no_writes_while_the_database_of_a_partner_fails(page, peer):
    peer.alliance = replace(peer.alliance, groups={name: Group(("fleet", name), {}) for name in "ab"})
    peer.status.nodes_with_database_problem = ["b"]
    sign_in(page, url=peer.url)

    expect(page.locator("#group-count")).to_have_text("1 of 2 take writes")
