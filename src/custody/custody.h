#pragma once

#include "base/runtime.h"
#include "custody/receipts/receipt_query.h"
#include "custody/recovery/briefing.h"
#include "custody/types.h"
#include "custody/wait.h"
#include "protocol/channel.h"
#include "store/disk.h"
#include "store/shared_room.h"

namespace relaymesh::custody {

class CollectorLease;

/// What the store needs of a short batch's bytes. Any thread can work them out ahead, which spares the loop.
struct ShortSums {
  crypto::Digest sha256{};
  uint64_t checksum = 0;

  /// Nothing for a longer batch, which is hashed off the loop anyway.
  static std::optional<ShortSums> of(ByteView batch);
};

/// A batch on its way in. Destroying it before `Custody::submit` leaves no trace.
class Upload {
 public:
  virtual ~Upload() = default;

  /// Write again, or submit, only after `ready`. The buffer is kept, not copied: hand over large ones (256 KiB
  /// or so) for a large batch, and no small slice of a large allocation. A first write of no bytes tells whether
  /// the declared size has room, which the peer may have to be asked about.
  virtual void write(Buffer bytes, Reply<void> ready) = 0;
  /// Optional, after the last `ready`. The last bytes then go to the store now, and do not wait in memory.
  /// `sums` are of all that was written.
  virtual void end(const std::optional<ShortSums>& sums) = 0;
  /// As `Submission::sha256`, for a client that tells it only after the bytes.
  virtual void declare_sha256(const crypto::Digest& sha256) = 0;
  /// Why it will not be submitted, for `trace` to say.
  virtual void note_refusal(std::string reason) = 0;
};

/// A stored batch on its way out. It stays readable even if it expires meanwhile.
class Download {
 public:
  virtual ~Download() = default;

  /// One, unless it was extended. Their bytes come end to end, and no piece has bytes of two.
  [[nodiscard]] virtual const std::vector<BatchInfo>& batches() const = 0;
  [[nodiscard]] const BatchInfo& info() const { return batches().front(); }
  /// Takes on the batches that follow, while all together are within these limits. Only in the turn that gave the
  /// download, and instead of `seek`.
  virtual void extend(size_t most_batches, uint64_t most_bytes) = 0;
  /// Skips so many bytes, or all. Comes before the first `next`.
  virtual void seek(uint64_t offset) = 0;
  /// The next bytes, checked against their checksum, or an empty buffer at the end. One call at a time.
  /// Destroying the download drops the reply.
  virtual void next(Reply<Buffer> reply) = 0;
};

/// The names that a request may need, of one peer's batches in either direction.
struct Lookup {
  bool sent = false;
  bool received = false;
  std::vector<std::string> ids;
  /// So many that follow this number.
  uint64_t after = 0;
  uint64_t count = 0;
};

/// How far an outbox's batches, or an inbox's collections, are synced.
struct Extent {
  ChannelId channel;
  Side side = Side::kOutbox;
  uint64_t last = 0;
  /// The lowest that `last` has been since it was told before, or since the store was opened.
  uint64_t unchanged = 0;
  /// An outbox has no names up to this one.
  uint64_t forgotten = 0;
};

struct Namesakes;

/// Nothing stands for a batch that is synced here and has no receipt yet. Look at a receipt's `fate`.
using Verdict = Outcome<std::optional<Receipt>>;
using ReceiptReply = std::function<void(Verdict)>;
using VerdictsReply = std::function<void(std::vector<Verdict>)>;

/// A batch whose bytes have all come.
struct WholeBatch {
  Submission submission;
  Buffer bytes;
  std::optional<ShortSums> sums;
};

/// All the batches of one gateway, in both directions. Each channel has its own outbox or inbox. Everything runs on the
/// runtime's thread. A reply comes once, perhaps before the call returns, and never after the custody is destroyed.
/// Uploads, downloads and the transport must be destroyed first.
class Custody {
 public:
  /// Reads the store, blocking. Refuses one that is damaged, incomplete, of another version or another bank's.
  static Result<std::unique_ptr<Custody>> open(Runtime& runtime, store::DiskPtr disk, network::MapPtr map,
                                               network::Credentials credentials, Options options = {});
  virtual ~Custody() = default;

  virtual void set_map(network::MapPtr map, network::Credentials credentials) = 0;
  /// It is told at once if the store is not durable. It must not call back.
  virtual void on_event(std::function<void(const Event&)> listener) = 0;
  /// It is told when an inbox has new batches to read, or `collection` begins or ceases to answer. It may read them.
  virtual void on_stored(std::function<void(NodeId from)> listener) = 0;
  /// While it says so, no batch is denied: the machine may have been replaced, and cannot hear of that.
  virtual void set_isolation_test(std::function<bool()> is_isolated) = 0;
  virtual protocol::StreamSource& source_for(NodeId to) = 0;
  virtual protocol::StreamSink& sink_for(NodeId from) = 0;
  /// Another process has taken this one's place: it accepts nothing more, and never says "nothing newer".
  virtual void displace() = 0;
  /// From `held` until `release_space`, no file loses a byte that the journal refers to, so an `Export` may read them.
  virtual void hold_space(Task held) = 0;
  virtual void release_space() = 0;
  /// What this process keeps for good on the same disk, outside its stores. No batch will ever have that room.
  virtual void set_lasting_file_bytes(uint64_t bytes) = 0;
  /// A member's store takes no batch before the first, and needs one several times a second.
  virtual void set_grant(const store::Grant& grant) = 0;
  /// Up to a second old.
  [[nodiscard]] virtual store::Yield yield() const = 0;
  /// Of all the batches that it holds or has given room.
  [[nodiscard]] virtual uint64_t batch_bytes() const = 0;

  /// The peers of the sessions in the map, and of those that have left it and once carried a batch. Ascending.
  [[nodiscard]] virtual std::vector<NodeId> outbox_peers() const = 0;
  [[nodiscard]] virtual std::vector<NodeId> inbox_peers() const = 0;
  /// Likewise the named channels of one session.
  [[nodiscard]] virtual std::vector<std::string> named_channels(NodeId peer, Side side) const = 0;
  /// The inboxes that have left the map, and in which this disk may lack an uncollected batch that has a receipt.
  [[nodiscard]] virtual std::vector<ChannelId> inboxes_left_in_doubt() const = 0;
  /// The newest that any of its chains has.
  [[nodiscard]] virtual uint64_t label_format() const = 0;

  /// The calls below wait for the disk if they need an archived name. This reads those off the loop first, and runs
  /// `then`: at once if there are none.
  virtual void prefetch(const ChannelId& peer, const Lookup& lookup, Task then) = 0;

  /// A gateway cannot tell by itself that a clone has taken its place. So whoever has just been told that there is no
  /// such batch, or nothing newer, calls this in the same turn. It asks the peer, and is refused unless that was true.
  virtual void confirm(const ChannelId& peer, Side side, Reply<void> reply) = 0;
  /// For the member of a group that takes this store over.
  [[nodiscard]] virtual Briefing briefing() const = 0;
  /// Those sessions count as caught up. Only as the store opens, and if it lacks nothing that its forerunner showed.
  virtual void take_briefing(const Briefing& briefing) = 0;

  /// Whether the name is taken, so that submitting it again would add nothing to the spool.
  [[nodiscard]] virtual bool knows(const ChannelId& to, std::string_view id) const = 0;
  /// A session that is closing, or has left the map, takes only names that it knows.
  virtual Outcome<std::unique_ptr<Upload>> begin_upload(const ChannelId& to, Submission submission) = 0;
  /// The same with no bytes to write. It shares those of a batch to another peer that has its id, SHA-256 and channel,
  /// and is refused as expired if this store has none.
  virtual Outcome<std::unique_ptr<Upload>> begin_shared(const ChannelId& to, Submission submission) = 0;
  /// While the result lasts, batches are on their way whose ids have yet to be read. Any may be another's `after`.
  virtual std::shared_ptr<void> expect_unnamed(const ChannelId& to) = 0;
  /// Numbers and syncs the batch, then waits up to `wait` for its receipt. It waits a second for the batch
  /// named by `after`, and up to `wait` while that one is being uploaded.
  virtual void submit(std::unique_ptr<Upload> upload, const Wait& wait, ReceiptReply reply) = 0;
  /// The same for one peer's uploads, in order. The first that is refused a number has the last verdict, and ends the
  /// wait. The rest leave no trace.
  virtual void submit_all(std::vector<std::unique_ptr<Upload>> uploads, const Wait& wait, VerdictsReply reply) = 0;
  /// Does for short batches what uploading each and `submit_all` would, with one check of the session and its room.
  /// It returns false, and takes none, unless all are new and can have their numbers at once.
  virtual bool submit_run(const ChannelId& to, std::span<const WholeBatch> batches, const Wait& wait,
                          VerdictsReply reply) = 0;
  /// Runs the task, perhaps at once, when few bytes wait to be written.
  virtual void when_uncrowded(Task task) = 0;
  virtual void receipt(const ChannelId& to, std::string id, const Wait& wait, ReceiptReply reply) = 0;
  /// Syncs the bank's wish that the batch be stopped, and then goes on as `receipt`. The receiver decides.
  virtual void withdraw(const ChannelId& to, std::string id, const Wait& wait, ReceiptReply reply) = 0;
  /// Up to kMaxPageBatches of those whose names are kept. It waits for the first, and none means not yet.
  virtual void receipts(const ChannelId& to, uint64_t after, const Wait& wait, Reply<std::vector<Receipt>> reply) = 0;
  /// Up to kMaxPageBatches of the synced batches whose names are kept. Both are refused until the gateway has caught
  /// up, unless the session has left the map.
  [[nodiscard]] virtual Outcome<std::vector<SentBatch>> list_sent(const ChannelId& to, uint64_t after) const = 0;
  [[nodiscard]] virtual Outcome<SentBatch> find_sent(const ChannelId& to, std::string_view id) const = 0;
  /// The hashes of the batches of this id that `resolve` dropped, until later names have been forgotten.
  [[nodiscard]] virtual std::vector<crypto::Digest> dropped(const ChannelId& to, std::string_view id) const = 0;
  /// What the receiver has kept of those, while `has_unlisted_drops`: as `DropList::prefixes_of`.
  [[nodiscard]] virtual std::vector<std::string> perhaps_dropped(const ChannelId& to, std::string_view id) const = 0;

  /// A null download means that there is no such batch yet. `previous_chain` is the chain of `seq - 1`.
  virtual void read(const ChannelId& from, uint64_t seq, std::optional<crypto::Digest> previous_chain, const Wait& wait,
                    Reply<std::unique_ptr<Download>> reply) = 0;
  /// Up to kMaxPageBatches of the batches that can still be read.
  virtual Outcome<std::vector<BatchInfo>> list(const ChannelId& from, uint64_t after) = 0;
  /// The newest batch with this id, for as long as its name is kept.
  [[nodiscard]] virtual Outcome<BatchInfo> find_received(const ChannelId& from, std::string_view id) const = 0;
  /// The receiver's copy of a batch's receipt, for as long as its name is kept.
  [[nodiscard]] virtual Outcome<Receipt> proof(const ChannelId& from, uint64_t seq) const = 0;
  /// The last batch that is collected. It is refused until a disk that went back would have been set right, and while
  /// the gateway is isolated.
  [[nodiscard]] virtual Outcome<Cursor> collection(const ChannelId& from) = 0;
  /// Refuses unless the batches that the bank has read are this inbox's. It holds for a `collect` in the same turn.
  virtual Outcome<void> check_read(const ChannelId& from, const Cursor& read) = 0;
  /// A refusal changes nothing, unless it is for a failed disk.
  virtual void collect(const ChannelId& from, uint64_t through, Reply<void> reply) = 0;
  /// Of one of its inboxes.
  virtual CollectorLease& collector_lease(const ChannelId& from) = 0;

  /// All such batches that one side holds, until the deadline: see custody/namesakes.h.
  virtual void search(const ChannelId& peer, Side side, const Sought& sought, std::shared_ptr<Instant> deadline,
                      std::function<void(Namesakes)> reply) = 0;
  /// A page of the receipts for what was sent to the peer, or received from it, whether or not their names are kept.
  virtual void all_receipts(const ChannelId& peer, bool sent, ReceiptCursor after, const ReceiptFilter& filter,
                            Reply<ReceiptPage> reply) = 0;

  /// Nothing unless the session is known to be stopped. It has up to `most` of the batches in doubt that follow
  /// `after`.
  [[nodiscard]] virtual std::optional<Fork> fork_page(const ChannelId& to, uint64_t after, size_t most) const = 0;
  [[nodiscard]] std::optional<Fork> fork(const ChannelId& to) const { return fork_page(to, 0, SIZE_MAX); }
  /// Takes the receiver's chain as the truth. The batches in doubt that `resend` names follow it in their old
  /// order, and the others are dropped.
  virtual void resolve(const ChannelId& to, std::vector<std::string> resend, Reply<void> reply) = 0;

  /// This bank's signed word of how far a channel went, as JSON for its tombstone. A sender gives it once the session
  /// is closing and empty, and either side once it has left the map, if it is sure. `through` is the receiving staff's
  /// word for its last batch, which also ends this disk's doubt.
  virtual void final_statement(const ChannelId& peer, Side side, std::optional<uint64_t> through,
                               Reply<std::string> reply) = 0;

  /// For one reader, which keeps a record of its own. The first call gives every channel's.
  virtual std::vector<Extent> take_changed_extents() = 0;
  /// As `list_sent`, but by this disk's word alone. None if the next has been forgotten, or cannot be read.
  [[nodiscard]] virtual std::vector<BatchInfo> list_synced(const ChannelId& to, uint64_t after) const = 0;

  [[nodiscard]] virtual OutboxStats outbox_stats(const ChannelId& to) const = 0;
  [[nodiscard]] virtual InboxStats inbox_stats(const ChannelId& from) const = 0;
  [[nodiscard]] virtual DiskStats disk_stats() const = 0;
};

store::RoomUse room_use(const Commons& commons);

/// Why the map has no session between the two, if that is because one of them is revoked.
std::optional<std::string> revocation_cause(const network::Map& map, NodeId self, NodeId peer);

}  // namespace relaymesh::custody
