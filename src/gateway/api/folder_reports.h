#pragma once

#include <atomic>
#include <boost/json/object.hpp>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/result.h"
#include "base/runtime.h"
#include "base/time.h"
#include "network/network.h"

namespace relaymesh::gateway {

/// What the bank's hot folders last said of themselves. They run elsewhere, and this is where monitoring looks.
struct FolderReport {
  /// Folders that run report several times within this.
  static constexpr Duration kLife = 10s;
  /// With their help texts, as metrics.
  static constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kCounts{{
      {"waiting_files", "Files that the hot folders cannot take or send."},
      {"sending_files", "Files in sending/."},
      {"failed_files", "Files in failed/."},
      {"unread_files", "Files in inbox/, which the bank has yet to collect."},
      {"vanished_files", "Files that have left inbox/ without being collected."},
  }};

  struct Peer {
    std::array<uint64_t, kCounts.size()> counts{};
    std::string oldest_unread;
    /// Of the files that have yet to be submitted, or were refused. Each is later than any batch of its name.
    std::set<std::string> unsent_names;
    /// Of the files in `sending` that a later one of the same name follows there, which may have been accepted too.
    /// Nothing if the hot folders could not name them all, or are too old to.
    std::optional<std::set<std::string>> repeated_names;
  };

  struct Problem {
    std::string text;
    /// A peer's or a channel's label. Empty if it is about none, or if the hot folders are too old to say.
    std::string peer;
  };

  Instant time;
  /// From the answer to the reporter's last report, to its look at the folders for this one.
  Duration rest{};
  /// That look was no earlier, however long the report then took to come. Nothing if there was no report before.
  std::optional<Instant> looked_at;
  std::map<std::string, Peer> peers;
  std::vector<Problem> problems;
  /// Tells a standby's reports from the others. Hot folders of 0.7.0 or earlier give none.
  std::string reporter;
  /// Of a sum: the latest report of each reporter, the oldest first.
  std::vector<std::shared_ptr<const FolderReport>> parts;
  /// Of a sum: the latest report of a reporter that has since been left out. Its folders may still have files.
  std::optional<Instant> last_of_silent;

  static Result<FolderReport> parse(const boost::json::object& body, Instant now);
  /// The sum of this report and those of the other reporters in `before` that still run.
  [[nodiscard]] FolderReport added_to(const std::optional<FolderReport>& before) const;
  /// Only what is known to be about that bank, since the caller may be limited to it.
  [[nodiscard]] FolderReport about(NodeId bank, const network::Network& network) const;
  [[nodiscard]] boost::json::object view(Instant now) const;
  /// Of a sum: a time at which that peer's `repeated_names` were all that there were.
  [[nodiscard]] std::optional<Instant> knows_names_as_of(const std::string& peer) const;
  /// Whether a file may follow the batch that has this id and this file's name.
  [[nodiscard]] bool has_later_file(const std::string& peer, const std::string& id, const std::string& name) const;
};

/// Remembers across restarts that the bank has hot folders, so that silent ones do not pass for none. Copies share it.
class FolderMark {
 public:
  /// Blocks.
  explicit FolderMark(const std::filesystem::path& data_dir);

  [[nodiscard]] bool is_set() const { return *is_set_; }
  /// If the write fails, the next call tries again.
  void set(Runtime& runtime) const;

 private:
  std::filesystem::path path_;
  std::shared_ptr<std::atomic<bool>> is_set_;
};

}  // namespace relaymesh::gateway
