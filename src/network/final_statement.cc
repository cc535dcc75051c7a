#include "network/final_statement.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/channel_id.h"
#include "base/codec_parts.h"
#include "base/extensions.h"
#include "network/records.h"

namespace relaymesh::network {
namespace {

enum TombstoneTag : uint8_t { kSendersStatement = 1, kReceiversStatement = 2, kTerms = 3 };

constexpr std::string_view kStatementPurpose = "relaymesh final statement";
constexpr size_t kMaxMarkBytes = 256;
constexpr uint64_t kMaxStatedNumber = uint64_t{1} << 62;

Writer& write_claims(Writer& out, const FinalStatement& statement) {
  return out.varint(statement.ended_by).varint(statement.last).varint(statement.collected).blob(statement.mark);
}

void write_statement(Writer& out, TombstoneTag tag, const std::optional<FinalStatement>& statement) {
  if (!statement) return;
  write_extension(out, tag, [&one = *statement](Writer& value) { write_claims(value, one).raw(one.signature); });
}

FinalStatement read_statement(Reader& in) {
  return {.ended_by = in.varint(kMaxStatedNumber),
          .last = in.varint(kMaxStatedNumber),
          .collected = in.varint(kMaxStatedNumber),
          .mark = to_bytes(in.blob(kMaxMarkBytes)),
          .signature = in.array<sizeof(crypto::Signature)>()};
}

Bytes signed_bytes_of(const NamedStatement& named, std::string_view mesh) {
  Writer out;
  out.text(mesh).text(named.from).text(named.to).text(named.channel).varint(named.is_receivers ? 1 : 0);
  return write_claims(out, named.statement).take();
}

}  // namespace

void write_tombstone(Writer& out, const Tombstone& tombstone) {
  Writer record;
  record.varint(index(tombstone.from)).varint(index(tombstone.to)).text(tombstone.channel).varint(tombstone.version);
  write_seconds(record, tombstone.time);
  write_statement(record, kSendersStatement, tombstone.senders);
  write_statement(record, kReceiversStatement, tombstone.receivers);
  if (tombstone.terms) write_extension(record, kTerms, [&](Writer& value) { write_record(value, *tombstone.terms); });
  out.blob(record.view());
}

Tombstone read_tombstone(Reader& in) {
  Reader record(in.blob(in.remaining()));
  Tombstone tombstone{.from = read_node(record),
                      .to = read_node(record),
                      .channel = std::string(record.text(kMaxChannelNameBytes)),
                      .version = record.varint(),
                      .time = read_seconds(record)};
  read_extensions(record, [&](uint64_t tag, Reader& value) {
    if (tag == kSendersStatement) tombstone.senders = read_statement(value);
    if (tag == kReceiversStatement) tombstone.receivers = read_statement(value);
    if (tag == kTerms) tombstone.terms = read_record<Session>(value);
  });
  in.require(record.ok() && (tombstone.channel.empty() || is_channel_name(tombstone.channel)));
  return tombstone;
}

std::span<const Tombstone> tombstones_of(const Map& map, NodeId from, NodeId to, std::string_view channel) {
  const auto channel_of = [](const Tombstone& one) {
    return std::tuple(one.from, one.to, std::string_view(one.channel));
  };
  const auto found = std::equal_range(
      map.tombstones.begin(), map.tombstones.end(), Tombstone{from, to, std::string(channel)},
      [&](const Tombstone& one, const Tombstone& other) { return channel_of(one) < channel_of(other); });
  return {found.first, found.second};
}

void NamedStatement::sign(const crypto::Identity& key, std::string_view mesh) {
  statement.signature = key.sign(kStatementPurpose, signed_bytes_of(*this, mesh));
}

bool NamedStatement::is_genuine(const Map& map) const {
  const std::optional<NodeId> signer = map.network.find_node(bank());
  if (!signer) return false;
  const Enrolment& enrolment = map.enrolment(*signer);
  const Bytes message = signed_bytes_of(*this, map.mesh);
  const auto made_it = [&](const crypto::PublicKey& key) {
    return enrolment.standing(key) != KeyStanding::kRevoked &&
           crypto::verify(key, kStatementPurpose, message, statement.signature);
  };
  return std::ranges::any_of(enrolment.keys, made_it) || std::ranges::any_of(enrolment.former_keys, made_it);
}

std::vector<FinalStatement> genuine_statements(const Map& map, const Tombstone& tombstone) {
  std::vector<FinalStatement> genuine;
  for (const bool is_receivers : {true, false}) {
    const std::optional<FinalStatement>& statement = is_receivers ? tombstone.receivers : tombstone.senders;
    if (!statement || statement->ended_by < tombstone.version) continue;
    const NamedStatement named{map.network.node(tombstone.from).name, map.network.node(tombstone.to).name,
                               tombstone.channel, is_receivers, *statement};
    if (named.is_genuine(map)) genuine.push_back(*statement);
  }
  return genuine;
}

std::string to_json(const NamedStatement& named) {
  const FinalStatement& statement = named.statement;
  return boost::json::serialize(boost::json::object{{"from", named.from},
                                                    {"to", named.to},
                                                    {"channel", named.channel},
                                                    {"signed_by", named.bank()},
                                                    {"ended_by_map", statement.ended_by},
                                                    {"receipted_through", statement.last},
                                                    {"collected_through", statement.collected},
                                                    {"mark", to_hex(statement.mark)},
                                                    {"signature", to_hex(statement.signature)}});
}

Result<NamedStatement> parse_statement(std::string_view json) {
  boost::json::error_code error;
  const boost::json::value parsed = boost::json::parse(json, error);
  const boost::json::object* fields = parsed.if_object();
  if (fields == nullptr) return fail("it is not a JSON object");
  std::string_view faulty;
  const auto field = [&](std::string_view name, bool (boost::json::value::*is_kind)() const noexcept) {
    const boost::json::value* value = fields->if_contains(name);
    if (value != nullptr && (value->*is_kind)()) return value;
    faulty = name;
    return static_cast<const boost::json::value*>(nullptr);
  };
  const auto text = [&](std::string_view name) {
    const boost::json::value* value = field(name, &boost::json::value::is_string);
    return value != nullptr ? std::string(value->get_string()) : std::string();
  };
  const auto number = [&](std::string_view name) {
    const boost::json::value* value = field(name, &boost::json::value::is_int64);
    const auto given = static_cast<uint64_t>(value != nullptr ? value->get_int64() : 0);
    if (given > kMaxStatedNumber) faulty = name;
    return given;
  };
  const auto bytes = [&](std::string_view name, size_t least, size_t most) {
    const std::optional<Bytes> given = from_hex(text(name));
    if (!given || given->size() < least || given->size() > most) faulty = name;
    return given.value_or(Bytes());
  };
  NamedStatement named{text("from"), text("to"), text("channel")};
  named.is_receivers = text("signed_by") == named.to;
  if (text("signed_by") != named.bank()) faulty = "signed_by";
  if (!named.channel.empty() && !is_channel_name(named.channel)) faulty = "channel";
  const Bytes signature = bytes("signature", sizeof(crypto::Signature), sizeof(crypto::Signature));
  named.statement = {number("ended_by_map"), number("receipted_through"), number("collected_through"),
                     bytes("mark", 0, kMaxMarkBytes), Reader(signature).array<sizeof(crypto::Signature)>()};
  if (!faulty.empty()) return fail("its field {} is missing or malformed", faulty);
  return named;
}

}  // namespace relaymesh::network
