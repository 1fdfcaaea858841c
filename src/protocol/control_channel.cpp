#include "protocol/control_channel.h"

#include <array>

#include "base/ids.h"

namespace twinblock {
namespace {

constexpr size_t kMinArenaMessageBytes = 1024;
constexpr size_t kMaxQueuedBytes = size_t{4} * kMaxControlMessageBytes;
constexpr size_t kReplyQueueLimitBytes = 4 << 20;

}  // namespace

std::string_view get_role_name(Role role) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"anonymous", "administrator", "manager", "target", "client", "reader", "viewer", "provisioner"});
  return kNames.at(to_integer(role));
}

std::string format_principal(const PeerIdentity& identity) {
  return fmt::format("{}:{}", get_role_name(identity.role), identity.name);
}

pb::ControlError encode_error(const Status& status) {
  pb::ControlError error;
  error.set_code(to_integer(status.get_code()));
  error.set_message(std::string(status.get_message()));
  return error;
}

Status decode_error(const pb::ControlError& error) {
  const bool is_valid = error.code() > 0 && error.code() <= UINT8_MAX;
  return {is_valid ? static_cast<ErrorCode>(error.code()) : ErrorCode::kIoError, error.message()};
}

ControlChannel::ControlChannel(Environment& environment, std::unique_ptr<Stream> stream, Handler& handler)
    : environment_(environment), stream_(std::move(stream)), peer_(stream_->get_peer()), handler_(handler) {
  stream_->set_handler(*this);
}

ControlChannel::~ControlChannel() {
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

void ControlChannel::join_budget(ConnectionBudget& budget) {
  const auto get_usage = [this] {
    return ConnectionBudget::Usage{.reply_bytes = stream_ ? stream_->get_queued_bytes() : 0};
  };
  account_.emplace(budget,
                   ConnectionBudget::Callbacks{get_usage, [this] { resume_if_possible(); },
                                               std::bind_front(&ControlChannel::schedule_close, this)});
}

bool ControlChannel::can_start_request() const {
  return !account_ || (stream_->get_queued_bytes() < kReplyQueueLimitBytes && account_->has_capacity());
}

void ControlChannel::resume_if_possible() {
  if (account_) account_->update_usage();
  if (!is_paused_ || !stream_ || !can_start_request()) return;
  is_paused_ = false;
  stream_->set_receiving(true);
}

void ControlChannel::schedule_close(const Status& reason) {
  close_reason_ = reason;
  environment_.schedule(*this);
}

void ControlChannel::send(const pb::ControlMessage& message) {
  if (!stream_ || is_linked()) return;
  if (stream_->get_queued_bytes() > kMaxQueuedBytes || (account_ && account_->is_over_hard_limit())) {
    schedule_close(
        make_error(ErrorCode::kTimeout, "the peer left {} bytes unread", stream_->get_queued_bytes()));
    return;
  }
  const auto size_bytes = static_cast<uint32_t>(message.ByteSizeLong());
  Buffer buffer(size_bytes);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(buffer.data()));
  stream_->send(get_object_bytes(size_bytes));
  stream_->send(buffer);
  sent_bytes_ += sizeof(size_bytes) + size_bytes;
  if (account_) account_->update_usage();
}

void ControlChannel::run() { on_close(close_reason_); }

size_t ControlChannel::on_receive(ByteSpan bytes) {
  size_t offset = 0;
  while (bytes.size() - offset >= sizeof(uint32_t)) {
    const auto size_bytes = load_object<uint32_t>(bytes.subspan(offset));
    if (size_bytes > kMaxControlMessageBytes) {
      on_close(make_error(ErrorCode::kInvalidArgument, "control message of {} bytes exceeds the limit of {}",
                          size_bytes, kMaxControlMessageBytes));
      break;
    }
    const ByteSpan body = bytes.subspan(offset + sizeof(uint32_t));
    if (account_) account_->set_partial_request_bytes(std::min<size_t>(body.size(), size_bytes));
    if (body.size() < size_bytes) break;
    // A registration has thousands of small submessages, which an arena allocates and frees in bulk.
    google::protobuf::Arena arena;
    pb::ControlMessage small_message;
    pb::ControlMessage& message = size_bytes < kMinArenaMessageBytes
                                      ? small_message
                                      : *google::protobuf::Arena::CreateMessage<pb::ControlMessage>(&arena);
    if (!message.ParseFromArray(body.data(), static_cast<int>(size_bytes))) {
      on_close({ErrorCode::kInvalidArgument, "malformed control message"});
      break;
    }
    // Other messages pass, so that a large update to a target does not delay its heartbeats.
    if (message.request_id() != 0 && !can_start_request()) {
      is_paused_ = true;
      stream_->set_receiving(false);
      break;
    }
    if (account_) account_->set_partial_request_bytes(0);
    offset += sizeof(uint32_t) + size_bytes;
    received_bytes_ += sizeof(uint32_t) + size_bytes;

    bool is_destroyed = false;
    is_destroyed_ = &is_destroyed;
    handler_.on_message(message);
    if (is_destroyed) break;
    is_destroyed_ = nullptr;
  }
  return offset;
}

void ControlChannel::on_close(const Status& status) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the stream may own `status`.
  const Status reason = status;
  unlink();
  stream_.reset();
  handler_.on_close(reason);
}

}  // namespace twinblock
