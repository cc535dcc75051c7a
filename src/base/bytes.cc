#include "base/bytes.h"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

namespace relaymesh {

std::string to_hex(ByteView bytes) {
  std::string text(bytes.size() * 2, '\0');
  // Eight digits at a time, with no table or branch, since the bytes may be secret.
  size_t done = 0;
  for (; done + 4 <= bytes.size(); done += 4) {
    uint64_t nibbles = boost::endian::load_big_u32(&bytes[done]);
    nibbles = (nibbles | nibbles << 16) & 0x0000'ffff'0000'ffff;
    nibbles = (nibbles | nibbles << 8) & 0x00ff'00ff'00ff'00ff;
    nibbles = (nibbles | nibbles << 4) & 0x0f0f'0f0f'0f0f'0f0f;
    constexpr uint64_t kEach = 0x0101'0101'0101'0101;
    const uint64_t letters = (nibbles + 6 * kEach) >> 4 & kEach;
    boost::endian::store_big_u64(reinterpret_cast<uint8_t*>(&text[2 * done]),
                                 nibbles + '0' * kEach + ('a' - '0' - 10) * letters);
  }
  if (done < bytes.size())
    sodium_bin2hex(&text[2 * done], text.size() + 1 - 2 * done, &bytes[done], bytes.size() - done);
  return text;
}

std::optional<Bytes> from_hex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  if (text.empty()) return bytes;
  if (text.size() % 2 != 0) return std::nullopt;
  if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), nullptr, nullptr, nullptr) != 0) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace relaymesh
