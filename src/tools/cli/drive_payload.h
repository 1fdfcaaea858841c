// Lets the guards of a command see inside an encrypted device that the command has open. A mapping cannot do
// that: the one that exists may be on another path or on another copy, and a new one needs the device's
// claim.
#pragma once

#include <memory>

#include "io/drive.h"
#include "tools/cli/drive_encryption.h"

namespace twinblock {

// The content of `device` after its header, under the path of `device`, which must outlive the result. It is
// decrypted with `key`. If that is empty, the ciphertext is read and written as it is.
std::unique_ptr<Drive> create_payload_view(Drive& device, const LuksHeader& header, std::string key);

}  // namespace twinblock
