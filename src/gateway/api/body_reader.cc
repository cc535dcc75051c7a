#include "gateway/api/body_reader.h"

#include "store/segments.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;

constexpr size_t kPieceBytes = 4 * store::kChunkBytes;
/// How long a turn waits for its piece to fill, once the client is seen to be sending. Without it, a fast upload would
/// come in many short parts, each of them copied.
constexpr Duration kLinger = 5ms;
/// After each of these, a huge upload goes behind those that have had fewer.
constexpr uint64_t kLapBytes = 64 * 1024 * 1024;

}  // namespace

BodyReader::BodyReader(Call call, NodeId to, custody::Upload& upload, StatedDigests digests, custody::Reply<void> done)
    : call_(std::move(call)),
      to_(to),
      upload_(&upload),
      turn_bytes_(kPieceBytes),
      digests_(std::move(digests)),
      done_(std::move(done)) {
  if (ends_with_sha256(call_.request())) last_sha256_.emplace();
  start();
}

BodyReader::BodyReader(Call call, NodeId to, size_t most_bytes, TakeWhole take, custody::Reply<void> done)
    : call_(std::move(call)),
      to_(to),
      take_whole_(std::move(take)),
      turn_bytes_(most_bytes + 1),
      done_(std::move(done)) {
  start();
}

void BodyReader::start() {
  constexpr size_t kSmall = io::HttpServer::kMostEarlyBodyBytes;
  if (call_.request().content_length.value_or(kSmall + 1) <= kSmall) {
    read({kSmall, kSmall});
  } else {
    join_line(0s);
  }
}

void BodyReader::read(io::BodyWant want) {
  call_.exchange().read_part(
      want, lifetime_.guard([this, want](Result<io::BodyPart> part) { on_part(want.most_bytes, std::move(part)); }));
}

void BodyReader::on_part(size_t wanted_bytes, Result<io::BodyPart> part) {
  if (!part) {
    return finish(custody::refuse(Code::kInvalid, "the upload was cut short, and nothing is delivered: {}",
                                  part.error().message));
  }
  const bool is_whole = part->last && read_bytes_ == 0;
  ended_ = part->last;
  client_keeps_up_ = part->bytes.size() == wanted_bytes;
  const size_t size = part->bytes.size();
  remainder_.add(last_sha256_ ? without_sha256(part->bytes, *last_sha256_) : std::move(part->bytes));
  read_bytes_ += size;
  if (ended_ && last_sha256_) upload_->declare_sha256(*last_sha256_);
  if (take_whole_ && read_bytes_ >= turn_bytes_)
    return finish(custody::refuse(Code::kTooLarge, "the body may have at most {} bytes", turn_bytes_ - 1));
  const bool has_chunk = ended_ || (!take_whole_ && remainder_.size() >= store::kChunkBytes);
  if (!has_chunk) return go_on();
  ticket_ || is_whole ? hand_over() : join_line(client_keeps_up_ ? kLinger : 0s);
}

Buffer BodyReader::without_sha256(const Buffer& bytes, crypto::Digest& sha256) const {
  const uint64_t length = call_.request().content_length.value_or(0);
  RM_CHECK(read_bytes_ + bytes.size() <= length);
  const uint64_t batch_bytes = length - sha256.size();
  if (read_bytes_ + bytes.size() <= batch_bytes) return bytes;
  const size_t of_batch = batch_bytes - std::min(batch_bytes, read_bytes_);
  std::ranges::copy(bytes.view().subspan(of_batch),
                    std::span(sha256).subspan(read_bytes_ + of_batch - batch_bytes).begin());
  return bytes.slice(0, of_batch);
}

void BodyReader::join_line(Duration linger) {
  const std::optional<uint64_t> length = call_.request().content_length;
  const size_t wanted = std::min(turn_bytes_ - remainder_.size(), length ? *length - read_bytes_ : turn_bytes_);
  ticket_.emplace(call_.api().turnstile, to_, Turnstile::Rank(read_bytes_ / kLapBytes, number_),
                  remainder_.size() + wanted, [=, this] {
                    ended_ ? hand_over() : read({wanted, wanted, linger});
                  });
}

void BodyReader::hand_over() {
  const size_t bytes = remainder_.size() - (ended_ ? 0 : remainder_.size() % store::kChunkBytes);
  remainder_.take(bytes, [this](Result<std::vector<Buffer>> pieces) {
    if (!pieces) return fail_for_room(pieces.error());
    if (take_whole_)
      return take_whole_(std::move(*pieces), lifetime_.guard(std::bind_front(&BodyReader::finish, this)));
    if (!digests_.has_others()) return write(std::move(*pieces));
    call_.gateway().runtime().offload(
        Work::kCompute,
        [digests = digests_, pieces = *pieces] {
          for (const Buffer& piece : pieces) digests.update(piece.view());
        },
        lifetime_.guard([this, pieces = *pieces] { write(pieces); }));
  });
}

void BodyReader::write(std::vector<Buffer> pieces) {
  unwritten_ = std::move(pieces);
  std::ranges::reverse(unwritten_);
  write_next();
}

void BodyReader::write_next() {
  if (unwritten_.empty()) return ended_ ? finish(digests_.check()) : go_on();
  Buffer piece = std::move(unwritten_.back());
  unwritten_.pop_back();
  upload_->write(std::move(piece), lifetime_.guard([this](const custody::Outcome<void>& written) {
    written ? write_next() : finish(written);
  }));
}

void BodyReader::go_on() {
  remainder_.park([this](const Status& parked) {
    if (!parked) return fail_for_room(parked.error());
    ticket_.reset();
    client_keeps_up_ ? join_line(kLinger) : read({Remainder::kUncountedBytes, 1});
  });
}

void BodyReader::finish(const custody::Outcome<void>& outcome) {
  // The upload may yet wait for its session, and other peers must not wait with it.
  ticket_.reset();
  std::exchange(done_, nullptr)(outcome);
}

void BodyReader::fail_for_room(const Error& error) {
  finish(custody::refuse(Code::kSpoolFull, "there is no room for so many slow uploads: {}", error.message));
}

}  // namespace relaymesh::gateway
