"""A forced format finds an encrypted drive although it cannot read the LUKS2 header."""

import ctypes
import ctypes.util
import os
import tomllib

from harness.media import attach_loop_device, create_sparse_file
from maintenance_support import get_config_path, start_targets, terminate_targets
from operations_support import assert_refused

PAYLOAD_OFFSET_BYTES = 16 << 20
DRIVE_BYTES = 64 << 20
SECTOR_BYTES = 512


def encrypt_sectors(key, plaintext):
    """As aes-xts-plain64 does."""
    library = ctypes.CDLL(ctypes.util.find_library("crypto"))
    library.EVP_CIPHER_CTX_new.restype = library.EVP_aes_256_xts.restype = ctypes.c_void_p
    context, cipher = ctypes.c_void_p(library.EVP_CIPHER_CTX_new()), ctypes.c_void_p(
        library.EVP_aes_256_xts()
    )
    output, output_bytes = ctypes.create_string_buffer(SECTOR_BYTES), ctypes.c_int()
    ciphertext = b""
    for offset in range(0, len(plaintext), SECTOR_BYTES):
        tweak = (offset // SECTOR_BYTES).to_bytes(16, "little")
        assert library.EVP_EncryptInit_ex(context, cipher, None, key, tweak) == 1
        sector = plaintext[offset : offset + SECTOR_BYTES]
        assert (
            library.EVP_EncryptUpdate(context, output, ctypes.byref(output_bytes), sector, SECTOR_BYTES) == 1
        )
        ciphertext += output.raw
    library.EVP_CIPHER_CTX_free(context)
    return ciphertext


def format_device(cluster, path, **options):
    config_path = get_config_path(cluster, "target-1")
    return cluster.run("drive", "format", path, config=config_path, force=True, check=False, **options)


def test_key_of_this_server_identifies_the_drive(start_cluster):
    cluster = start_cluster(targets=2, drive_size=DRIVE_BYTES)
    config_path = get_config_path(cluster, "target-1")
    credential_path = config_path.parent / tomllib.loads(config_path.read_text())["credential"]
    key_directory = credential_path.parent / "keys/twinblock-first"
    key_directory.mkdir(parents=True)
    key = os.urandom(64)
    (key_directory / "key").write_bytes(key)
    (key_directory / "uuid").write_text("6c0d6a9e-0c4b-4c0e-9d55-0d1f3c1a7b11")
    with open(cluster.get_drive_path("target-2"), "rb") as drive:
        content = bytes(PAYLOAD_OFFSET_BYTES) + encrypt_sectors(key, drive.read(32 << 10))
    path = cluster.work_directory / "device.img"
    path.write_bytes(content)
    os.truncate(path, PAYLOAD_OFFSET_BYTES + DRIVE_BYTES)

    assert_refused(format_device(cluster, path), "format /dev/mapper/twinblock-first instead")
    assert_refused(format_device(cluster, path, skip_last_copy_check=True), "has the lease of target")


def test_running_owner_on_another_server_is_detected(start_cluster):
    cluster = start_cluster(targets=2, drive_size=DRIVE_BYTES)
    with (
        create_sparse_file(cluster.work_directory, PAYLOAD_OFFSET_BYTES + DRIVE_BYTES) as path,
        attach_loop_device(path, offset_bytes=PAYLOAD_OFFSET_BYTES) as payload_path,
    ):
        cluster.run("drive", "add", "target-2", payload_path)
        terminate_targets(cluster, "target-2")
        start_targets(cluster, "target-2")
        cluster.create_volume("data", "8M")
        cluster.wait_until_healthy()
        assert_refused(format_device(cluster, path), "a running target has open")
        assert [drive["state"] for drive in cluster.get_target_status("target-2")["drives"]] == ["up", "up"]
        terminate_targets(cluster, "target-2")
        assert format_device(cluster, path, skip_last_copy_check=True).returncode == 0
