#pragma once

#include <chrono>
#include <optional>

#include "base/bytes.h"

namespace relaymesh::custody {

/// By the signer's clock, from 1970 to the end of the year 9999.
using SigningTime = std::chrono::sys_time<std::chrono::milliseconds>;
inline constexpr SigningTime kLatestSigningTime{std::chrono::milliseconds(253'402'300'799'999)};

/// What a gateway can read in a chain. A batch takes a format only once every member at both banks has said that it
/// reads that: see journal/time-of-acceptance.md. Release 0.4.1 states none.
inline constexpr uint64_t kPlainLabels = 0;
inline constexpr uint64_t kDatedLabels = 1;
inline constexpr uint64_t kNewestLabels = kDatedLabels;

/// Room for 4 KiB of properties, with their lengths, and a few small fields.
inline constexpr size_t kMaxDetailsBytes = 6 * 1024;

/// What the sending gateway says of a batch as it accepts it. The chain covers it, so both banks sign it, and it goes
/// wherever the batch's name goes. It has no part in whether two submissions are the same batch.
struct Details {
  /// By the sender's clock. Nothing in a batch of `kPlainLabels`, which has no details.
  std::optional<SigningTime> accepted_at;
  /// Extensions, which are kept and hashed as they are. One with an even tag changes what a receipt means, so a
  /// program that does not know it must refuse that receipt.
  Bytes more;

  bool operator==(const Details&) const = default;
  [[nodiscard]] bool empty() const { return !accepted_at; }
};

}  // namespace relaymesh::custody
