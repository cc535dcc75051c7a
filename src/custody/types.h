#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/channel_id.h"
#include "base/result.h"
#include "base/time.h"
#include "crypto/hash.h"
#include "custody/compression/choice.h"
#include "custody/details.h"
#include "custody/fate.h"
#include "custody/outbox/receipt_waits.h"

namespace relaymesh::custody {

inline constexpr uint64_t kMaxBatchBytes = uint64_t{64} << 30;
/// A smaller batch is stored once for each peer, so that no block of the disk has more holders than can be counted.
inline constexpr uint64_t kLeastSharedBytes = 16 * 1024;
inline constexpr uint64_t kMaxSeq = uint64_t{1} << 62;
inline constexpr size_t kMaxPageBatches = 1000;
/// In a channel whose batches can be stopped. Their names stay in memory until their fates are known.
inline constexpr uint64_t kMaxPendingStoppable = 100'000;

struct Commons;
struct Budgets;
/// For a process with several stores on one disk and one loop, which share their limits and their memory. A member of a
/// group gives `ask_for_room`, which follows when a batch begins to wait for a grant.
std::shared_ptr<Commons> make_commons(std::function<void()> ask_for_room = {});
/// For a gateway with several loops: one `Budgets`, and a `Commons` for each loop. Any thread may call `post`, for
/// as long as that `Commons` lives. It queues a task for that loop, and never runs it at once.
std::shared_ptr<Budgets> make_budgets();
std::shared_ptr<Commons> make_commons(std::shared_ptr<Budgets> budgets, std::function<void(std::function<void()>)> post,
                                      std::function<void()> ask_for_room = {});
/// As in `store::RoomUse`, of all loops. Any thread may call it.
uint64_t taken_bytes(Budgets& budgets);

/// Ranks the processes that speak for one bank. A group begins an era when it is founded, and with each takeover.
struct Era {
  uint64_t number = 0;
  /// It began with a takeover, so each peer keeps it, and then refuses all earlier ones.
  bool fences = false;
};

struct Options {
  /// How long bytes are kept after they are collected. Only time while the gateway runs counts.
  Duration retention = 24h;
  /// How long after collection a name still means the same batch. Never less than `retention`.
  Duration name_retention = 7 * 24h;
  /// How long a receipt is kept after its name is forgotten.
  /// At zero no more are kept, and those that are stay.
  Duration receipt_retention = 10 * 366 * 24h;
  /// For sending. At most kMaxBatchBytes.
  uint64_t max_batch_bytes = uint64_t{16} << 30;
  /// For all sessions together. One session may take four fifths of what the others leave.
  uint64_t spool_bytes = uint64_t{1} << 40;
  uint64_t inbox_bytes = uint64_t{1} << 40;
  /// Names kept in each direction. Each takes about five bytes of memory.
  uint64_t max_names = 200'000'000;
  /// So many of the newest are in memory whole, in all sessions together.
  uint64_t recent_names = 65'536;
  CompressionChoice compression{Compression::kMarkup};
  /// The most that a peer may use towards this bank.
  CompressionChoice accepted_compression{Compression::kFull};
  /// Null for a store that is alone. All that share one are on one thread, and have the same options.
  std::shared_ptr<Commons> commons;
  /// Other members have copies of this store, and take over if it is damaged. They fence each other, and grant it room.
  bool is_member = false;
  /// A lone gateway has none, and relays keep it from running beside a group.
  std::optional<Era> era;
  /// This member has seen the store served since its own start, so it is no backup that all members were restored from.
  bool takes_over_live_store = false;
  /// The newest format of labels that every member of this bank reads.
  std::function<uint64_t()> label_format = [] { return kNewestLabels; };
  /// That of the latest grant, which may still be on its way to this store's loop.
  std::function<uint64_t()> latest_limit = [] { return UINT64_MAX; };
  /// Whether that place is this store's to serve. Books go by name, and a name from a thief's map may return in another
  /// shard's place.
  std::function<bool(NodeId)> serves = [](NodeId) { return true; };

  [[nodiscard]] Duration names_kept_for() const { return std::max(retention, name_retention); }
};

/// The largest batch that a disk could take, once all others are delivered and collected.
struct LargestBatch {
  /// Beside what other programs hold of it.
  uint64_t now = kMaxBatchBytes;
  /// If they held nothing.
  uint64_t ever = kMaxBatchBytes;

  /// In a group, the smallest disk may be one that is away, and has no say in what is free now.
  [[nodiscard]] uint64_t fits() const { return std::min(now, ever); }
};

struct Refusal {
  enum class Code {
    kInvalid,             ///< 400: a bad name, size or sequence number.
    kUnknownPeer,         ///< 404
    kUnknownChannel,      ///< 404
    kUnknownBatch,        ///< 404
    kIdConflict,          ///< 409
    kForked,              ///< 409
    kClosing,             ///< 409
    kExpired,             ///< 410
    kStopped,             ///< 410
    kPredecessorMissing,  ///< 412
    kPredecessorStopped,  ///< 412
    kTooLarge,            ///< 413
    kSpoolFull,           ///< 429
    kCatchingUp,          ///< 503
    kInDoubt,             ///< 504: it may have had its effect.
    kDiskFailed,          ///< 507
  };
  Code code;
  std::string message;
  /// It says that there is no such batch, which is sure only after `Custody::confirm`.
  bool denies = false;
  /// From `Custody::confirm`: the sender has answered, and this batch is on its way. Look again once it is here.
  std::optional<uint64_t> coming_seq;
};

template <typename T>
using Outcome = tl::expected<T, Refusal>;
template <typename T>
using Reply = std::function<void(Outcome<T>)>;

template <typename... Args>
tl::unexpected<Refusal> refuse(Refusal::Code code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Refusal{code, fmt::format(format, std::forward<Args>(args)...)});
}

template <typename... Args>
tl::unexpected<Refusal> deny(Refusal::Code code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Refusal{code, fmt::format(format, std::forward<Args>(args)...), true});
}

enum class Side : uint8_t { kOutbox, kInbox };

struct Submission {
  std::string id;
  /// It is accepted only behind the batch of this name.
  std::optional<std::string> after;
  /// If known, so that a batch that cannot fit is refused before its bytes come.
  std::optional<uint64_t> bytes;
  /// What the receiving bank should call the batch's file, if that is not the id. It follows the rules for ids.
  std::string name;
  /// If given, other bytes are refused.
  std::optional<crypto::Digest> sha256;
  /// The batch is refused if it cannot have these.
  Properties properties;
  /// From headers that clients send unasked. The batch goes without those that it cannot have.
  Properties incidental;
  std::optional<SigningTime> expires_at;
  /// `after` fixes only the order, so the batch goes even if that one is stopped.
  bool follows_any_fate = false;
  /// The peer may have read it on a disk that is lost, so if it is stopped it is in doubt, and not void.
  bool was_sent_before = false;
};

struct BatchInfo {
  uint64_t seq = 0;
  std::string id;
  uint64_t bytes = 0;
  crypto::Digest sha256{};
  crypto::Digest chain{};
  /// Empty unless it was submitted with one.
  std::string name;
  Details details;
  Fate fate = Fate::kStored;
};

/// What a search looks for: an id or a file's name, or the value of one property.
struct Sought {
  Sought(std::string text = {}, std::string property = {}) : text(std::move(text)), property(std::move(property)) {}

  std::string text;
  std::string property;

  /// Of anything with an id, a name and details.
  [[nodiscard]] bool matches(const auto& batch) const {
    if (property.empty()) return batch.id == text || batch.name == text;
    return is_among(batch.details.properties());
  }
  [[nodiscard]] bool is_among(const Properties& properties) const {
    const auto found = properties.find(property);
    return found != properties.end() && found->second == text;
  }
};

struct SentBatch {
  /// One that is stopped has a signed head too, and is collected like any other.
  enum class State { kPending, kReceipted, kCollected };

  BatchInfo batch;
  State state = State::kPending;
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
  /// Once the receiving bank has collected its old batches, or names that cannot be learned are past their retention.
  /// Nothing is then dropped.
  bool ends_by_itself = false;
  /// The pending batches whose bytes are unreadable, under their ids. Nothing is then dropped either.
  bool ends_if_sent_again = false;
};

/// A stretch of the running count of receipted bytes that a sender keeps for each of its epochs. A disk that goes back
/// counts the same batches again at the same places, so a bill can take each once.
struct Tally {
  uint64_t epoch = 0;  ///< Its last bytes.
  uint64_t from = 0;
  uint64_t to = 0;

  bool operator==(const Tally&) const = default;
};

struct OutboxStats {
  bool catching_up = true;
  bool forked = false;
  uint64_t last_seq = 0;
  uint64_t receipted_seq = 0;
  uint64_t collected_seq = 0;
  /// The ids of the batches through this one are no longer known.
  uint64_t forgotten_seq = 0;
  /// In hexadecimal. While it stays the same, no batch that was accepted has been lost or dropped.
  std::string epoch;
  /// The one that this disk ran before the start, unless the gateway has had to take the peer's chain since.
  std::string previous_epoch;
  /// The same as `epoch` for batches that are dropped, but it outlives this disk. Empty if the peer gives none.
  std::string peer_epoch;
  /// A fork's resolution may have dropped batches, in the time of the ids that are known, and their list is lost.
  bool has_unlisted_drops = false;
  /// No name that was collected less long ago is forgotten.
  Duration names_kept_for{};
  /// Whether the receiver says that it has no room for the next batch.
  bool peer_full = false;
  /// The map gives the id of the firm that this outbox was for to another.
  bool peer_is_stranger = false;
  uint64_t pending_bytes = 0;  ///< Of the batches with no receipt.
  Duration oldest_pending_for{};
  uint64_t stored_bytes = 0;
  /// Batches that only the receiver holds, still to be fetched back.
  uint64_t batches_to_fetch = 0;
  /// The batch that was last given to the transport, and how much of it. Zero while there is no stream.
  uint64_t sending_seq = 0;
  uint64_t sending_bytes = 0;
  /// Why the session makes no progress, if this gateway knows. Otherwise empty.
  std::string problem;

  /// Of the latest stream.
  Compression compression = Compression::kNone;

  // Since this start.
  uint64_t accepted_batches = 0;
  uint64_t accepted_bytes = 0;
  uint64_t receipted_bytes = 0;
  /// Void or in doubt.
  uint64_t stopped_batches = 0;
  WaitCounts waits;
  /// The first of those, if an earlier run delivered them. It may have counted them too.
  Tally inherited;
  /// The latest of those.
  Tally tally;
  /// When this bank signed the newest head that it had to learn back from the receiver, or zero.
  WallTime lost_disk_ran_at;
  uint64_t streamed_bytes = 0;  ///< Batches' bytes given to the transport, counted before compression.
  uint64_t compression_saved_bytes = 0;
  /// What full compression would take off those that went uncompressed. Estimated from a sample.
  uint64_t compression_would_save_bytes = 0;
  /// The sampled chunks and their savings, each times its weight.
  double sampled_bytes = 0;
  double sampled_saving = 0;

  /// The sample gives only the share that is saved, so the luck of the draw cannot make that more than was sent.
  void note_sample(uint64_t weight, uint64_t bytes, uint64_t saved_bytes) {
    sampled_bytes += static_cast<double>(weight * bytes);
    sampled_saving += static_cast<double>(weight * saved_bytes);
    const double saving = static_cast<double>(streamed_bytes) * sampled_saving / std::max(sampled_bytes, 1.0);
    compression_would_save_bytes = std::max(compression_would_save_bytes, static_cast<uint64_t>(saving));
  }
};

/// Where the receiving bank has read to. Only one that has can know the link.
struct Cursor {
  uint64_t seq = 0;
  crypto::Digest link{};

  bool operator==(const Cursor&) const = default;
};

struct InboxStats {
  bool catching_up = true;
  /// Another process may then have later batches.
  bool isolated = false;
  bool forked = false;
  /// The last `Previous-Chain` was not in the chain, as when both gateways have gone back, and nothing was collected
  /// since.
  bool reader_forked = false;
  bool full = false;
  /// With no vault, collecting makes no room for names until they are due.
  bool full_of_kept_names = false;
  uint64_t last_seq = 0;
  /// It may be past `last_seq` while a disk that went back is refilled.
  uint64_t collected_seq = 0;
  /// If not zero, the bank may have collected the batches through this one on a later disk, and nothing proves it.
  uint64_t awaited_seq = 0;
  /// When the sender last sent bytes or a question in this channel, or else when the store was opened.
  Instant heard_at;
  uint64_t stored_bytes = 0;
  /// Why the session makes no progress, if this gateway knows. Otherwise empty.
  std::string problem;

  // Since this start.
  uint64_t received_batches = 0;
  uint64_t received_bytes = 0;
  /// Streams that were given up because they broke the format or the chain.
  uint64_t refused_streams = 0;
};

struct DiskStats {
  /// Once set, nothing more is confirmed until a restart.
  std::optional<std::string> failure;
  /// Set while the store waits for space or descriptors. It carries on by itself.
  std::optional<std::string> shortage;
  /// False on tmpfs, where a reboot loses batches that have receipts.
  bool durable = true;
  uint64_t journal_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t commits = 0;

  /// Of a limit, for all sessions together. What gives way to a new batch is left out of the bytes.
  struct Use {
    uint64_t used = 0;
    uint64_t limit = 0;
  };
  Use spool_names;
  Use inbox_names;
  Use spool_bytes;
  Use inbox_bytes;
};

/// Something that belongs in the log.
struct Event {
  enum class Level { kInfo, kWarning, kError };

  Level level = Level::kInfo;
  std::string_view name;
  /// With its channel, as a label. Empty if it concerns the whole gateway.
  std::string peer;
  std::string reason;
};

}  // namespace relaymesh::custody
