// Sends the input to both message parsers, and then as a sequence of requests and manager decisions to two
// real target shards. Most requests get valid framing and checksums, so that they reach admission and the
// store. The targets must not crash, must keep serving, and must not change a volume that the sender has not
// attached.
#include <fuzzer/FuzzedDataProvider.h>

#include "target_support/scripted_cluster.h"

namespace twinblock::test {
namespace {

constexpr uint32_t kVolumeBlockCount = 96;

template <typename Message>
void parse_raw_message(ByteSpan bytes) {
  Message message;
  const Result<bool> is_complete = parse_message(bytes, message);
  if (is_complete.is_ok() && *is_complete) TWINBLOCK_CHECK(message.size_bytes <= bytes.size());
}

// Small values are the interesting ones, but every value is possible.
uint32_t consume_number(FuzzedDataProvider& input, uint32_t usual_limit) {
  const auto value = input.ConsumeIntegral<uint8_t>();
  return value == UINT8_MAX ? input.ConsumeIntegral<uint32_t>() : value % usual_limit;
}

RawRequest consume_request(FuzzedDataProvider& input, const ScriptedCluster& cluster, AttachmentId sender) {
  const auto opcode = static_cast<Opcode>(consume_number(input, to_integer(kLastOpcode) + 1));
  const uint32_t first_block = consume_number(input, kVolumeBlockCount + 2);
  RawRequest request = cluster.make_request(opcode, sender, first_block, consume_number(input, 70) + 1);
  RequestHeader& header = request.header;
  header.flags = consume_number(input, 8);
  header.read_mode = static_cast<ReadMode>(consume_number(input, 3));
  header.lock_id = LockId{consume_number(input, 8)};
  header.grant_count = consume_number(input, 8);
  header.argument = consume_number(input, 16);
  if (consume_number(input, 8) == 7) {
    header.epoch = Epoch{consume_number(input, 4)};
    header.attachment_id = AttachmentId{consume_number(input, 6)};
    header.range.segment = {GroupId{consume_number(input, 3)}, consume_number(input, 2),
                            NamespaceId{consume_number(input, 4)}};
    header.access_generation = consume_number(input, 2);
  }
  uint32_t block = first_block;
  for (uint32_t count = consume_number(input, 5) % 16; count > 0; --count) {
    block += consume_number(input, 2);
    const char fill = input.ConsumeBool() ? 'f' : 0;
    const uint32_t block_count = fill == 0 ? consume_number(input, 40) : 1;
    const Version version{consume_number(input, 4), consume_number(input, 4)};
    request.add_run(block, block_count, version, fill, consume_number(input, 1));
    block += block_count;
  }
  if (opcode == Opcode::kSettle) request.data.clear();
  return request;
}

void run_step(FuzzedDataProvider& input, ScriptedCluster& cluster) {
  const int target_index = input.ConsumeIntegralInRange(0, 1);
  const AttachmentId sender = input.PickValueInArray({kWriter, kSecondWriter, kReader});
  switch (input.ConsumeIntegralInRange(0, 15)) {
    case 1:
      return cluster.get_client(target_index, sender)
          .get_stream()
          .send(to_bytes(input.ConsumeRandomLengthString(200)));
    case 2:
      return cluster.activate_epoch({{target_index}, {1 - target_index}});
    case 3:
      if (cluster.volume.attachments_size() > 0) cluster.volume.mutable_attachments()->RemoveLast();
      return cluster.publish_volume();
    case 4:
      return cluster.simulation.run_for(input.ConsumeBool() ? 1ms : 2s);
    default:
      cluster.get_client(target_index, sender).send(consume_request(input, cluster, sender));
  }
}

void run_input(const uint8_t* data, size_t size_bytes) {
  const ByteSpan bytes = std::as_bytes(std::span(data, size_bytes));
  parse_raw_message<DataRequest>(bytes);
  parse_raw_message<DataReply>(bytes);

  ScriptedCluster cluster(2, kVolumeBlockCount, 4 << 20);
  cluster.activate_epoch({{0}, {1}});
  for (FuzzedDataProvider input(data, size_bytes); input.remaining_bytes() > 0;) run_step(input, cluster);
  cluster.simulation.run_for(10ms);
  for (const int target_index : {0, 1}) {
    const RawReply reply =
        cluster.call(target_index, cluster.make_request(Opcode::kRead, kOtherVolumeWriter, 0, 64));
    TWINBLOCK_CHECK(reply.header.code == ErrorCode::kOk && reply.runs.empty());
  }
}

}  // namespace
}  // namespace twinblock::test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  twinblock::test::run_input(data, size_bytes);
  return 0;
}
