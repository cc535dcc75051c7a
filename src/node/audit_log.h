#pragma once

#include <filesystem>

#include "base/runtime.h"

namespace relaymesh::node {

/// Appends lines to a file, a moment later and off the loop. A disk that stalls or is full costs lines, which are
/// counted, and never holds up a request. The file is opened for each write, so it may be moved away at any time.
class AuditLog {
 public:
  /// A full file becomes `NAME.1`, and the earlier ones move up.
  static constexpr uint64_t kFileBytes = 100'000'000;
  static constexpr int kOldFiles = 9;

  AuditLog(Runtime& runtime, std::filesystem::path file, uint64_t file_bytes = kFileBytes);
  AuditLog(const AuditLog&) = delete;
  AuditLog& operator=(const AuditLog&) = delete;
  /// Writes what is left.
  ~AuditLog();

  /// It ends in a line feed.
  void add(std::string_view line);
  [[nodiscard]] uint64_t lost_lines() const { return lost_lines_; }

 private:
  void flush();

  Runtime& runtime_;
  std::filesystem::path file_;
  uint64_t file_bytes_;
  std::string unwritten_;
  bool writing_ = false;
  uint64_t lost_lines_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::node
