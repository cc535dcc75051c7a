#pragma once

#include "adversary/misbehaviour.h"
#include "base/random.h"
#include "link/datagrams.h"

namespace relaymesh::lab {

/// An acknowledgement or a keepalive is no larger. A stall lets these through, so that the link seems alive.
inline constexpr size_t kLargestChatterBytes = 200;

/// An attacker on one link who has no keys, and acts on raw datagrams.
class BadLink {
 public:
  /// What travels in place of one datagram.
  struct Outcome {
    Buffer passed;           ///< As long as the datagram, or empty.
    io::Datagrams injected;  ///< They follow it.
    Duration delay{};
  };

  Outcome tamper(adversary::Misbehaviour misbehaviour, Buffer datagram, Random& random);

 private:
  Buffer recorded_;
};

}  // namespace relaymesh::lab
