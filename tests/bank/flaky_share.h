#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace relaymesh::bank {

/// While one lasts, this process meets the faults of a share whose server comes and goes.
class FlakyShare {
 public:
  struct Faults {
    /// The move to this path has its effect, and fails.
    std::filesystem::path fails_move_to;
    /// A file with this in its path loses its bytes, and only the descriptor that wrote them is told.
    std::string loses_write_of;
    /// What others do to the share, each time that this process asks whether a path exists.
    std::function<void()> meanwhile;
  };

  explicit FlakyShare(Faults faults);
  FlakyShare(const FlakyShare&) = delete;
  FlakyShare& operator=(const FlakyShare&) = delete;
  ~FlakyShare();

  /// For the stand-ins of the C library's calls. Each says whether its call is to fail.
  static bool fails_move(const char* to);
  static bool fails_sync(int file);

 private:
  Faults faults_;
};

}  // namespace relaymesh::bank
