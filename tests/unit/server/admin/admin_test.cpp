#include <gtest/gtest.h>

#include "server/admin/access_token.h"
#include "server/admin/api_routes.h"

namespace twinblock {
namespace {

constexpr std::chrono::sys_seconds kExpiryTime(1000s);

class AccessTokenTest : public testing::Test {
 public:
  Credential authority = *create_certificate_authority();
  Credential manager = *issue_credential(authority, Role::kManager, "manager-1");
  Credential signer = *issue_credential(authority, Role::kAdministrator, "operator");
  std::string token = *create_access_token(signer, kExpiryTime);
};

TEST_F(AccessTokenTest, NamesItsSignerUntilItExpires) {
  const PeerIdentity peer = *verify_access_token(manager, token, kExpiryTime - 1s);
  EXPECT_EQ(peer.name, "operator");
  EXPECT_EQ(peer.certificate_serial, signer.identity.certificate_serial);
  EXPECT_EQ(verify_access_token(manager, token, kExpiryTime).get_status().get_message(),
            "the token has expired");
}

TEST_F(AccessTokenTest, RejectsAChangedExpiryAndAnotherCluster) {
  const Credential foreign_manager =
      *issue_credential(*create_certificate_authority(), Role::kManager, "manager-1");
  EXPECT_EQ(verify_access_token(foreign_manager, token, {}).get_code(), ErrorCode::kPermissionDenied);
  token.replace(token.find(".1000."), 6, ".9000.");
  EXPECT_EQ(verify_access_token(manager, token, {}).get_code(), ErrorCode::kPermissionDenied);
}

TEST_F(AccessTokenTest, RejectsEveryTruncation) {
  for (size_t size = 0; size < token.size(); ++size)
    EXPECT_FALSE(verify_access_token(manager, token.substr(0, size), {}).is_ok()) << size;
}

TEST(ApiRoutes, TheBodyCannotOverrideThePath) {
  const auto decode_drain = [](const std::string& body) {
    return decode_api_request({.method = "POST",
                               .path = "/v1/targets/target-1/drain",
                               .content_type = "application/json",
                               .body = body});
  };
  for (const char* body : {R"({"target_name": "target-2"})", R"({"action": "TARGET_ACTION_REMOVE"})"})
    EXPECT_EQ(decode_drain(body).get_code(), ErrorCode::kInvalidArgument) << body;
  const auto request = decode_drain(R"({"drive": "/dev/a"})");
  EXPECT_EQ(convert_to_json(request->change_target()),
            Json::parse(R"({"target_name": "target-1", "drive": "/dev/a", "action": "drain",
                      "incarnation": 0, "deferral_seconds": 0, "additional_target_names": [],
                      "is_assumed_lost": false, "cancels_only_stop": false, "is_restart": false})"));
}

TEST(ApiRoutes, CoverEveryAdministrativeCommand) {
  const auto* commands = pb::AdminRequest::descriptor()->FindOneofByName("command");
  for (int index = 0; index < commands->field_count(); ++index) {
    const std::string& name = commands->field(index)->name();
    EXPECT_NE(std::ranges::count(get_api_routes(), name, &ApiRoute::command), 0) << name;
  }
}

TEST(ApiRoutes, RejectUnknownPaths) {
  for (const char* path : {"/v1/volumes/", "/v1/volumes/a/b", "/v1/volumes/a/fence", "/v1", "/v1/status/"})
    EXPECT_EQ(decode_api_request({.method = "GET", .path = path}).get_code(), ErrorCode::kNotFound) << path;
}

}  // namespace
}  // namespace twinblock
