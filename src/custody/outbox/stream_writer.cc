#include "custody/outbox/stream_writer.h"

#include "custody/compression/frames.h"
#include "custody/intake.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostSlots = 8;
constexpr size_t kMostPartsInSlot = 128;
/// Also for markup, whose slots take turns. Otherwise a slot is one chunk, so that they are compressed side by side.
constexpr uint64_t kMostReadBytesInSlot = 4 * store::kChunkBytes;
/// Copying a shorter one costs less than the transport spends on a piece.
constexpr size_t kLeastLonePieceBytes = 16 * 1024;
/// The transport cuts generations no differently if more than this is to come.
constexpr uint64_t kLookAheadBytes = 16 * 1024 * 1024;
constexpr uint64_t kLookAheadBatches = 512;
/// Unless compression is full, some chunks are compressed to see what it would save: all at first, and then ever fewer.
constexpr uint64_t kMostChunksPerSample = 128;
constexpr uint64_t kBytesPerStepOfSampling = 1024 * 1024;
/// New batches wait behind them, for about 20 s. Copies that the bank has collected are worth no longer.
constexpr uint64_t kMostBridgedNames = 1'000'000;
/// A busy channel's bytes leave more often than this, so it signs ahead and loses no speed.
constexpr Duration kLongestGapInSending = 100ms;

}  // namespace

store::DiskStatus StreamWriter::Load::read(store::Disk& disk, bool any_damage_fails) {
  for (Part& part : parts) {
    if (!part.extent || !part.chunk.empty()) continue;
    const store::DiskResult<Buffer> bytes = store::read_chunk(disk, *part.extent);
    if (!bytes && (any_damage_fails || part.seq == 0 || bytes.error().is_shortage))
      return tl::unexpected(bytes.error());
    if (!bytes && part.is_passed) continue;
    if (!bytes) {
      unreadable.emplace(part.seq, bytes.error());
      break;
    }
    part.chunk = {*bytes};
  }
  return {};
}

void StreamWriter::Load::encode(markup::Packer& packer, bool only_samples) {
  std::vector<ByteView> joined;
  joined.reserve(2 * parts.size());
  const auto end_joined = [&] {
    size_t bytes = 0;
    for (const ByteView piece : joined) bytes += piece.size();
    if (bytes == 0) return;
    uint8_t* out = stream.emplace_back(Buffer::allocate(bytes)).writable().data();
    for (const ByteView piece : joined) out = std::copy_n(piece.data(), piece.size(), out);
    joined.clear();
  };
  for (Part& part : parts) {
    const bool is_markup = part.compression == Compression::kMarkup;
    if (part.is_passed) {
      if (is_markup) packer.pass(part.chunk, part.is_first());
      part.chunk.clear();
    } else if (part.extent) {
      std::optional<Buffer> frame;
      if (is_markup) frame = packer.pack(part.chunk, part.is_first());
      if (part.compression == Compression::kFull) frame = pack(part.chunk);
      part.saved_bytes = frame ? part.extent->size - frame->size() : 0;
      if (only_samples && !is_markup) frame.reset();
      part.records.varint(frame ? frame->size() : 0);
      if (frame) part.chunk = {*frame};
    }
    joined.push_back(part.records.view());
    for (Buffer& piece : part.chunk) {
      if (piece.size() < kLeastLonePieceBytes) {
        joined.push_back(piece.view());
      } else {
        end_joined();
        stream.push_back(std::move(piece));
      }
    }
  }
  end_joined();
}

StreamWriter::StreamWriter(StoreContext& context, OutboxBook& book, protocol::SendChannel& channel, const Start& start,
                           OutboxStats& stats, std::function<Signed(const Head&)> sign,
                           std::function<void(const std::string&)> abort)
    : context_(context),
      book_(book),
      channel_(channel),
      stats_(stats),
      sign_(std::move(sign)),
      abort_(std::move(abort)),
      passage_of_(start.passage_of),
      seq_(start.receiver.head.seq),
      old_heads_after_(seq_),
      old_heads_through_(book.receipted()),
      part_(start.receiver.part),
      most_run_weight_(start.receiver.most_run_weight),
      way_back_(context.ways_back[book.key().with]),
      compression_(agree(context.options.compression.of(book.key().with), start.receiver.progress.abilities)) {
  way_back_.writer = this;
  stats_.compression = compression_;
  const uint64_t abilities = start.receiver.progress.abilities;
  takes_samples_ = compression_ != Compression::kFull && agree(Compression::kFull, abilities) == Compression::kFull &&
                   compression_ == context.options.compression.of(book.key().with);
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

void StreamWriter::allow(uint64_t seq, bool is_awaited) {
  is_awaited_ = is_awaited;
  allowed_ = seq;
  pump();
}

bool StreamWriter::holds_signature() const {
  if (payload_ || !signs_later_ || run_weight_ == 0 || seq_ >= allowed_ || book_.label_format() < kStoppableLabels ||
      context_.runtime.now() - kLongestGapInSending < left_at_)
    return false;
  const EntryPtr next = book_.chain().has(seq_ + 1) ? book_.chain().at(seq_ + 1).value_or(nullptr) : nullptr;
  return next && run_weight_ + run_weight(next->label.bytes) > most_run_weight_;
}

bool StreamWriter::has_more() const {
  return !aborted_ && !awaits_vault() && !holds_signature() &&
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
    // The next job begins first, so that it runs while the last one's bytes are written.
    if (encode_next_slot()) continue;
    if (!slots_.empty() && slots_.front().stage == Slot::Stage::kReady) {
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
  bool reads = false;
  const uint64_t read_bytes = std::min(kMostReadBytesInSlot, channel_.room() - slot_bytes_);
  while (has_more() && (slot.bytes < store::kChunkBytes || ((reads || is_xml_) && slot.bytes < read_bytes)) &&
         slot.load->parts.size() < kMostPartsInSlot) {
    Part& part = slot.load->parts.emplace_back(next_part());
    if (!part.extent) continue;
    slot.bytes += part.extent->size;
    slot.payloads.push_back(payload_);
    if (next_chunk_ == payload_->extents().size()) payload_.reset();
    reads |= part.chunk.empty();
  }
  slot_bytes_ += slot.bytes;
  if (!reads) return;
  slot.stage = Slot::Stage::kReading;
  // A member's store fails instead, and another member's copy of it takes over.
  const bool is_members = context_.options.is_member;
  context_.store->run_read(
      [load = slot.load, disk = context_.store->disk(), is_members] { return load->read(*disk, is_members); },
      lifetime_.guard([this, &slot](bool succeeded) {
        if (const auto& unreadable = slot.load->unreadable) return give_up(unreadable->first, unreadable->second);
        if (succeeded) slot.stage = Slot::Stage::kRead;
        pump();
      }));
}

bool StreamWriter::encode_next_slot() {
  const auto slot = std::ranges::find_if(slots_, [](const Slot& each) { return each.stage < Slot::Stage::kEncoding; });
  if (slot == slots_.end() || slot->stage != Slot::Stage::kRead || is_packing_) return false;
  uint64_t bytes = 0;
  bool packs = false;
  for (Part& part : slot->load->parts) {
    part.compression = choose_compression(part);
    if (part.compression != Compression::kNone) bytes += size_of(part.chunk);
    packs |= part.compression == Compression::kMarkup;
  }
  const auto encode = [load = slot->load, packer = packer_, only_samples = compression_ != Compression::kFull] {
    load->encode(*packer, only_samples);
  };
  if (bytes <= kInlineBytes) {
    encode();
    slot->stage = Slot::Stage::kReady;
    return true;
  }
  slot->stage = Slot::Stage::kEncoding;
  is_packing_ = packs;
  context_.runtime.offload(Work::kCompute, encode, lifetime_.guard([this, &slot = *slot, packs] {
    slot.stage = Slot::Stage::kReady;
    if (packs) is_packing_ = false;
    pump();
  }));
  return true;
}

Compression StreamWriter::choose_compression(const Part& part) {
  if (part.seq == 0) return Compression::kNone;
  if (part.is_first()) is_xml_ = compression_ == Compression::kMarkup && markup::begins_as_xml(part.chunk);
  // Nothing shows what a damaged chunk left open, so the rest of its batch goes as it is.
  if (part.chunk.empty()) is_xml_ = false;
  if (is_xml_) return Compression::kMarkup;
  if (part.is_passed && part.seq == seq_ && !is_returning_) next_chunk_ = std::max(next_chunk_, kept_chunks_);
  const bool tries = !part.is_passed && (compression_ == Compression::kFull || part.sample_weight > 0);
  return tries && looks_compressible(part.chunk) ? Compression::kFull : Compression::kNone;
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
  if (const auto* name = record ? std::get_if<NameRecord>(&*record) : nullptr;
      name != nullptr && !is_stopped(name->label.fate))
    first_expiry_ = std::min(first_expiry_, name->label.details.expires_at().value_or(first_expiry_));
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
    part.is_passed = !is_returning_ && next_chunk_ < kept_chunks_;
    part.end = next_chunk_++ * store::kChunkBytes + extent.size;
    part.sample_weight = is_returning_ ? 0 : draw_sample_weight();
  }
  return part;
}

uint64_t StreamWriter::draw_sample_weight() {
  if (!takes_samples_) return 0;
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
    signed_seq_ = seq_;
    RM_ASSIGN(const Head head, chain.head(seq_));
    return SentRecord{sign_(head), is_awaited_ && seq_ == allowed_};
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
  if (!next || (!next->payload && !is_stopped(next->label.fate))) return std::nullopt;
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
  if (next && next->seq <= names_through_ && stored_in_one_second(*head, *next) && next->stored.time <= first_expiry_)
    return std::nullopt;
  first_expiry_ = SigningTime::max();
  return record;
}

Record StreamWriter::begin_batch(const Entry& entry) {
  ++seq_;
  const HeadAnswer::Part part = std::exchange(part_, {});
  const Passage passage = entry.label.details.stop_terms() ? passage_of_(seq_, entry.label) : Passage::kFirst;
  const bool resumes =
      brings_bytes(passage) && part.check == check_of(entry.chain) && part.chunks < entry.payload->extents().size();
  kept_chunks_ = resumes ? part.chunks : 0;
  next_chunk_ = compression_ == Compression::kMarkup ? 0 : kept_chunks_;
  if (entry.label.bytes > 0 && brings_bytes(passage)) payload_ = entry.payload;
  run_weight_ += run_weight(entry.label.bytes);
  if (is_awaited_ && seq_ == allowed_) channel_.hurry();
  signs_later_ = signs_later_ || channel_.before_leaving(lifetime_.guard([this] {
    signs_later_ = false;
    left_at_ = context_.runtime.now();
    pump();
  }));
  return BatchRecord{.id = entry.label.id,
                     .bytes = entry.label.bytes,
                     .check = check_of(entry.chain),
                     .name = entry.label.name,
                     .first_chunk = kept_chunks_,
                     .details = entry.label.details,
                     .passage = passage,
                     .sha256 = entry.label.sha256};
}

void StreamWriter::write_slot(const Slot& slot) {
  slot_bytes_ -= slot.bytes;
  uint64_t bytes_in = 0;
  uint64_t saved_bytes = 0;
  for (const Part& part : slot.load->parts) {
    if (!part.extent || part.is_passed) continue;
    bytes_in += part.extent->size;
    stats_.streamed_bytes += part.extent->size;
    if (part.seq == 0) continue;
    stats_.sending_seq = part.seq;
    stats_.sending_bytes = part.end;
    const bool is_saved = part.compression == compression_;
    if (is_saved) saved_bytes += part.saved_bytes;
    // A chunk that no sample could stand for counts as itself, with nothing more to save.
    const bool is_exact = !takes_samples_ || part.compression == Compression::kMarkup;
    stats_.note_sample(is_exact ? 1 : part.sample_weight, part.extent->size, is_saved ? 0 : part.saved_bytes);
  }
  stats_.compression_saved_bytes += saved_bytes;
  // The transport plans by the bytes that it will be given, and the rest is likely to shrink as these did.
  uint64_t following = bytes_to_come();
  if (saved_bytes > 0) following -= following * saved_bytes / bytes_in;
  following += size_of(slot.load->stream);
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
