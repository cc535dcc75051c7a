#pragma once

#include "coding/symbols.h"

namespace relaymesh::coding {

/// What some symbols of one generation span. It keeps their independent coefficients, and no payload.
class Subspace {
 public:
  /// Returns how many of them are new.
  uint32_t add(const Symbols& symbols);
  [[nodiscard]] size_t bytes() const { return rows_.size(); }

 private:
  Bytes rows_;
};

}  // namespace relaymesh::coding
