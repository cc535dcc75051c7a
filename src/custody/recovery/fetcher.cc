#include "custody/recovery/fetcher.h"

#include "custody/outbox/damage_search.h"
#include "custody/outbox/loans.h"
#include "custody/recovery/answerer.h"
#include "custody/room/room.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostOpenFetches = 12;
/// Later answers wait in memory for an earlier one, which the receiver could withhold.
constexpr uint64_t kMostWaitingBytes = 4 * kMostOpenFetches * kFetchBytes;
/// Questions bring less than this in a moment.
constexpr uint64_t kLeastRecallBytes = 1024 * 1024;
// More than a stream brings between two recalls.
constexpr uint64_t kMostRecallBytes = 1024 * 1024 * 1024;
constexpr uint64_t kMostRecallBatches = 100'000;

}  // namespace

std::optional<Twin> find_twin(StoreContext& context, const OutboxBook& book, uint64_t seq,
                              const store::PayloadPtr& fetched) {
  const EntryPtr entry = book.chain().at(seq).value_or(nullptr);
  // Bytes that this outbox cannot read may be the very ones that another has.
  if (!entry || entry->payload || entry->label.bytes < kLeastSharedBytes) return std::nullopt;
  const Label& label = entry->label;
  const auto twin_of = [&](OutboxBook* other, uint64_t found, const store::Payload& theirs) {
    const std::shared_ptr<store::Payload> payload = context.store->new_payload();
    for (const store::Extent& extent : theirs.extents()) payload->add(extent);
    return Twin{other, found, label.bytes, payload};
  };
  for (Book& other : context.books->all()) {
    if (other.side() != Side::kOutbox || other.key().with.channel != book.key().with.channel) continue;
    auto& outbox = static_cast<OutboxBook&>(other);
    const std::optional<uint64_t> found = outbox.find(label.id).value_or(std::nullopt);
    if (!found) continue;
    if (const store::PayloadPtr theirs = outbox.bytes_to_share(*found, label.sha256))
      return twin_of(&outbox, *found, *theirs);
  }
  if (!context.loans) return std::nullopt;
  const std::optional<Entry> lent =
      fetched ? context.loans->borrow_or_offer({context.store->seat().number, book.key().with, seq, label, fetched})
              : context.loans->borrow(book.channel(), label.id, label.sha256);
  return lent ? std::optional(twin_of(nullptr, 0, *lent->payload)) : std::nullopt;
}

Fetcher::Fetcher(StoreContext& context, OutboxBook& book, protocol::SendChannel& channel, Supply supply)
    : context_(context),
      book_(book),
      channel_(channel),
      supply_(std::move(supply)),
      way_back_(context.ways_back[book.key().with]),
      latest_(book.last()) {
  way_back_.fetcher = this;
  advance();
  recall();
}

Fetcher::Gap Fetcher::latest_gap(uint64_t floor) {
  while (latest_ > floor && !book_.lacks_bytes(latest_)) --latest_;
  Gap gap{.first = latest_ + 1};
  // Of the batches within it that are here, and would come in vain.
  uint64_t wasted = 0;
  for (uint64_t seq = latest_; seq > floor && gap.bytes < kMostRecallBytes && latest_ - seq < kMostRecallBatches;
       --seq) {
    const uint64_t bytes = book_.chain().recent(seq).label.bytes;
    if (book_.lacks_bytes(seq)) {
      gap = {seq, gap.bytes + bytes};
      continue;
    }
    if (!book_.is_stopped(seq)) wasted += bytes;
    if (wasted > std::max(gap.bytes, kLeastRecallBytes) || gap.first - seq > kMostSkippedInRecall) break;
  }
  return gap;
}

void Fetcher::recall() {
  if (recall_is_open_ || (asked_all_ && !has_recalled_)) return;
  // Questions are left the batch that they have nearly finished.
  const uint64_t asked = cursor_.seq - (pieces_left_ * kFetchBytes > kLeastRecallBytes ? 1 : 0);
  const uint64_t floor = std::max({asked, book_.collected(), book_.chain().archived()});
  Gap gap = latest_gap(floor);
  // So are those too few to be worth a recall.
  while (gap.bytes < kLeastRecallBytes && gap.bytes > 0) {
    latest_ = gap.first - 1;
    gap = latest_gap(floor);
  }
  const Recall wanted{.first = gap.first, .last = latest_, .in_any_channel = !book_.channel().empty()};
  const bool recalls = gap.bytes > 0 && reserve(book_.chain().recent(wanted.last));
  if (!std::exchange(has_recalled_, recalls) && !recalls) return;
  recall_is_open_ = true;
  channel_.ask(encode(recalls ? wanted : Recall{}), 0, lifetime_.guard([this](ByteView) { recall_is_open_ = false; }));
}

std::shared_ptr<Reservation> Fetcher::admit(const ReturnedRecord& returned) {
  const uint64_t seq = returned.seq;
  const EntryPtr entry = lacking(seq);
  return entry && entry->label.bytes == returned.bytes ? reserve(*entry) : nullptr;
}

void Fetcher::take(uint64_t seq, const std::optional<crypto::Digest>& sha256, store::PayloadPtr payload,
                   std::shared_ptr<Reservation> room) {
  if (const EntryPtr entry = lacking(seq); !entry || sha256 != entry->label.sha256) return;
  supply_(seq, std::move(payload), std::move(room));
}

void Fetcher::advance() {
  store_answers();
  if (asked_all_ || context_.failed() || context_.store->crowded() || !make_headroom(context_)) return;
  while (open_questions_ < kMostOpenFetches && waiting_bytes_ < kMostWaitingBytes && ask_next()) continue;
}

EntryPtr Fetcher::lacking(uint64_t seq) const {
  return seq <= book_.last() && book_.lacks_bytes(seq) ? book_.chain().at(seq).value_or(nullptr) : nullptr;
}

std::shared_ptr<Reservation> Fetcher::reserve(const Entry& entry) {
  const uint64_t bytes = entry.label.bytes;
  auto room = std::make_shared<Reservation>(book_.bytes());
  const Task take = [&] { room->set(bytes); };
  return make_room(context_, book_, bytes, 0, take, Arrival::kFetchedBack) == Lack::kNothing ? room : nullptr;
}

bool Fetcher::ask_next() {
  if (is_reading_twin_) return false;
  if (pieces_left_ > 0) return ask_piece();
  const std::optional<uint64_t> first = book_.next_without_bytes(cursor_.seq);
  asked_all_ = !first;
  if (!first) return false;
  if (const std::optional<Twin> twin = *first != without_twin_ ? find_twin(context_, book_, *first) : std::nullopt) {
    try_twin(*first, *twin);
    return false;
  }
  if (const EntryPtr entry = lacking(*first); entry && bytes_in_answer(entry->label.bytes) > kFetchBytes) {
    room_ = reserve(*entry);
    if (!room_) return false;
    cursor_ = {.seq = *first};
    pieces_left_ = (entry->label.bytes + kFetchBytes - 1) / kFetchBytes;
    return ask_piece();
  }
  std::vector<Piece*> pieces;
  for (uint64_t seq = *first, bytes = 0; pieces.size() < kMaxSmallBatches; ++seq) {
    const EntryPtr entry = lacking(seq);
    if (!entry) break;
    bytes += bytes_in_answer(entry->label.bytes);
    std::shared_ptr<Reservation> room = bytes <= kFetchBytes ? reserve(*entry) : nullptr;
    if (!room) break;
    pieces.push_back(&asked_.emplace_back(Piece{.seq = seq, .is_last = true, .room = std::move(room)}));
    cursor_ = {.seq = seq};
  }
  if (pieces.empty()) return false;
  ask(SmallBatchesQuestion{*first, pieces.size()}, [this, pieces](ByteView answer) {
    Reader reader(answer);
    for (Piece* piece : pieces) fill(*piece, reader.blob(kFetchBytes));
  });
  return true;
}

void Fetcher::try_twin(uint64_t seq, const Twin& twin) {
  is_reading_twin_ = true;
  const auto go_on = [this, seq, payload = twin.payload](bool is_sound) {
    is_reading_twin_ = false;
    if (is_sound) {
      supply_(seq, payload, nullptr);
    } else {
      without_twin_ = seq;
      cursor_ = {.seq = seq - 1};
    }
    advance();
  };
  cursor_ = {.seq = seq};
  check_bytes_once_synced(*context_.store, twin.payload, lifetime_.guard(go_on));
}

bool Fetcher::ask_piece() {
  if (!book_.lacks_bytes(cursor_.seq)) pieces_left_ = 1;
  Piece& piece = asked_.emplace_back(Piece{.seq = cursor_.seq, .is_last = --pieces_left_ == 0, .room = room_});
  if (piece.is_last) room_.reset();
  ask(cursor_, [this, &piece](ByteView answer) { fill(piece, answer); });
  ++cursor_.piece;
  return true;
}

void Fetcher::ask(const Question& question, std::function<void(ByteView)> answered) {
  ++open_questions_;
  channel_.fetch(encode(question), kFetchBytes,
                 lifetime_.guard([this, answered = std::move(answered)](ByteView answer) {
                   --open_questions_;
                   answered(answer);
                   advance();
                 }));
}

void Fetcher::fill(Piece& piece, ByteView bytes) {
  piece.bytes = Buffer::copy_of(bytes);
  waiting_bytes_ += sizeof(Piece) + bytes.size();
}

void Fetcher::store_answers() {
  for (;;) {
    if (intake_ && intake_->done()) finish_batch();
    if (asked_.empty() || (intake_ && (taken_.is_last || intake_->crowded()))) return;
    const std::optional<Buffer> bytes = asked_.front().bytes;
    if (!bytes) return;
    taken_ = std::move(asked_.front());
    asked_.pop_front();
    waiting_bytes_ -= sizeof(Piece) + bytes->size();
    if (!intake_) intake_.emplace(context_, true, [this] { advance(); }).expect(taken_.room->amount());
    intake_->add(*bytes);
    if (taken_.is_last) intake_->end();
  }
}

void Fetcher::finish_batch() {
  RM_CHECK(intake_.has_value());
  take(taken_.seq, intake_->take_sha256(), intake_->payload(), taken_.room);
  intake_.reset();
  taken_ = {};
}

}  // namespace relaymesh::custody
