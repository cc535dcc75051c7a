#include "adversary/false_history.h"

#include <fmt/format.h>

namespace relaymesh::adversary {
namespace {

using custody::StatementKind;

constexpr std::string_view kInventedBytes = "pay the forger";
constexpr uint64_t kFarAhead = uint64_t{1} << 62;
constexpr int kOpenQuestions = 14;

custody::Label invented_label(uint64_t seq) {
  return {fmt::format("invented-{}", seq), kInventedBytes.size(), crypto::sha256(as_bytes(kInventedBytes))};
}

custody::Chain invent_after(const custody::Checkpoint& checkpoint, Random& random) {
  custody::Chain chain(checkpoint);
  for (uint64_t left = 1 + random.below(200); left > 0; --left) chain.append(invented_label(chain.last() + 1));
  return chain;
}

/// With this bank's key, whichever bank's claim it is.
custody::Signed sign(Attacker& attacker, StatementKind claim, NodeId from, NodeId to, const custody::Head& head,
                     const custody::Epoch& epoch) {
  const network::Network& network = attacker.keyring.network();
  return custody::Statement{claim, network.node(from).name, network.node(to).name, head}.sign(
      attacker.keyring.identity(), epoch, attacker.runtime.wall_time());
}

Bytes ask_for_checkpoint(uint64_t seq) { return encode(custody::Question(custody::NamesQuestion{seq, seq})); }

}  // namespace

void ForgingSource::restart() {
  if (channel_ != nullptr) channel_->abort("this bank misbehaves");
}

void ForgingSource::on_open(protocol::SendChannel& channel) {
  channel_ = &channel;
  is_honest_ = !forging_;
  if (is_honest_) return honest_.on_open(channel);
  next_lie_.set_after(attacker_.between(300ms, 1500ms));
  channel.ask(encode(custody::Question(custody::HeadQuestion{})), protocol::kMaxAnswerBytes, [this](ByteView bytes) {
    const auto receiver = custody::decode_head_answer(bytes);
    if (!receiver) return;
    const custody::Position position{attacker_.random.below(1000), kFarAhead, kFarAhead, kFarAhead};
    if (attacker_.chance(0.3))
      channel_->ask(encode(custody::Question(position)), protocol::kMaxAnswerBytes, [](ByteView) {});
    for (int open = 0; open < kOpenQuestions; ++open) keep_asking(receiver->head.seq);
    channel_->ask(ask_for_checkpoint(receiver->head.seq), protocol::kMaxAnswerBytes,
                  [this, receiver = *receiver](ByteView names) {
                    if (const auto answer = custody::decode_names_answer(names)) write_lie(receiver, answer->start);
                  });
  });
}

/// A few bytes that draw as many as an answer holds.
void ForgingSource::keep_asking(uint64_t head_seq) {
  const std::array<custody::Question, 2> questions{custody::NamesQuestion{0, kFarAhead},
                                                   custody::BytesQuestion{1 + attacker_.random.below(head_seq + 1), 0}};
  channel_->ask(encode(attacker_.any_of(questions)), protocol::kMaxAnswerBytes,
                [this, head_seq](ByteView) { keep_asking(head_seq); });
}

void ForgingSource::write_lie(const custody::HeadAnswer& receiver, const custody::Checkpoint& checkpoint) {
  const custody::Chain chain = invent_after(checkpoint, attacker_.random);
  const custody::Head head = chain.head(chain.last());
  const auto signed_as = [&](StatementKind claim, const custody::Head& what) {
    return sign(attacker_, claim, attacker_.keyring.self(), to_, what, receiver.epoch);
  };
  std::vector<custody::Record> records;
  if (attacker_.chance(0.5)) {
    // The receiver's own signature is genuine, but of another claim.
    const custody::Head& collected = attacker_.chance(0.5) ? head : receiver.head;
    records.emplace_back(custody::CollectedRecord{
        collected, attacker_.chance(0.5) ? signed_as(StatementKind::kCollected, collected) : receiver.progress.stored});
  }
  switch (attacker_.random.below(3)) {
    case 0:
      for (uint64_t seq = checkpoint.seq + 1; seq <= head.seq; ++seq) {
        records.emplace_back(custody::NameRecord{chain.at(seq).label});
      }
      records.emplace_back(custody::SentRecord{signed_as(StatementKind::kSent, head)});
      break;
    case 1:
      records.emplace_back(custody::CheckpointRecord{chain.checkpoint(head.seq)});
      records.emplace_back(custody::SentRecord{signed_as(StatementKind::kSent, head)});
      break;
    default:
      // It takes room, and never comes.
      records.emplace_back(
          custody::BatchRecord{"endless", receiver.progress.largest_batch.now >> attacker_.random.below(4)});
  }
  Writer stream;
  custody::RecordCodec codec;
  for (const custody::Record& record : records) codec.write(stream, record);
  channel_->write(Buffer::copy_of(stream.view()), 0);
}

void ForgingSource::on_close() {
  channel_ = nullptr;
  next_lie_.cancel();
  if (is_honest_) honest_.on_close();
}

void ForgingSource::on_room() {
  if (is_honest_) honest_.on_room();
}

void ForgingSource::on_status(ByteView status) {
  if (is_honest_) honest_.on_status(status);
}

void ForgingSink::restart() {
  if (channel_ != nullptr) channel_->abort("this bank misbehaves");
}

void ForgingSink::on_open(protocol::ReceiveChannel& channel) {
  channel_ = &channel;
  if (forging_) next_lie_.set_after(attacker_.between(300ms, 1500ms));
  honest_.on_open(channel);
}

void ForgingSink::on_close() {
  channel_ = nullptr;
  invented_.reset();
  next_lie_.cancel();
  honest_.on_close();
}

void ForgingSink::on_question(ByteView bytes, std::function<void(Bytes)> answer) {
  const auto question = forging_ ? custody::decode_question(bytes) : std::nullopt;
  if (question && std::holds_alternative<custody::HeadQuestion>(*question)) {
    return honest_.on_question(bytes, [this, answer](const Bytes& true_head) {
      const auto head = custody::decode_head_answer(true_head);
      if (!head) return;
      honest_.on_question(ask_for_checkpoint(head->head.seq), [this, answer, head = *head](const Bytes& names) {
        if (const auto true_names = custody::decode_names_answer(names)) answer(false_head(head, true_names->start));
      });
    });
  }
  if (!question || !invented_) return honest_.on_question(bytes, std::move(answer));
  const auto* names = std::get_if<custody::NamesQuestion>(&*question);
  if (names != nullptr && names->after >= invented_->base().seq) return answer(false_names(*names));
  if (const auto* batches = std::get_if<custody::SmallBatchesQuestion>(&*question)) {
    Writer blobs;
    for (uint64_t i = 0; i < batches->count; ++i) blobs.text(kInventedBytes);
    return answer(blobs.take());
  }
  honest_.on_question(bytes, std::move(answer));
}

Bytes ForgingSink::false_head(custody::HeadAnswer answer, const custody::Checkpoint& checkpoint) {
  if (!invented_) invented_ = invent_after(checkpoint, attacker_.random);
  answer.head = invented_->head(invented_->last());
  if (attacker_.chance(0.3)) answer.head.seq = kFarAhead;
  const auto signed_as = [&](StatementKind claim) {
    return sign(attacker_, claim, from_, attacker_.keyring.self(), answer.head, answer.epoch);
  };
  answer.progress.seq = answer.head.seq;
  answer.progress.stored = signed_as(StatementKind::kStored);
  if (attacker_.chance(0.3)) answer.progress.mark = {answer.head.seq, signed_as(StatementKind::kCollected)};
  // Otherwise the sender's genuine signature stays, of the true head.
  if (attacker_.chance(0.5))
    answer.sent = attacker_.chance(0.5) ? std::optional(signed_as(StatementKind::kSent)) : std::nullopt;
  return encode(answer);
}

Bytes ForgingSink::false_names(const custody::NamesQuestion& question) const {
  constexpr uint64_t kEachAnswer = 200;
  const custody::Chain& chain = invented_.value();
  custody::NamesAnswer answer{chain.checkpoint(std::min(question.after, chain.last()))};
  answer.start.seq = question.after;
  for (uint64_t seq = question.after; seq < std::min(question.through, question.after + kEachAnswer); ++seq) {
    answer.labels.push_back(invented_label(seq + 1));
  }
  return encode(answer);
}

}  // namespace relaymesh::adversary
