#include "node/operator_keys_file.h"

#include <charconv>

#include "node/key_file.h"

namespace relaymesh::node {
namespace {

/// What follows `word` and a space, if that is a number over zero.
std::optional<uint64_t> number_after(std::string_view word, std::string_view line) {
  const size_t start = line.find_first_not_of(" \t", word.size());
  if (start == word.size() || start == std::string_view::npos) return std::nullopt;
  uint64_t number = 0;
  const char* end = std::from_chars(line.data() + start, line.end(), number).ptr;
  return end == line.end() && number > 0 ? std::optional(number) : std::nullopt;
}

/// The present quorum is the first. A threshold is zero until its line comes.
Status take_line(const std::string& line, std::vector<network::OperatorKeys::Former>& quorums) {
  network::Quorum& quorum = quorums.back().quorum;
  if (line.starts_with("threshold")) {
    const auto threshold = number_after("threshold", line);
    if (!threshold) return fail("write `threshold N`, where N is how many of the keys must sign, and at least 1");
    if (std::exchange(quorum.threshold, *threshold) != 0) return fail("these keys already have a threshold");
  } else if (line.starts_with("until")) {
    const auto version = number_after("until", line);
    if (!version) return fail("write `until VERSION`, with the last version that the keys below may sign");
    quorums.push_back({*version, {.threshold = 0}});
  } else if (const auto key = parse_public_key(line)) {
    if (!quorum.has(*key)) quorum.keys.push_back(*key);
  } else {
    return fail("this is not a public key, which is 64 hexadecimal digits");
  }
  return {};
}

std::string lines_of(const network::Quorum& quorum) {
  std::string text;
  for (const crypto::PublicKey& key : quorum.keys) text += to_hex(key) + "\n";
  return quorum.threshold == 1 ? text : fmt::format("{}threshold {}\n", text, quorum.threshold);
}

}  // namespace

Result<network::OperatorKeys> read_operator_keys(const std::filesystem::path& path) {
  std::vector<network::OperatorKeys::Former> quorums{{0, {.threshold = 0}}};
  RM_TRY(for_each_key_line(path, [&](const std::string& line) { return take_line(line, quorums); }));
  for (auto& [version, quorum] : quorums) {
    if (quorum.keys.empty()) return fail("{} holds no public key; `relaymesh key new` makes one", path.string());
    if (quorum.threshold > quorum.keys.size()) {
      return fail("{}: the threshold is {}, and the number of different keys is {}", path.string(), quorum.threshold,
                  quorum.keys.size());
    }
    quorum.threshold = std::max<size_t>(quorum.threshold, 1);
  }
  return network::OperatorKeys{quorums.front().quorum, {quorums.begin() + 1, quorums.end()}};
}

std::string to_text(const network::OperatorKeys& keys) {
  std::string text = lines_of(keys.present);
  for (const auto& [version, quorum] : keys.former) text += fmt::format("\nuntil {}\n{}", version, lines_of(quorum));
  return text;
}

}  // namespace relaymesh::node
