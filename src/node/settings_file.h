#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace relaymesh::node {

/// Reads a role's TOML file. A key is a dotted path, such as `api.listen`. A read that fails gives its fallback
/// and is remembered, so a role reads all its keys and then checks `finish()` once.
class SettingsFile {
 public:
  static Result<SettingsFile> load(const std::filesystem::path& path);

  SettingsFile(SettingsFile&&) noexcept;
  SettingsFile& operator=(SettingsFile&&) noexcept;
  ~SettingsFile();

  /// With no fallback, the key is required.
  std::string text(std::string_view key, std::optional<std::string> fallback = std::nullopt);
  /// One text, or a list of them. None if the key is missing or empty.
  std::vector<std::string> texts(std::string_view key);
  /// Relative to the folder of the settings file. An empty fallback stays empty.
  std::filesystem::path path(std::string_view key, std::optional<std::string> fallback = std::nullopt);
  bool flag(std::string_view key, bool fallback);
  /// The place of one of the words. `false` stands for the first, and `true` for the last.
  size_t choice(std::string_view key, std::span<const std::string_view> words, size_t fallback);
  /// The same for each key of a table, which may have any keys.
  std::map<std::string, size_t> choices(std::string_view key, std::span<const std::string_view> words);
  double number(std::string_view key, double fallback, double least, double most);
  int64_t integer(std::string_view key, int64_t fallback, int64_t least, int64_t most);

  /// Records a fault that the role found in a value. `why` continues a sentence that starts with the key.
  void reject(std::string_view key, std::string_view why);

  /// Names, with file and line, every fault so far and every key that nothing has read.
  [[nodiscard]] Status finish() const;

 private:
  struct State;
  explicit SettingsFile(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace relaymesh::node
