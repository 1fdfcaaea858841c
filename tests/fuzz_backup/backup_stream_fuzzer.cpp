// Writes a stream of arbitrary ranges, and edits it. The reader must restore the intact one exactly, and
// refuse the edited one. With corrected checksums it may accept the edit, but must return only valid ranges.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/ids.h"
#include "fuzz_backup/memory_stream.h"

namespace twinblock::backup {
namespace {

constexpr size_t kVolumeBytes = size_t{64} * kBlockSize;
constexpr char kUntouchedByte = 'u';

std::string write_ranges(FuzzedDataProvider& input, std::string& volume) {
  std::string stream;
  Result<StreamWriter> writer =
      StreamWriter::create(make_string_sink(stream), make_test_header(kVolumeBytes));
  for (size_t offset_bytes = 0; input.ConsumeBool();) {
    offset_bytes += input.ConsumeIntegralInRange<size_t>(0, 2) * kBlockSize;
    const size_t size_bytes = input.ConsumeIntegralInRange<size_t>(1, 4) * kBlockSize;
    if (offset_bytes + size_bytes > kVolumeBytes) break;
    std::string data = input.ConsumeRandomLengthString(size_bytes);
    const bool has_data = !data.empty();
    data.resize(size_bytes);
    volume.replace(offset_bytes, size_bytes, data);
    TWINBLOCK_CHECK((has_data ? writer->write_data(offset_bytes, to_bytes(data))
                              : writer->write_zeros(offset_bytes, size_bytes))
                        .is_ok());
    offset_bytes += size_bytes;
  }
  TWINBLOCK_CHECK(writer->finish().is_ok());
  return stream;
}

void check_stream(FuzzedDataProvider& input) {
  std::string expected_volume(kVolumeBytes, kUntouchedByte);
  std::string volume = expected_volume;
  const std::string stream = write_ranges(input, expected_volume);
  TWINBLOCK_CHECK(apply_stream(make_string_source(stream), volume).is_ok() && volume == expected_volume);
  std::string edited_stream = stream;
  while (input.remaining_bytes() > 0) {
    const size_t position = input.ConsumeIntegralInRange<size_t>(0, edited_stream.size());
    const size_t size_bytes = input.ConsumeIntegralInRange<size_t>(0, 64);
    edited_stream.replace(position, size_bytes,
                          input.ConsumeBytesAsString(input.ConsumeBool() ? size_bytes : 1));
  }
  TWINBLOCK_CHECK(apply_stream(make_string_source(edited_stream), volume).is_ok() ==
                  (edited_stream == stream));
  correct_checksums(edited_stream);
  std::ignore = apply_stream(make_string_source(edited_stream), volume);
}

}  // namespace
}  // namespace twinblock::backup

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  FuzzedDataProvider input(data, size);
  twinblock::backup::check_stream(input);
  return 0;
}
