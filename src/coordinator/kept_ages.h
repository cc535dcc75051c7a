#pragma once

#include "coordinator/status_board.h"
#include "node/background_writer.h"

namespace relaymesh::coordinator {

/// Keeps the dates of backlogs in a file, since a gateway that restarts can no longer give them.
class KeptAges {
 public:
  /// A file that is missing or damaged dates nothing.
  KeptAges(Runtime& runtime, std::filesystem::path path, const network::Network& network);

  [[nodiscard]] const BacklogAges& ages() const { return ages_; }
  /// Writes them if they have changed.
  void keep(BacklogAges ages, const network::Network& network);

 private:
  Runtime& runtime_;
  std::filesystem::path path_;
  BacklogAges ages_;
  node::BackgroundWriter writer_;
};

}  // namespace relaymesh::coordinator
