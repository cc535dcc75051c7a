#pragma once

#include "bank/client/local_files.h"

namespace relaymesh::bank {

inline constexpr std::string_view kMarkerSuffix = ".ready";

/// Zero if its file system does not say.
int64_t born_ns(const std::filesystem::path& path);

/// Watches one file's `NAME.ready`, which counts only if it is known to have been made or touched after the file's last
/// write. Its birth or a plain `touch` shows that. Other times can mislead, since a `chmod` moves its time of change
/// and its date may have been set ahead, so they count only together with what an earlier look saw.
class Marker {
 public:
  /// Whether it counts for the file, which has this stamp.
  Result<bool> follows(const std::filesystem::path& file, const FileStamp& stamp);
  /// The last look at the folder found neither the file nor its marker.
  void note_both_absent() { last_ = Look(); }

 private:
  struct Look {
    FileStamp file;
    std::optional<FileStamp> marker;
    bool followed = false;
  };

  std::optional<Look> last_;
};

}  // namespace relaymesh::bank
