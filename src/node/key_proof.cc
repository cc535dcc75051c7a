#include "node/key_proof.h"

#include <charconv>

#include "network/records.h"

namespace relaymesh::node {
namespace {

constexpr std::string_view kPurpose = "relaymesh key proof";

Writer signed_part(WallTime time) {
  Writer out;
  network::write_seconds(out, time);
  return out;
}

}  // namespace

std::string write_time(WallTime time) {
  return std::to_string(std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count());
}

std::optional<WallTime> parse_time(std::string_view text) {
  constexpr uint64_t kYear10000 = 253'402'300'800;
  uint64_t seconds = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, seconds) != std::from_chars_result{end, std::errc()} || seconds >= kYear10000) {
    return std::nullopt;
  }
  return WallTime(std::chrono::seconds(seconds));
}

std::string prove_keys(std::span<const crypto::Identity> keys, WallTime time) {
  Writer out = signed_part(time);
  for (const crypto::Identity& key : keys.last(std::min(keys.size(), kMostProvedKeys))) {
    out.raw(key.public_key()).raw(key.sign(kPurpose, signed_part(time).view()));
  }
  return to_hex(out.view());
}

bool KeyProof::holds(WallTime now) const {
  return time >= now - kKeyProofLife && time <= now + kKeyProofLife &&
         crypto::verify(key, kPurpose, signed_part(time).view(), signature);
}

std::vector<KeyProof> parse_key_proofs(std::string_view header) {
  const Bytes bytes = from_hex(header).value_or(Bytes());
  Reader in(bytes);
  const WallTime time = network::read_seconds(in);
  std::vector<KeyProof> proofs;
  while (in.remaining() > 0 && proofs.size() < kMostProvedKeys)
    proofs.push_back({in.array<32>(), time, in.array<64>()});
  return in.finished() ? proofs : std::vector<KeyProof>();
}

}  // namespace relaymesh::node
