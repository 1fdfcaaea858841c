"""`volume apply` makes volumes match a file, and neither deletes nor shrinks any."""

import json

import pytest

from operations_support import assert_refused

SETTINGS = {
    "copies": 3,
    "sector_size": 512,
    "iops_limit": 2000,
    "bandwidth_limit": "8M",
    "fence_timeout": "1m",
    "protect": True,
    "allow_nodes": ["b", "a"],
    "labels": ["team=search", "app=index"],
}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


def apply_volumes(cluster, *volumes, **options):
    path = cluster.work_directory / "volumes.toml"
    with open(path, "w") as file:
        for volume in volumes:
            file.write("[[volume]]\n")
            file.writelines(f"{key} = {json.dumps(value)}\n" for key, value in volume.items())
    return cluster.run("volume", "apply", "-f", path, **options)


def list_changes(cluster, *volumes, **options):
    return json.loads(apply_volumes(cluster, *volumes, json=True, **options).stdout)["changes"]


def list_volumes(cluster):
    return {volume["name"]: volume for volume in cluster.run_json("volume", "list", settings=True)["volumes"]}


@pytest.mark.parametrize("exists", [False, True])
def test_apply_sets_every_setting_once(cluster, exists):
    cluster.create_volume("undeclared", "4M")
    if exists:
        cluster.run("volume", "create", "data.1", size="4M", label="old=label")
    declaration = {"name": "data.1", "size": "8M", **SETTINGS}
    planned_changes = list_changes(cluster, declaration, dry_run=True)
    assert [change["action"] for change in planned_changes] == ["update" if exists else "create"]
    assert list_changes(cluster, declaration) == planned_changes
    assert list_changes(cluster, declaration) == []
    volumes = list_volumes(cluster)
    assert set(volumes) == {"data.1", "undeclared"}
    volume = volumes["data.1"]
    assert (volume["size_bytes"], volume["copy_count"], volume["is_protected"]) == (8 << 20, 3, True)
    assert volume["labels"] == ["app=index", "team=search"]
    assert list(volume["settings"].values()) == [0, "", ["a", "b"], 512, 2000, 8 << 20, 60]


def test_omitted_setting_stays_and_an_empty_one_is_removed(cluster):
    volume = {"name": "data", "size": "4M"}
    apply_volumes(cluster, {**volume, **SETTINGS})
    assert list_changes(cluster, volume) == []
    empty_settings = {"allow_nodes": [], "labels": [], "iops_limit": 0, "protect": False}
    (change,) = list_changes(cluster, {**volume, **empty_settings})
    assert len(change["differences"]) == len(empty_settings)
    assert list_changes(cluster, {**volume, **empty_settings}) == []


def test_invalid_file_changes_nothing(cluster):
    cluster.create_volume("data", "8M")
    new_volume = {"name": "new", "size": "4M"}
    for volume, expected_text in [
        ({"name": "data", "size": "4M"}, "cannot shrink"),
        ({"name": "data", "size": "8M", "stripe_width": 2}, "cannot change"),
        ({"name": "data", "size": "8M", "copeis": 3}, 'volumes.toml:7: key "copeis": unknown key'),
        ({"name": "data"}, 'volumes.toml:4: key "size"'),
        ({"name": "data", "size": "8M", "fence_timeout": "1s"}, "fence_timeout"),
        ({"name": "data", "size": "8M", "sector_size": 1024}, "sector_size"),
        ({"name": "data", "size": "8M", "labels": ["a"]}, "labels"),
        (new_volume, "declared twice"),
    ]:
        assert_refused(apply_volumes(cluster, new_volume, volume, check=False), expected_text)
    assert set(list_volumes(cluster)) == {"data"}


def test_refused_change_does_not_stop_the_others(cluster):
    result = apply_volumes(
        cluster, {"name": "huge", "size": "100T"}, {"name": "small", "size": "4M"}, check=False
    )
    assert_refused(result, "1 of 2 changes have failed")
    assert "create huge (size: 100 TiB) failed" in result.stdout
    assert set(list_volumes(cluster)) == {"small"}


@pytest.mark.slow
@pytest.mark.xdist_group("cpu_bound")
def test_apply_handles_30000_volumes(start_cluster):
    cluster = start_cluster(overcommit=100)
    volumes = [{"name": f"volume-{index}", "size": "1M", "protect": True} for index in range(30000)]
    assert len(list_changes(cluster, *volumes)) == len(volumes)
    assert list_changes(cluster, *volumes) == []
