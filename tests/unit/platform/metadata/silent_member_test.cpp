// An etcd member that accepts connections and never answers.
#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>

#include "platform/metadata/etcd_client.h"

namespace twinblock {
namespace {

TEST(SilentEtcdMember, IsLeftBeforeTheTimeoutOfASlowEtcd) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor member(context, {boost::asio::ip::address_v4::loopback(), 0});
  const auto client =
      EtcdClient::create({.endpoints = {fmt::format("http://127.0.0.1:{}", member.local_endpoint().port())}});
  ASSERT_TRUE(client.is_ok());
  (*client)->record_write_latency(kMaxEtcdWriteLatency);
  const auto reply =
      (*client)->send_request("kv/txn", nlohmann::json::object(), (*client)->get_timeout_extension());
  EXPECT_TRUE(reply.get_status().get_message().ends_with("timeout after 8000 ms"))
      << reply.get_status().get_message();
}

}  // namespace
}  // namespace twinblock
