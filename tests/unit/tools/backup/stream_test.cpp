#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/files.h"
#include "base/ids.h"
#include "fuzz_backup/memory_stream.h"

namespace twinblock::backup {
namespace {

using testing::HasSubstr;

constexpr size_t kBlock = kBlockSize;
constexpr size_t kVolumeBytes = 8 * kBlock;

// The standard fixes the output of this generator, so the fixture can be compared with it.
std::string make_random_data(size_t size_bytes, uint32_t seed = 1) {
  std::mt19937 generator(seed);
  std::string data(size_bytes, '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(generator()); });
  return data;
}

pb::BackupHeader make_incremental_header() {
  pb::BackupHeader header = make_test_header(kVolumeBytes);
  header.set_copy_count(3);
  header.add_labels("team=bücher");
  header.add_allowed_nodes("node-1");
  header.set_snapshot_name("monday");
  header.set_snapshot_uuid(std::string(16, 's'));
  header.set_member_count(2);
  header.set_base_snapshot_uuid(std::string(16, 'b'));
  return header;
}

// It has a compressed record, a gap, zeros, and a raw record.
std::string write_sample_stream(char fill = 'a') {
  std::string stream;
  Result<StreamWriter> writer = StreamWriter::create(make_string_sink(stream), make_incremental_header());
  EXPECT_TRUE(writer->write_data(0, to_bytes(std::string(2 * kBlock, fill))).is_ok());
  EXPECT_TRUE(writer->write_zeros(3 * kBlock, 4 * kBlock).is_ok());
  EXPECT_TRUE(writer->write_data(7 * kBlock, to_bytes(make_random_data(kBlock))).is_ok());
  EXPECT_TRUE(writer->finish().is_ok());
  return stream;
}

void expect_sample_content(const std::string& stream) {
  std::string volume(kVolumeBytes, 'u');
  ASSERT_TRUE(apply_stream(make_string_source(stream, 7), volume).is_ok());
  EXPECT_TRUE(volume == std::string(2 * kBlock, 'a') + std::string(kBlock, 'u') +
                            std::string(4 * kBlock, '\0') + make_random_data(kBlock));
  EXPECT_EQ(StreamReader::open(make_string_source(stream))->get_header().SerializeAsString(),
            make_incremental_header().SerializeAsString());
}

// Returns the preamble with the header, each record, and the trailer.
std::vector<std::string> split_stream(std::string_view stream) {
  std::vector<std::string> parts;
  for (; !stream.empty(); stream.remove_prefix(parts.back().size())) {
    const ByteSpan bytes = to_bytes(stream);
    parts.emplace_back(stream.substr(
        0, parts.empty() ? sizeof(Preamble) + load_object<Preamble>(bytes).header_bytes
                         : sizeof(RecordHeader) + load_object<RecordHeader>(bytes).payload_bytes));
  }
  return parts;
}

RecordKind get_record_kind(const std::string& record) {
  return load_object<RecordHeader>(to_bytes(record)).kind;
}

std::string get_read_error(const std::string& stream) {
  std::string volume(kVolumeBytes, 'u');
  return std::string(apply_stream(make_string_source(stream), volume).get_message());
}

// Edits the preamble or a record header of the sample, and corrects the checksums.
template <typename Structure>
std::string get_error_after_edit(size_t part_index, const std::function<void(Structure&)>& edit) {
  std::vector<std::string> parts = split_stream(write_sample_stream());
  auto structure = load_object<Structure>(to_bytes(parts[part_index]));
  edit(structure);
  parts[part_index].replace(0, sizeof(structure), to_text(get_object_bytes(structure)));
  std::string stream = fmt::to_string(fmt::join(parts, ""));
  correct_checksums(stream);
  return get_read_error(stream);
}

TEST(BackupStream, RestoresDataAndZerosAndLeavesGaps) {
  const std::string stream = write_sample_stream();
  expect_sample_content(stream);
  const std::vector<std::string> parts = split_stream(stream);
  ASSERT_EQ(parts.size(), 5);
  EXPECT_EQ(get_record_kind(parts[1]), RecordKind::kCompressedData);
  EXPECT_EQ(get_record_kind(parts[3]), RecordKind::kRawData);
}

TEST(BackupStream, ReadsVersion1) {
  expect_sample_content(*read_small_file(BACKUP_FIXTURE_DIRECTORY "/version-1.stream"));
}

TEST(BackupStream, JoinsAdjacentRangesUpToOneMibAndOmitsZeroBlocks) {
  const std::string content = make_random_data((2 << 20) + kBlock) + std::string(3 << 20, '\0');
  std::string stream;
  Result<StreamWriter> writer =
      StreamWriter::create(make_string_sink(stream), make_test_header(content.size()));
  for (size_t offset_bytes = 0; offset_bytes < content.size(); offset_bytes += 3 * kBlock) {
    const std::string_view data = std::string_view(content).substr(offset_bytes, 3 * kBlock);
    ASSERT_TRUE(writer->write_data(offset_bytes, to_bytes(data)).is_ok());
  }
  EXPECT_GT(stream.size(), 2 << 20) << "the writer holds at most one record";
  ASSERT_TRUE(writer->finish().is_ok());
  const std::vector<std::string> parts = split_stream(stream);
  ASSERT_EQ(parts.size(), 6);
  EXPECT_EQ(get_record_kind(parts[4]), RecordKind::kZeros);
  std::string volume(content.size(), 'u');
  ASSERT_TRUE(apply_stream(make_string_source(stream), volume).is_ok());
  EXPECT_TRUE(volume == content);
}

TEST(BackupStream, ZerosOfTheLargestVolumeAreOneRecord) {
  constexpr uint64_t kSizeBytes = uint64_t{256} << 40;
  std::string stream;
  Result<StreamWriter> writer = StreamWriter::create(make_string_sink(stream), make_test_header(kSizeBytes));
  ASSERT_TRUE(writer->write_zeros(0, kSizeBytes).is_ok() && writer->finish().is_ok());
  Result<StreamReader> reader = StreamReader::open(make_string_source(stream));
  EXPECT_EQ(reader->read_range()->value_or(StreamRange()).size_bytes, kSizeBytes);
  for (int count = 0; count < 2; ++count) EXPECT_FALSE(reader->read_range()->has_value());
}

TEST(BackupStream, RefusesEveryTruncation) {
  const std::string stream = write_sample_stream();
  for (size_t size_bytes = 0; size_bytes < stream.size(); ++size_bytes)
    ASSERT_THAT(get_read_error(stream.substr(0, size_bytes)),
                HasSubstr(fmt::format("is truncated: it ends after {} bytes", size_bytes)));
}

TEST(BackupStream, RefusesEveryFlippedBitBeforeItReturnsTheRange) {
  const std::string stream = write_sample_stream();
  std::string expected_volume(kVolumeBytes, 'u');
  ASSERT_TRUE(apply_stream(make_string_source(stream), expected_volume).is_ok());
  for (size_t position = 0; position < stream.size(); ++position) {
    std::string edited_stream = stream;
    edited_stream[position] = static_cast<char>(stream[position] ^ 1 << position % 8);
    std::string volume = expected_volume;
    ASSERT_THAT(
        apply_stream(make_string_source(edited_stream), volume).get_message(),
        HasSubstr(position < sizeof(Preamble::magic) ? "not a Twinblock backup stream" : "is corrupt"));
    ASSERT_TRUE(volume == expected_volume) << position;
  }
}

TEST(BackupStream, RefusesMissingRepeatedReorderedAndForeignRecords) {
  const std::vector<std::string> parts = split_stream(write_sample_stream());
  const std::vector<std::string> other_parts = split_stream(write_sample_stream('b'));
  const std::string start = parts[0] + parts[1];
  for (const std::string& records : {parts[3], parts[1] + parts[2], parts[3] + parts[2], other_parts[2]})
    EXPECT_THAT(get_read_error(start + records), HasSubstr(fmt::format("record 1 at byte {}", start.size())));
  EXPECT_THAT(get_read_error(start + parts[2] + parts[4]), HasSubstr("record 2 at byte"));
  EXPECT_THAT(get_read_error(write_sample_stream() + "x"), HasSubstr("continues after the trailer"));
}

TEST(BackupStream, RefusesInvalidFieldsWithValidChecksums) {
  const auto edit_preamble = std::bind_front(get_error_after_edit<Preamble>, 0);
  EXPECT_EQ(edit_preamble([](Preamble& preamble) { preamble.version = 2; }),
            "backup stream version 2 is not supported (expected 1)");
  EXPECT_THAT(edit_preamble([](Preamble& preamble) { preamble.header_bytes = UINT32_MAX; }),
              HasSubstr("the maximum is"));
  EXPECT_THAT(edit_preamble([](Preamble& preamble) { preamble.header_bytes = 0; }), HasSubstr("volume name"));
  const auto edit = get_error_after_edit<RecordHeader>;
  EXPECT_THAT(edit(1, [](RecordHeader& record) { record.kind = RecordKind{9}; }),
              HasSubstr("kind 9 is invalid"));
  EXPECT_THAT(edit(1, [](RecordHeader& record) { record.size_bytes = 2 << 20; }),
              HasSubstr("kind 3 is invalid"));
  EXPECT_THAT(edit(1, [](RecordHeader& record) { record.size_bytes = kBlock; }),
              HasSubstr("cannot be decompressed"));
  EXPECT_THAT(edit(1, [](RecordHeader& record) { record.size_bytes = 3 * kBlock; }),
              HasSubstr("has 8192 bytes"));
  EXPECT_THAT(edit(2, [](RecordHeader& record) { record.offset_bytes = kBlock; }),
              HasSubstr("starts before 8192"));
  EXPECT_THAT(edit(2, [](RecordHeader& record) { record.offset_bytes += 512; }), HasSubstr("not aligned"));
  EXPECT_THAT(edit(2, [](RecordHeader& record) { record.size_bytes = -kBlock; }),
              HasSubstr("exceeds the volume"));
  EXPECT_THAT(edit(4, [](RecordHeader& record) { ++record.offset_bytes; }),
              HasSubstr("the trailer counts 4 records"));
}

TEST(BackupStream, ReaderRepeatsAnErrorOfItsSource) {
  const std::string stream = write_sample_stream();
  bool should_fail = false;
  Result<StreamReader> reader =
      StreamReader::open([&, source = make_string_source(stream)](MutableByteSpan buffer) -> Result<size_t> {
        if (std::exchange(should_fail, false)) return Status(ErrorCode::kIoError, "read failed");
        return source(buffer);
      });
  should_fail = true;
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(reader->read_range().get_status().get_message(), "read failed");
}

TEST(BackupStream, WriterWritesNoTrailerAfterAnError) {
  for (const bool is_sink_failure : {false, true}) {
    std::string stream;
    bool should_fail = false;
    const ByteSink sink = [&](ByteSpan bytes) {
      return std::exchange(should_fail, false) ? Status(ErrorCode::kNoSpace, "write failed")
                                               : make_string_sink(stream)(bytes);
    };
    Result<StreamWriter> writer = StreamWriter::create(sink, make_test_header(kVolumeBytes));
    ASSERT_TRUE(writer->write_zeros(kBlock, kBlock).is_ok());
    should_fail = is_sink_failure;
    EXPECT_THAT(writer->write_zeros(is_sink_failure ? 4 * kBlock : 0, kBlock).get_message(),
                HasSubstr(is_sink_failure ? "write failed" : "starts before 8192"));
    EXPECT_FALSE(writer->finish().is_ok());
    EXPECT_THAT(get_read_error(stream), HasSubstr("without its trailer"));
  }
}

TEST(BackupStream, WriterRefusesAnInvalidHeader) {
  const auto get_error = [](const std::function<void(pb::BackupHeader&)>& edit) {
    pb::BackupHeader header = make_incremental_header();
    edit(header);
    std::string stream;
    const Status status = StreamWriter::create(make_string_sink(stream), header).get_status();
    EXPECT_EQ(stream, "");
    return std::string(status.get_message());
  };
  EXPECT_THAT(get_error([](auto& header) { header.set_volume_name("../data"); }), HasSubstr("volume name"));
  EXPECT_THAT(get_error([](auto& header) { header.set_size_bytes(512); }), HasSubstr("size_bytes is 512"));
  EXPECT_THAT(get_error([](auto& header) { header.clear_snapshot_uuid(); }),
              HasSubstr("snapshot_uuid has 0 bytes"));
  EXPECT_THAT(get_error([](auto& header) { header.add_labels("team"); }), HasSubstr("invalid label"));
}

}  // namespace
}  // namespace twinblock::backup
