"""Credentials, configuration files and HTTP requests for the tests of operations."""

import http.client
import json
import ssl
import urllib.request

from prometheus_client.parser import text_string_to_metric_families

from harness.machine import wait_until


def get_manager(cluster, is_leader=True):
    return next(manager for manager in cluster.get_status()["managers"] if manager["leader"] == is_leader)


def issue_credential(cluster, role, name):
    """Returns the path of a new credential."""
    directory = cluster.work_directory / f"credentials-{next(cluster.name_counter)}"
    cluster.run("credential", "issue", role, name, output_directory=directory)
    return directory / f"{name}.pem"


def write_client_config(cluster, credential_path):
    """Returns the path of a client file that reaches the cluster with this credential."""
    text = (cluster.directory / "client.toml").read_text()
    path = credential_path.with_suffix(".toml")
    path.write_text(text.replace("administrator.pem", str(credential_path)))
    return path


def assert_refused(result, expected_text, exit_status=1):
    assert result.returncode == exit_status and expected_text in result.stderr, (result.args, result.stderr)


def wait_for_audit_entry(cluster, **expected_fields):
    def find_entry():
        lines = (cluster.directory / "manager-1" / "audit.log").read_text().split("\n")[:-1]
        return next(
            (entry for entry in map(json.loads, lines) if expected_fields.items() <= entry.items()), None
        )

    return wait_until(find_entry, f"the audit entry {expected_fields}")


def create_tls_context(cluster, credential_path=None):
    context = ssl.create_default_context(cafile=cluster.directory / "authority.crt")
    # The certificates name the process, and the tests connect by address.
    context.check_hostname = False
    if credential_path:
        context.load_cert_chain(credential_path)
    return context


class ApiClient:
    def __init__(self, cluster, credential_path=None, token=None, is_leader=True):
        self.address = get_manager(cluster, is_leader)["api_address"]
        self.context = create_tls_context(cluster, credential_path)
        self.headers = {"Content-Type": "application/json"}
        if token:
            self.headers["Authorization"] = f"Bearer {token}"

    def send_request(self, method, path, body=None):
        """Returns the status code and the JSON body. A string is sent as it is."""
        connection = http.client.HTTPSConnection(self.address, context=self.context, timeout=60)
        try:
            connection.request(
                method, path, json.dumps(body) if isinstance(body, dict) else body, self.headers
            )
            response = connection.getresponse()
            return response.status, json.load(response)
        finally:
            connection.close()


def scrape_metrics(address):
    """Returns the samples by name."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=60) as response:
        families = list(text_string_to_metric_families(response.read().decode()))
    samples = {}
    for family in families:
        for sample in family.samples:
            samples.setdefault(sample.name, []).append(sample)
    return samples


def get_problems(cluster):
    return {
        problem["cause"]: problem
        for problem in cluster.run_json("cluster", "status", check=False)["problems"]
    }


def wait_for_problem(cluster, cause):
    return wait_until(lambda: get_problems(cluster).get(cause), f"the problem {cause}", interval_seconds=0.2)


def edit_config(path, **values):
    lines = [line for line in path.read_text().splitlines() if line.partition(" =")[0] not in values]
    path.write_text(
        "\n".join([*(f"{key} = {json.dumps(value)}" for key, value in values.items()), *lines, ""])
    )


def get_epochs(cluster, volume_name):
    return [group["epoch"] for group in cluster.show_volume(volume_name)["groups"]]
