"""An NVMe host whose reconnect is interrupted may start it again."""

import struct

import pytest

from nvme_queue_support import NvmeQueue, serve_nvme


def test_io_queue_of_an_ended_controller_is_refused_without_do_not_retry(cluster):
    do_not_retry, statuses = 1 << 15, []

    class RecordingQueue(NvmeQueue):
        def receive_message(self):
            command_id, pdu = super().receive_message()
            statuses.extend(struct.unpack_from("<H", pdu, 22))
            return command_id, pdu

    cluster.create_volume("volume")
    server = serve_nvme(cluster)
    admin_queue = NvmeQueue(server.port, server.subsystem_nqn, 0, 0xFFFF)
    admin_queue.close()
    with pytest.raises(ConnectionError):
        RecordingQueue(server.port, server.subsystem_nqn, 1, admin_queue.controller_id)
    assert statuses[0] & do_not_retry == 0
