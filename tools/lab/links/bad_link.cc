#include "lab/links/bad_link.h"

#include <utility>

namespace relaymesh::lab {
namespace {

using adversary::Misbehaviour;

constexpr size_t kFloodDatagrams = 40;
constexpr size_t kFloodDatagramBytes = 1200;
/// Of a real datagram, so that junk gets as far as the check of its tag.
constexpr size_t kBorrowedBytes = 4;
constexpr double kLongestHoldMs = 400;

io::Datagrams junk_like(const Buffer& real, size_t count, size_t each, Random& random) {
  io::Datagrams junk{Buffer::allocate(count * each), each};
  random.fill(junk.bytes.writable());
  for (size_t i = 0; i < count; ++i) {
    std::copy_n(real.data(), std::min({kBorrowedBytes, real.size(), each}), &junk.bytes.writable()[i * each]);
  }
  return junk;
}

Buffer with_a_bit_flipped(const Buffer& datagram, Random& random) {
  Buffer copy = Buffer::copy_of(datagram.view());
  copy.writable()[random.below(copy.size())] ^= 1U << random.below(8);
  return copy;
}

}  // namespace

BadLink::Outcome BadLink::tamper(Misbehaviour misbehaviour, Buffer datagram, Random& random) {
  // Sparing some keeps the link up, so that the attack reaches handshakes, data and acknowledgements alike.
  const bool strike = random.below(3) == 0;
  switch (misbehaviour) {
    case Misbehaviour::kFlip:
      return {strike ? with_a_bit_flipped(datagram, random) : datagram};
    case Misbehaviour::kForge:
      return {datagram, junk_like(datagram, strike ? 1 : 0, datagram.size(), random)};
    case Misbehaviour::kLie:
      return {strike ? junk_like(datagram, 1, datagram.size(), random).bytes : datagram};
    case Misbehaviour::kDrop:
      return {};
    case Misbehaviour::kSelectiveDrop:
      return {strike ? Buffer() : datagram};
    case Misbehaviour::kDelay:
      return {datagram, {}, from_ms(random.fraction() * kLongestHoldMs)};
    case Misbehaviour::kFlood:
      return {datagram, junk_like(datagram, kFloodDatagrams, kFloodDatagramBytes, random)};
    case Misbehaviour::kStall:
      return {datagram.size() > kLargestChatterBytes ? Buffer() : datagram};
    default:
      // With no keys, all that is left of any other tactic is to say again what was said.
      return {datagram,
              io::Datagrams::one(strike ? std::exchange(recorded_, Buffer::copy_of(datagram.view())) : Buffer())};
  }
}

}  // namespace relaymesh::lab
