#pragma once

#include "bank/client/local_files.h"

namespace relaymesh::bank {

inline constexpr std::string_view kMarkerSuffix = ".ready";

/// Watches one file's `NAME.ready`. Its times alone can mislead, since a `chmod` moves its time of change, and its date
/// may have been set ahead. So a verdict stands until one of the two is written or made anew.
class Marker {
 public:
  /// Whether it was made or touched after the last write to the file, which has this stamp.
  Result<bool> follows(const std::filesystem::path& file, const FileStamp& stamp);

 private:
  struct Look {
    FileStamp file;
    FileStamp marker;
    bool followed = false;
  };

  std::optional<Look> last_;
};

}  // namespace relaymesh::bank
