#pragma once

#include "custody/context.h"

// A channel that has left the map has no handshake in which to compare chains. All that a disk of unknown age can
// learn of it is in its tombstone.

namespace relaymesh::custody {

/// What the map says of a channel's latest end.
struct Ending {
  /// Of its tombstone. Zero if it has none: the map's signer made none, or this bank has left and sees none.
  uint64_t version = 0;
  /// It had left and returned before.
  bool is_repeated = false;
  /// Those that are genuine. The first counts: the one that goes further, or else the receiver's.
  std::vector<network::FinalStatement> statements;

  /// The statements' marks, which are yet to be checked against a chain.
  [[nodiscard]] std::vector<Mark> marks() const;
};

/// The channel may have returned since.
Ending ending_of(const StoreContext& context, const Book& book);

/// This bank's statement about that book's channel, as a file for the operator. `mark` counts if it is for `collected`.
std::string sign_final_statement(const StoreContext& context, const Book& book, network::FinalStatement statement,
                                 const Mark& mark);

}  // namespace relaymesh::custody
