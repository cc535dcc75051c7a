#include "custody/inbox/stream_reader.h"

#include "custody/compression/frames.h"
#include "custody/compression/markup.h"
#include "custody/recovery/fetcher.h"
#include "custody/room/room.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostPendingRecords = 4096;
constexpr size_t kMaxChunkHeaderBytes = 3;
/// With the commit that is under way, this is what a crash can cost of a large batch.
constexpr size_t kChunksBetweenSaves = 8 * 1024 * 1024 / store::kChunkBytes;
/// A run may overshoot the inbox's limits by this part of them.
constexpr uint64_t kRunsInInbox = 16;
constexpr std::string_view kBrokenFrame = "a compressed chunk does not expand to its size";

/// Null if none waits for it.
Fetcher* fetcher_of(const StoreContext& context, const Book& book, const ReturnedRecord& returned) {
  const auto way = context.ways_back.find({book.peer(), returned.channel.empty() ? book.channel() : returned.channel});
  return way != context.ways_back.end() ? way->second.fetcher : nullptr;
}

}  // namespace

StreamReader::StreamReader(StoreContext& context, InboxBook& book, Tail& tail, protocol::ReceiveChannel& channel,
                           std::function<void(const Status&)> on_taken)
    : context_(context), book_(book), tail_(tail), channel_(channel), on_taken_(std::move(on_taken)) {}

uint64_t StreamReader::most_run_weight(const Options& options) {
  return std::min(kMaxRunWeight, std::min(options.inbox_bytes, options.max_names * run_weight(0)) / kRunsInInbox);
}

void StreamReader::add(Buffer bytes) {
  if (stopped_ || bytes.empty()) return;
  unread_.push_back(std::move(bytes));
  advance();
}

void StreamReader::advance() {
  full_ = false;
  do {
    deliver_whole();
  } while (may_read() && (chunk_bytes_left_ > 0   ? read_chunk()
                          : batch_bytes_left_ > 0 ? read_chunk_header()
                                                  : read_record()));
  save_part(kChunksBetweenSaves);
  if (consumed_bytes_ > 0) channel_.consumed(std::exchange(consumed_bytes_, 0));
  if (full_ || tail_.lacks_room()) channel_.stall();
}

void StreamReader::stop() {
  save_part(1);
  stopped_ = true;
  full_ = false;
  unread_.clear();
  pending_.clear();
}

bool StreamReader::may_read() {
  if (stopped_ || unread_.empty() || context_.failed() || pending_.size() >= kMostPendingRecords) return false;
  if (tail_.crowded() || (!pending_.empty() && pending_.front().intake->crowded())) return false;
  const auto go_on = [this] {
    awaits_store_ = false;
    advance();
  };
  if (context_.store->crowded()) {
    if (!std::exchange(awaits_store_, true)) context_.store->when_uncrowded(lifetime_.guard(go_on));
    return false;
  }
  if (batch_bytes_left_ == 0 && context_.archiver->holds_back(book_) && run_weight_ == 0) {
    if (!std::exchange(awaits_store_, true)) context_.archiver->after_round(lifetime_.guard(go_on));
    return false;
  }
  if (batch_bytes_left_ == 0) return true;
  if (Promise& promise = pending_.back().intake->promise(); !promise.obtain()) {
    if (!std::exchange(awaits_store_, true)) context_.awaiting_grant.emplace_back(lifetime_.guard(go_on));
    set_full(promise.is_denied());
    return false;
  }
  set_full(!make_headroom(context_));
  return !full_;
}

void StreamReader::set_full(bool is_full) {
  full_ = is_full;
  if (is_full && book_.collected() == book_.last())
    context_.oversized_bytes = std::max(context_.oversized_bytes, batch_bytes_);
}

uint64_t StreamReader::shortfall() const {
  if (!full_ || lacks_names_ || book_.collected() < book_.last()) return 0;
  return disk_shortfall(context_, batch_bytes_, batch_bytes_left_ > 0 ? 0 : less(batch_bytes_, book_.part_bytes()));
}

bool StreamReader::read_record() {
  Pending pending;
  Record& record = pending.arrival.record;
  const size_t size = peek(kMaxDetailedRecordBytes, [&](Reader& reader) { record = codec_.read(reader); });
  if (size == 0) return false;
  if (const auto* batch = std::get_if<BatchRecord>(&record); batch != nullptr && !begin_batch(*batch, pending)) {
    return false;
  }
  if (const auto* returned = std::get_if<ReturnedRecord>(&record)) begin_returned(*returned, pending);
  if (std::holds_alternative<SentRecord>(record)) run_weight_ = 0;
  drop(size);
  codec_.note(record);
  pending_.push_back(std::move(pending));
  return true;
}

bool StreamReader::begin_batch(const BatchRecord& batch, Pending& pending) {
  const std::optional<InboxBook::Part>& part = book_.part();
  const bool resumes = batch.first_chunk > 0;
  const uint64_t bytes = batch.has_bytes() ? batch.bytes : 0;
  if (resumes && (has_read_a_batch_ || !part || part->bytes != bytes || part->check != batch.check ||
                  part->chunks != batch.first_chunk)) {
    return refuse_stream(fail("a batch resumes from chunks that are not here"));
  }
  if (!resumes && !has_read_a_batch_) book_.drop_part();
  const uint64_t kept_bytes = batch.first_chunk * store::kChunkBytes;
  batch_bytes_ = bytes;
  const auto take = [&] {
    has_read_a_batch_ = true;
    batch_bytes_left_ = bytes - kept_bytes;
    pending.arrival.room = std::make_unique<Reservation>(book_.bytes());
    pending.arrival.room->set(batch_bytes_left_);
    pending.intake = std::make_unique<Intake>(context_, true, [this] { advance(); });
    if (resumes && part) pending.intake->resume(*part);
    pending.intake->expect(bytes);
  };
  if (run_weight_ == 0) {
    lacks_names_ = !make_room_for_inbox_names(context_, book_, pending_.size() + 1);
    full_ = lacks_names_;
    if (!full_) set_full(make_room(context_, book_, bytes, kept_bytes, std::cref(take)) != Lack::kNothing);
    if (full_) return false;
  } else if (run_weight_ + run_weight(bytes) > most_run_weight(context_.options)) {
    return refuse_stream(fail("too many batches came without the sender's signature"));
  } else {
    take();
    // Those before it in the run cannot be collected until its signature has come.
    pending.intake->promise().take();
  }
  run_weight_ += run_weight(bytes);
  if (bytes == 0) pending.intake->end();
  return true;
}

void StreamReader::begin_returned(const ReturnedRecord& returned, Pending& pending) {
  if (Fetcher* fetcher = fetcher_of(context_, book_, returned)) pending.spool_room = fetcher->admit(returned);
  batch_bytes_left_ = batch_bytes_ = returned.bytes;
  pending.intake = std::make_unique<Intake>(context_, pending.spool_room != nullptr, [this] { advance(); });
  if (pending.spool_room) pending.intake->expect(returned.bytes);
  if (returned.bytes == 0) pending.intake->end();
}

bool StreamReader::read_chunk_header() {
  chunk_bytes_ = std::min<uint64_t>(batch_bytes_left_, store::kChunkBytes);
  size_t frame_bytes = 0;
  const size_t size = peek(kMaxChunkHeaderBytes, [&](Reader& reader) { frame_bytes = reader.varint(chunk_bytes_); });
  if (size == 0) return false;
  drop(size);
  chunk_bytes_left_ = frame_bytes > 0 ? frame_bytes : chunk_bytes_;
  if (frame_bytes > 0) frame_.emplace();
  return true;
}

bool StreamReader::read_chunk() {
  Intake& intake = *pending_.back().intake;
  Buffer bytes = take(chunk_bytes_left_);
  chunk_bytes_left_ -= bytes.size();
  if (frame_) {
    frame_->push_back(std::move(bytes));
  } else {
    intake.add(std::move(bytes));
  }
  if (chunk_bytes_left_ > 0) return true;
  if (frame_ && !take_frame(std::move(*frame_), intake)) return false;
  frame_.reset();
  batch_bytes_left_ -= chunk_bytes_;
  if (batch_bytes_left_ == 0) intake.end();
  return true;
}

bool StreamReader::take_frame(store::Pieces frame, Intake& intake) {
  const bool is_markup = markup::is_frame(frame);
  if (accepted_ < (is_markup ? Compression::kMarkup : Compression::kFull))
    return refuse_stream(fail("{} was compressed, though that is refused", is_markup ? "markup" : "all text"));
  // Only so short a chunk can add to the dictionary, which the next may need.
  if (chunk_bytes_ > markup::kMostLessonBytes) {
    intake.add_packed(std::move(frame), chunk_bytes_, dictionary_);
    return true;
  }
  std::optional<Buffer> chunk = unpack(frame, chunk_bytes_, dictionary_);
  if (chunk) intake.add(std::move(*chunk));
  return chunk || refuse_stream(fail(kBrokenFrame));
}

size_t StreamReader::peek(size_t most_bytes, const std::function<void(Reader&)>& parse) {
  Bytes joined;
  ByteView front = unread_.front().view();
  if (front.size() < most_bytes && unread_.size() > 1) {
    // Most records are far shorter than they may be.
    Reader first(front);
    parse(first);
    if (first.ok()) return front.size() - first.remaining();
    for (auto piece = unread_.begin(); piece != unread_.end() && joined.size() < most_bytes; ++piece) {
      joined.insert(joined.end(), piece->data(), piece->data() + std::min(piece->size(), most_bytes));
    }
    front = joined;
  }
  front = front.first(std::min(front.size(), most_bytes));
  Reader reader(front);
  parse(reader);
  if (reader.ok()) return front.size() - reader.remaining();
  if (front.size() == most_bytes) {
    refuse_stream(fail("the stream holds a record that this release cannot read"));
  } else {
    consumed_bytes_ += front.size() - std::min(front.size(), consumed_ahead_bytes_);
    consumed_ahead_bytes_ = std::max(consumed_ahead_bytes_, front.size());
  }
  return 0;
}

Buffer StreamReader::take(size_t most_bytes) {
  Buffer& front = unread_.front();
  Buffer bytes = front.slice(0, std::min(front.size(), most_bytes));
  front = front.slice(bytes.size());
  if (front.empty()) unread_.pop_front();
  const size_t counted = std::min(bytes.size(), consumed_ahead_bytes_);
  consumed_ahead_bytes_ -= counted;
  consumed_bytes_ += bytes.size() - counted;
  return bytes;
}

void StreamReader::drop(size_t bytes) {
  while (bytes > 0) bytes -= take(bytes).size();
}

void StreamReader::deliver_whole() {
  if (!pending_.empty() && pending_.front().intake && pending_.front().intake->damage()) {
    const Error damage = *pending_.front().intake->damage();
    context_.on_event({Event::Level::kWarning, "store_damaged", book_.label(), damage.message});
    refuse_stream(fail("the part of a batch that had come must be sent again: {}", damage.message));
  }
  while (!pending_.empty() && !tail_.crowded() && (!pending_.front().intake || pending_.front().intake->done())) {
    Pending whole = std::move(pending_.front());
    pending_.pop_front();
    if (whole.intake) {
      const std::optional<crypto::Digest> sha256 = whole.intake->take_sha256();
      if (!sha256) {
        refuse_stream(fail(kBrokenFrame));
        return;
      }
      whole.arrival.sha256 = *sha256;
      whole.arrival.payload = whole.intake->payload();
    }
    if (const auto* returned = std::get_if<ReturnedRecord>(&whole.arrival.record)) {
      Fetcher* fetcher = whole.spool_room ? fetcher_of(context_, book_, *returned) : nullptr;
      if (fetcher != nullptr)
        fetcher->take(returned->seq, whole.arrival.sha256, whole.arrival.payload, whole.spool_room);
      continue;
    }
    const Status taken = tail_.take(std::move(whole.arrival));
    taken ? on_taken_(taken) : void(refuse_stream(taken));
  }
}

void StreamReader::save_part(size_t least_new_chunks) {
  if (pending_.empty() || !std::holds_alternative<BatchRecord>(pending_.front().arrival.record) || !tail_.empty())
    return;
  Pending& next = pending_.front();
  const auto& batch = std::get<BatchRecord>(next.arrival.record);
  InboxBook::Part part = next.intake->part();
  const uint64_t bytes = part.chunks * store::kChunkBytes;
  if (bytes < book_.part_bytes() + least_new_chunks * store::kChunkBytes || bytes >= batch.bytes) return;
  part.bytes = batch.bytes;
  part.check = batch.check;
  book_.save_part(std::move(part));
  next.arrival.room->set(batch.bytes - bytes);
  context_.store->when_durable([] {});
}

bool StreamReader::refuse_stream(const Status& fault) {
  // The fault may lie in the chunks that were kept.
  pending_.clear();
  book_.drop_part();
  stop();
  on_taken_(fault);
  return false;
}

}  // namespace relaymesh::custody
