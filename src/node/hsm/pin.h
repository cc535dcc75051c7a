#pragma once

#include "base/result.h"

namespace relaymesh::node {

/// A role that is running never waits for its terminal.
enum class Prompting : uint8_t { kAllowed, kNever };

struct Pin {
  std::string text;
  bool was_typed = false;
};

/// From the file that `source` names, or else `$RELAYMESH_PIN_FILE`, or else the terminal. `source` may be null.
Result<Pin> read_pin(const char* source, std::string_view token, Prompting prompting);

}  // namespace relaymesh::node
