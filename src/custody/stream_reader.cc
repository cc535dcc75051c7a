#include "custody/stream_reader.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostPendingRecords = 4096;
constexpr size_t kMaxChunkHeaderBytes = 3;
static_assert(kMaxRecordBytes <= protocol::kMaxKeptBytes);

}  // namespace

StreamReader::StreamReader(Context& context, Book& book, protocol::ReceiveChannel& channel, InboxStats& stats,
                           std::function<bool(Arrival)> deliver)
    : context_(context), book_(book), channel_(channel), stats_(stats), deliver_(std::move(deliver)) {}

void StreamReader::add(Buffer bytes) {
  if (refused_ || bytes.empty()) return;
  unread_.push_back(std::move(bytes));
  advance();
}

void StreamReader::advance() {
  stats_.full = false;
  do {
    deliver_whole();
  } while (may_read() && (chunk_bytes_left_ > 0   ? read_chunk()
                          : batch_bytes_left_ > 0 ? read_chunk_header()
                                                  : read_record()));
  if (consumed_bytes_ > 0) channel_.consumed(std::exchange(consumed_bytes_, 0));
}

bool StreamReader::may_read() {
  if (refused_ || unread_.empty() || context_.failed() || pending_.size() >= kMostPendingRecords) return false;
  if (!pending_.empty() && pending_.front().intake->crowded()) return false;
  if (context_.store->crowded()) {
    if (std::exchange(awaits_store_, true)) return false;
    context_.store->when_uncrowded(lifetime_.guard([this] {
      awaits_store_ = false;
      advance();
    }));
    return false;
  }
  stats_.full = !context_.store->has_room_for(0);
  return !stats_.full;
}

bool StreamReader::read_record() {
  Pending pending;
  const size_t size =
      peek(kMaxRecordBytes, [&](Reader& reader) { pending.record = custody::read_record(reader, previous_id_); });
  if (size == 0) return false;
  const auto* batch = std::get_if<BatchRecord>(&pending.record);
  const uint64_t bytes = batch != nullptr ? batch->bytes : 0;
  // An empty inbox takes a batch of any size, or a large one would stop its session for good.
  const bool bytes_fit = book_.bytes().used() == 0 || context_.fits(book_.bytes(), bytes, context_.options.inbox_bytes);
  stats_.full = !bytes_fit || !context_.store->has_room_for(bytes) ||
                !book_.names().fits(pending_.size() + 1, context_.options.max_names);
  if (stats_.full) return false;
  drop(size);
  if (batch != nullptr) {
    previous_id_ = batch->id;
    batch_bytes_left_ = bytes;
    pending.room = std::make_unique<Reservation>(book_.bytes());
    pending.room->set(bytes);
    pending.intake = std::make_unique<Intake>(context_, true, [this] { advance(); });
    if (bytes == 0) pending.intake->end();
  }
  pending_.push_back(std::move(pending));
  return true;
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
  if (frame_) intake.add_packed(std::move(*frame_), chunk_bytes_);
  frame_.reset();
  batch_bytes_left_ -= chunk_bytes_;
  if (batch_bytes_left_ == 0) intake.end();
  return true;
}

size_t StreamReader::peek(size_t most_bytes, const std::function<void(Reader&)>& parse) {
  Bytes joined;
  ByteView front = unread_.front().view();
  if (front.size() < most_bytes) {
    for (auto piece = unread_.begin(); piece != unread_.end() && joined.size() < most_bytes; ++piece) {
      joined.insert(joined.end(), piece->data(), piece->data() + std::min(piece->size(), most_bytes));
    }
    front = joined;
  }
  front = front.first(std::min(front.size(), most_bytes));
  Reader reader(front);
  parse(reader);
  if (reader.ok()) return front.size() - reader.remaining();
  if (front.size() == most_bytes) refuse_stream();
  return 0;
}

Buffer StreamReader::take(size_t most_bytes) {
  Buffer& front = unread_.front();
  Buffer bytes = front.slice(0, std::min(front.size(), most_bytes));
  front = front.slice(bytes.size());
  if (front.empty()) unread_.pop_front();
  consumed_bytes_ += bytes.size();
  return bytes;
}

void StreamReader::drop(size_t bytes) {
  while (bytes > 0) bytes -= take(bytes).size();
}

void StreamReader::deliver_whole() {
  while (!pending_.empty() && (!pending_.front().intake || pending_.front().intake->done())) {
    Pending whole = std::move(pending_.front());
    pending_.pop_front();
    Arrival arrival{.record = std::move(whole.record)};
    if (whole.intake) {
      const std::optional<crypto::Digest> sha256 = whole.intake->take_sha256();
      if (!sha256) return refuse_stream();
      arrival.sha256 = *sha256;
      arrival.payload = whole.intake->payload();
    }
    if (!deliver_(std::move(arrival))) return refuse_stream();
  }
}

void StreamReader::refuse_stream() {
  refused_ = true;
  ++stats_.refused_streams;
  unread_.clear();
  pending_.clear();
}

}  // namespace relaymesh::custody
