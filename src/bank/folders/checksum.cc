#include "bank/folders/checksum.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "base/files.h"

namespace relaymesh::bank {
namespace {

constexpr size_t kMostChecksumBytes = 64 * 1024;

/// The first word that is a hash, or nothing. `sha256sum` puts a backslash before it if it has escaped the name.
std::string hash_in(const std::string& line) {
  std::istringstream words(line.substr(line.starts_with('\\') ? 1 : 0));
  for (std::string word; words >> word;) {
    if (const auto bytes = from_hex(word); bytes && bytes->size() == sizeof(crypto::Digest)) return to_hex(*bytes);
  }
  return "";
}

bool is_about(std::string_view line, std::string_view name) {
  return std::ranges::any_of(std::string_view(" \t*/\\("), [&](char before) {
    const std::string word = before + std::string(name);
    return line.ends_with(word) || line.find(word + ')') != std::string_view::npos;
  });
}

}  // namespace

Result<std::string> read_checksum(const std::filesystem::path& path, std::string_view name) {
  RM_ASSIGN(const auto lines, read_lines(path, kMostChecksumBytes));
  std::set<std::string> all;
  std::set<std::string> own;
  for (const std::string& line : lines) {
    const std::string hash = hash_in(line);
    if (hash.empty()) continue;
    all.insert(hash);
    if (is_about(line, name)) own.insert(hash);
  }
  if (all.size() == 1) return *all.begin();
  if (own.size() == 1) return *own.begin();
  return fail("{} has {}: make it with `sha256sum`", path.filename().string(),
              all.empty() ? "no word of 64 hexadecimal digits" : "several hashes, and not just one for this name");
}

}  // namespace relaymesh::bank
