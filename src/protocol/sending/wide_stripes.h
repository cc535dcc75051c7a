#pragma once

#include "protocol/sending/outbound.h"

namespace relaymesh::protocol {

/// Stripes that survive z+1 failures, for resends. It takes more than z to lose a generation, and until all of them are
/// found the session's own plan would most likely lose it again.
class WideStripes {
 public:
  explicit WideStripes(Outbound& session) : session_(session) {}

  /// Where too few routes work for that, they survive z. Null if there are none of those either.
  Candidate* find();

 private:
  Outbound& session_;
  std::optional<Candidate> stripes_;
  network::MapPtr map_;  ///< These two are of the last search.
  uint64_t version_ = 0;
};

}  // namespace relaymesh::protocol
