#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/result.h"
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
    /// Of the files in `sending` that a later one of the same name follows, there or in the outbox.
    std::set<std::string> repeated_names;
  };

  struct Problem {
    std::string text;
    /// A peer's or a channel's label. Empty if it is about none, or if the hot folders are too old to say.
    std::string peer;
  };

  Instant time;
  std::map<std::string, Peer> peers;
  std::vector<Problem> problems;
  /// Tells a standby's reports from the others. Hot folders of 0.7.0 or earlier give none.
  std::string reporter;
  /// Of a sum: the latest report of each reporter, the oldest first.
  std::vector<std::shared_ptr<const FolderReport>> parts;

  static Result<FolderReport> parse(const boost::json::object& body, Instant now);
  /// The sum of this report and those of the other reporters in `before` that still run.
  [[nodiscard]] FolderReport added_to(const std::optional<FolderReport>& before) const;
  /// Only what is known to be about that bank, since the caller may be limited to it.
  [[nodiscard]] FolderReport about(NodeId bank, const network::Network& network) const;
  [[nodiscard]] boost::json::object view(Instant now) const;
};

}  // namespace relaymesh::gateway
