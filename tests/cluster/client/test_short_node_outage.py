"""An outage of the compute nodes that is shorter than the manager's silence threshold of 2 s."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

NODE_HOSTS = [f"127.5.0.{number}" for number in range(1, 7)]
CUT_SECONDS, CUT_COUNT = 1.2, 4
EXCLUSION_MESSAGE = "cannot reach it"


def test_short_cut_of_all_nodes_excludes_no_target(start_cluster, open_node):
    cluster = start_cluster(targets=4)
    cluster.create_volume("data", "16M")
    volumes = []
    for index, host in enumerate(NODE_HOSTS):
        volumes.append(open_node(f"node-{index}", host).attach_volume("data"))
        time.sleep(1 / len(NODE_HOSTS))  # Spreads the phases of the pings.
    stop_event = threading.Event()

    def run_additions(volume):
        while not stop_event.wait(0.01):
            volume.fetch_and_add(1)  # It can fail after a revocation of its lock.

    with ThreadPoolExecutor(len(volumes)) as executor:
        additions = [executor.submit(run_additions, volume) for volume in volumes]
        try:
            for _ in range(CUT_COUNT):
                time.sleep(3)
                cluster.network.cut(NODE_HOSTS)
                time.sleep(CUT_SECONDS)
                cluster.network.heal()
                time.sleep(3)
                if EXCLUSION_MESSAGE in cluster.read_log("manager-1"):
                    break
                time.sleep(6)  # Reports do not count for 10 s after a silence that the manager has noticed.
        finally:
            stop_event.set()
    for addition in additions:
        addition.result()
    assert EXCLUSION_MESSAGE not in cluster.read_log("manager-1")
