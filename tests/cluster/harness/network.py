"""A private network namespace with only loopback, in which packets between addresses can be dropped."""

import contextlib
import ctypes
import gc
import os
import subprocess
from collections.abc import Iterator

CLONE_NEWNS = 0x20000
CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
leaked_sockets: set[tuple[int, str]] = set()


def check_system_call(result, name):
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{name} failed; the cluster tests require root")


def enter_mount_namespace():
    """Hides later mounts from other processes. One that copied them into a new namespace would keep a file
    system mounted after its test has unmounted it."""
    check_system_call(LIBC.unshare(CLONE_NEWNS), "unshare")
    # This fails in a chroot whose root is not a mount point.
    subprocess.run(["mount", "--make-rprivate", "/"], check=False)


def list_sockets():
    """Returns the descriptor and the link of each socket of this process."""
    sockets = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):
            sockets.add((int(descriptor), os.readlink(f"/proc/self/fd/{descriptor}")))
    return {(descriptor, link) for descriptor, link in sockets if link.startswith("socket:")}


def release_leaked_sockets():
    """A daemon cannot identify a socket of an earlier namespace, and would take this process for a relay.

    The descriptors stay valid, because their objects close them later.
    """
    gc.collect()  # A collection during the loop could close a descriptor that it has listed.
    with open(os.devnull) as null_file:
        for descriptor, _ in leaked_sockets & list_sockets():
            os.dup2(null_file.fileno(), descriptor, inheritable=False)
    leaked_sockets.clear()


@contextlib.contextmanager
def enter_network_namespace() -> Iterator["Network"]:
    """Moves the calling thread, and every process and thread that it starts, to a new namespace."""
    release_leaked_sockets()
    outer_sockets = list_sockets()
    with open("/proc/thread-self/ns/net") as original_namespace:
        check_system_call(LIBC.unshare(CLONE_NEWNET), "unshare")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield Network(os.stat("/proc/thread-self/ns/net").st_ino)
        finally:
            leaked_sockets.update(list_sockets() - outer_sockets)
            check_system_call(LIBC.setns(original_namespace.fileno(), CLONE_NEWNET), "setns")


class Network:
    """TCP retransmits dropped packets, so a cut also holds data in the network until heal()."""

    def __init__(self, namespace_inode):
        self.namespace_inode = namespace_inode

    def cut(self, first_hosts, second_hosts=("0.0.0.0/0",), one_way=False):
        """Drops packets from first_hosts to second_hosts (addresses or subnets) and, unless one_way, back."""
        first, second = ", ".join(first_hosts), ", ".join(second_hosts)
        directions = [(first, second)] if one_way else [(first, second), (second, first)]
        self.run_nft(
            "add chain ip faults input { type filter hook input priority 0; }",
            *(
                f"add rule ip faults input ip saddr {{ {source} }} ip daddr {{ {destination} }} drop"
                for source, destination in directions
            ),
        )

    def heal(self):
        self.run_nft("delete table ip faults")

    def allow_new_connections(self):
        """Ends the cuts for new connections only, so that the data which a cut holds is never delivered."""
        self.run_nft(
            "add set ip faults initiators { type ipv4_addr . inet_service; flags dynamic; }",
            "insert rule ip faults input ip saddr . tcp sport @initiators accept",
            "insert rule ip faults input ip daddr . tcp dport @initiators accept",
            "insert rule ip faults input tcp flags & (syn | ack) == syn "
            "add @initiators { ip saddr . tcp sport }",
        )

    @contextlib.contextmanager
    def limit_links(self, selectors: list[str], rate_mbit: int) -> Iterator[None]:
        """Gives the packets of each selector, such as "dst 127.3.0.1", a link with one queue of 64 MiB."""
        self.check_namespace()
        commands = ["qdisc add dev lo root handle 1: htb"]
        for number, selector in enumerate(selectors, 1):
            commands += [
                f"class add dev lo parent 1: classid 1:{number} htb rate {rate_mbit}mbit"
                " burst 32k cburst 32k quantum 65536",
                f"qdisc add dev lo parent 1:{number} bfifo limit {64 << 20}",
                f"filter add dev lo parent 1: protocol ip u32 match ip {selector}/32 flowid 1:{number}",
            ]
        subprocess.run(["tc", "-batch", "-"], input="\n".join([*commands, ""]), text=True, check=True)
        try:
            yield
        finally:
            subprocess.run("tc qdisc del dev lo root".split(), check=True)

    def check_namespace(self):
        assert (
            os.stat("/proc/thread-self/ns/net").st_ino == self.namespace_inode
        ), "not in the test's namespace"

    def run_nft(self, *commands):
        self.check_namespace()
        subprocess.run(
            ["nft", "-f", "-"], input="\n".join(["add table ip faults", *commands]), text=True, check=True
        )
