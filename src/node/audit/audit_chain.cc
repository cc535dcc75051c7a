#include "node/audit/audit_chain.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <charconv>
#include <fstream>
#include <iterator>
#include <sstream>

#include "base/codec.h"
#include "base/files.h"

namespace relaymesh::node {
namespace {

namespace json = boost::json;

constexpr std::string_view kLinePurpose = "relaymesh audit line 1";
constexpr std::string_view kHeadPurpose = "relaymesh audit head 1";
constexpr std::string_view kNumberField = R"(,"line":)";
constexpr std::string_view kAdoptsField = R"(,"adopts":")";
constexpr size_t kMostHeadBytes = 64 * 1024 * 1024;

Bytes statement(std::string_view author, const AuditPlace& place) {
  return Writer().text(author).raw(place.chain).take();
}

void append_hex_field(std::string& out, std::string_view name, ByteView bytes) {
  out.append(",\"").append(name).append("\":\"").append(to_hex(bytes)).push_back('"');
}

/// Takes the field off the end of `text`, if it is there just as it would be written.
template <typename Array>
std::optional<Array> take_hex_field(std::string_view& text, std::string_view name) {
  constexpr size_t kDigits = 2 * sizeof(Array);
  const auto bytes = text.size() > kDigits ? from_hex(text.substr(text.size() - kDigits - 1, kDigits)) : std::nullopt;
  if (!bytes) return std::nullopt;
  std::string field;
  append_hex_field(field, name, *bytes);
  if (!text.ends_with(field)) return std::nullopt;
  text.remove_suffix(field.size());
  return Reader(*bytes).array<sizeof(Array)>();
}

/// Empty unless it ends an object.
std::string_view without_end(std::string_view text) {
  const size_t last = text.find_last_not_of(" \r\n");
  return last != std::string_view::npos && text[last] == '}' ? text.substr(0, last) : "";
}

AuditMarks marks_of(const json::object& head) {
  AuditMarks marks;
  for (const auto& mark : head.at("marks").as_object())
    marks[mark.key()].through = json::value_to<uint64_t>(mark.value());
  if (!head.contains("fingerprints")) return marks;
  for (const auto& mark : head.at("fingerprints").as_object())
    marks[mark.key()].fingerprint = json::value_to<uint64_t>(mark.value());
  return marks;
}

}  // namespace

crypto::Digest chain_on(const crypto::Digest& before, std::string_view covered) {
  crypto::Sha256 hash;
  hash.update(before);
  hash.update(as_bytes(covered));
  return hash.finish();
}

void append_chained(std::string& out, std::string_view opening, AuditPlace& place, std::string_view author,
                    const crypto::Identity* key) {
  const size_t start = out.size();
  out.append(opening).append(kNumberField).append(std::to_string(++place.line));
  if (key != nullptr) append_hex_field(out, "key", key->public_key());
  place.chain = chain_on(place.chain, std::string_view(out).substr(start));
  append_hex_field(out, "chain", place.chain);
  if (key != nullptr) append_hex_field(out, "signature", key->sign(kLinePurpose, statement(author, place)));
  out.append("}\n");
}

std::string opening_of_file(std::string opening, const AuditPlace& before) {
  append_hex_field(opening, "after", before.chain);
  return opening;
}

std::string opening_of_chain(std::string_view opening, std::span<const crypto::Digest> earlier_files) {
  std::vector<std::string> chains;
  for (const crypto::Digest& chain : earlier_files) chains.push_back(to_hex(chain));
  return fmt::format("{}{}{}\"", opening, kAdoptsField, fmt::join(chains, " "));
}

std::optional<ChainedLine> ChainedLine::parse(std::string_view text) {
  text = without_end(text);
  const auto signature = take_hex_field<crypto::Signature>(text, "signature");
  const auto chain = take_hex_field<crypto::Digest>(text, "chain");
  if (!chain) return std::nullopt;
  ChainedLine line{.place = {.chain = *chain}, .covered = text, .signature = signature.value_or(crypto::Signature())};
  line.key = take_hex_field<crypto::PublicKey>(text, "key");
  const size_t field = text.rfind(kNumberField);
  if (field == std::string_view::npos || line.key.has_value() != signature.has_value() ||
      std::from_chars(text.data() + field + kNumberField.size(), text.end(), line.place.line).ptr != text.end()) {
    return std::nullopt;
  }
  text = text.substr(0, field);
  line.after = take_hex_field<crypto::Digest>(text, "after");
  return line;
}

bool ChainedLine::follows(const AuditPlace& before) const {
  return place.line == before.line + 1 && place.chain == chain_on(before.chain, covered);
}

std::optional<std::multiset<std::string>> ChainedLine::adopted() const {
  const size_t field = covered.rfind(kAdoptsField);
  if (field == std::string_view::npos) return std::nullopt;
  const std::string_view rest = covered.substr(field + kAdoptsField.size());
  std::istringstream chains{std::string(rest.substr(0, rest.find('"')))};
  return std::multiset<std::string>(std::istream_iterator<std::string>(chains), {});
}

bool ChainedLine::is_signed_for(std::string_view author) const {
  return key && crypto::verify(*key, kLinePurpose, statement(author, place), signature);
}

std::string AuditHead::signed_by(const crypto::Identity& signer) const {
  json::object numbers;
  json::object fingerprints;
  for (const auto& [subject, mark] : marks) {
    numbers[subject] = mark.through;
    if (mark.fingerprint != 0) fingerprints[subject] = mark.fingerprint;
  }
  std::string text = json::serialize(json::object{{"relaymesh_audit_head", 1},
                                                  {"author", author},
                                                  {"line", place.line},
                                                  {"starts", json::value_from(starts)},
                                                  {"boot", boot},
                                                  {"adopted", has_adopted},
                                                  {"marks", std::move(numbers)},
                                                  {"fingerprints", std::move(fingerprints)}});
  text.pop_back();
  append_hex_field(text, "chain", place.chain);
  append_hex_field(text, "key", signer.public_key());
  append_hex_field(text, "signature", signer.sign(kHeadPurpose, as_bytes(text)));
  return text + "}\n";
}

Result<AuditHead> AuditHead::read(const std::filesystem::path& file) {
  RM_ASSIGN(const Bytes bytes, read_file(file, kMostHeadBytes));
  std::string_view text = without_end(as_text(bytes));
  const auto signature = take_hex_field<crypto::Signature>(text, "signature");
  const std::string_view covered = text;
  const auto key = take_hex_field<crypto::PublicKey>(text, "key");
  const auto chain = take_hex_field<crypto::Digest>(text, "chain");
  if (!signature || !key || !chain || !crypto::verify(*key, kHeadPurpose, as_bytes(covered), *signature))
    return fail("{} is not the head of an audit log, or is altered", file.string());
  try {
    const json::value fields = json::parse(as_text(bytes));
    return AuditHead{json::value_to<std::string>(fields.at("author")),
                     {json::value_to<uint64_t>(fields.at("line")), *chain},
                     json::value_to<std::vector<uint64_t>>(fields.at("starts")),
                     json::value_to<std::string>(fields.at("boot")),
                     marks_of(fields.as_object()),
                     *key,
                     fields.as_object().contains("adopted") && fields.at("adopted").as_bool()};
  } catch (const std::exception&) {
    return fail("{} is signed, but is not the head of an audit log", file.string());
  }
}

std::filesystem::path latest_head_path(const std::filesystem::path& log) {
  return std::filesystem::path(log).replace_extension("head");
}

std::filesystem::path synced_head_path(const std::filesystem::path& log) {
  return std::filesystem::path(log).replace_extension("synced");
}

std::filesystem::path rotated_path(const std::filesystem::path& log, size_t age) {
  return age == 0 ? log : std::filesystem::path(fmt::format("{}.{}", log.string(), age));
}

std::string this_boot() {
  std::string id = "unknown";
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace relaymesh::node
