#include "base/base64.h"

#include <openssl/evp.h>

namespace twinblock {

std::string encode_base64(std::string_view bytes) {
  // OpenSSL appends a null character.
  std::string text((bytes.size() + 2) / 3 * 4 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()),
                              static_cast<int>(bytes.size())));
  return text;
}

std::optional<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  const int padded_size =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  const int padding_size = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (padded_size < padding_size) return std::nullopt;
  bytes.resize(padded_size - padding_size);
  return bytes;
}

}  // namespace twinblock
