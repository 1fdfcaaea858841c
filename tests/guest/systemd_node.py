"""A compute node whose process 1 is systemd, with the packaged units and udev rules."""

import shutil
import tomllib

from guest_node import GuestNode
from harness.machine import REPOSITORY_DIRECTORY, wait_until

NODE_UNIT = "twinblock-node.service"


class SystemdNode(GuestNode):
    """After start(), the units are installed, but neither enabled nor running."""

    kernel_arguments = GuestNode.kernel_arguments + " use_systemd=1 net.ifnames=0 systemd.show_status=0"

    def __init__(self, image, cluster, index):
        super().__init__(image, cluster, index)
        self.cluster = cluster
        shutil.copytree(REPOSITORY_DIRECTORY / "packaging", self.exchange_directory / "packaging")

    def start_services(self):
        managers = tomllib.loads((self.cluster.directory / "client.toml").read_text())["managers"]
        self.install_new_credential()
        self.run_script(
            f"""
            printf "%s\\n" "managers = {managers}" "credential = 'client.pem'" >/etc/twinblock/client.toml
            mv /run/bin/twinblock /usr/bin/
            cp /mnt/packaging/systemd/* /lib/systemd/system/
            install -D -t /usr/libexec/twinblock /mnt/packaging/libexec/*
            cp /mnt/packaging/udev/* /lib/udev/rules.d/
            mkdir /etc/systemd/system/twinblock-.service.d
            printf "[Service]\\nStandardOutput=append:/mnt/daemon.log\\n" \\
              >/etc/systemd/system/twinblock-.service.d/log.conf
            until systemctl is-active basic.target; do sleep 0.2; done
            ip address delete 127.0.0.1/8 dev lo  # systemd has added it again.
            systemctl daemon-reload
            systemctl start systemd-journald systemd-udevd
            # The first cgroups make the kernel patch its code; see KERNEL_ARGUMENTS.
            echo 1 >/sys/devices/system/cpu/cpu1/online
            [ "$(nproc)" = 2 ]
            """
        )

    def install_new_credential(self):
        self.cluster.run("credential", "issue", "client", self.name, output_directory=self.exchange_directory)
        self.run_script(f"install -D -m 600 /mnt/{self.name}.pem /etc/twinblock/client.pem")
        (self.exchange_directory / f"{self.name}.pem").unlink()

    def start_daemon(self):
        self.run_script(f"systemctl start {NODE_UNIT}")

    def signal_daemon(self, signal_name):
        """Signals every process of the unit."""
        self.run_script(f"systemctl kill --signal {signal_name} {NODE_UNIT}")

    def get_unit_property(self, unit, name):
        return self.run_script(f"systemctl show --value --property {name} {unit}")

    def wait_for_unit(self, unit):
        wait_until(
            lambda: self.get_unit_property(unit, "ActiveState") == "active", unit, interval_seconds=0.5
        )

    def wait_for_automatic_restart(self):
        wait_until(lambda: self.get_unit_property(NODE_UNIT, "NRestarts") == "1", "the automatic restart")
        self.wait_for_unit(NODE_UNIT)
