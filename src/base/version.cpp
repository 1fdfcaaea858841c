#include "base/version.h"

namespace twinblock {

const char* get_version() { return TWINBLOCK_VERSION; }

}  // namespace twinblock
