"""`twinblock serve --nbd` with unmodified clients."""

import os
import random
import shutil
import socket
import struct
import threading

import nbd
import pytest

from frontend_support import connect_nbd, make_fio_command, mount_filesystem, open_loop_device, run_program
from harness.machine import REPOSITORY_DIRECTORY

MIB = 1 << 20
MAX_REQUEST_COUNT = 512


@pytest.mark.sanitizer
@pytest.mark.all_media
def test_fio_verifies_mixed_sizes_on_several_connections(cluster):
    server = cluster.serve(cluster.create_volume("volume"))
    sizes = "--bssplit=512/20:4k/50:12k/20:1m/10 --blockalign=512".split()
    run_program(
        *make_fio_command(server.get_uri(), *sizes, "--numjobs=4", "--size=32M", "--offset_increment=32M")
    )
    cluster.verify_volume("volume")

    assert server.terminate() == 0
    assert not server.socket_path.exists()
    assert cluster.show_volume("volume")["attachments"] == []


@pytest.mark.all_media
def test_qemu_img_and_nbdcopy_transfer_a_sparse_image(cluster, work_directory):
    image, copy = work_directory / "image", work_directory / "copy"
    generator = random.Random(1)
    with open(image, "wb") as file:
        file.truncate(64 * MIB)
        for _ in range(40):
            file.seek(generator.randrange(63 * MIB))
            file.write(generator.randbytes(generator.randrange(MIB)))
    server = cluster.serve(cluster.create_volume("first", "64M"), cluster.create_volume("second", "64M"))
    for name in ("first", "second"):  # The holes of the image must overwrite this.
        connect_nbd(server.get_uri(name)).pwrite(b"x" * 32 * MIB, 0)

    run_program("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image, server.get_uri("first"))
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image, server.get_uri("first"))
    run_program("nbdcopy", "--flush", server.get_uri("first"), server.get_uri("second"))
    run_program("nbdcopy", server.get_uri("second"), copy)
    run_program("cmp", image, copy)
    cluster.verify_volume("first")
    cluster.verify_volume("second")


def test_ext4_passes_fsck_after_a_workload(cluster):
    server = cluster.serve(cluster.create_volume("volume"))
    with open_loop_device(cluster, server.get_uri()) as device:
        run_program("mkfs.ext4", "-q", device)
        with mount_filesystem(cluster, device) as directory:
            for name in ("removed", "kept"):
                shutil.copytree(REPOSITORY_DIRECTORY / "src", directory / name)
                os.sync()
            shutil.rmtree(directory / "removed")
            run_program(
                *"fio --name=file --rw=randwrite --bs=16k --size=16M --fsync=16 --verify=crc32c".split(),
                cwd=directory,
            )
    assert server.terminate() == 0

    with open_loop_device(cluster, cluster.serve("volume").get_uri()) as device:
        run_program("fsck.ext4", "-fn", device)
        with mount_filesystem(cluster, device) as directory:
            run_program("diff", "-r", REPOSITORY_DIRECTORY / "src", directory / "kept")
    cluster.verify_volume("volume")


@pytest.mark.sanitizer
def test_invalid_requests_get_an_error_and_change_nothing(cluster):
    size_bytes = 64 * MIB
    server = cluster.serve(cluster.create_volume("volume", size_bytes))
    handle = connect_nbd(server.get_uri())
    block = b"x" * 4096
    invalid_requests = [
        ("ENOSPC", lambda: handle.pwrite(block, size_bytes - 512)),
        ("ENOSPC", lambda: handle.pwrite(block, 2**64 - 512)),
        ("ENOSPC", lambda: handle.zero(4096, size_bytes)),
        ("EINVAL", lambda: handle.pread(4096, size_bytes)),
        ("EINVAL", lambda: handle.trim(4096, size_bytes)),
        ("EINVAL", lambda: handle.pwrite(block, 1)),
        ("EINVAL", lambda: handle.pwrite(b"x" * 100, 0)),
        ("EINVAL", lambda: handle.pwrite(b"x" * 33 * MIB, 0)),
        ("EINVAL", lambda: handle.pread(33 * MIB, 0)),
        ("EINVAL", lambda: handle.pwrite(block, 0, 1 << 10)),
        ("EINVAL", lambda: handle.cache(4096, 0)),
    ]
    for expected_error, send_request in invalid_requests:
        with pytest.raises(nbd.Error) as error:
            send_request()
        assert error.value.errno == expected_error
    with pytest.raises(nbd.Error, match="no export named"):
        connect_nbd(server.get_uri("absent"))
    with socket.socket(socket.AF_UNIX) as malformed_connection:
        malformed_connection.settimeout(30)
        malformed_connection.connect(str(server.socket_path))
        malformed_connection.sendall(b"\0\0\0\1" + block)
        assert len(malformed_connection.makefile("rb").read()) == 18  # The greeting, then the end.

    for offset in (0, 32 * MIB):
        assert not any(handle.pread(32 * MIB, offset).strip(b"\0"))


def test_write_of_a_closed_connection_cannot_overtake_the_next_client(cluster):
    """The first client exceeds the request limit, so the server has not read to the end of its stream."""
    server = cluster.serve(cluster.create_volume("volume"))
    target_ids = cluster.list_process_ids("target")
    cluster.pause(*target_ids)
    with socket.socket(socket.AF_UNIX) as lost_connection:
        lost_connection.connect(str(server.socket_path))
        lost_connection.sendall(struct.pack(">I8sII6s", 3, b"IHAVEOPT", 1, 6, b"volume"))
        assert len(lost_connection.makefile("rb").read(28)) == 28  # The greeting and the export's details.
        trim_request = struct.pack(">IHHQQI", 0x25609513, 0, 4, 0, 0, 4096)
        lost_connection.sendall(trim_request * (MAX_REQUEST_COUNT + 1))
    resumption = threading.Timer(0.3, cluster.resume, target_ids)
    resumption.start()
    handle = connect_nbd(server.get_uri())
    handle.pwrite(b"x" * 4096, 0)
    resumption.join()
    for _ in range(200):
        assert handle.pread(4096, 0) == b"x" * 4096


def test_negotiation_reports_the_features_and_does_not_require_block_sizes(cluster):
    server = cluster.serve(cluster.create_volume("volume"))
    handle = connect_nbd(server.get_uri())
    assert handle.can_flush() and handle.can_fua() and handle.can_trim()
    assert handle.can_zero() and handle.can_multi_conn()
    sizes = [handle.get_block_size(kind) for kind in (nbd.SIZE_MINIMUM, nbd.SIZE_PREFERRED, nbd.SIZE_MAXIMUM)]
    assert sizes == [512, 4096, 32 * MIB]
    assert 'export="volume"' in run_program("nbdinfo", "--list", server.get_uri(""))

    handle.pwrite(b"x" * 16384, 0, nbd.CMD_FLAG_FUA)
    handle.trim(4096, 512)
    handle.zero(4096, 8192, nbd.CMD_FLAG_NO_HOLE)
    handle.flush()
    expected = b"x" * 512 + bytes(4096) + b"x" * 3584 + bytes(4096) + b"x" * 4096
    for handshake_flags in (0, nbd.HANDSHAKE_FLAG_MASK):  # NBD_OPT_EXPORT_NAME, then NBD_OPT_GO.
        simple_handle = nbd.NBD()
        simple_handle.set_handshake_flags(handshake_flags)
        simple_handle.set_request_block_size(False)
        simple_handle.connect_uri(server.get_uri())
        assert simple_handle.pread(len(expected), 0) == expected


def test_serve_creates_no_socket_unless_all_volumes_attach(cluster, work_directory):
    socket_path = work_directory / "nbd.sock"
    result = cluster.run("serve", cluster.create_volume("volume"), "absent", nbd=socket_path, check=False)
    assert result.returncode == 1 and "absent" in result.stderr
    assert not socket_path.exists()
    assert cluster.show_volume("volume")["attachments"] == []
    assert cluster.run("serve", "volume", check=False).returncode == 2
