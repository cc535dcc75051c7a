#include "custody/receipts/signed_head.h"

namespace relaymesh::custody {
namespace {

constexpr std::array<std::string_view, 3> kPurposes{"relaymesh sent 2", "relaymesh stored 2", "relaymesh collected 2"};
constexpr std::string_view kOldPurpose = "relaymesh head 1";
/// No earlier verifier takes this, so none takes a stopped batch for a stored one.
constexpr std::string_view kPurposeWithStops = "relaymesh stored 3";
constexpr size_t kMeshTagBytes = 8;

Writer old_message(const Statement& statement) {
  Writer writer;
  writer.text(statement.from).text(statement.to).varint(statement.head.seq).raw(statement.head.link);
  return writer;
}

bool has_stops(const Statement& statement) {
  return statement.claim == StatementKind::kStored && statement.head.stops.last > 0;
}

std::string_view purpose(const Statement& statement) {
  return has_stops(statement) ? kPurposeWithStops : kPurposes.at(static_cast<size_t>(statement.claim));
}

Bytes message(const Statement& statement, const Epoch& epoch, SigningTime time) {
  Writer writer = old_message(statement);
  writer.raw(statement.head.other_links).raw(epoch).varint(time.time_since_epoch().count());
  if (!statement.channel.empty() || has_stops(statement)) writer.text(statement.channel);
  if (has_stops(statement)) write(writer, statement.head.stops);
  return writer.take();
}

template <typename Made>
std::optional<crypto::PublicKey> find_key(const network::Map& map, std::string_view bank, Made made_it) {
  const std::optional<NodeId> node = map.network.find_node(bank);
  if (!node) return std::nullopt;
  for (const auto* keys : {&map.enrolment(*node).keys, &map.enrolment(*node).former_keys}) {
    if (const auto key = std::ranges::find_if(*keys, made_it); key != keys->end()) return *key;
  }
  return std::nullopt;
}

}  // namespace

SigningTime signing_time(WallTime now) {
  const SigningTime time(std::chrono::floor<SigningTime::duration>(now.time_since_epoch()));
  return std::clamp(time, SigningTime(), kLatestSigningTime);
}

bool stored_in_one_second(const SignedHead& a, const SignedHead& b) {
  using std::chrono::floor, std::chrono::seconds;
  return floor<seconds>(a.stored.time) == floor<seconds>(b.stored.time);
}

void write(Writer& writer, const Signed& signed_by, const Epoch& usual) {
  const bool unusual = signed_by.epoch != usual;
  writer.varint(2 * signed_by.time.time_since_epoch().count() + (unusual ? 1 : 0));
  if (unusual) writer.raw(signed_by.epoch);
  writer.raw(signed_by.signature);
}

Signed read_signed(Reader& reader, const Epoch& usual) {
  const uint64_t time_and_flag = reader.varint(2 * kLatestSigningTime.time_since_epoch().count() + 1);
  return {.epoch = time_and_flag % 2 == 1 ? reader.array<sizeof(Epoch)>() : usual,
          .time = SigningTime(std::chrono::milliseconds(time_and_flag / 2)),
          .signature = reader.array<sizeof(crypto::Signature)>()};
}

Signed Statement::sign(const crypto::Identity& key, const Epoch& epoch, WallTime now) const {
  const SigningTime time = signing_time(now);
  return {epoch, time, key.sign(purpose(*this), message(*this, epoch, time))};
}

bool Statement::is_signed_by(const crypto::PublicKey& key, const Signed& signed_by) const {
  return crypto::verify(key, purpose(*this), message(*this, signed_by.epoch, signed_by.time), signed_by.signature);
}

std::optional<crypto::PublicKey> Statement::signer(const network::Map& map, const Signed& signed_by) const {
  // A mesh gets its name with its first map of format 2, which does not reach both banks at the same moment.
  const bool names_a_mesh = signed_by.epoch != in_mesh(signed_by.epoch, {});
  if (names_a_mesh && !map.mesh.empty() && signed_by.epoch != in_mesh(signed_by.epoch, map.mesh)) return std::nullopt;
  return find_key(map, bank(), [&](const crypto::PublicKey& key) { return is_signed_by(key, signed_by); });
}

std::optional<crypto::PublicKey> Statement::old_signer(const network::Map& map,
                                                       const crypto::Signature& signature) const {
  if (!channel.empty() || has_stops(*this)) return std::nullopt;
  const Writer signed_bytes = old_message(*this);
  return find_key(map, to, [&](const crypto::PublicKey& key) {
    return crypto::verify(key, kOldPurpose, signed_bytes.view(), signature);
  });
}

Epoch in_mesh(Epoch epoch, std::string_view mesh) {
  const crypto::Digest tag = mesh.empty() ? crypto::Digest{} : crypto::sha256(as_bytes(mesh));
  std::copy_n(tag.begin(), kMeshTagBytes, epoch.begin());
  return epoch;
}

}  // namespace relaymesh::custody
