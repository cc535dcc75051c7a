#pragma once

#include <filesystem>
#include <map>
#include <mutex>

namespace relaymesh::bank {

/// Tells the bank why files wait: each in `NAME.waiting.txt`, and in the log whenever its reason changes. A notice that
/// cannot be written stops nothing. Any thread may call it.
class Notices {
 public:
  using Reasons = std::map<std::string, std::string>;
  enum class Stage { kOutbox, kSending };

  /// Removes those of an earlier run.
  explicit Notices(std::filesystem::path folder);

  /// All that wait at this stage now, by name.
  void post(Stage stage, Reasons reasons);
  [[nodiscard]] Reasons all() const;

 private:
  [[nodiscard]] std::filesystem::path path_of(const std::string& name) const;
  [[nodiscard]] Reasons merged() const;

  std::filesystem::path folder_;
  mutable std::mutex mutex_;
  std::map<Stage, Reasons> stages_;
};

}  // namespace relaymesh::bank
