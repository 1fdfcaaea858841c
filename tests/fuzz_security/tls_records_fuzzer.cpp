// Gives the record layer a mixture of authentic records with any content and of raw bytes, in any pieces. It
// must deliver exactly the application data that precedes the first invalid record.
#include <fuzzer/FuzzedDataProvider.h>

#include "platform/security/traffic_key.h"

using namespace twinblock;

namespace {

struct Sender {
  void append_record(std::string content) {
    const size_t record_offset = records.size();
    records.resize(record_offset + kTlsHeaderBytes);
    records.append(to_bytes(content));
    key.seal_record(records, record_offset);
    is_valid &= content.size() <= kMaxTlsPlainTextBytes + 1;
    content.erase(content.find_last_not_of('\0') + 1);
    if (content.ends_with('\x17')) {
      if (is_valid) expected_text.append(content, 0, content.size() - 1);
    } else if (content == make_key_update(false) || content == make_key_update(true)) {
      key.update_key();
    } else {
      is_valid = false;
    }
  }
  static std::string make_key_update(bool is_request) {
    return {24, 0, 0, 1, static_cast<char>(is_request), 22};
  }

  TrafficKey<EvpAesGcm> key;
  Buffer records;
  std::string expected_text;
  bool is_valid = true;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // With a constant key, the fuzzer could copy a tag from a comparison into its raw bytes.
  TrafficSecrets secrets;
  boost::endian::store_big_u64(secrets.receive_secret.data(),
                               std::hash<std::string_view>()({reinterpret_cast<const char*>(data), size}));
  FuzzedDataProvider provider(data, size);
  const auto piece_bytes = provider.ConsumeIntegralInRange<size_t>(1, 20'000);
  Sender sender{.key = TrafficKey<EvpAesGcm>(secrets.receive_secret)};
  bool has_raw_bytes = false;
  for (int count = 0; count < 32 && provider.remaining_bytes() > 0; ++count) {
    const std::string text = provider.ConsumeRandomLengthString(20'000);
    switch (provider.ConsumeIntegralInRange(0, 3)) {
      case 0:
        sender.append_record(text + '\x17' + std::string(provider.ConsumeIntegralInRange(0, 17'000), '\0'));
        break;
      case 1:
        sender.append_record(Sender::make_key_update(provider.ConsumeBool()));
        break;
      case 2:
        sender.append_record(text);
        break;
      default:
        // The first byte is no prefix of the next record, so that no authentic one results.
        sender.records.append(to_bytes(text.starts_with('\x17') ? "\x17\x02" + text.substr(1) : text + '\1'));
        sender.is_valid = false;
        has_raw_bytes = true;
    }
  }

  const auto cipher = create_tls_record_cipher(secrets);
  Buffer text;
  Status status;
  for (size_t start = 0, end = 0; end < sender.records.size() && status.is_ok();) {
    end = std::min(end + piece_bytes, sender.records.size());
    ByteSpan input = ByteSpan(sender.records).first(end).subspan(start);
    status = cipher->open_records(input, text);
    start = end - input.size();
  }
  TWINBLOCK_CHECK(to_text(text) == sender.expected_text);
  TWINBLOCK_CHECK(status.is_ok() == sender.is_valid || has_raw_bytes);
  return 0;
}
