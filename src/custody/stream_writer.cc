#include "custody/stream_writer.h"

#include "custody/compression.h"
#include "custody/intake.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostSlots = 8;
constexpr size_t kMostPartsInSlot = 128;
/// Otherwise a slot is one chunk, so that the chunks of one batch are compressed side by side.
constexpr uint64_t kMostReadBytesInSlot = 4 * store::kChunkBytes;
/// The transport cuts generations no differently if more than this is to come.
constexpr uint64_t kLookAheadBytes = 16 * 1024 * 1024;
constexpr uint64_t kLookAheadBatches = 512;

}  // namespace

void StreamWriter::Load::prepare(store::Disk& disk, bool compress) {
  for (Part& part : parts) {
    if (part.extent && part.chunk.empty()) {
      const Result<Buffer> bytes = store::read_chunk(disk, *part.extent);
      if (!bytes) {
        status = tl::unexpected(bytes.error());
        return;
      }
      part.chunk = {*bytes};
    }
    if (part.extent) {
      const std::optional<Buffer> frame = compress && looks_compressible(part.chunk) ? pack(part.chunk) : std::nullopt;
      part.records.varint(frame ? frame->size() : 0);
      if (frame) {
        saved_bytes += part.extent->size - frame->size();
        part.chunk = {*frame};
      }
    }
    stream.push_back(Buffer::copy_of(part.records.view()));
    std::ranges::move(part.chunk, std::back_inserter(stream));
  }
}

StreamWriter::StreamWriter(Context& context, const Book& book, protocol::SendChannel& channel, const Progress& receiver,
                           OutboxStats& stats)
    : context_(context), book_(book), channel_(channel), stats_(stats), seq_(receiver.seq) {
  if (book.collected() > receiver.collected) collected_to_restore_ = book.collected();
}

void StreamWriter::allow(uint64_t seq) {
  allowed_ = seq;
  pump();
}

bool StreamWriter::has_more() const { return payload_ || collected_to_restore_ || seq_ < allowed_; }

void StreamWriter::pump() {
  for (;;) {
    if (!slots_.empty() && slots_.front().ready) {
      const Slot& slot = slots_.front();
      if (!slot.load->status) return context_.store->fail_to_read(slot.load->status.error());
      write_slot(slot);
      slots_.pop_front();
    } else if (has_more() && slots_.size() < kMostSlots && channel_.room() > slot_bytes_) {
      start_slot();
    } else {
      return;
    }
  }
}

void StreamWriter::start_slot() {
  Slot& slot = slots_.emplace_back();
  const bool compress = context_.options.compression;
  bool reads = false;
  uint64_t bytes_to_compress = 0;
  const uint64_t read_bytes = std::min(kMostReadBytesInSlot, channel_.room() - slot_bytes_);
  while (has_more() && (slot.bytes < store::kChunkBytes || (reads && slot.bytes < read_bytes)) &&
         slot.load->parts.size() < kMostPartsInSlot) {
    Part& part = slot.load->parts.emplace_back(next_part());
    if (!part.extent) continue;
    slot.bytes += part.extent->size;
    slot.payloads.push_back(payload_);
    if (next_chunk_ == payload_->extents().size()) payload_.reset();
    reads |= part.chunk.empty();
    if (compress && looks_compressible(part.chunk)) bytes_to_compress += part.extent->size;
  }
  slot_bytes_ += slot.bytes;
  Task job = [load = slot.load, disk = context_.store->disk(),
              compress = compress && (reads || bytes_to_compress > 0)] { load->prepare(*disk, compress); };
  slot.ready = !reads && bytes_to_compress <= kInlineBytes;
  if (slot.ready) return job();
  context_.runtime.offload(reads ? Work::kDisk : Work::kCompute, std::move(job), lifetime_.guard([this, &slot] {
    slot.ready = true;
    pump();
  }));
}

StreamWriter::Part StreamWriter::next_part() {
  Part part;
  if (!payload_) {
    const Record record = next_record();
    write_record(part.records, record, previous_id_);
    if (const auto* batch = std::get_if<BatchRecord>(&record)) previous_id_ = batch->id;
  }
  if (payload_) {
    part.extent = payload_->extents()[next_chunk_++];
    part.chunk = context_.store->take_recent(*part.extent);
  }
  return part;
}

Record StreamWriter::next_record() {
  if (collected_to_restore_) return CollectedRecord{std::exchange(collected_to_restore_, std::nullopt).value_or(0)};
  const Chain& chain = book_.chain();
  if (seq_ < chain.base().seq) {
    seq_ = chain.base().seq;
    return CheckpointRecord{chain.base(), book_.head_over(seq_).signature};
  }
  const Entry& entry = chain.at(++seq_);
  if (!entry.payload) return NameRecord{entry.label};
  if (entry.label.bytes > 0) payload_ = entry.payload;
  next_chunk_ = 0;
  return BatchRecord{.id = entry.label.id, .bytes = entry.label.bytes, .check = Reader(entry.chain).array<4>()};
}

void StreamWriter::write_slot(const Slot& slot) {
  slot_bytes_ -= slot.bytes;
  stats_.streamed_bytes += slot.bytes;
  stats_.compression_saved_bytes += slot.load->saved_bytes;
  uint64_t following = size_of(slot.load->stream) + bytes_to_come();
  for (Buffer& bytes : slot.load->stream) {
    following -= bytes.size();
    channel_.write(std::move(bytes), following);
  }
}

uint64_t StreamWriter::bytes_to_come() const {
  uint64_t bytes = slot_bytes_;
  if (payload_) {
    const std::vector<store::Extent>& extents = payload_->extents();
    bytes += (extents.size() - 1 - next_chunk_) * store::kChunkBytes + extents.back().size;
  }
  const uint64_t first = std::max(seq_, book_.expired()) + 1;
  for (uint64_t seq = first; seq <= allowed_ && seq < first + kLookAheadBatches && bytes < kLookAheadBytes; ++seq) {
    if (const Entry& entry = book_.chain().at(seq); entry.payload) bytes += entry.label.bytes;
  }
  return bytes;
}

}  // namespace relaymesh::custody
