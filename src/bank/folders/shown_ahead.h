#pragma once

#include "bank/folders/inbox.h"

namespace relaymesh::bank {

/// The files that were in view though the cursor had yet to pass them, since it was lost or is old. The bank goes on
/// removing them, so they are noted in the private folder, with no need of a gateway, until a cursor has passed them.
class ShownAhead {
 public:
  enum class Verdict : uint8_t {
    kNo,
    kYes,
    /// It went before it was read, or with its folder.
    kUnsure,
  };

  explicit ShownAhead(InboxFolders inbox) : inbox_(std::move(inbox)), path_(inbox_.own / "shown-ahead.json") {}

  /// Reads the notes of earlier runs, and adds the files in view that the saved cursor wants. A damaged one wants all.
  Status look();
  [[nodiscard]] Verdict was_shown(const Batch& batch, const std::string& file_name) const;
  /// Forgets those that this saved cursor has passed. Notes that a full disk refuses are saved by a later call.
  void follow(const Cursor& cursor);

 private:
  struct Note {
    uint64_t seq = 0;
    std::string folder;  ///< Its identity.
    std::string sha256;  ///< Empty until the file has been read.
  };

  Status load();

  InboxFolders inbox_;
  std::filesystem::path path_;
  /// By the files' names.
  std::map<std::string, Note> notes_;
  bool is_saved_ = true;
};

}  // namespace relaymesh::bank
