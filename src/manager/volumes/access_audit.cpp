#include "manager/volumes/access_audit.h"

#include <set>

#include "manager/volumes/attachment_registry.h"

namespace twinblock::manager {
namespace {

// A shared volume can have 1,536 attachments.
constexpr int kMaxAuditedNodeNameCount = 16;

pb::AccessEvent make_access_event(const std::set<std::string_view>& preempted_node_names) {
  pb::AccessEvent event;
  event.set_preempted_node_count(preempted_node_names.size());
  for (const std::string_view name : preempted_node_names) {
    if (event.preempted_node_names_size() == kMaxAuditedNodeNameCount) break;
    event.add_preempted_node_names(std::string(name));
  }
  return event;
}

void describe_sender(const Attachment& attachment, pb::AccessEvent& event) {
  const Volume& volume = *attachment.volume;
  event.set_name(volume.get_name());
  event.set_volume_id(to_integer(volume.get_id()));
  event.set_node_name(volume.get_attachment_record(attachment).node_name());
  event.set_attachment_id(to_integer(attachment.id));
  event.set_mode(attachment.mode);
}

bool has_had_volume(const Volume& volume, const Node& node) {
  const auto& records = volume.get_state().attachments();
  return is_former_node(volume, node.name) ||
         std::ranges::count(records, node.name, &pb::AttachmentRecord::node_name) > 0;
}

}  // namespace

std::optional<pb::AccessEvent> describe_attach(const Volume& volume, const Node& node,
                                               std::span<const Attachment* const> fenced_attachments) {
  std::set<std::string_view> names;
  for (const Attachment* attachment : fenced_attachments)
    names.insert(volume.get_attachment_record(*attachment).node_name());
  names.erase(node.name);
  if (names.empty() && has_had_volume(volume, node)) return std::nullopt;
  return make_access_event(names);
}

void audit_attach(const ClusterState& state, pb::AccessEvent event, const Attachment& attachment) {
  TWINBLOCK_CHECK(attachment.node != nullptr);
  if (!state.options.audit_callback) return;
  pb::AdminRequest entry;
  describe_sender(attachment, *entry.mutable_attach_volume() = std::move(event));
  state.options.audit_callback(attachment.node->peer, entry, Status());
}

void audit_reservation_change(const ClusterState& state, const Attachment& sender, const PeerIdentity& peer,
                              const pb::Reservation& previous) {
  const Volume& volume = *sender.volume;
  const auto& registrants = volume.get_state().reservation().registrants();
  if (!state.options.audit_callback || registrants.size() >= previous.registrants_size()) return;
  std::set<std::string_view> names;
  for (const pb::Registrant& registrant : previous.registrants()) names.insert(registrant.node_name());
  for (const pb::Registrant& registrant : registrants) names.erase(registrant.node_name());
  names.erase(volume.get_attachment_record(sender).node_name());
  if (names.empty()) return;
  pb::AdminRequest entry;
  describe_sender(sender, *entry.mutable_preempt_reservation() = make_access_event(names));
  state.options.audit_callback(peer, entry, Status());
}

}  // namespace twinblock::manager
