#pragma once

#include "adversary/misbehaviour.h"
#include "base/buffer.h"
#include "base/random.h"
#include "base/time.h"

namespace relaymesh::lab {

/// An attacker on one connection who has no keys, and acts on raw bytes.
class BadLink {
 public:
  /// What travels in place of one piece of the stream.
  struct Outcome {
    Buffer passed;    ///< As long as the piece, or empty.
    Buffer injected;  ///< Follows it.
    Duration delay{};
  };

  /// The shaper does the stalling, so `kStall` changes nothing here.
  Outcome tamper(adversary::Misbehaviour misbehaviour, Buffer piece, Random& random);

 private:
  Buffer recorded_;
};

}  // namespace relaymesh::lab
