#pragma once

#include "gateway/api/call.h"
#include "gateway/api/digests.h"
#include "gateway/api/remainder.h"

namespace relaymesh::gateway {

/// Whether the body is a batch and then its SHA-256, which lets a client hash a file while it uploads it.
inline bool ends_with_sha256(const io::HttpRequest& request) { return request.parameter("body") == "with-sha256"; }

/// Moves one request's body into an upload, within the turnstile's budget.
///
/// No turn is spent waiting for a client. A turn reads what has come, and hands over the whole chunks. If that was
/// less than it asked for, the upload leaves the turnstile, and joins the line again once its client has sent more.
class BodyReader {
 public:
  /// `done` runs once, never inside the constructor, and may destroy the reader. The upload outlives it.
  BodyReader(Call call, NodeId to, custody::Upload& upload, StatedDigests digests, custody::Reply<void> done);
  /// Keeps the body until it is whole, and keeps its turn until `take` has answered.
  using TakeWhole = std::function<void(std::vector<Buffer> body, custody::Reply<void> taken)>;
  BodyReader(Call call, NodeId to, size_t most_bytes, TakeWhole take, custody::Reply<void> done);

 private:
  void start();
  void read(io::BodyWant want);
  void on_part(size_t wanted_bytes, Result<io::BodyPart> part);
  /// Keeps what these next bytes have of a SHA-256 that ends the body, and gives the rest.
  Buffer without_sha256(const Buffer& bytes, crypto::Digest& sha256) const;
  void join_line(Duration linger);
  void hand_over();
  void write(std::vector<Buffer> pieces);
  void write_next();
  void go_on();
  void finish(const custody::Outcome<void>& outcome);
  void fail_for_room(const Error& error);

  Call call_;
  NodeId to_;
  /// It has one of these two.
  custody::Upload* upload_ = nullptr;
  TakeWhole take_whole_;
  /// The most that a turn holds.
  size_t turn_bytes_;
  StatedDigests digests_;
  custody::Reply<void> done_;
  uint64_t number_ = ++call_.api().uploads;
  Remainder remainder_{call_.gateway().runtime(), call_.api().turnstile, call_.gateway().settings().node.data_dir};
  std::optional<Turnstile::Ticket> ticket_;
  std::vector<Buffer> unwritten_;  ///< Last first.
  uint64_t read_bytes_ = 0;
  std::optional<crypto::Digest> last_sha256_;
  bool client_keeps_up_ = false;  ///< The last read got all that it asked for.
  bool ended_ = false;
  Lifetime lifetime_;
};

}  // namespace relaymesh::gateway
