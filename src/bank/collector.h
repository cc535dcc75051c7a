#pragma once

#include "bank/client.h"

namespace relaymesh::bank {

/// Turns one peer's batches into files named `SEQ-ID`. Each appears whole, in order and exactly once, whatever
/// crashes and whenever its reader removes it.
///
/// Batches are synced in a private folder, then the cursor moves past them, and only then are they renamed into
/// view. So after a crash, a staged file up to the cursor has not been shown, and one past it is fetched again.
class Collector {
 public:
  /// `private_folder` holds the cursor and the staged files. It is on the same file system as `folder`.
  static Result<Collector> open(Client& client, std::string peer, std::filesystem::path folder,
                                std::filesystem::path private_folder);

  /// Fetches what has arrived, or waits for one batch, and tells the gateway what is collected. Gives the new
  /// files, and stops after about a second, so call it until it gives none.
  Result<std::vector<std::filesystem::path>> collect(Duration wait, const Progress& progress = {});

 private:
  /// The last batch that was staged.
  struct Cursor {
    uint64_t seq = 0;
    std::string chain;
  };

  Collector(Client& client, std::string peer, std::filesystem::path folder, std::filesystem::path private_folder,
            Descriptor lock);

  Result<Cursor> load_cursor();
  Status save_cursor(const Cursor& cursor);
  /// Moves the cursor past the next batch. False if none has come.
  Result<bool> stage_next(Cursor& cursor, Duration wait, const Progress& progress);
  Status show_staged(uint64_t through, std::vector<std::filesystem::path>& shown);
  Status report_collected(uint64_t through);

  Client& client_;
  std::string peer_;
  std::filesystem::path folder_;
  std::filesystem::path private_folder_;
  Descriptor lock_;
  uint64_t reported_seq_ = 0;
};

}  // namespace relaymesh::bank
