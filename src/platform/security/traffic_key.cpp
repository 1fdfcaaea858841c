#include "platform/security/traffic_key.h"

#include <openssl/hmac.h>

namespace twinblock {

// An output of at most one hash takes a single round of HKDF-Expand.
void expand_secret(const TrafficSecret& secret, std::string_view label, std::span<uint8_t> output) {
  constexpr std::string_view kLabelPrefix = "tls13 ";
  constexpr char kContextLength = 0;
  constexpr char kRoundNumber = 1;
  TrafficSecret hash;
  TWINBLOCK_CHECK(output.size() <= hash.size());
  std::string input{0, static_cast<char>(output.size()),
                    static_cast<char>(kLabelPrefix.size() + label.size())};
  input.append(kLabelPrefix).append(label).append({kContextLength, kRoundNumber});
  TWINBLOCK_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(),
                       reinterpret_cast<const uint8_t*>(input.data()), input.size(), hash.data(),
                       nullptr) != nullptr);
  std::copy_n(hash.begin(), output.size(), output.begin());
  OPENSSL_cleanse(hash.data(), hash.size());
}

}  // namespace twinblock
