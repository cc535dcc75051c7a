#include "gateway/forwarding/replay.h"

namespace relaymesh::gateway {

Replay::Replay(Runtime& runtime, io::HttpExchangePtr exchange, std::shared_ptr<uint64_t> kept_by_all)
    : runtime_(runtime),
      exchange_(std::move(exchange)),
      kept_by_all_(std::move(kept_by_all)),
      forgets_(exchange_->request().content_length.value_or(0) > kMostBytes),
      timer_(runtime, [this] { serve(); }) {}

void Replay::read(io::BodyWant want, io::PartCallback callback) {
  want_ = want;
  callback_ = std::move(callback);
  has_fetched_ = false;
  timer_.set_within(0s);
}

Buffer Replay::take_early_body() {
  if (has_given_ || fetching_ || has_fetched_) return {};
  Buffer body = exchange_->take_early_body();
  if (body.empty()) return {};
  ungiven_.push_back(std::move(body));
  ended_ = true;
  return give(SIZE_MAX).bytes;
}

bool Replay::rewind() {
  callback_ = nullptr;
  gave_end_ = false;
  if (!can_rewind()) return false;
  ungiven_.insert(ungiven_.begin(), given_.begin(), given_.end());
  given_.clear();
  *kept_by_all_ -= std::exchange(kept_bytes_, 0);
  return true;
}

void Replay::serve() {
  if (!callback_) return;
  if (error_) return std::exchange(callback_, nullptr)(tl::unexpected(*error_));
  size_t ready = 0;
  for (const Buffer& piece : ungiven_) ready += piece.size();
  if (ready < want_.least_bytes && !ended_ && !(has_fetched_ && want_.within)) {
    if (fetching_ && want_.within) {
      // An earlier reader's read is still out, and may have no limit.
      has_fetched_ = true;
      timer_.set_within(*want_.within);
    }
    if (std::exchange(fetching_, true)) return;
    return exchange_->read_part({want_.most_bytes - ready, want_.least_bytes - ready, want_.within},
                                lifetime_.guard([this](Result<io::BodyPart> part) { take(std::move(part)); }));
  }
  std::exchange(callback_, nullptr)(give(want_.most_bytes));
}

io::BodyPart Replay::give(size_t most_bytes) {
  std::vector<Buffer> pieces;
  for (size_t room = most_bytes; room > 0 && !ungiven_.empty(); room -= pieces.back().size()) {
    pieces.push_back(ungiven_.front().slice(0, std::min(room, ungiven_.front().size())));
    ungiven_.front() = ungiven_.front().slice(pieces.back().size());
    if (ungiven_.front().empty()) ungiven_.pop_front();
  }
  const Buffer bytes = flatten(pieces);
  keep(bytes);
  gave_end_ = ended_ && ungiven_.empty();
  if (gave_end_ && !first_gave_end_at_) first_gave_end_at_ = runtime_.now();
  return {bytes, gave_end_};
}

void Replay::keep(const Buffer& bytes) {
  if (bytes.empty()) return;
  has_given_ = true;
  // Many small parts would cost more than their bytes.
  constexpr uint64_t kCostOfPart = 128;
  const uint64_t cost = bytes.size() + kCostOfPart;
  forgets_ = forgets_ || kept_bytes_ + bytes.size() > kMostBytes || *kept_by_all_ + cost > kMostBytesOfAll;
  if (forgets_) {
    given_.clear();
    *kept_by_all_ -= std::exchange(kept_bytes_, 0);
    return;
  }
  given_.push_back(bytes);
  kept_bytes_ += cost;
  *kept_by_all_ += cost;
}

void Replay::take(Result<io::BodyPart> part) {
  fetching_ = false;
  has_fetched_ = true;
  if (!part) error_ = part.error();
  if (part && !part->bytes.empty()) ungiven_.push_back(part->bytes);
  ended_ = part && part->last;
  serve();
}

}  // namespace relaymesh::gateway
