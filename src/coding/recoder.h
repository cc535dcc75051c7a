#pragma once

#include "base/random.h"
#include "coding/symbols.h"

namespace relaymesh::coding {

/// For each output, symbols whose span is a fresh, private, random part of the span of the verified inputs, which
/// share one geometry and one list of tags. It is the span that is random, so an output must be sent whole.
///
/// An output's `tags` are places in that list. The symbols of each result are independent of each other, so it
/// has the lesser of the output's count and the rank of the inputs. Up to 256 symbols in all, several results
/// together have the greatest rank that their counts allow.
std::vector<Symbols> recode(std::span<const Symbols> inputs, std::span<const Output> outputs, Random& random);

}  // namespace relaymesh::coding
