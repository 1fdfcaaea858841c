#include "manager/state/revoked_serials.h"

#include <bit>

namespace twinblock::manager {

void RevokedSerials::add_serial(uint64_t serial) {
  if (!index_.insert(serial).second) return;
  serials_.push_back(serial);
  // Not a library's hash, because managers of different builds must agree on it.
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  prefix_hashes_.push_back(std::rotl((prefix_hashes_.back() ^ serial) * kMultiplier, 32) * kMultiplier);
}

pb::RevocationCursor RevokedSerials::get_cursor() const {
  pb::RevocationCursor cursor;
  cursor.set_serial_count(serials_.size());
  cursor.set_hash(prefix_hashes_.back());
  return cursor;
}

size_t RevokedSerials::count_known_serials(const pb::RevocationCursor& cursor) const {
  const size_t count = cursor.serial_count();
  return count <= serials_.size() && prefix_hashes_[count] == cursor.hash() ? count : 0;
}

}  // namespace twinblock::manager
