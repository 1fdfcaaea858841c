#include "platform/uring/hardware_ids.h"

#include <fstream>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

class HardwareIdsTest : public testing::Test {
 protected:
  void write_attribute(const std::string& name, const std::string& value) {
    const std::filesystem::path path = directory.get_path("sys/" + name);
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << value << '\n';
  }
  void add_interface(const std::string& name, const std::string& address, const std::string& address_type) {
    write_attribute("class/net/" + name + "/device/vendor", "0x1af4");
    write_attribute("class/net/" + name + "/address", address);
    write_attribute("class/net/" + name + "/addr_assign_type", address_type);
  }
  static struct statx make_device_status(uint32_t device_minor) {
    struct statx status{};
    status.stx_mode = S_IFBLK;
    status.stx_rdev_major = 259;
    status.stx_rdev_minor = device_minor;
    status.stx_ino = 100 + device_minor;
    return status;
  }
  HardwareIds read_device_ids(uint32_t device_minor = 0) {
    return read_hardware_ids(make_device_status(device_minor), directory.get_path("sys"));
  }

  TemporaryDirectory directory{"/tmp"};
};

TEST_F(HardwareIdsTest, MediumIdFollowsTheWwidAndNotTheDeviceNumber) {
  write_attribute("dev/block/259:0/wwid", "eui.01");
  write_attribute("dev/block/259:1/wwid", "eui.01");
  write_attribute("dev/block/259:2/wwid", "eui.02");
  EXPECT_EQ(read_device_ids(0).medium_id, read_device_ids(1).medium_id);
  EXPECT_NE(read_device_ids(0).medium_id, read_device_ids(2).medium_id);
}

TEST_F(HardwareIdsTest, PartitionNumberAndEmptySerialAreNoDeviceId) {
  write_attribute("dev/block/259:0/serial", "");
  write_attribute("dev/block/259:1/partition", "1");
  write_attribute("dev/block/259:2/serial", "first");
  const auto has_id = [&](uint32_t device_minor) {
    return has_device_id(make_device_status(device_minor), directory.get_path("sys"));
  };
  EXPECT_FALSE(has_id(0));
  EXPECT_FALSE(has_id(1));
  EXPECT_TRUE(has_id(2));
  write_attribute("dev/block/wwid", "eui.01");  // Of the disk that has the partition.
  EXPECT_TRUE(has_id(1));
}

TEST_F(HardwareIdsTest, CopyOfAnEncryptedDriveDiffersOnlyInItsBackingId) {
  for (const std::string device_minor : {"0", "1"}) {
    const std::string directory_name = "dev/block/259:" + device_minor;
    write_attribute(directory_name + "/dm/uuid", "CRYPT-LUKS2-0123456789abcdef0123456789abcdef-twinblock-a");
    write_attribute(directory_name + "/slaves/nvme0n1/wwid", "eui.0" + device_minor);
  }
  write_attribute("dev/block/259:2/dm/uuid", "mpath-eui.02");
  write_attribute("dev/block/259:2/slaves/sda/device/wwid", "eui.02");
  EXPECT_EQ(read_device_ids(0).medium_id, read_device_ids(1).medium_id);
  EXPECT_NE(read_device_ids(0).backing_medium_id, read_device_ids(1).backing_medium_id);
  EXPECT_EQ(read_device_ids(0).luks_uuid, "01234567-89ab-cdef-0123-456789abcdef");
  EXPECT_EQ(read_device_ids(2).backing_medium_id, std::nullopt);
  EXPECT_EQ(read_device_ids(2).luks_uuid, "");
}

TEST_F(HardwareIdsTest, HostIdFollowsOnlyPermanentAddresses) {
  add_interface("eth0", "52:54:00:00:00:01", "0");
  const uint32_t host_id = read_device_ids().host_id;
  add_interface("usb0", "02:00:00:00:00:01", "1");
  write_attribute("class/net/lo/address", "00:00:00:00:00:00");
  write_attribute("class/net/lo/addr_assign_type", "0");
  EXPECT_EQ(read_device_ids().host_id, host_id);
  add_interface("eth0", "02:00:00:00:00:02", "3");
  write_attribute("class/net/eth0/bonding_slave/perm_hwaddr", "52:54:00:00:00:01");
  EXPECT_EQ(read_device_ids().host_id, host_id);
  add_interface("eth0", "52:54:00:00:00:02", "0");
  EXPECT_NE(read_device_ids().host_id, host_id);
}

}  // namespace
}  // namespace twinblock
