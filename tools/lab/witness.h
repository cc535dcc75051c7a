#pragma once

#include "base/runtime.h"
#include "lab/board.h"
#include "lab/record.h"

namespace relaymesh::lab {

/// Carries what the lab sees inside one node to the supervisor, which keeps it when the node dies.
class Witness {
 public:
  Witness(Runtime& runtime, const Board& board, Descriptor socket);

  [[nodiscard]] const Board& board() const { return board_; }
  /// What is added here leaves shortly, or at `flush`.
  Observations& notes();
  void flush();

 private:
  const Board& board_;
  Descriptor socket_;
  Observations notes_;
  Timer timer_;
};

}  // namespace relaymesh::lab
