"""How `volume apply` and `volume list` read the settings of the volumes."""

import json

from operations_support import assert_refused


def test_apply_distinguishes_labels_that_differ_at_a_comma(cluster):
    path = cluster.work_directory / "volumes.toml"

    def apply_labels(labels, **options):
        path.write_text(f'[[volume]]\nname = "data"\nsize = "1M"\nlabels = {labels}\n')
        return cluster.run("volume", "apply", "-f", path, **options)

    apply_labels('["env=prod, team=shop"]')
    assert '"env=prod, team=shop"' in cluster.run("volume", "show", "data").stdout
    apply_labels('["env=prod", "team=shop"]')
    assert cluster.show_volume("data")["labels"] == ["env=prod", "team=shop"]
    assert_refused(apply_labels('["a=1", "a=2"]', check=False), "two values")


def test_volume_list_above_the_size_of_a_control_message(start_cluster):
    cluster = start_cluster(targets=2, shards=1)
    node_names = json.dumps([f"{index:064}" for index in range(1024)])
    names = [f"v{index:04}" for index in range(1020)]
    path = cluster.work_directory / "volumes.toml"
    tables = [f'[[volume]]\nname = "{name}"\nsize = "4K"\nallow_nodes = {node_names}\n' for name in names]
    path.write_text("".join(tables))
    cluster.run("volume", "apply", "-f", path)
    assert cluster.run_json("volume", "apply", "-f", path) == {"changes": [], "unchanged_count": len(names)}
