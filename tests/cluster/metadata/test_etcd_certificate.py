"""Expiry and renewal of the certificate that the managers present to etcd."""

import re
import time

from frontend_support import run_program
from harness.machine import wait_until
from operations_support import get_manager, scrape_metrics


def wait_for_log_message(cluster, pattern):
    wait_until(lambda: re.search(pattern, cluster.read_log("manager-1")), pattern)


def test_expiry_is_announced_and_named_and_a_renewal_needs_no_restart(start_cluster, work_directory):
    cluster = start_cluster(managers=3, targets=2)

    def run_openssl(arguments):
        return run_program("openssl", *arguments.split(), cwd=work_directory) + "\n"

    def issue_certificate(day_count):
        certificate = run_openssl(f"x509 -req -in client.csr -CA ca.crt -CAkey ca.key -days {day_count}")
        key = (work_directory / "client.key").read_text()
        (cluster.directory / "etcd-client.pem").write_text(key + certificate)

    request = "req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    run_openssl(f"{request} -x509 -subj /CN=authority -keyout ca.key -out ca.crt")
    run_openssl(f"{request} -subj /O=client -keyout client.key -out client.csr")
    with open(cluster.directory / "etcd-authority.crt", "a") as authorities:
        authorities.write((work_directory / "ca.crt").read_text())
    issue_certificate(29)
    cluster.kill(*cluster.list_process_ids("manager"), *cluster.list_process_ids("etcd"))
    cluster.start()
    wait_for_log_message(cluster, "warning: the certificate .* expires at")
    metrics = scrape_metrics(get_manager(cluster)["metrics_address"])
    [expiry] = metrics["twinblock_etcd_certificate_expiry_time_seconds"]
    assert round((expiry.value - time.time()) / 86400) == 29

    cluster.kill(*cluster.list_process_ids("manager"))
    issue_certificate(0)
    expiry_time = time.time() + 1
    wait_until(lambda: time.time() > expiry_time, "the expiry")
    config_path = cluster.directory / "manager-1/config.toml"
    manager = cluster.spawn("manager", [cluster.binary_path, "manager", "run", "--config", config_path])
    pattern = "election: .* the certificate .* expired at"
    wait_until(lambda: re.search(pattern, manager.stderr_path.read_text()), pattern)
    issue_certificate(365)
    cluster.create_volume("volume")


def test_timeout_of_etcd_is_named(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    cluster.pause(*cluster.list_process_ids("etcd"))
    wait_for_log_message(cluster, r"etcd .* timeout after \d+ ms")
