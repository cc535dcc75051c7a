#pragma once

#include "coordinator/overview.h"

namespace relaymesh::coordinator {

/// Why a session is not protected. Both parts are empty if it is.
struct Cause {
  std::string_view code;
  /// For the operator, with what to do where that is not plain.
  std::string sentence;
};

Cause explain(const Overview& overview, const SessionView& view);

}  // namespace relaymesh::coordinator
