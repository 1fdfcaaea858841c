#pragma once

#include <string>
#include <string_view>

namespace twinblock {

// Quotes and escapes arbitrary bytes for a message. Use it in place of fmt's debug format, which in fmt 9
// reads beyond a string that ends in an incomplete UTF-8 sequence, and aborts.
std::string quote_text(std::string_view text);

}  // namespace twinblock
