#include "frontend/daemon/nbd_names.h"

#include <gtest/gtest.h>

namespace twinblock {
namespace {

using Successor = NbdNames::Successor;

pb::ExportRecord make_export_record(pb::AttachmentMode mode) {
  pb::ExportRecord record;
  record.set_volume_name("volume");
  record.set_volume_uuid("uuid");
  record.set_mode(mode);
  return record;
}

TEST(NbdNamesTest, ClientOfAFailedReadOnlyExportReachesNoWritableExport) {
  const pb::ExportRecord writable = make_export_record(pb::ATTACHMENT_MODE_EXCLUSIVE);
  const pb::ExportRecord read_only = make_export_record(pb::ATTACHMENT_MODE_READ_ONLY);
  for (const char* name : {"volume", NbdNames::kDefaultName}) {
    for (const bool has_earlier_restriction : {false, true}) {
      NbdNames names;
      if (has_earlier_restriction) names.restrict_name(name, writable, Successor::kSameVolume);
      EXPECT_TRUE(names.is_allowed(name, writable));
      names.restrict_name(name, read_only, Successor::kSameVolumeReadOnly);
      EXPECT_FALSE(names.is_allowed(name, writable));
      EXPECT_TRUE(names.is_allowed(name, read_only));
      names.restrict_name(name, read_only, Successor::kSameVolume);
      EXPECT_FALSE(names.is_allowed(name, writable));
    }
  }
}

}  // namespace
}  // namespace twinblock
