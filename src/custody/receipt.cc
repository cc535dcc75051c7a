#include "custody/receipt.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "custody/chain.h"
#include "custody/signed_head.h"

namespace relaymesh::custody {
namespace {

namespace json = boost::json;

constexpr uint64_t kReceiptVersion = 1;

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

}  // namespace

std::string to_json(const Receipt& receipt) {
  // Building a json::object first was a twentieth of the loop's work at a gateway with many small batches.
  const auto quoted = [](std::string_view text) { return json::serialize(json::string_view(text)); };
  fmt::basic_memory_buffer<char, 2048> text;
  fmt::format_to(fmt::appender(text),
                 R"({{"from":{},"to":{},"id":{},"seq":{},"bytes":{},"sha256":"{}","chain":"{}","head_seq":{},)"
                 R"("signature":"{}","version":{},"proof":[)",
                 quoted(receipt.from), quoted(receipt.to), quoted(receipt.id), receipt.seq, receipt.bytes,
                 to_hex(receipt.sha256), to_hex(receipt.chain), receipt.head_seq, to_hex(receipt.signature),
                 kReceiptVersion);
  for (const ProofStep& step : receipt.proof) {
    fmt::format_to(fmt::appender(text), R"({}{{"{}":"{}"}})", &step == receipt.proof.data() ? "" : ",",
                   step.on_left ? "left" : "right", to_hex(step.hash));
  }
  text.append(std::string_view("]}"));
  return fmt::to_string(text);
}

Result<Receipt> parse_receipt(std::string_view text) {
  if (text.starts_with("\xef\xbb\xbf")) text.remove_prefix(3);
  json::error_code error;
  const json::value value = json::parse(text, error);
  if (error) return fail("the receipt is not JSON: {}", error.message());
  if (!value.is_object()) return fail("the receipt is not a JSON object");
  const json::object& object = value.get_object();
  Receipt receipt;
  RM_ASSIGN(receipt.signature, hex_in<64>(object, "signature"));
  RM_ASSIGN(const uint64_t version, number_in(object, "version"));
  if (version != kReceiptVersion) {
    return fail("the receipt has version {}, and this program reads only {}", version, kReceiptVersion);
  }
  RM_ASSIGN(receipt.from, text_in(object, "from"));
  RM_ASSIGN(receipt.to, text_in(object, "to"));
  RM_ASSIGN(receipt.id, text_in(object, "id"));
  RM_ASSIGN(receipt.seq, number_in(object, "seq"));
  RM_ASSIGN(receipt.bytes, number_in(object, "bytes"));
  RM_ASSIGN(receipt.sha256, hex_in<32>(object, "sha256"));
  RM_ASSIGN(receipt.chain, hex_in<32>(object, "chain"));
  RM_ASSIGN(receipt.head_seq, number_in(object, "head_seq"));
  RM_ASSIGN(receipt.proof, proof_in(object));
  return receipt;
}

Status verify(const Receipt& receipt, const network::Map& map) {
  const std::optional<NodeId> receiver = map.network.find_node(receipt.to);
  if (!receiver) return fail("the map does not list the receiving bank, {:?}", receipt.to);
  crypto::Digest hash = batch_digest(receipt.seq, {receipt.id, receipt.bytes, receipt.sha256});
  // The batch's own link is made of the steps before the first hash on the right.
  auto step = receipt.proof.begin();
  for (; step != receipt.proof.end() && step->on_left; ++step) hash = join(step->hash, hash);
  if (hash != receipt.chain) return fail("the batch's name, number, size or SHA-256 does not match its chain");
  for (; step != receipt.proof.end(); ++step) hash = step->on_left ? join(step->hash, hash) : join(hash, step->hash);
  const Head head{.from = receipt.from, .to = receipt.to, .seq = receipt.head_seq, .chain = hash};
  if (!head.signed_by(map.enrolment(*receiver), receipt.signature)) {
    return fail("no key that the map lists for {} signed this receipt", receipt.to);
  }
  return {};
}

}  // namespace relaymesh::custody
