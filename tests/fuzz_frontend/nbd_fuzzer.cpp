#include <fuzzer/FuzzedDataProvider.h>

#include "frontend/nbd/nbd_connection.h"
#include "fuzz_frontend/fuzzed_peer.h"
#include "initiator/nbd_initiator.h"

using namespace twinblock;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  FuzzEnvironment environment;
  FuzzedPeer peer;
  ConnectionSet connections(environment);
  connections.add(std::make_unique<NbdConnection>(environment, peer.open_stream(), environment.exports));
  if (input.ConsumeBool()) peer.send_bytes(encode_nbd_handshake("volume"));
  while (input.remaining_bytes() > 0 && peer.is_open()) {
    peer.send_bytes(input.ConsumeBytes<std::byte>(input.ConsumeIntegralInRange(1, 1024)));
    environment.run_for(60us);
  }
  return 0;
}
