#include "store/run_hash.h"

#include "base/random.h"

namespace twinblock {
namespace {

// Marks and restored blocks stay below the minor versions of range-locked and locked writes.
constexpr uint64_t kTagCount = uint64_t{1} << (kTokenCounterBits - 3);
constexpr uint64_t kMaxTag = 2 * kTagCount;

// The SplitMix64 step, which is a bijection. Part of the data protocol and the drive format.
uint64_t mix_bits(uint64_t value) { return Random(value)(); }

// Odd, so that multiplication by it loses no information, except for "never written".
uint64_t hash_state(const BlockRun& run) {
  if (run.has_flag(kRunSuspect)) return mix_bits(kRunSuspect) | 1;
  const uint64_t kind = run.flags & (kRunZero | kRunUnwritten | kRunLost | kRunDamaged);
  if (kind == kRunZero && run.version == Version{}) return 0;
  const uint64_t content = kind << 32 | (run.has_data() ? run.checksum : 0);
  return mix_bits(mix_bits(mix_bits(run.version.major) + run.version.minor) + content) | 1;
}

}  // namespace

uint64_t hash_run(const BlockRun& run, uint32_t first_block, uint32_t end_block) {
  return hash_state(run) * (mix_bits(end_block) - mix_bits(first_block));
}

uint64_t hash_page_run(BlockRun run) {
  run.flags &= ~kRunDamaged;
  return hash_run(run, run.first_block, run.get_end_block());
}

// The version stays below every token.
BlockRun encode_lost_page(const LostPage& page) {
  BlockRun run{.first_block = page.first_block, .block_count = page.block_count, .flags = kRunSuspect};
  if (page.digest == 0) return run;
  run.version = {page.block_count, page.digest};
  run.checksum = page.first_block;
  return run;
}

std::optional<LostPage> decode_lost_page(const BlockRun& run) {
  if (!run.has_flag(kRunSuspect) || run.version.minor == 0) return std::nullopt;
  return LostPage{run.checksum, static_cast<uint32_t>(run.version.major), run.version.minor};
}

uint64_t get_page_tag(uint64_t page_digest) {
  return page_digest == 0 ? 0 : 2 * (page_digest % kTagCount + 1);
}

uint64_t get_page_tag(const BlockRun& suspect_run) {
  return get_page_tag(decode_lost_page(suspect_run).value_or(LostPage()).digest);
}

bool is_page_mark(const BlockRun& run) {
  return run.has_flag(kRunLost) && is_restored_block(run) && run.version.minor % 2 == 0 &&
         run.version.minor <= kMaxTag;
}

Version make_restored_version(const Version& mark, uint64_t page_tag) {
  return {mark.major, page_tag == mark.minor ? page_tag + 1 : kMaxTag + 3 + page_tag % (kMaxTag - 2)};
}

}  // namespace twinblock
