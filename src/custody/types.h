#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "crypto/hash.h"

namespace relaymesh::custody {

/// A batch's name is 1 to this many bytes of UTF-8, with no control characters.
inline constexpr size_t kMaxIdBytes = 255;
inline constexpr uint64_t kMaxBatchBytes = uint64_t{64} << 30;
inline constexpr uint64_t kMaxSeq = uint64_t{1} << 62;
inline constexpr size_t kMaxPageBatches = 1000;

struct Options {
  /// How long bytes are kept after they are collected. Only time while the gateway runs counts.
  Duration retention = 24h;
  /// How long after collection a name still means the same batch. Never less than `retention`.
  Duration name_retention = 7 * 24h;
  /// For sending. At most kMaxBatchBytes.
  uint64_t max_batch_bytes = uint64_t{16} << 30;
  /// For all sessions together. One session may take four fifths of what the others leave.
  uint64_t spool_bytes = uint64_t{1} << 40;
  uint64_t inbox_bytes = uint64_t{1} << 40;
  /// Names kept in memory, in each direction.
  uint64_t max_names = 16'000'000;
  bool compression = true;
};

struct Refusal {
  enum class Code {
    kInvalid,             ///< 400: a bad name, size or sequence number.
    kUnknownPeer,         ///< 404
    kUnknownBatch,        ///< 404
    kIdConflict,          ///< 409
    kForked,              ///< 409
    kExpired,             ///< 410
    kPredecessorMissing,  ///< 412
    kTooLarge,            ///< 413
    kSpoolFull,           ///< 429
    kCatchingUp,          ///< 503
    kDiskFailed,          ///< 507
  };
  Code code;
  std::string message;
};

template <typename T>
using Outcome = tl::expected<T, Refusal>;
template <typename T>
using Reply = std::function<void(Outcome<T>)>;

template <typename... Args>
tl::unexpected<Refusal> refuse(Refusal::Code code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Refusal{code, fmt::format(format, std::forward<Args>(args)...)});
}

struct Submission {
  std::string id;
  /// It is accepted only behind the batch of this name.
  std::optional<std::string> after;
  /// If known, so that a batch that cannot fit is refused before its bytes come.
  std::optional<uint64_t> bytes;
};

struct BatchInfo {
  uint64_t seq = 0;
  std::string id;
  uint64_t bytes = 0;
  crypto::Digest sha256{};
  crypto::Digest chain{};
};

/// A batch that the sender holds and the receiver's chain does not show.
struct Doubt {
  BatchInfo batch;
  bool had_receipt = false;
  /// False if its bytes are gone, or the receiver has other bytes under its name.
  bool can_resend = false;
};

/// Why a session is stopped, and what its operator must decide.
struct Fork {
  std::string reason;
  uint64_t agreed_seq = 0;  ///< The chains are known to agree this far.
  uint64_t receiver_seq = 0;
  std::vector<Doubt> in_doubt;
};

struct OutboxStats {
  bool catching_up = true;
  bool forked = false;
  uint64_t last_seq = 0;
  uint64_t receipted_seq = 0;
  uint64_t collected_seq = 0;
  uint64_t pending_bytes = 0;  ///< Of the batches with no receipt.
  uint64_t stored_bytes = 0;
  /// Batches that only the receiver holds, still to be fetched back.
  uint64_t batches_to_fetch = 0;

  // Since this start.
  uint64_t accepted_batches = 0;
  uint64_t accepted_bytes = 0;
  uint64_t receipted_bytes = 0;
  uint64_t streamed_bytes = 0;  ///< Batches' bytes given to the transport, counted before compression.
  uint64_t compression_saved_bytes = 0;
};

struct InboxStats {
  bool catching_up = true;
  bool forked = false;
  bool full = false;
  uint64_t last_seq = 0;
  uint64_t collected_seq = 0;
  uint64_t stored_bytes = 0;

  // Since this start.
  uint64_t received_batches = 0;
  uint64_t received_bytes = 0;
  /// Streams that were given up because they broke the format or the chain.
  uint64_t refused_streams = 0;
};

struct DiskStats {
  /// Once set, nothing more is confirmed until a restart.
  std::optional<std::string> failure;
  uint64_t journal_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t commits = 0;
};

}  // namespace relaymesh::custody
