// Reads the records of a drive that another process may have open.
#pragma once

#include <map>
#include <string>

#include "store/block_store.h"

namespace twinblock {

// The value is a pb::IncarnationHistory, which DriveWitness stores.
constexpr const char* kHistoryKey = "incarnations";

// Recovers the store in memory, and writes nothing to `drive`. Fails as open_block_store() does.
Task<Result<std::map<std::string, std::string>>> read_store_records(Environment& environment, Drive& drive,
                                                                    StoreOptions options);

}  // namespace twinblock
