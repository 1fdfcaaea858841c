"""The example dashboard and scrape configuration match what the processes export."""

import json
import re
import tomllib

import yaml

from frontend_support import connect_nbd
from harness.machine import REPOSITORY_DIRECTORY, wait_until
from operations_support import get_manager, scrape_metrics

EXAMPLE_DIRECTORY = REPOSITORY_DIRECTORY / "packaging/examples"
NODE_METRICS_ADDRESS = "127.0.0.1:7403"


def test_every_query_uses_exported_metrics_and_labels(start_cluster):
    cluster = start_cluster(targets=2)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data"), metrics=NODE_METRICS_ADDRESS).get_uri())
    addresses = [
        NODE_METRICS_ADDRESS,
        get_manager(cluster)["metrics_address"],
        cluster.get_target_status("target-1")["metrics_address"],
    ]

    def scrape_under_load():
        handle.pwrite(b"x" * 4096, 0)
        metrics = {
            name: samples for address in addresses for name, samples in scrape_metrics(address).items()
        }
        return "twinblock_busiest_volume_write_iops" in metrics and metrics

    metrics = wait_until(scrape_under_load, "the load of the volume")
    for panel in json.loads((EXAMPLE_DIRECTORY / "grafana-dashboard.json").read_text())["panels"]:
        for query in panel["targets"]:
            (name,) = re.findall(r"twinblock_\w+", query["expr"])
            label_lists = re.findall(r"by \((.*?)\)", query["expr"]) + re.findall(
                r"{{(\w+)}}", query["legendFormat"]
            )
            used_labels = set(re.findall(r"\w+", " ".join(label_lists)))
            assert used_labels <= {"instance", *metrics[name][0].labels}, query


def test_scrape_configuration_uses_the_ports_of_the_examples():
    config = yaml.safe_load((EXAMPLE_DIRECTORY / "prometheus.yml").read_text())
    assert all((EXAMPLE_DIRECTORY / name).exists() for name in config["rule_files"])
    jobs = {job["job_name"]: job["static_configs"][0]["targets"] for job in config["scrape_configs"]}
    for kind in ("manager", "target"):
        address = tomllib.loads((EXAMPLE_DIRECTORY / f"{kind}.toml").read_text())["metrics_listen"]
        assert {target.split(":")[1] for target in jobs[f"twinblock-{kind}"]} == {address.split(":")[1]}
