#pragma once

#include "protocol/plans/live_plan.h"
#include "protocol/sending/send_stream.h"

namespace relaymesh::protocol {

/// All that fixes a generation's sealed bytes, beside the part of the stream that it carries. So they can be made
/// again, and need not be kept. Immutable, so any thread may use it.
struct Draft {
  std::shared_ptr<const GenerationCoder> coder;
  wire::PlanId plan{};
  wire::GenerationHeader header;
  crypto::SaltedAead::Salt salt{};
  Bytes prefix;
  size_t body_bytes = 0;
  Bytes trailer;

  /// One entry for each edge that leaves the sender.
  [[nodiscard]] std::vector<coding::Symbols> code(const Rope& body, Random& random) const;
  /// The payloads that complete a partial generation. `body` is the same as it was.
  [[nodiscard]] Rope fill_in(const Rope& body, uint32_t symbols) const;

 private:
  [[nodiscard]] Buffer seal(const Rope& body) const;
};

/// How many symbols would complete a lost flight, within `most_bytes`. Zero if all of it must go again.
uint32_t symbols_to_fill_in(const Flight& lost, std::span<const wire::Partial> partials, size_t most_bytes);

}  // namespace relaymesh::protocol
