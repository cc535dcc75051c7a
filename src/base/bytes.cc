#include "base/bytes.h"

#include <sodium.h>

#include <boost/endian/conversion.hpp>

namespace relaymesh {

std::string to_hex(ByteView bytes) {
  std::string text;
  append_hex(text, bytes);
  return text;
}

std::string& append_hex(std::string& text, ByteView bytes) {
  text.resize(text.size() + 2 * bytes.size());
  char* const digits = text.data() + text.size() - 2 * bytes.size();
  // Eight digits at a time, with no table or branch, since the bytes may be secret.
  size_t done = 0;
  for (; done + 4 <= bytes.size(); done += 4) {
    uint64_t nibbles = boost::endian::load_big_u32(&bytes[done]);
    nibbles = (nibbles | nibbles << 16) & 0x0000'ffff'0000'ffff;
    nibbles = (nibbles | nibbles << 8) & 0x00ff'00ff'00ff'00ff;
    nibbles = (nibbles | nibbles << 4) & 0x0f0f'0f0f'0f0f'0f0f;
    constexpr uint64_t kEach = 0x0101'0101'0101'0101;
    const uint64_t letters = (nibbles + 6 * kEach) >> 4 & kEach;
    boost::endian::store_big_u64(reinterpret_cast<uint8_t*>(&digits[2 * done]),
                                 nibbles + '0' * kEach + ('a' - '0' - 10) * letters);
  }
  if (done < bytes.size())
    sodium_bin2hex(&digits[2 * done], 2 * (bytes.size() - done) + 1, &bytes[done], bytes.size() - done);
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
