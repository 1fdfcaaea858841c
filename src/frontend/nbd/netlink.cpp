#include "frontend/nbd/netlink.h"

#include <linux/genetlink.h>
#include <sys/socket.h>

#include <array>

#include "base/file_descriptor.h"

namespace twinblock {
namespace {

struct MessageHeader {
  nlmsghdr netlink;
  genlmsghdr generic;
};

Result<NetlinkAttributes> call_family(uint16_t family_id, uint8_t command,
                                      const NetlinkAttributes& attributes, std::string_view description) {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_GENERIC));
  if (!netlink.is_valid()) return make_system_error(errno, description);
  const auto size_bytes = static_cast<uint32_t>(sizeof(MessageHeader) + attributes.get_bytes().size());
  Buffer message(get_object_bytes(MessageHeader{
      .netlink = {.nlmsg_len = size_bytes, .nlmsg_type = family_id, .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK},
      .generic = {.cmd = command, .version = 1}}));
  message.append(attributes.get_bytes());
  if (send(netlink.get(), message.data(), message.size(), 0) < 0)
    return make_system_error(errno, description);

  // The reply, if any, and then the acknowledgement, are one datagram each.
  NetlinkAttributes reply;
  while (true) {
    std::array<std::byte, 8192> datagram;
    const ssize_t received_bytes = recv(netlink.get(), datagram.data(), datagram.size(), 0);
    if (received_bytes < 0 && errno == EINTR) continue;
    if (received_bytes < 0) return make_system_error(errno, description);
    const ByteSpan received = std::span(datagram).first(received_bytes);
    if (load_object<MessageHeader>(received).netlink.nlmsg_type == NLMSG_ERROR) {
      const int result = load_object<nlmsgerr>(received.subspan(sizeof(nlmsghdr))).error;
      if (result < 0) return make_system_error(-result, description);
      return reply;
    }
    reply = NetlinkAttributes(received.subspan(sizeof(MessageHeader)));
  }
}

}  // namespace

void NetlinkAttributes::add_bytes(uint16_t type, ByteSpan value) {
  bytes_.append(get_object_bytes(nlattr{static_cast<uint16_t>(sizeof(nlattr) + value.size()), type}));
  bytes_.append(value);
  while (bytes_.size() % NLA_ALIGNTO != 0) bytes_.append(get_object_bytes(std::byte{0}));
}

void NetlinkAttributes::add_text(uint16_t type, const std::string& text) {
  add_bytes(type, to_bytes({text.c_str(), text.size() + 1}));
}

void NetlinkAttributes::add_nested(uint16_t type, const NetlinkAttributes& attributes) {
  add_bytes(type | NLA_F_NESTED, attributes.bytes_);
}

ByteSpan NetlinkAttributes::find_value(uint16_t type) const {
  for (ByteSpan rest = bytes_; rest.size() >= sizeof(nlattr);) {
    const auto header = load_object<nlattr>(rest);
    if (header.nla_len < sizeof(nlattr) || header.nla_len > rest.size()) break;
    if (header.nla_type == type) return rest.first(header.nla_len).subspan(sizeof(nlattr));
    rest = rest.subspan(std::min<size_t>(NLA_ALIGN(header.nla_len), rest.size()));
  }
  return {};
}

Result<NetlinkAttributes> call_generic_netlink(const std::string& family_name, uint8_t command,
                                               const NetlinkAttributes& attributes) {
  NetlinkAttributes query;
  query.add_text(CTRL_ATTR_FAMILY_NAME, family_name);
  const Result<NetlinkAttributes> family =
      call_family(GENL_ID_CTRL, CTRL_CMD_GETFAMILY, query, "find the kernel module " + family_name);
  if (!family.is_ok()) return family.get_status();
  return call_family(load_object<uint16_t>(family->find_value(CTRL_ATTR_FAMILY_ID)), command, attributes,
                     fmt::format("netlink command {} of the kernel module {}", command, family_name));
}

}  // namespace twinblock
