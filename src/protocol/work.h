#pragma once

#include <optional>

#include "base/runtime.h"

namespace relaymesh::protocol {

/// Codes a generation of this size and passes the result to `done`. A small one is done at once, since handing
/// it to another thread would cost more than the work.
template <typename Job, typename Done>
void run_coding(Runtime& runtime, size_t bytes, Job job, Done done) {
  constexpr size_t kLeastOffloadBytes = 256 << 10;
  if (bytes < kLeastOffloadBytes) return done(job());
  auto result = std::make_shared<decltype(job())>();
  runtime.offload(
      Work::kCompute, [result, job = std::move(job)]() mutable { *result = job(); },
      [result, done = std::move(done)]() mutable { done(std::move(*result)); });
}

}  // namespace relaymesh::protocol
