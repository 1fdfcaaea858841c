// How the store treats a write: its share of the drive's time, and of the drive's space.
#pragma once

#include <cstdint>

namespace twinblock {

enum class WritePriority : uint8_t {
  kForeground,
  kBackground,  // Copy traffic: a small share of each commit batch (R6).
};

// How much of the repair reserve of a full drive a write may use.
enum class ReserveAccess : uint8_t {
  kNone,
  kHalf,
  kAll,
  kDoubleWithoutData,  // Twice the reserve for runs without data, and none of it for data.
};

struct WriteClass {
  static const WriteClass kForeground;  // The only class of a client's own write.
  static const WriteClass kRepair;
  static const WriteClass kBackground;
  static const WriteClass kCatchUp;    // The copy traffic of a returned replica.
  static const WriteClass kFullMerge;  // What a merge needs because no replica has space.

  WritePriority priority = WritePriority::kForeground;
  ReserveAccess reserve_access = ReserveAccess::kNone;

  bool operator==(const WriteClass&) const = default;
  bool is_copy_traffic() const { return priority == WritePriority::kBackground; }
};

inline constexpr WriteClass WriteClass::kForeground{};
inline constexpr WriteClass WriteClass::kRepair{WritePriority::kForeground, ReserveAccess::kAll};
inline constexpr WriteClass WriteClass::kBackground{WritePriority::kBackground, ReserveAccess::kNone};
inline constexpr WriteClass WriteClass::kCatchUp{WritePriority::kBackground, ReserveAccess::kHalf};
inline constexpr WriteClass WriteClass::kFullMerge{WritePriority::kForeground,
                                                   ReserveAccess::kDoubleWithoutData};

}  // namespace twinblock
