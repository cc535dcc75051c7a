#pragma once

#include "custody/custody.h"
#include "custody/room/promise.h"

namespace relaymesh::custody {

/// Work on so few bytes costs less than handing it to another thread.
inline constexpr size_t kInlineBytes = 16 * 1024;

/// Takes in one batch's bytes: cuts them into chunks, expands and hashes them off the runtime's thread, and puts
/// them in the store. Intakes run side by side.
class Intake {
 public:
  /// Unless `keep`, it only hashes. `on_progress` follows work that was not done inside a call, and may destroy
  /// the intake.
  Intake(StoreContext& context, bool keep, Task on_progress);
  Intake(const Intake&) = delete;
  Intake& operator=(const Intake&) = delete;
  ~Intake();

  /// Starts from these chunks, which it reads back meanwhile. Comes before any bytes.
  void resume(const InboxBook::Part& part);
  /// Takes the whole of a batch that is in the store, in place of any bytes.
  void share(const Entry& entry);
  /// The batch was given room for so many bytes in all, so nothing else may count on that space.
  void expect(uint64_t bytes);

  void add(Buffer bytes);
  /// One whole chunk of `size` bytes, compressed. What came before it is whole chunks.
  void add_packed(store::Pieces frame, size_t size, Buffer dictionary);
  void end(const std::optional<ShortSums>& sums = std::nullopt);

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  Promise& promise() { return promise_; }
  [[nodiscard]] uint64_t unhashed_bytes() const { return unhashed_bytes_; }
  /// Whether so much waits to be hashed in this gateway that the owner should wait for `on_progress`.
  [[nodiscard]] bool crowded() const;
  [[nodiscard]] bool done() const { return ended_ && unhashed_bytes_ == 0 && unread_chunks_ == 0; }
  /// A chunk that it resumed from cannot be read, so it will never be done.
  [[nodiscard]] const std::optional<Error>& damage() const { return damage_; }

  /// The whole chunks that are hashed and in the store.
  [[nodiscard]] InboxBook::Part part() const {
    return {.chunks = whole_chunks_, .midstate = midstate_, .payload = payload_};
  }

  /// Once, when done. Nothing if a chunk would not expand.
  std::optional<crypto::Digest> take_sha256();
  /// Null unless it keeps the bytes.
  [[nodiscard]] store::PayloadPtr payload() const { return payload_; }

 private:
  struct Chunk {
    store::Pieces pieces;
    size_t size = 0;
    bool packed = false;
    Buffer dictionary;
    uint64_t checksum = 0;
  };
  /// Belongs to the job while there is one.
  struct Hasher {
    crypto::Sha256 sha256;
    std::vector<Chunk> chunks;
    bool broken = false;

    void run();
  };

  void read_back();
  void enqueue(Chunk chunk);
  void store_short(std::optional<ShortSums> sums);
  void start();
  void store_hashed();

  StoreContext& context_;
  Task on_progress_;
  std::shared_ptr<store::Payload> payload_;
  /// A short batch has only the second.
  std::shared_ptr<Hasher> hasher_;
  crypto::Digest short_sha256_{};
  Chunk filling_;
  std::vector<Chunk> queued_;
  uint64_t bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t unhashed_bytes_ = 0;
  uint64_t expected_bytes_ = 0;
  Promise promise_{context_};
  size_t whole_chunks_ = 0;
  /// The first so many are from an earlier intake, and have yet to be read back.
  size_t unread_chunks_ = 0;
  std::optional<Error> damage_;
  crypto::Sha256::Midstate midstate_{};
  bool hashing_ = false;
  bool ended_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::custody
