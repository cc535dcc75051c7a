#pragma once

#include <deque>

#include "http/http_server.h"

namespace relaymesh::gateway {

/// Reads a request's body for one reader after another, each from the start, for as long as it can keep what it has
/// read.
class Replay {
 public:
  static constexpr uint64_t kMostBytes = 16 * 1024 * 1024;
  static constexpr uint64_t kMostBytesOfAll = 128 * 1024 * 1024;

  Replay(Runtime& runtime, io::HttpExchangePtr exchange, std::shared_ptr<uint64_t> kept_by_all);
  Replay(const Replay&) = delete;
  Replay& operator=(const Replay&) = delete;
  ~Replay() { *kept_by_all_ -= kept_bytes_; }

  /// These two are as in `io::HttpExchange`.
  void read(io::BodyWant want, io::PartCallback callback);
  Buffer take_early_body();
  /// Drops a callback that waits. False if some of the body is gone.
  bool rewind();
  [[nodiscard]] bool can_rewind() const { return !forgets_ || !has_given_; }
  /// Whether the present reader has had all of it.
  [[nodiscard]] bool gave_end() const { return gave_end_; }
  /// When the first reader had all of it.
  [[nodiscard]] std::optional<Instant> first_gave_end_at() const { return first_gave_end_at_; }

 private:
  void serve();
  io::BodyPart give(size_t most_bytes);
  void keep(const Buffer& bytes);
  void take(Result<io::BodyPart> part);

  Runtime& runtime_;
  io::HttpExchangePtr exchange_;
  std::shared_ptr<uint64_t> kept_by_all_;
  /// What the present reader has had, unless `forgets_`.
  std::vector<Buffer> given_;
  std::deque<Buffer> ungiven_;
  uint64_t kept_bytes_ = 0;
  bool forgets_ = false;
  bool has_given_ = false;
  bool ended_ = false;
  bool gave_end_ = false;
  std::optional<Instant> first_gave_end_at_;
  std::optional<Error> error_;

  bool fetching_ = false;
  /// The client has had its time to send more for this `want_`.
  bool has_fetched_ = false;
  io::BodyWant want_;
  io::PartCallback callback_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
