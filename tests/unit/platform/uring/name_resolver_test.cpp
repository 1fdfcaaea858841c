#include <netdb.h>

#include <atomic>

#include "unit/platform/uring/loop_fixture.h"

namespace {

constexpr std::string_view kMockHost = "target.test";
std::atomic<const char*> mock_address;  // Null fails the lookup.
std::atomic<bool> is_lookup_blocked;
std::atomic<int> blocked_lookup_count;

}  // namespace

// The linker redirects getaddrinfo to resolve_mock_host.
decltype(getaddrinfo) resolve_real_host asm("__real_getaddrinfo");
decltype(getaddrinfo) resolve_mock_host asm("__wrap_getaddrinfo");

int resolve_mock_host(const char* host, const char* service, const addrinfo* hints, addrinfo** entries) {
  if (host == kMockHost && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    if (is_lookup_blocked) ++blocked_lookup_count;
    is_lookup_blocked.wait(true);
    host = mock_address;
    if (host == nullptr) return EAI_AGAIN;
  }
  return resolve_real_host(host, service, hints, entries);
}

namespace twinblock {
namespace {

class NameResolverTest : public LoopFixture {
 public:
  ErrorCode connect_by_name(const Listener& listener) {
    const std::string address = listener.get_address();
    return connect(loop->get_network(), std::string(kMockHost) + address.substr(address.find(':')))
        .get_code();
  }
};

TEST_F(NameResolverTest, ConnectsToEveryPortOfAKnownHostDuringAnOutage) {
  const auto first_listener = listen(loop->get_network());
  const auto second_listener = listen(loop->get_network());
  mock_address = nullptr;
  EXPECT_EQ(connect_by_name(*first_listener), ErrorCode::kUnavailable);
  mock_address = "127.0.0.1";
  EXPECT_EQ(connect_by_name(*first_listener), ErrorCode::kOk);
  mock_address = nullptr;
  EXPECT_EQ(connect_by_name(*second_listener), ErrorCode::kOk);
  is_lookup_blocked = true;
  for (int index = 0; index < 5; ++index) EXPECT_EQ(connect_by_name(*second_listener), ErrorCode::kOk);
  EXPECT_LE(blocked_lookup_count.exchange(0), 1);
  is_lookup_blocked = false;
  is_lookup_blocked.notify_all();
}

TEST_F(NameResolverTest, FollowsAChangedAddress) {
  mock_address = "127.0.0.1";
  EXPECT_EQ(connect_by_name(*listen(loop->get_network())), ErrorCode::kOk);
  mock_address = "127.0.0.2";
  const auto listener = listen(loop->get_network(), "127.0.0.2:0");
  // A slow lookup serves only a later connection.
  const TimePoint deadline = loop->get_time() + 30s;
  while (connect_by_name(*listener) != ErrorCode::kOk) ASSERT_LT(loop->get_time(), deadline);
}

}  // namespace
}  // namespace twinblock
