#pragma once

#include <map>
#include <set>

#include "bank/local_files.h"
#include "base/time.h"

namespace relaymesh::bank {

struct DropRules {
  /// How long a file must stay unchanged.
  Duration settle = 2s;
  /// Whether every file waits for its marker, `NAME.ready`.
  bool require_marker = false;
};

/// A folder that other programs write files into. It finds those that are complete, and their order.
///
/// A file is complete when its name is not a temporary one, it has settled, and no process has it open for writing.
/// Where the kernel will not say who writes, the file also needs its marker.
class DropFolder {
 public:
  DropFolder(std::filesystem::path folder, DropRules rules) : folder_(std::move(folder)), rules_(rules) {}

  /// The files that have settled by `now`, in the order in which they were last written or moved here, then by name.
  Result<std::vector<std::string>> settled(Instant now);

  /// Moves a settled file away, and removes its marker. False if it is not complete after all.
  Result<bool> take(const std::string& name, const std::filesystem::path& destination);

  [[nodiscard]] const std::filesystem::path& path() const { return folder_; }

 private:
  struct Sighting {
    FileStamp stamp;
    Instant since;
  };

  /// Logs the reason once.
  void leave(const std::string& name, std::string_view why);

  std::filesystem::path folder_;
  DropRules rules_;
  std::map<std::string, Sighting> seen_;
  std::set<std::string> explained_;
};

}  // namespace relaymesh::bank
