"""The commands of docs/tutorial.md print what the page shows."""

import shutil

import pytest

from tests.support.manual import run_page


@pytest.mark.skipif(not (shutil.which("psql") and shutil.which("curl")), reason="needs psql and curl")
def test_tutorial_commands_print_the_documented_output(tmp_path):
    run_page("tutorial.md", tmp_path / "example")
