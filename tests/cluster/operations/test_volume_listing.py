"""How `volume apply` and `volume list` read the settings of the volumes."""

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
