#pragma once

#include <boost/uuid/uuid.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "base/random.h"

namespace twinblock {

// A version 4 UUID. A volume stores its 16 bytes, and a drive its text.
boost::uuids::uuid generate_uuid(Random& random);

}  // namespace twinblock
