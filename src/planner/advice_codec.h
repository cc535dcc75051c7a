#pragma once

#include <span>

#include "base/codec.h"
#include "base/result.h"
#include "planner/allocation.h"

namespace relaymesh::planner {

// Decoders take untrusted bytes. They bound every size, but know no network: certify a plan before using it.

void write_plan(Writer& out, const Plan& plan);
Plan read_plan(Reader& in);

/// The advice for some sessions, such as one bank's.
Bytes encode_advice(std::span<const Advice> advice);
Result<std::vector<Advice>> decode_advice(ByteView bytes);

Bytes encode_allocation(const Allocation& allocation);
Result<Allocation> decode_allocation(ByteView bytes);

}  // namespace relaymesh::planner
