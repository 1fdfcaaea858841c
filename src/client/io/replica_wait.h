#pragma once

#include <string>

#include "base/time.h"

namespace twinblock {

// The wait of a request for one replica, for the list of slow requests.
struct ReplicaWait {
  static constexpr Duration kMinDuration = 500us;  // Shorter ones are not recorded.

  Duration duration{};
  Duration queue_time{};  // These two are parts of it, as reported by the target.
  Duration store_time{};
  std::string target_name;
  std::string drive_uuid;
  std::string message;
};

}  // namespace twinblock
