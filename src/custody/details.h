#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/result.h"

namespace relaymesh::custody {

/// By the signer's clock, from 1970 to the end of the year 9999.
using SigningTime = std::chrono::sys_time<std::chrono::milliseconds>;
inline constexpr SigningTime kLatestSigningTime{std::chrono::milliseconds(253'402'300'799'999)};

/// What a gateway can read in a chain. A batch takes a format only once every member at both banks has said that it
/// reads that: see journal/time-of-acceptance.md. Release 0.4.1 states none.
inline constexpr uint64_t kPlainLabels = 0;
inline constexpr uint64_t kDatedLabels = 1;
/// These two came in one release, so whoever reads the first reads both.
inline constexpr uint64_t kLabelsWithProperties = 2;
inline constexpr uint64_t kStoppableLabels = 3;
inline constexpr uint64_t kNewestLabels = kStoppableLabels;

/// A batch's id is 1 to this many bytes of UTF-8, with no control characters.
inline constexpr size_t kMaxIdBytes = 255;

using Properties = std::map<std::string, std::string, std::less<>>;
inline constexpr size_t kMaxProperties = 256;
inline constexpr size_t kMaxPropertyNameBytes = 128;
/// Of all names and values together.
inline constexpr size_t kMaxPropertyBytes = 4096;

/// Fails unless the names are ASCII letters, digits and `_.-$`, the values are UTF-8, and all is within the limits.
Status check_properties(const Properties& properties);

/// What stops a batch that can be stopped, besides its sender's wish.
struct StopTerms {
  std::optional<SigningTime> expires_at;
  /// The id of a batch that was pending when this one was put after it. If that is stopped, so is this.
  std::string after;
};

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
  [[nodiscard]] Properties properties() const;
  /// Nothing unless the batch can be stopped.
  [[nodiscard]] std::optional<StopTerms> stop_terms() const;
  [[nodiscard]] std::optional<SigningTime> expires_at() const { return stop_terms().value_or(StopTerms{}).expires_at; }
  /// The oldest that can hold them.
  [[nodiscard]] uint64_t format() const;
  /// Whether they hold only what this release would write. A peer gets no more of a gateway's memory and disk.
  [[nodiscard]] bool is_known_format() const;
};

/// For `Details::more`.
Bytes encode_details(const Properties& properties, const std::optional<StopTerms>& terms);

}  // namespace relaymesh::custody
