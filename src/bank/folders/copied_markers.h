#pragma once

#include <map>

#include "bank/folders/marker.h"

namespace relaymesh::bank {

/// The markers that came with a copy of the outbox that kept no dates. Such a copy makes a stale marker look fresh, so
/// none of them counts until it is touched. A note keeps them, with the identity of the outbox, across restarts.
class CopiedMarkers {
 public:
  /// With no note, it doubts none.
  CopiedMarkers(std::filesystem::path outbox, std::filesystem::path note)
      : outbox_(std::move(outbox)), note_(std::move(note)) {}

  /// Comes between listing the outbox and judging its files. If the outbox is another than before, it doubts the
  /// markers of the files that `may_be_stale` names.
  Status follow(const std::vector<std::string>& names, const std::function<bool(const std::string&)>& may_be_stale);
  /// Whether this file's marker is one of them.
  [[nodiscard]] bool has(const std::string& name) const;

 private:
  Status load();

  std::filesystem::path outbox_;
  std::filesystem::path note_;
  /// Of the outbox. Nothing until the note has been read.
  std::optional<std::string> identity_;
  /// Each marker's date, by its file's name as UTF-8.
  std::map<std::string, int64_t> dates_;
  bool is_saved_ = true;
};

}  // namespace relaymesh::bank
