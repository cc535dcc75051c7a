#pragma once

#include "custody/intake.h"
#include "custody/messages.h"
#include "protocol/channel.h"

namespace relaymesh::custody {

/// Another outbox's batch with the same channel, id and bytes.
struct Twin {
  /// Null if it is in another store.
  OutboxBook* book = nullptr;
  uint64_t seq = 0;
  uint64_t bytes = 0;
  /// A new one, of the same chunks.
  store::PayloadPtr payload;
};
/// For a batch whose bytes this store has never had. If it has no twin, the other stores are offered `fetched`, which
/// is synced, and which the book then takes at once.
std::optional<Twin> find_twin(StoreContext& context, const OutboxBook& book, uint64_t seq,
                              const store::PayloadPtr& fetched = nullptr);

/// Fetches back, over one channel, the uncollected batches that only the receiver holds, so that two copies exist
/// again. They take room in the spool as any batch does. Questions bring the oldest, slowly but surely. If there is an
/// opposite session, its stream brings the latest at full speed, until the two meet.
class Fetcher {
 public:
  using Supply = std::function<void(uint64_t seq, store::PayloadPtr payload, std::shared_ptr<Reservation> room)>;

  Fetcher(StoreContext& context, OutboxBook& book, protocol::SendChannel& channel, Supply supply);
  Fetcher(const Fetcher&) = delete;
  Fetcher& operator=(const Fetcher&) = delete;
  ~Fetcher() { way_back_.fetcher = nullptr; }

  /// Carries on, if there is room again.
  void advance();
  /// Tells the receiver what to send back on its stream next. To be called every second or so.
  void recall();

  /// For a batch that has begun to come on that stream. Null if it is not wanted, or has no room.
  std::shared_ptr<Reservation> admit(const ReturnedRecord& returned);
  /// Supplies the bytes if they are the batch's.
  void take(uint64_t seq, const std::optional<crypto::Digest>& sha256, store::PayloadPtr payload,
            std::shared_ptr<Reservation> room);

 private:
  /// A small batch, or kFetchBytes of another.
  struct Piece {
    uint64_t seq = 0;
    bool is_last = false;
    std::shared_ptr<Reservation> room;
    std::optional<Buffer> bytes;
  };

  /// The batches from `first` through `latest_`, of which the first and the last lack their bytes.
  struct Gap {
    uint64_t first = 0;
    /// That are lacking.
    uint64_t bytes = 0;
  };

  /// Lowers `latest_` to a batch after `floor` that lacks its bytes. It has no bytes if there is none.
  Gap latest_gap(uint64_t floor);
  /// Each returns whether it asked.
  bool ask_next();
  bool ask_piece();
  /// Takes its bytes if they are sound, and otherwise goes on to ask.
  void try_twin(uint64_t seq, const Twin& twin);
  /// Null if the batch does not fit now.
  std::shared_ptr<Reservation> reserve(const Entry& entry);
  /// Null unless its bytes are wanted, and its name can be read.
  [[nodiscard]] EntryPtr lacking(uint64_t seq) const;
  void ask(const Question& question, std::function<void(ByteView)> answered);
  void fill(Piece& piece, ByteView bytes);
  void store_answers();
  void finish_batch();

  StoreContext& context_;
  OutboxBook& book_;
  protocol::SendChannel& channel_;
  Supply supply_;

  WayBack& way_back_;
  /// No later batch is to be recalled.
  uint64_t latest_;
  bool has_recalled_ = false;
  bool recall_is_open_ = false;

  std::deque<Piece> asked_;
  size_t open_questions_ = 0;
  uint64_t waiting_bytes_ = 0;
  /// The batch that is being asked for, or the last one looked at.
  BytesQuestion cursor_;
  uint64_t pieces_left_ = 0;
  std::shared_ptr<Reservation> room_;
  bool asked_all_ = false;
  bool is_reading_twin_ = false;
  /// The last batch whose twin was damaged.
  uint64_t without_twin_ = 0;

  std::optional<Intake> intake_;
  /// The last that the intake was given.
  Piece taken_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
