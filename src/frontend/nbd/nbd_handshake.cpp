// The option negotiation of NbdConnection.
#include <set>

#include "frontend/nbd/nbd_connection.h"

namespace twinblock {
namespace {

using nbd::big_uint16_t;
using nbd::big_uint32_t;

constexpr size_t kMaxOptionSizeBytes = 64 << 10;
constexpr Duration kSizeQueryTimeout = 500ms;
constexpr std::string_view kAllocationContext = "base:allocation";

// These remove a field from the start of `payload`, and return nothing if it is too short.
template <typename Integer>
std::optional<size_t> take_integer(ByteSpan& payload) {
  if (payload.size() < sizeof(Integer)) return std::nullopt;
  return load_object<Integer>(std::exchange(payload, payload.subspan(sizeof(Integer)))).value();
}

std::optional<std::string_view> take_string(ByteSpan& payload) {
  const std::optional<size_t> length = take_integer<big_uint32_t>(payload);
  if (!length || payload.size() < *length) return std::nullopt;
  return to_text(std::exchange(payload, payload.subspan(*length)).first(*length));
}

// The payload of kOptionInfo and kOptionGo: a name and a list of info types, each after its length.
std::optional<std::string_view> parse_requested_name(ByteSpan payload) {
  const std::optional<std::string_view> name = take_string(payload);
  const std::optional<size_t> info_count = take_integer<big_uint16_t>(payload);
  return info_count && payload.size() == *info_count * sizeof(big_uint16_t) ? name : std::nullopt;
}

// The payload of the metadata context options. Returns the export name.
std::optional<std::string_view> parse_context_queries(ByteSpan payload, std::set<std::string_view>& queries) {
  const std::optional<std::string_view> name = take_string(payload);
  const std::optional<size_t> query_count = take_integer<big_uint32_t>(payload);
  for (size_t index = 0; index < query_count; ++index) {
    const std::optional<std::string_view> query = take_string(payload);
    if (!query) return std::nullopt;
    queries.insert(*query);
  }
  return query_count && payload.empty() ? name : std::nullopt;
}

}  // namespace

size_t NbdConnection::handle_client_flags(ByteSpan bytes) {
  if (bytes.size() < sizeof(big_uint32_t)) return 0;
  client_flags_ = load_object<big_uint32_t>(bytes);
  if ((*client_flags_ & ~uint32_t{nbd::kFixedNewstyle | nbd::kNoZeroes}) != 0) {
    return reject_peer(fmt::format("unknown client flags {:#x}", *client_flags_));
  }
  return sizeof(big_uint32_t);
}

size_t NbdConnection::handle_option(ByteSpan bytes) {
  if (bytes.size() < sizeof(nbd::OptionHeader)) return 0;
  const auto header = load_object<nbd::OptionHeader>(bytes);
  if (header.magic != nbd::kOptionMagic) return reject_peer("wrong option magic");
  if (header.size_bytes > kMaxOptionSizeBytes) {
    return reject_peer(fmt::format("an option exceeds {} bytes", kMaxOptionSizeBytes));
  }
  if (bytes.size() < sizeof(header) + header.size_bytes) return 0;
  const ByteSpan payload = bytes.subspan(sizeof(header), header.size_bytes);
  switch (header.option) {
    case nbd::kOptionExportName:
      handle_export_name(to_text(payload));
      break;
    case nbd::kOptionAbort:
      send_option_reply(header.option, nbd::kReplyAck);
      close_after_replies();
      break;
    case nbd::kOptionList:
      list_exports(payload);
      break;
    case nbd::kOptionInfo:
    case nbd::kOptionGo:
      handle_info_or_go(header.option, payload);
      break;
    case nbd::kOptionStructuredReply:
      has_structured_replies_ |= payload.empty();
      send_option_reply(header.option, payload.empty() ? nbd::kReplyAck : nbd::kReplyInvalid);
      break;
    case nbd::kOptionListMetaContext:
    case nbd::kOptionSetMetaContext:
      handle_context_option(header.option, payload);
      break;
    default:
      send_option_reply(header.option, nbd::kReplyUnsupported);
  }
  return sizeof(header) + payload.size();
}

void NbdConnection::handle_export_name(std::string_view name) {
  std::shared_ptr<Export> exported = find_working_export(*exports_, name);
  if (exported == nullptr) {
    reject_peer("the requested export is still resuming, does not exist or has failed");
    return;
  }
  start_request(select_export(std::move(exported), std::string(name), nbd::kOptionExportName));
}

// Sends the last reply of the handshake. export_ is null until then, so no two handshakes wait for each
// other.
Task<> NbdConnection::select_export(std::shared_ptr<Export> exported, std::string name, uint32_t option) {
  if (const Status status = name.empty() ? exported->mark_selected_as_default() : Status(); !status.is_ok()) {
    reject_peer(fmt::format("cannot save the selection of the empty export name: {}", status));
    co_return;
  }
  complete_handshake();
  is_answering_option_ = true;
  co_await classify_peer_once();
  // The connection keeps the size for its life, and a resize reaches this node with a delay.
  std::ignore = co_await exported->refresh_volume_state(kSizeQueryTimeout);
  co_await get_owner().wait_for_closed_connections(*exported);
  if (!exported->get_status().is_ok()) {
    reject_peer("the requested export has failed or was detached");
    co_return;
  }
  if (const Status status = check_client_ ? check_client_(*exported, name, handshake_peer_) : Status();
      !status.is_ok()) {
    reject_peer(status.get_message());
    co_return;
  }
  bind_export(std::move(exported));
  if (handshake_peer_ && !is_closed()) {
    get_session().set_peer_process(*handshake_peer_);
    get_session().mark_replaced_input();
  }
  if (option == nbd::kOptionGo) {
    send_export_info(option, *export_);
  } else {
    send(get_object_bytes(get_export_details(*export_)));
    if ((*client_flags_ & nbd::kNoZeroes) == 0) send(std::array<std::byte, nbd::kExportNamePaddingBytes>{});
  }
  update_state();
}

// Sends the error reply if it returns null.
std::shared_ptr<Export> NbdConnection::find_requested_export(uint32_t option,
                                                             std::optional<std::string_view> name) {
  if (!name) {
    send_option_reply(option, nbd::kReplyInvalid, to_bytes("the lengths in the option are inconsistent"));
    return nullptr;
  }
  std::shared_ptr<Export> exported = find_working_export(*exports_, *name);
  if (exported == nullptr) {
    send_option_reply(option, nbd::kReplyUnknownExport,
                      to_bytes("the export is still resuming, does not exist or has failed"));
  }
  return exported;
}

void NbdConnection::handle_context_option(uint32_t option, ByteSpan payload) {
  const bool is_list = option == nbd::kOptionListMetaContext;
  if (!is_list) has_allocation_context_ = false;
  if (!has_structured_replies_)
    return send_option_reply(option, nbd::kReplyInvalid, to_bytes("negotiate structured replies first"));
  std::set<std::string_view> queries;
  if (find_requested_export(option, parse_context_queries(payload, queries)) == nullptr) return;
  if (queries.contains(kAllocationContext) || (is_list && (queries.empty() || queries.contains("base:")))) {
    has_allocation_context_ |= !is_list;
    Buffer context(get_object_bytes(big_uint32_t(nbd::kAllocationContextId)));
    context.append(to_bytes(kAllocationContext));
    send_option_reply(option, nbd::kReplyMetaContext, context);
  }
  send_option_reply(option, nbd::kReplyAck);
}

void NbdConnection::handle_info_or_go(uint32_t option, ByteSpan payload) {
  const std::optional<std::string_view> name = parse_requested_name(payload);
  std::shared_ptr<Export> exported = find_requested_export(option, name);
  if (!name || exported == nullptr) return;
  if (option == nbd::kOptionGo)
    return start_request(select_export(std::move(exported), std::string(*name), option));
  start_request(describe_export(std::move(exported)));
}

// NBD_OPT_INFO must report the flags that NBD_OPT_GO will, and those depend on the peer.
Task<> NbdConnection::describe_export(std::shared_ptr<Export> exported) {
  is_answering_option_ = true;
  co_await classify_peer_once();
  is_answering_option_ = false;
  if (exported->get_status().is_ok()) {
    send_export_info(nbd::kOptionInfo, *exported);
  } else {
    send_option_reply(nbd::kOptionInfo, nbd::kReplyUnknownExport,
                      to_bytes("the export has failed or was detached"));
  }
  update_state();
}

Task<> NbdConnection::classify_peer_once() {
  if (const std::optional<int> process_id = get_peer_process_id(); process_id && !handshake_peer_)
    handshake_peer_ = co_await classify_peer(get_environment(), *process_id, peer_policy_);
}

nbd::ExportDetails NbdConnection::get_export_details(const Export& exported) const {
  uint16_t flags = get_nbd_transmission_flags(exported);
  // F5: a relay can hide that its client has closed a connection. A resend on another one that was already
  // open would then look like a new write, so such a client gets only one.
  if (handshake_peer_ && !is_direct_client(handshake_peer_->get_kind()) && !exported.is_read_only())
    flags &= ~nbd::kCanMultiConnect;
  return {.size_bytes = exported.get_size_bytes(), .flags = flags};
}

void NbdConnection::send_export_info(uint32_t option, const Export& exported) {
  const nbd::ExportInfo export_info{.details = get_export_details(exported)};
  const nbd::BlockSizeInfo block_size_info{
      .minimum_bytes = kSectorSize, .preferred_bytes = kBlockSize, .maximum_bytes = kMaxIoSizeBytes};
  send_option_reply(option, nbd::kReplyInfo, get_object_bytes(export_info));
  send_option_reply(option, nbd::kReplyInfo, get_object_bytes(block_size_info));
  send_option_reply(option, nbd::kReplyAck);
}

void NbdConnection::list_exports(ByteSpan payload) {
  if (!payload.empty()) {
    send_option_reply(nbd::kOptionList, nbd::kReplyInvalid, to_bytes("NBD_OPT_LIST takes no data"));
    return;
  }
  for (const auto& [name, exported] : *exports_) {
    if (name.empty()) continue;  // The default export is also listed under its own name.
    Buffer entry(get_object_bytes(big_uint32_t(name.size())));
    entry.append(to_bytes(name));
    send_option_reply(nbd::kOptionList, nbd::kReplyServer, entry);
  }
  send_option_reply(nbd::kOptionList, nbd::kReplyAck);
}

void NbdConnection::send_option_reply(uint32_t option, nbd::OptionReplyType type, ByteSpan payload) {
  send(
      get_object_bytes(nbd::OptionReplyHeader{.option = option, .type = type, .size_bytes = payload.size()}));
  send(payload);
}

}  // namespace twinblock
