"""A compute node in a guest: the daemon, and the kernel's block devices."""

import json
import shutil

from harness.machine import TWINBLOCK, wait_until
from virtual_machine import VirtualMachine

# An emulated guest on a busy host can be slower than the default keep-alive timeout of 5 s.
NVME_OPTIONS = "--transport tcp --traddr 127.0.0.1 --trsvcid 4420 --keep-alive-tmo 120"
PEER_LINK_PORTS = (7000, 7001)


class GuestNode(VirtualMachine):
    """The two nodes of a test reach each other at `address`."""

    awaited_write_count = 200

    def __init__(self, image, cluster, index):
        self.name = f"node{index}"
        self.address = f"192.168.0.{index + 1}"
        peer_link = (
            f"socket,model=virtio-net-pci,mac=52:54:00:00:00:0{index},"
            f"localaddr=127.0.0.1:{PEER_LINK_PORTS[index]},udp=127.0.0.1:{PEER_LINK_PORTS[1 - index]}"
        )
        super().__init__(image, cluster.work_directory / self.name, ["-nic", peer_link])
        for path in (cluster.directory / "client.toml", *cluster.directory.glob("*.pem"), TWINBLOCK):
            shutil.copy(path, self.exchange_directory)
        (self.exchange_directory / "daemon.log").touch()

    def start(self):
        self.wait_until_booted()
        self.run_script(
            f"""
            hostname {self.name}
            ip address add {self.address}/24 dev eth1
            ip link set eth1 up
            cp /proc/sys/kernel/random/uuid /etc/nvme/hostid
            echo nqn.2014-08.org.nvmexpress:uuid:$(cat /etc/nvme/hostid) >/etc/nvme/hostnqn
            install -D /mnt/twinblock /run/bin/twinblock
            """
        )
        self.start_services()

    def start_services(self):
        self.start_daemon()

    def start_daemon(self, arguments="", launcher=""):
        self.run_script(
            f"""
            {launcher} twinblock serve --cluster /mnt {arguments} >>/mnt/daemon.log 2>&1 &
            echo $! >daemon.pid
            until twinblock daemon status; do kill -0 $!; sleep 0.1; done
            """
        )

    def stop_daemon(self):
        self.run_script("kill $(cat daemon.pid); while kill -0 $(cat daemon.pid); do sleep 0.1; done")

    def signal_daemon(self, signal_name):
        self.run_script(f"kill -{signal_name} $(cat daemon.pid)")

    def read_daemon_log(self):
        return (self.exchange_directory / "daemon.log").read_text(errors="replace")

    def attach_export(self, volume_name, frontend, mode="exclusive"):
        # The output of a script includes stderr, on which a successful attach can print a note.
        command = f"twinblock attach {volume_name} --frontend {frontend} --mode {mode} --json"
        return json.loads(self.run_script(f"{command} 2>attach.errors || {{ cat attach.errors; false; }}"))

    def attach_device(self, volume_name, frontend, mode="exclusive"):
        """Returns the path of the block device."""
        export = self.attach_export(volume_name, frontend, mode)
        return self.connect_nvme(export) if frontend == "nvme-tcp" else export["device"]

    def connect_nvme(self, export, options=""):
        nqn = export["subsystem_nqn"]
        return self.run_script(
            f"""
            nvme connect {NVME_OPTIONS} --nqn {nqn} --reconnect-delay 1 {options} >/dev/null
            controller=$(dirname $(grep -lx {nqn} /sys/class/nvme/*/subsysnqn))
            until [ -b "/dev/$(basename $controller/nvme*n1)" ]; do sleep 0.1; done
            echo /dev/$(basename $controller/nvme*n1)
            """
        )

    def start_job(self, name, command):
        self.run_script(f"set +e; ({command} >{name}.log 2>&1; echo $? >{name}.status) &>/dev/null &")

    def wait_for_job(self, name):
        """Returns the exit status and the output."""
        output = self.run_script(
            f"until [ -s {name}.status ]; do sleep 0.1; done; cat {name}.status {name}.log"
        )
        status, _, log = output.partition("\n")
        return int(status), log

    def read_block_statistics(self, device):
        """Returns the number of completed writes, and of requests in flight."""
        fields = self.run_script(f"cat /sys/block/$(basename {device})/stat").split()
        return int(fields[4]), int(fields[8])

    def wait_for_writes(self, device):
        expected_count = self.read_block_statistics(device)[0] + self.awaited_write_count
        wait_until(lambda: self.read_block_statistics(device)[0] >= expected_count, f"writes to {device}")

    def wait_for_size(self, device, size_bytes):
        wait_until(
            lambda: int(self.run_script(f"blockdev --getsize64 {device}")) == size_bytes, "the new size"
        )

    def start_endless_writer(self, device, size_bytes, job_name="writer", fio_options="--iodepth=32"):
        """Starts a job that ends with the first IO error."""
        self.start_job(
            job_name,
            f"fio --name=writer --filename={device} --direct=1 --ioengine=libaio --rw=randwrite "
            f"--size={size_bytes} --time_based --runtime=1h {fio_options}",
        )
        self.wait_for_writes(device)
