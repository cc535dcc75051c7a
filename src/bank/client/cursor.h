#pragma once

#include <boost/icl/interval_set.hpp>
#include <filesystem>
#include <map>
#include <optional>

#include "base/result.h"

namespace relaymesh::bank {

using SeqSet = boost::icl::interval_set<uint64_t>;

/// What a cursor knows of its inbox's hand-overs. Stamps are random, and only ever compared: see `Lease`.
struct Turn {
  /// The name under which it last took the lease, if it has.
  std::string collector;
  /// The gateway's stamp for the other collectors' hand-overs, when they were last put in doubt.
  uint64_t others_stamp = 0;
  /// Of its own last claim and its next. The gateway has one of the two, unless this cursor is not the latest.
  uint64_t last_stamp = 0;
  uint64_t next_stamp = 0;

  bool operator==(const Turn&) const = default;

  /// Comes before each group is handed over. The gateway has that stamp now.
  void restamp(uint64_t at_gateway);
  [[nodiscard]] bool has_made(uint64_t stamp) const {
    return stamp != 0 && (stamp == last_stamp || stamp == next_stamp);
  }
  /// Whether that collector has collected with this cursor before. If not, it is new to the inbox.
  [[nodiscard]] bool is_of(const std::string& name) const {
    return next_stamp != 0 && (collector.empty() || collector == name);
  }
};

/// How far a collector has come.
struct Cursor {
  /// The last batch that was staged, or passed because it was collected.
  uint64_t seq = 0;
  /// Empty only if that batch was collected before this cursor came to it.
  std::string chain;
  /// Staged, with no record yet that they were handed over. None of them is collected.
  SeqSet unshown;
  /// False for a cursor of 0.7.0 or earlier, which did not list those.
  bool lists_unshown = true;
  /// Staged or shown, and the bank is not known to be done with them.
  SeqSet unread;
  /// The identity of the folder that they were shown in.
  std::string folder;
  /// To be fetched again.
  SeqSet missing;
  /// The unread files that were not last seen in that folder. Their absence from it is no removal.
  SeqSet unseen;
  /// The bank may or may not have had them: see `Doubts`. They may lie past `seq`.
  SeqSet in_doubt;
  Turn turn;
  /// The rule by which the folders last looked. Under it a file that leaves the folder is read, unless it is `unseen`.
  bool removing_collects = false;
  /// The batches up to this one are no longer to be deleted from `done`.
  uint64_t tidied = 0;
  /// The last batch that was collected in each hour since, by Unix time.
  std::map<uint64_t, uint64_t> marks_by_hour;

  bool operator==(const Cursor&) const = default;

  [[nodiscard]] bool wants(uint64_t batch) const { return batch > seq || boost::icl::contains(missing, batch); }
  /// They are then neither staged nor shown, until they have been fetched.
  void fetch_again(const SeqSet& batches);
  /// The bank may be handed the staged batches before this one.
  [[nodiscard]] uint64_t first_held_back() const;
  /// The bank is done with every batch up to this one.
  [[nodiscard]] uint64_t done_through() const;
};

/// Nothing if there is no such file.
Result<std::optional<Cursor>> load_cursor(const std::filesystem::path& path);
Status save_cursor(const std::filesystem::path& path, const Cursor& cursor);

}  // namespace relaymesh::bank
