// Before 6.5, Linux's NVMe/TCP host puts adjacent large folios, as XFS has them, into one socket fragment. A
// local receiver gets that fragment, and a recv() that crosses from one folio to the next is a kernel BUG
// under CONFIG_HARDENED_USERCOPY. Folios end at sector boundaries of a PDU's data, so no copy here crosses
// one.
#pragma once

#include <sys/types.h>

#include "io/network.h"

namespace twinblock::nvme {

// As a non-blocking recv() into `space`. `earlier_bytes` are those that precede it, from the start of a PDU.
ssize_t receive_by_sector(int socket, ByteSpan earlier_bytes, MutableByteSpan space);
// Makes a socket's stream use that, if this kernel needs it.
void enable_sector_receive(Stream& stream);

}  // namespace twinblock::nvme
