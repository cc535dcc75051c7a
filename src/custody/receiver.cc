#include "custody/receiver.h"

#include "custody/signed_head.h"

namespace relaymesh::custody {

Receiver::Receiver(Context& context, Book& book, Task on_change)
    : context_(context),
      book_(book),
      on_change_(std::move(on_change)),
      durable_(book.last()),
      durable_collected_(book.collected()),
      commit_timer_(context.runtime, [this] { commit(); }),
      status_timer_(context.runtime, [this] { send_status(); }) {}

void Receiver::on_open(protocol::ReceiveChannel& channel) {
  channel_ = &channel;
  position_round_ = 0;
  once_collected_ = 0;
  reader_.emplace(context_, book_, channel, stats_,
                  [this](StreamReader::Arrival arrival) { return accept(std::move(arrival)); });
}

void Receiver::on_close() {
  channel_ = nullptr;
  reader_.reset();
  stats_.full = false;
}

void Receiver::on_data(Buffer bytes) {
  if (reader_) reader_->add(std::move(bytes));
}

void Receiver::tick() {
  if (reader_ && stats_.full) reader_->advance();
}

bool Receiver::accept(StreamReader::Arrival arrival) {
  if (auto* batch = std::get_if<BatchRecord>(&arrival.record)) {
    Label label{.id = std::move(batch->id), .bytes = batch->bytes, .sha256 = arrival.sha256};
    if (Reader(book_.chain().next_link(label)).array<4>() != batch->check) return false;
    ++stats_.received_batches;
    stats_.received_bytes += label.bytes;
    book_.append(std::move(label), std::move(arrival.payload));
  } else if (auto* name = std::get_if<NameRecord>(&arrival.record)) {
    book_.append(std::move(name->label), nullptr);
    once_collected_ = std::max(once_collected_, book_.last());
  } else if (const auto* skip = std::get_if<CheckpointRecord>(&arrival.record)) {
    const Checkpoint& checkpoint = skip->checkpoint;
    const Head head{book_.peer(), context_.books->owner(), checkpoint.seq, checkpoint.links[0]};
    if (checkpoint.seq <= book_.last()) return false;
    if (!head.signed_by(context_.map->enrolment(context_.credentials.self), skip->signature)) return false;
    book_.rebase(checkpoint);
  } else {
    once_collected_ = std::get<CollectedRecord>(arrival.record).through;
  }
  book_.collect(std::min(once_collected_, book_.last()), context_.clock());
  commit_timer_.set_within(0us);
  return true;
}

void Receiver::commit(Duration patience) {
  if (commit_timer_.armed()) patience = {};
  commit_timer_.cancel();
  context_.store->when_durable(
      [this, seq = book_.last(), collected = book_.collected()] {
        if (!context_.failed()) publish(seq, collected);
      },
      patience);
}

void Receiver::publish(uint64_t seq, uint64_t collected) {
  if (seq == durable_ && collected == durable_collected_) return;
  status_is_urgent_ |= seq > durable_;
  durable_ = seq;
  durable_collected_ = collected;
  status_timer_.set_within(0us);
  notice_change();
}

void Receiver::send_status() {
  // A checkpoint that is not yet synced has passed this head, and its own status will follow.
  if (channel_ == nullptr || durable_ < book_.chain().base().seq) return;
  channel_->set_status(encode(progress()), std::exchange(status_is_urgent_, false));
}

void Receiver::notice_change() {
  caught_up_ |= position_ && !position_->forked && durable_ >= position_->last;
  on_change_();
}

crypto::Signature Receiver::sign(uint64_t seq) const {
  const Head head{book_.peer(), context_.books->owner(), seq, book_.chain().link(seq)};
  return head.sign(context_.credentials.current(*context_.map));
}

Progress Receiver::progress() const {
  return {.seq = durable_, .collected = durable_collected_, .signature = sign(durable_)};
}

void Receiver::on_question(ByteView bytes, std::function<void(Bytes)> answer) {
  const std::optional<Question> question = decode_question(bytes);
  if (!question) return;
  if (const auto* position = std::get_if<Position>(&*question)) {
    answer({});
    take_position(*position);
  } else if (const auto* wanted = std::get_if<BytesQuestion>(&*question)) {
    fetch(*wanted, std::move(answer));
  } else {
    // What an earlier channel left is synced first, so that the head is final until this channel's stream begins.
    commit();
    context_.store->when_durable([this, question = *question, answer = std::move(answer)] {
      if (context_.failed() || durable_ < book_.chain().base().seq) return;
      const auto* range = std::get_if<NamesQuestion>(&question);
      answer(range != nullptr ? encode(names(*range)) : encode(HeadAnswer{progress(), book_.chain().link(durable_)}));
    });
  }
}

void Receiver::take_position(const Position& position) {
  if (position.round <= position_round_) return;
  position_round_ = position.round;
  position_ = position;
  notice_change();
}

NamesAnswer Receiver::names(const NamesQuestion& question) const {
  constexpr size_t kLabelBytesBesideId = 40;
  const Chain& chain = book_.chain();
  uint64_t seq = std::clamp(question.after, chain.base().seq, durable_);
  NamesAnswer answer{.start = chain.checkpoint(seq), .signature = sign(seq)};
  for (size_t bytes = kMaxRecordBytes; seq < std::min(question.through, durable_);) {
    const Label& label = chain.at(++seq).label;
    bytes += label.id.size() + kLabelBytesBesideId;
    if (bytes > protocol::kMaxAnswerBytes) break;
    answer.labels.push_back(label);
  }
  return answer;
}

void Receiver::fetch(const BytesQuestion& question, std::function<void(Bytes)> answer) {
  const store::PayloadPtr payload =
      question.seq <= durable_ && book_.chain().has(question.seq) ? book_.chain().at(question.seq).payload : nullptr;
  const uint64_t offset = question.piece * kFetchBytes;
  if (!payload || offset >= book_.chain().at(question.seq).label.bytes) return answer({});
  context_.store->read(payload, offset / store::kChunkBytes, [offset, answer = std::move(answer)](store::Pieces chunk) {
    if (chunk.empty()) return;
    const Buffer rest = flatten(chunk).slice(offset % store::kChunkBytes);
    answer(to_bytes(rest.view().first(std::min(rest.size(), kFetchBytes))));
  });
}

InboxStats Receiver::stats() const {
  InboxStats stats = stats_;
  stats.catching_up = !caught_up();
  stats.forked = forked();
  stats.last_seq = durable_;
  stats.collected_seq = durable_collected_;
  stats.stored_bytes = book_.bytes().used();
  return stats;
}

}  // namespace relaymesh::custody
