#include "custody/fetcher.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostOpenQuestions = 14;

}  // namespace

Fetcher::Fetcher(Context& context, const Book& book, protocol::SendChannel& channel, Supply supply)
    : context_(context), book_(book), channel_(channel), supply_(std::move(supply)) {
  advance();
}

void Fetcher::advance() {
  store_answers();
  if (context_.failed() || context_.store->crowded() || !context_.store->has_room_for(0)) return;
  while (asked_.size() < kMostOpenQuestions) {
    const std::optional<Piece> next = next_piece();
    if (!next) return;
    Piece& piece = asked_.emplace_back(*next);
    channel_.ask(encode(piece.question), lifetime_.guard([this, &piece](ByteView answer) {
      piece.bytes = Buffer::copy_of(answer);
      advance();
    }));
  }
}

std::optional<Fetcher::Piece> Fetcher::next_piece() {
  if (pieces_left_ == 0) {
    const std::optional<uint64_t> seq = asked_all_ ? std::nullopt : book_.next_without_bytes(cursor_.seq);
    asked_all_ = !seq;
    if (!seq) return std::nullopt;
    cursor_ = {.seq = *seq};
    pieces_left_ = std::max<uint64_t>(1, (book_.chain().at(*seq).label.bytes + kFetchBytes - 1) / kFetchBytes);
  }
  if (cursor_.seq <= book_.collected()) pieces_left_ = 1;
  const Piece piece{.question = cursor_, .is_last = --pieces_left_ == 0};
  ++cursor_.piece;
  return piece;
}

void Fetcher::store_answers() {
  for (;;) {
    if (intake_ && intake_->done()) finish_batch();
    if (asked_.empty() || intake_ended_ || (intake_ && intake_->crowded())) return;
    const Piece& piece = asked_.front();
    if (!piece.bytes) return;
    if (!intake_) intake_.emplace(context_, true, [this] { advance(); });
    intake_seq_ = piece.question.seq;
    intake_->add(*piece.bytes);
    intake_ended_ = piece.is_last;
    if (piece.is_last) intake_->end();
    asked_.pop_front();
  }
}

void Fetcher::finish_batch() {
  RM_CHECK(intake_.has_value());
  if (book_.lacks_bytes(intake_seq_) && intake_->take_sha256() == book_.chain().at(intake_seq_).label.sha256) {
    supply_(intake_seq_, intake_->payload());
  }
  intake_.reset();
  intake_ended_ = false;
}

}  // namespace relaymesh::custody
