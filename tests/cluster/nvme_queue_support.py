"""An NVMe/TCP export of its own process, and a controller with one IO queue."""

import json
import sys

from harness.machine import REPOSITORY_DIRECTORY, wait_until

sys.path.append(str(REPOSITORY_DIRECTORY / "tests/independent"))

from queues import HOST_NQN, NvmeQueue  # noqa: E402


def get_nvme_endpoint(export):
    """Returns the port and the subsystem NQN."""
    return int(export["nvme_address"].rpartition(":")[2]), export["subsystem_nqn"]


def serve_nvme(cluster, volume_name="volume", **options):
    """The process also has `port` and `subsystem_nqn`."""
    server = cluster.serve(volume_name, nvme_tcp="0", nvme_host_nqn=HOST_NQN, json=True, **options)
    export = json.loads(wait_until(server.stdout_path.read_text, "the endpoints"))
    server.port, server.subsystem_nqn = get_nvme_endpoint(export)
    return server


def connect_queues(server, port=None):
    """Returns the admin queue and the IO queue."""
    admin_queue = NvmeQueue(server.port, server.subsystem_nqn, 0, 0xFFFF)
    return admin_queue, admin_queue.connect_io_queue(port=port)
