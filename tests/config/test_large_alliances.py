"""What keeps the start of a node cheap in a large alliance."""

import math

import pytest

from dejima.config.group_graph import GroupGraph
from dejima.config.model import MIN_WIDE_GROUP_SIZE, Alliance, Group
from dejima.config.neighbourhood import MIN_GROUP_COUNT, select_nearby_groups
from dejima.tools import alliance_cache


@pytest.mark.parametrize("peer_count", [10, 1000, 2000])
def test_a_node_keeps_only_its_nearest_groups(peer_count):
    groups = {
        str(index): Group((str(index), str((index + 1) % peer_count)), {}) for index in range(peer_count)
    }
    alliance = Alliance("ring", {}, {}, groups)
    radius = MIN_GROUP_COUNT // 2

    expected = {str(index % peer_count) for index in range(-radius, radius)}
    assert select_nearby_groups(alliance, "0").keys() == expected
    assert select_nearby_groups(alliance, "witness_1") == {}


def test_the_cached_alliance_is_used_until_its_file_changes(tmp_path, monkeypatch):
    file = tmp_path / "alliance.toml"
    file.write_text('name = "taxis"\n[peers.first]\n')
    alliance = alliance_cache.cache_alliance(tmp_path)
    with monkeypatch.context() as patch:
        patch.delattr(alliance_cache, "load_alliance")
        assert alliance_cache.load_cached_alliance(tmp_path) == alliance

    file.write_text(file.read_text() + "[peers.second]\n")
    assert list(alliance_cache.load_cached_alliance(tmp_path).peers) == ["first", "second"]


def test_a_wide_group_does_not_make_the_groups_of_all_its_members_near():
    members = tuple(map(str, range(MIN_WIDE_GROUP_SIZE)))
    groups = {f"own_{name}": Group((name, f"partner_{name}"), {}) for name in members}
    alliance = Alliance("wide", {}, {}, groups | {"wide": Group(members, {})})

    assert select_nearby_groups(alliance, "7").keys() == {"wide", "own_7"}


def test_a_search_of_the_groups_avoids_the_excluded_peers():
    graph = GroupGraph([("a", "b", "c"), ("c", "d"), ("b", "e"), ("e", "f"), ("f", "d"), ("x", "y")])

    assert graph.compute_distances("a") == {"a": 0, "b": 1, "c": 1, "d": 2, "e": 2, "f": 3}
    assert graph.find_distance(["a"], ["d", "x"], excluded_peers=["c"]) == 4
    assert graph.find_distance(["a"], ["d", "x"], excluded_peers=["c", "e"]) == math.inf
