#include "bank/client/file_names.h"

#include <boost/locale/utf.hpp>
#include <vector>

#include "http/http.h"

namespace relaymesh::bank {
namespace {

namespace utf = boost::locale::utf;

constexpr size_t kMostExtensionBytes = 16;

bool is_unsafe(utf::code_point point, std::string_view rest) {
  if (!utf::is_valid_codepoint(point) || point < 0x20 || (point >= 0x7f && point < 0xa0)) return true;
  // Line separators, and the controls that make `fdp.exe` read as `exe.pdf`.
  if ((point >= 0x2028 && point <= 0x202e) || (point >= 0x2066 && point <= 0x2069)) return true;
  if (point == '$') return rest.starts_with('(') || rest.starts_with('{');
  return point < 0x80 && std::string_view(R"(/\*?"<>|`;)").find(static_cast<char>(point)) != std::string_view::npos;
}

/// Each character as it is, or encoded, so that a cut falls between two.
std::vector<std::string> characters_of(std::string_view text,
                                       bool (*is_encoded)(utf::code_point, std::string_view) = is_unsafe) {
  std::vector<std::string> characters;
  for (const char* next = text.begin(); next != text.end();) {
    const char* first = next;
    const utf::code_point point = utf::utf_traits<char>::decode(next, text.end());
    const std::string_view character(first, next);
    characters.push_back(is_encoded(point, {next, text.end()}) ? io::percent_encode(character)
                                                               : std::string(character));
  }
  return characters;
}

std::string join_up_to(const std::vector<std::string>& characters, size_t most_bytes) {
  std::string joined;
  for (const std::string& character : characters) {
    if (joined.size() + character.size() > most_bytes) break;
    joined += character;
  }
  return joined;
}

}  // namespace

std::string file_name_for(std::string_view text, size_t most_bytes) {
  if (text.find_first_not_of('.') == std::string_view::npos) return io::percent_encode(text.substr(0, most_bytes / 3));
  // From the first dot near the end, so that `.xml.gz` stays whole.
  const size_t dot = std::min(text.find('.', text.size() - std::min(text.size(), kMostExtensionBytes)), text.size());
  const std::string extension = join_up_to(characters_of(text.substr(dot)), most_bytes);
  return join_up_to(characters_of(text.substr(0, dot)), most_bytes - extension.size()) + extension;
}

std::string plain_file_name_for(std::string_view text) { return file_name_for(io::percent_encode(text)); }

std::string as_utf8(std::string_view text) {
  const auto is_invalid = [](utf::code_point point, std::string_view) { return !utf::is_valid_codepoint(point); };
  return join_up_to(characters_of(text, is_invalid), SIZE_MAX);
}

std::string id_for_reused_name(std::string_view name, const crypto::Digest& sha256) {
  return fmt::format("{}~{}", name, to_hex(ByteView(sha256).first(16)));
}

}  // namespace relaymesh::bank
