#pragma once

#include <set>

#include "group/replication/comparison.h"

namespace relaymesh::group {

/// The files that a new copy has in common with the old one beside it, as hard links, so that it needs room only for
/// those that differ. It lets go of each before any change, since the old copy still counts (rule 8). Every call
/// blocks.
class Borrowed {
 public:
  /// The names of the new copy's store begin with `prefix`. `draft` is free for its use.
  Borrowed(store::DiskPtr disk, std::string prefix, std::string draft)
      : disk_(std::move(disk)), prefix_(std::move(prefix)), draft_(std::move(draft)) {}

  /// The file starts empty if the lender has none, or the disk makes no links.
  store::DiskStatus borrow(const std::string& lenders_prefix, const std::string& name);
  [[nodiscard]] bool is_empty() const { return names_.empty(); }
  [[nodiscard]] bool has(const std::string& name) const { return names_.contains(name); }
  /// Before the operation is made.
  store::DiskStatus make_way_for(const Operation& operation);
  /// For a borrowed file. One that differs anywhere is given back, and lacked whole.
  store::DiskResult<Difference> compare(const DigestComparison& comparison);
  /// The old copy counts no more.
  void keep_all() { names_.clear(); }

 private:
  store::DiskStatus duplicate(const std::string& name);

  store::DiskPtr disk_;
  std::string prefix_;
  std::string draft_;
  std::set<std::string> names_;
};

}  // namespace relaymesh::group
