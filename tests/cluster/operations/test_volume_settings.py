"""`volume create` takes every setting, and `volume list --settings` shows them."""

import json

from operations_support import assert_refused


def test_create_takes_every_setting_and_list_shows_it(start_cluster):
    cluster = start_cluster()
    limits = {"iops_limit": "20k", "bandwidth_limit": "8M/s", "fence_timeout": "1m"}
    cluster.run(
        "volume", "create", "data", size="4M", protect=True, allow_nodes="a,b", sector_size=512, **limits
    )
    (volume,) = json.loads(cluster.run("volume", "list", settings=True, json=True).stdout)["volumes"]
    assert volume["settings"] == {
        "stripe_width": 0,
        "affinity": "",
        "allowed_nodes": ["a", "b"],
        "sector_size_bytes": 512,
        "iops_limit": 20000,
        "bytes_per_second_limit": 8 << 20,
        "fence_timeout_seconds": 60,
    }
    assert "a,b" in cluster.run("volume", "list", settings=True).stdout
    assert_refused(cluster.run("volume", "delete", "data", check=False), "protected")
    for option in ({"bandwidth_limit": 200}, {"fence_timeout": "1s"}):
        assert cluster.run("volume", "create", "other", size="4M", check=False, **option).returncode == 2
