#include "custody/receipts/receipt.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <regex>

#include "base/extensions.h"
#include "base/utc_text.h"
#include "custody/history/chain.h"

namespace relaymesh::custody {
namespace {

namespace json = boost::json;

constexpr uint64_t kOldVersion = 1;
constexpr uint64_t kVersion = 2;
/// The same, in a named channel.
constexpr uint64_t kChannelVersion = 3;
/// The same, once a batch of the channel has been stopped.
constexpr uint64_t kVersionWithStops = 4;
/// Each takes a hash to check.
constexpr uint64_t kMostStoppedInReceipt = 20'000'000;
/// In place of the ranges of an abridged receipt.
constexpr std::string_view kAsBefore = "as_before";

Result<std::string> text_in(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  if (value == nullptr || !value->is_string()) return fail("the receipt has no text \"{}\"", key);
  return std::string(value->get_string());
}

Result<uint64_t> number_in(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  if (value == nullptr || !value->is_int64() || value->get_int64() < 0) {
    return fail("the receipt has no whole number \"{}\"", key);
  }
  return value->get_int64();
}

template <size_t N>
Result<std::array<uint8_t, N>> hex_in(const json::object& object, std::string_view key) {
  RM_ASSIGN(const std::string text, text_in(object, key));
  const std::optional<Bytes> bytes = from_hex(text);
  if (!bytes || bytes->size() != N) return fail("the receipt's \"{}\" is not {} hex digits", key, 2 * N);
  return Reader(*bytes).array<N>();
}

Result<std::vector<ProofStep>> proof_in(const json::object& object) {
  const json::value* steps = object.if_contains("proof");
  if (steps == nullptr || !steps->is_array()) return fail("the receipt has no list \"proof\"");
  std::vector<ProofStep> proof;
  for (const json::value& step : steps->get_array()) {
    if (!step.is_object()) return fail("a step of the receipt's \"proof\" is not an object");
    const bool on_left = step.get_object().contains("left");
    RM_ASSIGN(const crypto::Digest hash, hex_in<32>(step.get_object(), on_left ? "left" : "right"));
    proof.push_back({on_left, hash});
  }
  return proof;
}

Result<SigningTime> time_in(const json::object& object, std::string_view key) {
  RM_ASSIGN(const std::string text, text_in(object, key));
  const std::optional<SigningTime> time = parse_signing_time(text);
  if (!time) return fail("the receipt's \"{}\" is not a time such as {}", key, to_text({}));
  return *time;
}

Result<Signed> signed_in(const json::object& object, const std::string& claim, std::string_view signature_key) {
  Signed signed_by;
  RM_ASSIGN(signed_by.epoch, hex_in<sizeof(Epoch)>(object, claim + "_epoch"));
  RM_ASSIGN(signed_by.time, time_in(object, claim + "_at"));
  RM_ASSIGN(signed_by.signature, hex_in<64>(object, signature_key));
  return signed_by;
}

Result<Details> details_in(const json::object& object) {
  Details details;
  if (!object.contains("accepted_at") && !object.contains("more_details")) return details;
  RM_ASSIGN(details.accepted_at, time_in(object, "accepted_at"));
  if (!object.contains("more_details")) return details;
  RM_ASSIGN(const std::string text, text_in(object, "more_details"));
  details.more = from_hex(text).value_or(Bytes());
  if (details.more.empty()) return fail("the receipt's \"more_details\" is not hex digits");
  return details;
}

/// A reader sees these, and no signature covers them. So they must say just what the details do.
json::object plain_words(const Receipt& receipt) {
  json::object words;
  if (const Properties properties = receipt.details.properties(); !properties.empty())
    words["properties"] = json::value_from(properties);
  if (const std::optional<SigningTime> time = receipt.details.expires_at()) words["expires_at"] = to_text(*time);
  if (is_stopped(receipt.fate())) words["outcome"] = name_of(receipt.fate());
  return words;
}

Status check_plain_words(const json::object& object, const Receipt& receipt) {
  json::object words = plain_words(receipt);
  for (const std::string_view key : {"properties", "expires_at", "outcome"}) {
    if ((object.contains(key) ? object.at(key) : json::value()) != words[key])
      return fail("the receipt's \"{}\" is not what was signed", key);
  }
  return {};
}

void append_exceptions(std::string& text, const Receipt& receipt) {
  const auto out = std::back_inserter(text);
  const auto& [last, hash] = receipt.earlier_stops;
  fmt::format_to(out, R"({{"last":{},"hash":"{}","ranges":)", last, to_hex(hash));
  if (receipt.is_abridged) return void(fmt::format_to(out, R"("{}"}})", kAsBefore));
  text += '[';
  for (const auto& [first, count, fate] : receipt.stopped) {
    text.append(R"({"first":)").append(fmt::format_int(first).c_str());
    text.append(R"(,"count":)").append(fmt::format_int(count).c_str());
    text.append(R"(,"outcome":")").append(name_of(fate)).append(R"("},)");
  }
  if (!receipt.stopped.empty()) text.pop_back();
  text.append("]}");
}

Result<Fate> outcome_in(const json::object& object) {
  RM_ASSIGN(const std::string outcome, text_in(object, "outcome"));
  const Fate fate = outcome == name_of(Fate::kVoid) ? Fate::kVoid : Fate::kInDoubt;
  if (outcome != name_of(fate)) return fail("the receipt has the unknown outcome {:?}", outcome);
  return fate;
}

Status read_exceptions(const json::object& object, Receipt& receipt) {
  const json::object* given = object.contains("exceptions") ? object.at("exceptions").if_object() : nullptr;
  const json::array* ranges = given != nullptr && given->contains("ranges") ? given->at("ranges").if_array() : nullptr;
  receipt.is_abridged = given != nullptr && ranges == nullptr && text_in(*given, "ranges") == kAsBefore;
  if (ranges == nullptr && !receipt.is_abridged) return fail(R"(the receipt has no "exceptions" with a list "ranges")");
  RM_ASSIGN(receipt.earlier_stops.last, number_in(*given, "last"));
  RM_ASSIGN(receipt.earlier_stops.hash, hex_in<32>(*given, "hash"));
  if (ranges == nullptr) {
    if (!object.contains("outcome")) return {};
    return outcome_in(object).map([&](Fate fate) { receipt.stopped = {{receipt.seq, 1, fate}}; });
  }
  for (const json::value& one : *ranges) {
    if (!one.is_object()) return fail("one of the receipt's \"ranges\" is not an object");
    StoppedRange& range = receipt.stopped.emplace_back();
    RM_ASSIGN(range.first, number_in(one.get_object(), "first"));
    RM_ASSIGN(range.count, number_in(one.get_object(), "count"));
    RM_ASSIGN(range.fate, outcome_in(one.get_object()));
  }
  return {};
}

/// The ranges must show all that was stopped from the batch to the head, or the batch itself could be among the rest.
Result<Stops> hash_stops(const Receipt& receipt) {
  if (receipt.is_abridged) {
    return fail(
        "the receipt's \"exceptions\" are on an earlier line of its bundle. Verify the whole bundle, or export this "
        "receipt alone with --id");
  }
  uint64_t last = receipt.earlier_stops.last;
  uint64_t count = 0;
  bool is_sound = last < receipt.seq;
  for (const StoppedRange& range : receipt.stopped) {
    count += std::min(range.count, kMostStoppedInReceipt + 1);
    is_sound = is_sound && range.first > last && range.count > 0 && range.last() <= receipt.head_seq;
    last = range.last();
  }
  if (!is_sound || count > kMostStoppedInReceipt) return fail("the receipt's \"exceptions\" do not cover its batch");
  return stops_after(receipt.earlier_stops, receipt.stopped);
}

/// The proof of a batch with details has one step more, so they can be neither altered nor left out.
Status check_details(const Receipt& receipt, size_t own_steps) {
  const Details& details = receipt.details;
  const bool has_their_step = own_steps > levels_at(receipt.seq);
  if (has_their_step == details.empty() || (has_their_step && receipt.proof.front().hash != details_digest(details)))
    return fail("the batch's time of acceptance, or another detail, does not match its chain");
  Reader more(details.more);
  read_extensions(more, [&](uint64_t tag, Reader&) { more.require(tag % 2 == 1); });
  if (!more.ok()) return fail("the receipt has a condition that this program cannot read: use a newer relaymesh");
  return {};
}

uint64_t version_of(const Receipt& receipt) {
  if (receipt.earlier_stops.last > 0 || !receipt.stopped.empty() || receipt.is_abridged) return kVersionWithStops;
  return !receipt.sent ? kOldVersion : receipt.channel.empty() ? kVersion : kChannelVersion;
}

Status check_signer(const network::Map& map, std::string_view bank, const std::optional<crypto::PublicKey>& key) {
  const std::optional<NodeId> node = map.network.find_node(bank);
  if (!node) return fail("the map does not list the bank {:?}", bank);
  if (!key) return fail("no key that the map lists for {} signed this receipt", bank);
  const network::Revocation* revocation = map.enrolment(*node).revocation(*key);
  if (revocation == nullptr) return {};
  const auto time = std::chrono::floor<std::chrono::milliseconds>(revocation->time);
  return fail(
      "{} signed this receipt with a key that is revoked since version {} of the map{}. Whoever has that key could "
      "have made it, with any time in it. It counts only if you held it before then. Either bank's gateway gives a "
      "new one for as long as it keeps the batch's name",
      bank, revocation->map_version, time == SigningTime() ? "" : ", of " + to_text(time));
}

}  // namespace

std::optional<SigningTime> parse_signing_time(const std::string& text) {
  std::tm parts{};
  const char* fraction = ::strptime(text.c_str(), "%Y-%m-%dT%H:%M:%S.", &parts);
  const auto milliseconds = fraction != nullptr ? std::clamp(std::strtol(fraction, nullptr, 10), 0L, 999L) : 0;
  const SigningTime time(std::chrono::seconds(::timegm(&parts)) + std::chrono::milliseconds(milliseconds));
  return time >= SigningTime() && to_text(time) == text ? std::optional(time) : std::nullopt;
}

std::optional<SigningTime> parse_rfc3339(std::string_view text) {
  static const std::regex form(
      R"((\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d):([0-5]\d|60)(?:\.(\d{1,30}))?(?:[Zz]|([+-])([01]\d|2[0-3]):([0-5]\d)))");
  std::cmatch parts;
  if (!std::regex_match(text.begin(), text.end(), parts, form)) return std::nullopt;
  const std::optional<SigningTime> minute =
      parse_signing_time(fmt::format("{}T{}:00.{:0<3.3}Z", parts.str(1), parts.str(2), parts.str(4)));
  if (!minute) return std::nullopt;
  SigningTime time = *minute + std::chrono::seconds(std::stoi(parts[3]));
  if (parts[5].matched)
    time -= (parts[5] == "+" ? 1 : -1) * std::chrono::minutes(60 * std::stoi(parts[6]) + std::stoi(parts[7]));
  return std::clamp(time, SigningTime(), kLatestSigningTime);
}

std::string describe_stop(Fate fate, std::string_view to) {
  if (fate == Fate::kVoid) {
    return fmt::format(
        "void: it expired, was withdrawn, or was put after a batch that was stopped. {} has not had it, and never will",
        to);
  }
  return fmt::format(
      "stopped, but in doubt: {} will not get it now, but may have read it on a disk that is lost. Only that bank's "
      "own records can tell",
      to);
}

std::string to_text(SigningTime time) {
  const UtcText text = utc_text(time);
  return {text.begin(), text.end()};
}

// A pattern for fmt, or a json::object, took a tenth of a gateway's time for a small batch.
void append_json(std::string& text, const Receipt& receipt) {
  const auto name = [&text](std::string_view key) -> std::string& {
    return text.append(",\"").append(key).append("\":");
  };
  const auto number = [&](std::string_view key, uint64_t value) { name(key).append(fmt::format_int(value).c_str()); };
  const auto hex = [&](std::string_view key, ByteView bytes) { append_hex(name(key) += '"', bytes) += '"'; };
  const auto time = [&](std::string_view key, SigningTime value) {
    (name(key) += '"').append(utc_text(value).data(), sizeof(UtcText)) += '"';
  };
  append_quoted(text.append(R"({"from":)"), receipt.from);
  append_quoted(name("to"), receipt.to);
  append_quoted(name("id"), receipt.id);
  number("seq", receipt.seq);
  number("bytes", receipt.bytes);
  hex("sha256", receipt.sha256);
  hex("chain", receipt.chain);
  number("head_seq", receipt.head_seq);
  hex("signature", receipt.stored.signature);
  number("version", version_of(receipt));
  if (!receipt.channel.empty()) append_quoted(name("channel"), receipt.channel);
  if (!receipt.name.empty()) append_quoted(name("name"), receipt.name);
  if (const auto& [accepted_at, more] = receipt.details; accepted_at) {
    time("accepted_at", *accepted_at);
    if (!more.empty()) hex("more_details", more);
  }
  if (!receipt.details.more.empty()) {
    for (const auto& [key, value] : plain_words(receipt)) name(key) += json::serialize(value);
  }
  if (version_of(receipt) == kVersionWithStops) append_exceptions(name("exceptions"), receipt);
  if (receipt.sent) {
    hex("other_links", receipt.other_links);
    time("stored_at", receipt.stored.time);
    hex("stored_epoch", receipt.stored.epoch);
    time("sent_at", receipt.sent->time);
    hex("sent_epoch", receipt.sent->epoch);
    hex("sent_signature", receipt.sent->signature);
  }
  if (receipt.first_stored_at && *receipt.first_stored_at > SigningTime())
    time("first_stored_at", *receipt.first_stored_at);
  name("proof") += '[';
  for (const ProofStep& step : receipt.proof)
    append_hex(text.append(step.on_left ? R"({"left":")" : R"({"right":")"), step.hash).append(R"("},)");
  if (!receipt.proof.empty()) text.pop_back();
  text.append("]}");
}

std::string to_json(const Receipt& receipt) {
  std::string text;
  text.reserve(usual_json_bytes(receipt));
  append_json(text, receipt);
  return text;
}

size_t usual_json_bytes(const Receipt& receipt) { return 1000 + receipt.id.size() + 77 * receipt.proof.size(); }

void append_quoted(std::string& text, std::string_view words) {
  if (std::ranges::all_of(words, [](char c) { return c >= ' ' && c != '"' && c != '\\'; })) {
    (text += '"').append(words) += '"';
  } else {
    text += json::serialize(json::string_view(words));
  }
}

Result<Receipt> parse_receipt(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  json::error_code error;
  const json::value value = json::parse(text, error);
  if (error) return fail("the receipt is not JSON: {}", error.message());
  if (!value.is_object()) return fail("the receipt is not a JSON object");
  const json::object& object = value.get_object();
  Receipt receipt;
  RM_ASSIGN(receipt.stored.signature, hex_in<64>(object, "signature"));
  RM_ASSIGN(const uint64_t version, number_in(object, "version"));
  if (version < kOldVersion || version > kVersionWithStops) {
    return fail("the receipt has version {}, and this program reads {} to {}", version, kOldVersion, kVersionWithStops);
  }
  if (version == kChannelVersion || object.contains("channel")) {
    RM_ASSIGN(receipt.channel, text_in(object, "channel"));
    if (version < kChannelVersion || !is_channel_name(receipt.channel))
      return fail("a receipt of version {} cannot have the channel {:?}", version, receipt.channel);
  }
  if (version != kOldVersion) {
    RM_ASSIGN(receipt.other_links, hex_in<32>(object, "other_links"));
    RM_ASSIGN(receipt.stored, signed_in(object, "stored", "signature"));
    RM_ASSIGN(receipt.sent, signed_in(object, "sent", "sent_signature"));
  }
  if (object.contains("first_stored_at")) {
    RM_ASSIGN(receipt.first_stored_at, time_in(object, "first_stored_at"));
  }
  if (object.contains("name")) {
    RM_ASSIGN(receipt.name, text_in(object, "name"));
  }
  RM_ASSIGN(receipt.details, details_in(object));
  RM_ASSIGN(receipt.from, text_in(object, "from"));
  RM_ASSIGN(receipt.to, text_in(object, "to"));
  RM_ASSIGN(receipt.id, text_in(object, "id"));
  RM_ASSIGN(receipt.seq, number_in(object, "seq"));
  RM_ASSIGN(receipt.bytes, number_in(object, "bytes"));
  RM_ASSIGN(receipt.sha256, hex_in<32>(object, "sha256"));
  RM_ASSIGN(receipt.chain, hex_in<32>(object, "chain"));
  RM_ASSIGN(receipt.head_seq, number_in(object, "head_seq"));
  RM_ASSIGN(receipt.proof, proof_in(object));
  if (version == kVersionWithStops) RM_TRY(read_exceptions(object, receipt));
  RM_TRY(check_plain_words(object, receipt));
  return receipt;
}

Status verify(const Receipt& receipt, const network::Map& map) {
  RM_TRY(verify_fate(receipt, map));
  if (!is_stopped(receipt.fate())) return {};
  return fail("this is no receipt. It proves that batch {} from {}, named {:?}, is {}", receipt.seq, receipt.from,
              receipt.id, describe_stop(receipt.fate(), receipt.to));
}

Status verify_fate(const Receipt& receipt, const network::Map& map) {
  return ReceiptSeries().verify_fate(receipt, map);
}

bool ReceiptSeries::reaches(const Receipt& receipt) {
  if (receipt.head_seq != head_seq_ || receipt.seq <= after_ || receipt.seq > head_seq_) return false;
  before_ = stops_after(before_, clip(ranges_, after_, receipt.seq - 1));
  after_ = receipt.seq - 1;
  return before_ == receipt.earlier_stops &&
         receipt.stopped == clip(ranges_, after_, receipt.is_abridged ? receipt.seq : head_seq_);
}

Result<Stops> ReceiptSeries::stops_at_head(const Receipt& receipt) {
  if (reaches(receipt)) return at_head_;
  RM_ASSIGN(at_head_, hash_stops(receipt));
  after_ = receipt.earlier_stops.last;
  head_seq_ = receipt.head_seq;
  before_ = receipt.earlier_stops;
  ranges_ = receipt.stopped;
  return at_head_;
}

Status ReceiptSeries::verify_fate(const Receipt& receipt, const network::Map& map) {
  crypto::Digest hash = batch_digest(receipt.seq, {receipt.id, receipt.bytes, receipt.sha256, receipt.name});
  // The batch's own link is made of the steps before the first hash on the right.
  auto step = receipt.proof.begin();
  for (; step != receipt.proof.end() && step->on_left; ++step) hash = join(step->hash, hash);
  if (hash != receipt.chain) return fail("the batch's name, number, size or SHA-256 does not match its chain");
  RM_TRY(check_details(receipt, step - receipt.proof.begin()));
  for (; step != receipt.proof.end(); ++step) hash = step->on_left ? join(step->hash, hash) : join(hash, step->hash);
  if (is_stopped(receipt.fate()) && !receipt.details.stop_terms())
    return fail("the receipt says that its batch was stopped, which its sender did not allow");
  RM_ASSIGN(const Stops stops, stops_at_head(receipt));
  const Head head{.seq = receipt.head_seq, .link = hash, .other_links = receipt.other_links, .stops = stops};
  const Statement stored{StatementKind::kStored, receipt.from, receipt.to, head, receipt.channel};
  // Only the receiver signs that version, so it could have made them up.
  if (!receipt.sent && (receipt.details.accepted_at || !receipt.details.more.empty()))
    return fail("a receipt of version 1 has no time of acceptance and no properties");
  if (!receipt.sent) return check_signer(map, receipt.to, stored.old_signer(map, receipt.stored.signature));
  const std::optional<crypto::PublicKey> sender =
      Statement{StatementKind::kSent, receipt.from, receipt.to, head, receipt.channel}.signer(map, *receipt.sent);
  // A signature that nobody made is the graver fault, so it is named before a revoked key.
  if (sender) RM_TRY(check_signer(map, receipt.to, stored.signer(map, receipt.stored)));
  return check_signer(map, receipt.from, sender);
}

}  // namespace relaymesh::custody
