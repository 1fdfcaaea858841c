// The part of generic netlink that configuring /dev/nbdN needs.
#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/status.h"

namespace twinblock {

class NetlinkAttributes {
 public:
  NetlinkAttributes() = default;
  explicit NetlinkAttributes(ByteSpan encoded) : bytes_(encoded) {}

  void add_bytes(uint16_t type, ByteSpan value);
  template <typename Integer>
  void add_integer(uint16_t type, std::type_identity_t<Integer> value) {
    add_bytes(type, get_object_bytes(value));
  }
  void add_text(uint16_t type, const std::string& text);
  void add_nested(uint16_t type, const NetlinkAttributes& attributes);

  // Empty if there is no such attribute.
  ByteSpan find_value(uint16_t type) const;
  ByteSpan get_bytes() const { return bytes_; }

 private:
  Buffer bytes_;
};

// Blocks until the kernel has executed `command`, and returns the attributes of its reply, if any.
Result<NetlinkAttributes> call_generic_netlink(const std::string& family_name, uint8_t command,
                                               const NetlinkAttributes& attributes);

}  // namespace twinblock
