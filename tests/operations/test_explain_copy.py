"""`dejima explain` evaluates a statement as the peer does."""

import json
from uuid import uuid4

import pytest

from dejima.tools import postgresql
from tests.support.alliances import ITEM_VIEW, create_item_alliance
from tests.support.clusters import run_command


@pytest.mark.parametrize(
    "locale_options",
    ["LOCALE 'C.utf8'", "LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'sv'"],
    ids=["libc", "icu"],
)
def test_copy_has_the_locale_of_the_database(postgresql_url, tmp_path, locale_options):
    name = f"test_{uuid4().hex}"
    postgresql.run_script(postgresql_url, f"CREATE DATABASE {name} TEMPLATE template0 {locale_options}")
    url = f"{postgresql_url.rpartition('/')[0]}/{name}"
    postgresql.run_script(url, "CREATE TABLE item (id INTEGER PRIMARY KEY, value BIGINT, city TEXT)")
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = url
    alliance.get_share("b", "ab").update(view=f"{ITEM_VIEW} WHERE lower(city) = 'örebro'", on_insert="reject")
    directory = alliance.write_directory(tmp_path)
    (directory / "peers/b/peer.toml").chmod(0o600)

    process = run_command(
        "explain", directory, "b", "--statement", "INSERT INTO item VALUES (1, 2, 'Örebro')"
    )

    assert "+ item(id=1, value=2)" in process.stdout, process


def test_parameters_have_the_forms_of_the_http_api(tmp_path):
    directory = create_item_alliance("ab").write_directory(tmp_path)
    parameters = json.dumps({"ids": [1, 2], "value": {"$integer": "8"}})
    sql = "UPDATE item SET value = value + :value WHERE id IN (:ids)"

    process = run_command("explain", directory, "b", "--parameters", parameters, *["--statement", sql] * 2)

    changed_rows = [line.strip() for line in process.stdout.splitlines() if "+ item" in line]
    assert changed_rows == ["+ item(id=1, value=16)", "+ item(id=2, value=16)"], process
