#include "unit/layers/layer_fixture.h"

#include "client/io/volume_attachment.h"
#include "manager/metadata/metadata_codec.h"

namespace twinblock {

void LayerTest::SetUp() {
  ClientTest::SetUp();
  fabric_.send_observer = [this, record_requests = fabric_.send_observer](
                              const sim::Process& source, const sim::Process& destination, ByteSpan bytes,
                              bool is_from_initiator) {
    const size_t first_index = requests_.size();
    record_requests(source, destination, bytes, is_from_initiator);
    if (blocked_client_ == nullptr || &source != &blocked_client_->process ||
        std::ranges::none_of(std::span(requests_).subspan(first_index), [this](const SentRequest& request) {
          return request.header.opcode == blocked_opcode_;
        }))
      return;
    for (const Target& target : targets_) fabric_.block_link(source, target.process);
    blocked_client_ = nullptr;
  };
}

void LayerTest::edit_layers(const std::function<void(pb::LayerList&)>& edit) {
  const VolumeId volume_id{show_volume().volume().volume().volume_id()};
  manager_.reset();
  simulation_.run_for(10ms);
  std::string& value = metadata_.content.at(manager::make_volume_key(volume_id));
  pb::StoredVolume stored;
  ASSERT_TRUE(stored.ParseFromString(value));
  stored.DiscardUnknownFields();  // The checksum.
  pb::VolumeState& state = *stored.mutable_state();
  edit(*state.mutable_volume()->mutable_layers());
  ASSERT_TRUE(validate_layer_list(state.volume().layers()).is_ok());
  const uint64_t version = state.state_version() + 1;
  state.set_state_version(version);
  state.mutable_volume()->set_content_version(version);
  stored.set_announced_version(version);
  stored.set_unconfirmed_version(version);
  value = stored.SerializeAsString();
  metadata_.expire_lease();
  restart_manager();
  // S6: the manager clears the field once the replicas have stored the record.
  ASSERT_TRUE(simulation_.run_until([&] {
    return stored.ParseFromString(metadata_.content.at(manager::make_volume_key(volume_id))) &&
           stored.unconfirmed_version() == 0 && std::ranges::all_of(clients_, [&](const Client& client) {
             return !client.volume || client.volume->is_fenced() ||
                    client.volume->get_volume_state().state_version() >= version ||
                    fabric_.is_blocked(manager_process_, client.process);
           });
  }));
}

void LayerTest::prepare_layer() {
  edit_layers([](pb::LayerList& layers) {
    if (layers.segment_stride() == 0) layers.add_layer_numbers(0);
    layers.set_segment_stride(kMinSegmentStride);
    layers.set_prepared_layer(*layers.layer_numbers().rbegin() + 1);
  });
}

void LayerTest::publish_prepared_layer() {
  edit_layers([](pb::LayerList& layers) {
    if (layers.prepared_layer() != 0) layers.add_layer_numbers(layers.prepared_layer());
    layers.clear_prepared_layer();
  });
}

void LayerTest::remove_layer(uint32_t layer_number) {
  edit_layers([=](pb::LayerList& layers) {
    layers.mutable_layer_numbers()->erase(std::ranges::find(layers.layer_numbers(), layer_number));
  });
}

AttachmentControl& LayerTest::get_control(Attachment& attachment) {
  return dynamic_cast<VolumeAttachment&>(attachment).get_control();
}

uint32_t LayerTest::get_live_layer(const Client& client) {
  return to_integer(get_control(*client.volume).get_layers().get_live_layer());
}

void LayerTest::adopt_prepared_layer(Attachment& attachment) {
  LayerList layers = get_control(attachment).get_layers();
  if (layers.get_prepared_layer()) layers.switch_to_prepared_layer();
  get_control(attachment).adopt_layers(layers);
}

void LayerTest::switch_replicas(Client& client) {
  adopt_prepared_layer(*client.volume);
  AttachmentControl& control = get_control(*client.volume);
  AttachmentIoState& state = control.get_io_state();
  const IoContext io(state.requester, state.clock, client.process.get_time() + 10s);
  for (const GroupId group_id : control.get_layout().get_group_ids()) {
    EXPECT_EQ(wait_for(start_io(control.get_channel(group_id).switch_replicas(io, control.get_volume_id()))),
              ErrorCode::kOk);
  }
}

void LayerTest::block_from_request(const Client& client, Opcode opcode) {
  blocked_client_ = &client;
  blocked_opcode_ = opcode;
}

void LayerTest::wait_until_blocked() {
  ASSERT_TRUE(simulation_.run_until([this] { return blocked_client_ == nullptr; }));
  simulation_.run_for(1ms);
}

void LayerTest::restart_target(Target& target) {
  target.shard.reset();
  start_target(target);
  wait_until_healthy();
}

ClientTest::Target& LayerTest::replace_replica(int replica_index) {
  const uint32_t epoch = show_volume().groups(0).epoch();
  get_replica_target(replica_index).shard.reset();
  while (show_volume().groups(0).epoch() == epoch) simulation_.run_for(10ms);
  return get_replica_target(1);
}

std::vector<int> LayerTest::read_values(Client& client, uint64_t first_block, size_t unit_count,
                                        size_t unit_size_bytes) {
  const Bytes data = read_bytes(client, first_block * kBlockSize, unit_count * unit_size_bytes);
  std::vector<int> values;
  for (size_t offset_bytes = 0; offset_bytes < data.size(); offset_bytes += unit_size_bytes)
    values.push_back(std::to_integer<int>(data[offset_bytes]));
  return values;
}

}  // namespace twinblock
