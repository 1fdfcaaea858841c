#include "platform/metadata/etcd_certificate.h"

#include <gmock/gmock.h>

namespace twinblock {
namespace {

using std::chrono::days;
using testing::HasSubstr;
using testing::Optional;

TEST(CertificateValidity, NamesAWrongClockAnApproachingExpiryAndAnExpiry) {
  const std::chrono::sys_seconds start_time(days(10));
  const CertificateValidity validity{"client.pem", start_time, start_time + days(100)};
  const auto describe_day = [&](int day_index) {
    return validity.describe_problem(start_time + days(day_index), kCertificateWarningPeriod);
  };
  EXPECT_THAT(describe_day(-1), Optional(HasSubstr("shows 1970-01-10 00:00:00 UTC; correct the clock")));
  EXPECT_EQ(describe_day(70), std::nullopt);
  EXPECT_THAT(describe_day(71), Optional(HasSubstr("expires at 1970-04-21")));
  EXPECT_THAT(describe_day(101), Optional(HasSubstr("expired at 1970-04-21")));
}

}  // namespace
}  // namespace twinblock
