#pragma once

#include <set>

#include "bank/client/local_files.h"
#include "bank/folders/copied_markers.h"
#include "bank/folders/notices.h"
#include "base/time.h"

namespace relaymesh::bank {

/// What shows that a file is complete. A wrong checksum holds it back under any rule.
struct SendRule {
  /// The last two suit writers that cannot be changed. They are off by default, since a copy that fails can then have
  /// half its file sent. See journal/explicit-hot-folders.md.
  enum class Kind : uint8_t { kChecksum, kMarker, kSettle };

  Kind kind = Kind::kChecksum;
  Duration settle{};
};

struct DropRules {
  std::function<SendRule(const std::string& name)> rule_for = [](const std::string&) { return SendRule(); };
  /// Files that came before this Unix time go first, in the order of their coming, as earlier releases promised.
  int64_t upgraded_ns = 0;
};

/// A look that hashes large files takes seconds, so it reads the time for each file.
using ReadClock = std::function<Instant()>;

/// A folder that other programs write files into. It finds those that are ready, and their order.
class DropFolder {
 public:
  /// It keeps the `note` of its `CopiedMarkers` elsewhere.
  DropFolder(std::filesystem::path folder, DropRules rules, std::filesystem::path note = {});

  /// In the order of their names. It leaves out no file that was ready before one with a higher name that it gives.
  /// A file that cannot be checked fails one call. If the fault lasts, that file alone waits.
  Result<std::vector<std::string>> ready(const ReadClock& clock);
  Result<std::vector<std::string>> ready(Instant now) {
    return ready([now] { return now; });
  }
  /// Moves one of them away, and before that its checksum, which it writes if there is none. Sync the file first.
  /// False if it has a fault of its own. After an error no later file may be taken.
  Result<bool> take(const std::string& name, const std::filesystem::path& to, const std::filesystem::path& checksum_to);

  /// Of a file that is ready.
  [[nodiscard]] Content content_of(const std::string& name) const { return seen_.at(name).content; }
  /// Whether it has been here, unwritten, since this object was made. Such a file may be from a backup.
  [[nodiscard]] bool is_found(const std::string& name) const { return seen_.at(name).is_found; }
  /// Whether one of those is still here, and may yet be taken.
  [[nodiscard]] bool has_found_files() const;
  /// Why the files that have lain unchanged for a while are still here.
  [[nodiscard]] Notices::Reasons waiting() const;
  /// It may end early, and then says so, if a name has come since this thread last asked which files are ready.
  static bool await_change(Duration most);
  [[nodiscard]] const std::filesystem::path& path() const { return folder_; }
  [[nodiscard]] const DropRules& rules() const { return rules_; }

 private:
  struct Sighting {
    std::optional<FileStamp> stamp;
    /// Its bytes are not known to have changed since.
    Instant since;
    Content content;
    Instant hash_again_at;
    Instant move_again_at;
    /// The name of its checksum, if it has one.
    std::string checksum;
    Marker marker;
    /// The look since which it has been ready, or zero.
    uint64_t ready_since = 0;
    std::string why_it_waits;
    /// The last look could not check it.
    bool had_fault = false;
    bool is_found = false;
  };

  Status look(const ReadClock& clock);
  /// Whether it is ready. If not, it may have set the reason.
  Result<bool> judge(const std::string& name, Sighting& file, const ReadClock& clock);
  /// False if the file is being written.
  Result<bool> hash(const std::string& name, Sighting& file, const ReadClock& clock);

  std::filesystem::path folder_;
  DropRules rules_;
  CopiedMarkers copied_;
  Descriptor watch_;
  std::map<std::string, Sighting> seen_;
  uint64_t looks_ = 0;
  bool has_listed_ = false;
  /// Nothing if the folder could not be listed then, or once the first look has taken them over.
  std::optional<std::set<std::string>> names_at_start_;
  /// Read before a file is looked at, and again once it is seen to have changed, so that no quiet time is overstated.
  Instant now_;
};

}  // namespace relaymesh::bank
