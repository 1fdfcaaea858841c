"""A minimal NVMe/TCP host."""


from frontend_support import run_program
from harness.machine import wait_until
from nvme_queue_support import NvmeQueue, get_nvme_endpoint


class NvmeHost:
    def __init__(self, export, host_id):
        address = get_nvme_endpoint(export)
        self.admin_queue = NvmeQueue(*address, 0, 0xFFFF, host_id)
        self.io_queue = self.admin_queue.connect_io_queue()

    def close_connections(self):
        self.admin_queue.close()
        port = self.admin_queue.connection.getsockname()[1]
        command = f"ss -Htn state established state close-wait dst 127.0.0.1:{port}".split()
        wait_until(lambda: not run_program(*command), "the daemon's close")

    def shut_down_controller(self):
        shutdown = (0, 0x14, 0x464001)  # Property Set: CC.SHN
        assert self.admin_queue.execute_command(0x7F, shutdown, namespace_id=0)[0] == "ok"
        self.close_connections()
