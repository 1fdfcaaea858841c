"""The manager's configuration check finds the files that would stop its start."""

from operations_support import assert_refused, edit_config


def test_check_names_a_missing_file(start_cluster):
    cluster = start_cluster(targets=2)
    path = cluster.directory / "manager-1/config.toml"
    original_text = path.read_text()
    arguments = ["manager", "run", "--check", "--config", path]
    cluster.run(*arguments)
    for key in ("api_certificate", "database"):
        edit_config(path, **{key: "missing/file"})
        assert_refused(cluster.run(*arguments, check=False), "missing/file")
        path.write_text(original_text)
