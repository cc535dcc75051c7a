#include "custody/outbox/stream_writer.h"

#include "custody/compression.h"
#include "custody/intake.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostSlots = 8;
constexpr size_t kMostPartsInSlot = 128;
/// Otherwise a slot is one chunk, so that the chunks of one batch are compressed side by side.
constexpr uint64_t kMostReadBytesInSlot = 4 * store::kChunkBytes;
/// Copying a shorter one costs less than the transport spends on a piece.
constexpr size_t kLeastLonePieceBytes = 16 * 1024;
/// The transport cuts generations no differently if more than this is to come.
constexpr uint64_t kLookAheadBytes = 16 * 1024 * 1024;
constexpr uint64_t kLookAheadBatches = 512;
/// While compression is off, some chunks are compressed to see what it would save: all at first, and then ever fewer.
constexpr uint64_t kMostChunksPerSample = 128;
constexpr uint64_t kBytesPerStepOfSampling = 1024 * 1024;
/// New batches wait behind them, for about 20 s. Copies that the bank has collected are worth no longer.
constexpr uint64_t kMostBridgedNames = 1'000'000;

}  // namespace

store::DiskStatus StreamWriter::Load::read(store::Disk& disk, bool any_damage_fails) {
  for (Part& part : parts) {
    if (!part.extent || !part.chunk.empty()) continue;
    const store::DiskResult<Buffer> bytes = store::read_chunk(disk, *part.extent);
    if (!bytes && (any_damage_fails || part.seq == 0 || bytes.error().is_shortage))
      return tl::unexpected(bytes.error());
    if (!bytes) {
      unreadable.emplace(part.seq, bytes.error());
      break;
    }
    part.chunk = {*bytes};
  }
  return {};
}

void StreamWriter::Load::encode(bool compress) {
  Writer joined;
  const auto end_joined = [&] {
    if (!joined.view().empty()) stream.push_back(Buffer::copy_of(std::exchange(joined, {}).view()));
  };
  for (Part& part : parts) {
    if (part.extent) {
      const bool packs = part.seq > 0 && (compress || part.sample_weight > 0) && looks_compressible(part.chunk);
      const std::optional<Buffer> frame = packs ? pack(part.chunk) : std::nullopt;
      part.saved_bytes = frame ? part.extent->size - frame->size() : 0;
      part.records.varint(frame && compress ? frame->size() : 0);
      if (frame && compress) part.chunk = {*frame};
    }
    joined.raw(part.records.view());
    for (Buffer& piece : part.chunk) {
      if (piece.size() < kLeastLonePieceBytes) {
        joined.raw(piece.view());
      } else {
        end_joined();
        stream.push_back(std::move(piece));
      }
    }
  }
  end_joined();
}

StreamWriter::StreamWriter(Context& context, OutboxBook& book, protocol::SendChannel& channel, const Start& start,
                           OutboxStats& stats, std::function<Signed(const Head&)> sign,
                           std::function<void(const std::string&)> abort)
    : context_(context),
      book_(book),
      channel_(channel),
      stats_(stats),
      sign_(std::move(sign)),
      abort_(std::move(abort)),
      seq_(start.receiver.head.seq),
      old_heads_after_(seq_),
      old_heads_through_(book.receipted()),
      part_(start.receiver.part),
      most_run_weight_(start.receiver.most_run_weight),
      way_back_(context.ways_back[book.key().with]) {
  way_back_.writer = this;
  if (!start.restores_mark) return;
  const Mark& mark = book.mark();
  const Read<Head> collected = book.chain().head(mark.seq);
  aborted_ = !collected;
  if (collected) mark_to_restore_ = {*collected, mark.collected};
  names_through_ = mark.seq;
  if (seq_ < names_through_) part_ = {};
  book_.hold_names(seq_ < names_through_);
  const uint64_t base = book.chain().base().seq;
  if (seq_ > 0 && seq_ < base && base - seq_ <= kMostBridgedNames)
    bridge_.reset(new Bridge{{context, book}, start.receiver.head});
}

StreamWriter::~StreamWriter() {
  way_back_.writer = nullptr;
  book_.hold_names(false);
  stats_.sending_seq = stats_.sending_bytes = 0;
}

void StreamWriter::allow(uint64_t seq) {
  allowed_ = seq;
  pump();
}

bool StreamWriter::has_more() const {
  return !aborted_ && !awaits_vault() &&
         (payload_ || recalled_ || mark_to_restore_ || owes_signature_ || (run_weight_ > 0 && !signs_later_) ||
          seq_ < std::max(allowed_, names_through_));
}

void StreamWriter::look_for_recalled() {
  const auto& ways = context_.ways_back;
  for (auto way = ways.lower_bound(book_.peer()); !recalled_ && way != ways.end() && way->first.peer == book_.peer();
       ++way) {
    Answerer* const answerer = way->second.answerer;
    if (answerer == nullptr || !answerer->has_recall() || answerer->returner() != this) continue;
    const std::string& channel = way->first.channel;
    uint64_t& taken = recalled_seqs_.try_emplace(channel, kMaxSeq + 1).first->second;
    recalled_ = answerer->take_recalled(taken);
    if (!recalled_) continue;
    taken = recalled_->record.seq;
    if (channel != book_.channel()) recalled_->record.channel = channel;
  }
}

bool StreamWriter::awaits_vault() const {
  if (!bridge_ || bridge_->end.seq == 0 || seq_ >= book_.chain().base().seq) return false;
  return !bridge_->is_whole || (seq_ == bridge_->end.seq && !old_head_);
}

void StreamWriter::look_in_vault() {
  bridge_->is_looking = true;
  bridge_->names.find(bridge_->end.seq + 1, Duration(), [this](const Chain* stretch) {
    bridge_->is_looking = false;
    const uint64_t seq = bridge_->end.seq;
    if (stretch == nullptr || !stretch->has(seq + 1) || stretch->head(seq) != bridge_->end) {
      aborted_ = bridge_->is_whole;
      if (aborted_) return abort_(fmt::format("the vault has lost the name of batch {} during a refill", seq + 1));
      bridge_->end = {};
    } else if (bridge_->is_whole) {
      bridge_->stretch = stretch;
      bridge_->end = stretch->head(stretch->last());
    } else {
      bridge_->is_whole = stretch->head(stretch->last()) == book_.chain().base().head();
      bridge_->end = bridge_->is_whole ? bridge_->start : stretch->head(stretch->last());
    }
    pump();
  });
}

void StreamWriter::pump() {
  for (;;) {
    look_for_recalled();
    if (!slots_.empty() && slots_.front().ready) {
      const Slot& slot = slots_.front();
      write_slot(slot);
      slots_.pop_front();
    } else if (has_more() && slots_.size() < kMostSlots && channel_.room() > slot_bytes_) {
      start_slot();
    } else if (!aborted_ && awaits_vault() && !bridge_->is_looking) {
      return look_in_vault();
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
    if ((compress || part.sample_weight > 0) && looks_compressible(part.chunk)) bytes_to_compress += part.extent->size;
  }
  slot_bytes_ += slot.bytes;
  const auto go_on = lifetime_.guard([this, &slot](bool succeeded = true) {
    if (const auto& unreadable = slot.load->unreadable) return give_up(unreadable->first, unreadable->second);
    slot.ready = succeeded;
    pump();
  });
  if (reads) {
    // A member's store fails instead, and another member's copy of it takes over.
    const bool is_members = context_.options.is_member;
    const auto job = [load = slot.load, disk = context_.store->disk(), compress, is_members]() -> store::DiskStatus {
      RM_TRY(load->read(*disk, is_members));
      if (!load->unreadable) load->encode(compress);
      return {};
    };
    context_.store->run_read(job, go_on);
  } else if (bytes_to_compress > kInlineBytes) {
    context_.runtime.offload(
        Work::kCompute, [load = slot.load, compress] { load->encode(compress); }, go_on);
  } else {
    slot.load->encode(compress);
    slot.ready = true;
  }
}

void StreamWriter::give_up(uint64_t seq, const Error& cause) {
  book_.note_unreadable(seq);
  aborted_ = true;
  abort_(fmt::format("batch {} cannot be read: {}", seq, cause.message));
}

Read<void> StreamWriter::write_record(Part& part) {
  RM_ASSIGN(const std::optional<Record> record, next_record());
  aborted_ = !record;
  record ? codec_.write(part.records, *record) : abort_("the receiver collected batches that it did not have");
  RM_ASSIGN(old_head_, take_old_head());
  return {};
}

StreamWriter::Part StreamWriter::next_part() {
  Part part;
  if (!payload_ && !write_record(part)) aborted_ = true;
  if (payload_) {
    const store::Extent& extent = payload_->extents()[next_chunk_];
    part.extent = extent;
    part.chunk = context_.store->take_recent(extent);
    part.seq = is_returning_ ? 0 : seq_;
    part.end = next_chunk_++ * store::kChunkBytes + extent.size;
    part.sample_weight = is_returning_ ? 0 : draw_sample_weight();
  }
  return part;
}

uint64_t StreamWriter::draw_sample_weight() {
  if (context_.options.compression) return 0;
  // By chance, so that batches which alternate in kind are sampled in proportion.
  const uint64_t one_in =
      std::min(kMostChunksPerSample, 1 + (stats_.streamed_bytes + slot_bytes_) / kBytesPerStepOfSampling);
  return context_.runtime.random().below(one_in) == 0 ? one_in : 0;
}

Read<std::optional<Record>> StreamWriter::next_record() {
  const History& chain = book_.chain();
  if (mark_to_restore_) return std::exchange(mark_to_restore_, std::nullopt);
  if (old_head_) {
    // The run ends here, or a head of today would come first for its batches.
    owes_signature_ = true;
    return std::exchange(old_head_, std::nullopt);
  }
  if (seq_ < names_through_) {
    owes_signature_ = true;
    if (seq_ >= chain.base().seq) {
      RM_ASSIGN(const EntryPtr entry, chain.at(++seq_));
      return NameRecord{entry->label};
    }
    if (bridge_ && bridge_->is_whole) return NameRecord{bridge_->stretch->at(++seq_).label};
    old_heads_after_ = seq_ = chain.base().seq;
    return CheckpointRecord{chain.base()};
  }
  if (seq_ < chain.base().seq) return std::nullopt;
  RM_ASSIGN(const EntryPtr next, seq_ < allowed_ ? chain.at(seq_ + 1) : nullptr);
  const bool run_ends = run_weight_ > 0 && (!next || run_weight_ + run_weight(next->label.bytes) > most_run_weight_);
  if (std::exchange(owes_signature_, false) || run_ends) {
    book_.hold_names(false);
    run_weight_ = 0;
    RM_ASSIGN(const Head head, chain.head(seq_));
    return SentRecord{sign_(head)};
  }
  is_returning_ = recalled_ && run_weight_ == 0 && (!is_returning_ || seq_ >= allowed_);
  if (recalled_ && is_returning_) {
    const ReturnedRecord record = recalled_->record;
    if (record.bytes > 0) payload_ = recalled_->payload;
    next_chunk_ = 0;
    recalled_.reset();
    look_for_recalled();
    return record;
  }
  if (!next || !next->payload) return std::nullopt;
  return begin_batch(*next);
}

Read<std::optional<OldHeadRecord>> StreamWriter::take_old_head() {
  if (seq_ <= old_heads_after_ || seq_ > old_heads_through_) return std::nullopt;
  old_heads_after_ = seq_;
  const auto head_over = [this](uint64_t seq) -> Read<std::optional<SignedHead>> {
    if (bridge_ && !book_.chain().has(seq)) return bridge_->names.head_over(seq);
    return book_.head_over(seq);
  };
  RM_ASSIGN(const std::optional<SignedHead> head, head_over(seq_));
  if (!head || head->seq != seq_ || !head->sent) return std::nullopt;
  const OldHeadRecord record{head->stored, *head->sent};
  if (seq_ >= names_through_) return record;
  RM_ASSIGN(const std::optional<SignedHead> next, head_over(seq_ + 1));
  if (next && next->seq <= names_through_ && stored_in_one_second(*head, *next)) return std::nullopt;
  return record;
}

Record StreamWriter::begin_batch(const Entry& entry) {
  ++seq_;
  const HeadAnswer::Part part = std::exchange(part_, {});
  const bool resumes = part.check == check_of(entry.chain) && part.chunks < entry.payload->extents().size();
  next_chunk_ = resumes ? part.chunks : 0;
  if (entry.label.bytes > 0) payload_ = entry.payload;
  run_weight_ += run_weight(entry.label.bytes);
  signs_later_ = signs_later_ || channel_.before_leaving(lifetime_.guard([this] {
    signs_later_ = false;
    pump();
  }));
  return BatchRecord{.id = entry.label.id,
                     .bytes = entry.label.bytes,
                     .check = check_of(entry.chain),
                     .name = entry.label.name,
                     .first_chunk = next_chunk_,
                     .details = entry.label.details};
}

void StreamWriter::write_slot(const Slot& slot) {
  slot_bytes_ -= slot.bytes;
  stats_.streamed_bytes += slot.bytes;
  for (const Part& part : slot.load->parts) {
    if (part.seq == 0) continue;
    stats_.sending_seq = part.seq;
    stats_.sending_bytes = part.end;
    if (context_.options.compression) {
      stats_.compression_saved_bytes += part.saved_bytes;
    } else {
      stats_.note_sample(part.sample_weight, part.extent ? part.extent->size : 0, part.saved_bytes);
    }
  }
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
    const Read<EntryPtr> entry = book_.chain().at(seq);
    if (!entry) break;
    if ((*entry)->payload) bytes += (*entry)->label.bytes;
  }
  return bytes;
}

}  // namespace relaymesh::custody
