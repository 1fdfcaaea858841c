// Preloaded into the target that B9 kills. Linux frees the memory of a dead process before it closes its
// sockets, and a target of the deployment has gigabytes.
#include <cstddef>
#include <vector>

namespace {

constexpr size_t kBallastBytes = size_t{4} << 30;
const std::vector<char> kBallast(kBallastBytes, 1);

}  // namespace
