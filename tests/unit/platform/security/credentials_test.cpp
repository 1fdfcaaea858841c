#include "platform/security/credentials.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "unit/platform/uring/loop_fixture.h"

namespace twinblock {
namespace {

class CredentialsTest : public testing::Test {
 public:
  Credential authority = take_value(create_certificate_authority());
  Credential client = take_value(issue_credential(authority, Role::kClient, "node-1"));
};

TEST_F(CredentialsTest, SavesPrivatelyAndLoadsTheSameIdentity) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("node.pem");
  ASSERT_TRUE(save_credential(client, path).is_ok());
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  const Credential loaded = take_value(load_credential(path));
  EXPECT_EQ(loaded.identity.role, Role::kClient);
  EXPECT_EQ(loaded.identity.name, "node-1");
  EXPECT_EQ(loaded.identity.certificate_serial, client.identity.certificate_serial);
  EXPECT_EQ(loaded.cluster_id, authority.cluster_id);
  EXPECT_NE(loaded.cluster_id, take_value(create_certificate_authority()).cluster_id);

  chmod(path.c_str(), 0640);
  EXPECT_EQ(load_credential(path).get_code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(load_credential(path + "-missing").get_code(), ErrorCode::kNotFound);
}

TEST_F(CredentialsTest, RefusesToIssueWithoutTheAuthorityOrWithABadSubject) {
  EXPECT_EQ(issue_credential(client, Role::kAdministrator, "a").get_code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(issue_credential(authority, Role::kAnonymous, "a").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(issue_credential(authority, Role::kClient, "a,DNS:b").get_code(), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(issue_credential(authority, Role::kClient, std::string(64, 'a')).is_ok());
}

TEST_F(CredentialsTest, RefusesMismatchedPartsWithoutPrintingTheKey) {
  const Credential other = take_value(create_certificate_authority());
  constexpr std::string_view kMarker = "-----BEGIN CERTIFICATE";
  const std::string other_key = other.pem.substr(0, other.pem.find(kMarker));
  const std::string other_authority = other.pem.substr(other.pem.rfind(kMarker));
  for (const std::string& pem :
       {std::string(), other_key, other_key + client.pem.substr(client.pem.find(kMarker)),
        client.pem.substr(0, client.pem.rfind(kMarker)) + other_authority}) {
    const auto result = parse_credential(pem);
    EXPECT_EQ(result.get_code(), ErrorCode::kInvalidArgument);
    EXPECT_THAT(result.get_status().get_message(), testing::Not(testing::HasSubstr("BEGIN")));
  }
}

}  // namespace
}  // namespace twinblock
