#include "platform/metadata/etcd_membership.h"

#include <fmt/format.h>

#include <thread>

#include "base/base64.h"
#include "base/quoted_text.h"

namespace twinblock {
namespace {

using nlohmann::json;

constexpr Duration kRequestTimeout = 1s;
constexpr Duration kMembershipRetryInterval = 50ms;
// etcd refuses a change until its members have been connected for 5 s.
constexpr Duration kChangeTimeout = 20s;

Status retry_until(Duration timeout, const std::function<Status()>& attempt) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  for (;;) {
    Status status = attempt();
    if (status.is_ok() || status.get_code() == ErrorCode::kInvalidArgument ||
        std::chrono::steady_clock::now() >= deadline)
      return status;
    std::this_thread::sleep_for(kMembershipRetryInterval);
  }
}

Status read_linearizably(EtcdClient& client) {
  return client.send_request("kv/range", {{"key", encode_base64("health")}}, kRequestTimeout).get_status();
}

Result<json> list_members(EtcdClient& client) {
  // The list is local to the member, which the read brings up to date.
  TWINBLOCK_RETURN_IF_ERROR(read_linearizably(client));
  const Result<json> reply = client.send_request("cluster/member/list", json::object(), kRequestTimeout);
  if (!reply.is_ok()) return reply.get_status();
  return get_etcd_array(*reply, "/members");
}

std::string get_peer_url(const json& member) { return get_etcd_string(member, "/peerURLs/0"); }

// A member that has never started has no name.
Status check_peer_url(const json& members, const std::string& name, const std::string& peer_url) {
  for (const json& member : members) {
    const std::string member_name = get_etcd_string(member, "/name");
    if (get_peer_url(member) != peer_url || member_name.empty() || member_name == name) continue;
    return make_error(ErrorCode::kInvalidArgument, "the peer URL {} belongs to etcd member {}, not to {}",
                      quote_text(peer_url), quote_text(member_name), quote_text(name));
  }
  return {};
}

// etcd allows one learner.
Status check_no_running_learner(const json& members, const std::string& name) {
  for (const json& member : members) {
    const std::string member_name = get_etcd_string(member, "/name");
    if (!get_etcd_boolean(member, "/isLearner") || member_name.empty() || member_name == name) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the replacement of etcd member {} is incomplete; repeat that first",
                      quote_text(member_name));
  }
  return {};
}

Status change_member(EtcdClient& client, const std::string& action, const json& member) {
  return client
      .send_request("cluster/member/" + action, {{"ID", get_etcd_string(member, "/ID")}}, kRequestTimeout)
      .get_status();
}

}  // namespace

Status wait_for_etcd_quorum(EtcdClient& client, Duration timeout) {
  return retry_until(timeout, [&] { return read_linearizably(client); });
}

Status check_etcd_replacement(const EtcdConfig& config, const std::string& name,
                              const std::string& peer_url) {
  for (const std::string& endpoint : config.endpoints) {
    EtcdConfig member_config = config;
    member_config.endpoints = {endpoint};
    const Result<std::unique_ptr<EtcdClient>> client = EtcdClient::create(member_config);
    if (!client.is_ok()) return client.get_status();
    // A member that is slow or cut off fails this read, but still answers from its own list.
    const bool is_list_current = read_linearizably(**client).is_ok();
    const Result<json> reply =
        (*client)->send_request("cluster/member/list", json::object(), kRequestTimeout);
    if (!reply.is_ok()) continue;
    const json& members = get_etcd_array(*reply, "/members");
    if (is_list_current) TWINBLOCK_RETURN_IF_ERROR(check_peer_url(members, name, peer_url));
    for (const json& member : members) {
      if (get_etcd_string(member, "/name") != name || get_etcd_boolean(member, "/isLearner") ||
          get_etcd_string(member, "/ID") != get_etcd_string(*reply, "/header/member_id"))
        continue;
      return make_error(ErrorCode::kInvalidArgument, "etcd member {} is running at {}; stop it first",
                        quote_text(name), endpoint);
    }
  }
  return {};
}

Result<std::string> add_etcd_learner(EtcdClient& client, const std::string& name,
                                     const std::string& peer_url) {
  std::vector<std::string> peers;
  TWINBLOCK_RETURN_IF_ERROR(retry_until(kChangeTimeout, [&]() -> Status {
    const Result<json> members = list_members(client);
    if (!members.is_ok()) return members.get_status();
    TWINBLOCK_RETURN_IF_ERROR(check_peer_url(*members, name, peer_url));
    TWINBLOCK_RETURN_IF_ERROR(check_no_running_learner(*members, name));
    peers = {name + "=" + peer_url};
    for (const json& member : *members) {
      const std::string member_name = get_etcd_string(member, "/name");
      const bool is_unstarted_learner = member_name.empty() && get_etcd_boolean(member, "/isLearner");
      if (member_name == name || get_peer_url(member) == peer_url || is_unstarted_learner) {
        TWINBLOCK_RETURN_IF_ERROR(change_member(client, "remove", member));
      } else {
        peers.push_back(member_name + "=" + get_peer_url(member));
      }
    }
    const json request = {{"peerURLs", json::array({peer_url})}, {"isLearner", true}};
    return client.send_request("cluster/member/add", request, kRequestTimeout).get_status();
  }));
  return fmt::to_string(fmt::join(peers, ","));
}

Result<std::optional<std::string>> find_etcd_learner(EtcdClient& client, Duration timeout) {
  std::optional<std::string> peer_url;
  TWINBLOCK_RETURN_IF_ERROR(retry_until(timeout, [&]() -> Status {
    const Result<json> members = list_members(client);
    if (!members.is_ok()) return members.get_status();
    for (const json& member : *members) {
      if (get_etcd_boolean(member, "/isLearner")) peer_url = get_peer_url(member);
    }
    return {};
  }));
  return peer_url;
}

Status promote_etcd_learner(EtcdClient& client, const std::string& peer_url, Duration timeout) {
  return retry_until(timeout, [&]() -> Status {
    const Result<json> members = list_members(client);
    if (!members.is_ok()) return members.get_status();
    for (const json& member : *members) {
      if (get_peer_url(member) != peer_url) continue;
      return get_etcd_boolean(member, "/isLearner") ? change_member(client, "promote", member) : Status();
    }
    return make_error(ErrorCode::kNotFound, "etcd has no member with the peer URL {}", peer_url);
  });
}

}  // namespace twinblock
