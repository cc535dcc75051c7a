#include "lab/bad_link.h"

#include <utility>

namespace relaymesh::lab {
namespace {

using adversary::Misbehaviour;

constexpr size_t kFloodBytes = 256 * 1024;
constexpr double kLongestDelayMs = 400;

Buffer junk(size_t bytes, Random& random) {
  Buffer buffer = Buffer::allocate(bytes);
  random.fill(buffer.writable());
  return buffer;
}

Buffer with_a_bit_flipped(const Buffer& piece, Random& random) {
  Buffer copy = Buffer::copy_of(piece.view());
  copy.writable()[random.below(copy.size())] ^= 1U << random.below(8);
  return copy;
}

}  // namespace

BadLink::Outcome BadLink::tamper(Misbehaviour misbehaviour, Buffer piece, Random& random) {
  // Sparing some pieces lets the attack reach headers, bodies and tags alike.
  const bool strike = random.below(3) == 0;
  switch (misbehaviour) {
    case Misbehaviour::kFlip:
      return {strike ? with_a_bit_flipped(piece, random) : piece};
    case Misbehaviour::kForge:
      return {piece, junk(strike ? piece.size() : 0, random)};
    case Misbehaviour::kLie:
      return {strike ? junk(piece.size(), random) : piece};
    case Misbehaviour::kReplay:
    case Misbehaviour::kTopUp:
      return {piece, strike ? std::exchange(recorded_, piece) : Buffer()};
    case Misbehaviour::kDrop:
      return {};
    case Misbehaviour::kSelectiveDrop:
      return {strike ? Buffer() : piece};
    case Misbehaviour::kDelay:
      return {piece, {}, from_ms(random.fraction() * kLongestDelayMs)};
    case Misbehaviour::kFlood:
      return {piece, junk(kFloodBytes, random)};
    case Misbehaviour::kStall:
      break;
  }
  return {piece};
}

}  // namespace relaymesh::lab
