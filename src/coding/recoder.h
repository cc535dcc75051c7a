#pragma once

#include "base/random.h"
#include "coding/symbols.h"

namespace relaymesh::coding {

/// Fresh, private, random combinations of verified inputs, which share one geometry and one list of tags.
///
/// An output's `tags` are places in that list. The symbols of each result are independent of each other, so it
/// has the lesser of the output's count and the rank of the inputs.
std::vector<Symbols> recode(std::span<const Symbols> inputs, std::span<const Output> outputs, Random& random);

}  // namespace relaymesh::coding
