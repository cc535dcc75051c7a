#include "node/settings_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <set>

#include "base/files.h"

namespace relaymesh::node {
namespace {

constexpr size_t kMaxSettingsBytes = 1024 * 1024;

/// toml++ reports these only as a strange character or escape.
std::string_view hint_for(std::string_view text, const toml::parse_error& error) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) return "; the file is UTF-16, so save it as UTF-8";
  if (error.description().find("utf-8") != std::string_view::npos) return "; save the file as UTF-8";
  if (error.description().find("escape") != std::string_view::npos) return "; put text with \\ in 'single quotes'";
  if (text.find("\u201c") != std::string_view::npos) return "; use straight quotes, not curly ones";
  return "";
}

}  // namespace

struct SettingsFile::State {
  std::filesystem::path path;
  toml::table root;
  std::set<std::string, std::less<>> known_keys;
  std::vector<std::string> faults;

  [[nodiscard]] std::string place_of(const toml::node* value) const {
    return value != nullptr ? fmt::format("{}:{}", path.string(), value->source().begin.line) : path.string();
  }

  void reject(std::string_view key, std::string_view why) {
    faults.push_back(fmt::format("{}: `{}` {}", place_of(root.at_path(key).node()), key, why));
  }

  /// Nothing if the key is missing, or is not `wanted`.
  template <typename T>
  std::optional<T> read(std::string_view key, std::string_view wanted) {
    known_keys.emplace(key);
    const auto value = root.at_path(key);
    if (!value) return std::nullopt;
    const std::optional<T> typed = std::is_floating_point_v<T> ? value.value<T>() : value.value_exact<T>();
    if (!typed) reject(key, fmt::format("must be {}", wanted));
    return typed;
  }

  template <typename T>
  T read_within(std::string_view key, std::string_view wanted, T fallback, T least, T most) {
    const std::optional<T> value = read<T>(key, wanted);
    if (!value) return fallback;
    if (*value >= least && *value <= most) return *value;
    reject(key, fmt::format("must be from {} to {}", least, most));
    return fallback;
  }

  /// The known keys and tables directly under `prefix`.
  [[nodiscard]] std::set<std::string> names_under(const std::string& prefix) const {
    std::set<std::string> names;
    for (const std::string& key : known_keys) {
      if (key.starts_with(prefix))
        names.insert(key.substr(prefix.size(), key.find('.', prefix.size()) - prefix.size()));
    }
    return names;
  }

  void find_unknown_keys(const toml::table& table, const std::string& prefix, std::vector<std::string>& found) const {
    const std::set<std::string> names = names_under(prefix);
    for (const auto& [name, value] : table) {
      const std::string key = prefix + std::string(name.str());
      if (!names.contains(std::string(name.str()))) {
        found.push_back(fmt::format("{}: `{}` is not a setting; here there may be {}", place_of(&value), key,
                                    fmt::join(names, ", ")));
      } else if (!known_keys.contains(key) && value.is_table()) {
        find_unknown_keys(*value.as_table(), key + ".", found);
      } else if (!known_keys.contains(key)) {
        found.push_back(fmt::format("{}: `{}` must be a table, as in [{}]", place_of(&value), key, key));
      }
    }
  }
};

SettingsFile::SettingsFile(std::unique_ptr<State> state) : state_(std::move(state)) {}
SettingsFile::SettingsFile(SettingsFile&&) noexcept = default;
SettingsFile& SettingsFile::operator=(SettingsFile&&) noexcept = default;
SettingsFile::~SettingsFile() = default;

Result<SettingsFile> SettingsFile::load(const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxSettingsBytes));
  try {
    return SettingsFile(std::make_unique<State>(State{.path = path, .root = toml::parse(as_text(bytes))}));
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}{}", path.string(), error.source().begin.line, error.description(),
                hint_for(as_text(bytes), error));
  }
}

std::string SettingsFile::text(std::string_view key, std::optional<std::string> fallback) {
  if (auto value = state_->read<std::string>(key, "text in quotes")) {
    if (value->empty() && !fallback) reject(key, "must not be empty");
    return *value;
  }
  if (!fallback && !state_->root.at_path(key)) reject(key, "is missing");
  return fallback.value_or("");
}

std::filesystem::path SettingsFile::path(std::string_view key, std::optional<std::string> fallback) {
  const std::filesystem::path written = text(key, std::move(fallback));
  return written.empty() ? written : state_->path.parent_path() / written;
}

bool SettingsFile::flag(std::string_view key, bool fallback) {
  return state_->read<bool>(key, "true or false, with no quotes").value_or(fallback);
}

double SettingsFile::number(std::string_view key, double fallback, double least, double most) {
  return state_->read_within(key, "a number, with no quotes", fallback, least, most);
}

int64_t SettingsFile::integer(std::string_view key, int64_t fallback, int64_t least, int64_t most) {
  return state_->read_within(key, "a whole number, with no quotes", fallback, least, most);
}

void SettingsFile::reject(std::string_view key, std::string_view why) { state_->reject(key, why); }

Status SettingsFile::finish() const {
  std::vector<std::string> faults;
  state_->find_unknown_keys(state_->root, "", faults);
  faults.insert(faults.end(), state_->faults.begin(), state_->faults.end());
  if (faults.empty()) return {};
  return fail("{}", fmt::join(faults, "\n"));
}

}  // namespace relaymesh::node
