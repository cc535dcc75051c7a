#include "custody/recovery/answerer.h"

#include "base/overloaded.h"
#include "custody/outbox/stream_writer.h"

namespace relaymesh::custody {
namespace {

constexpr size_t kMostWaitingQuestions = 64;
/// Half of what the links allow one gateway for messages, so that its acknowledgements always pass.
constexpr double kAnswerBytesPerSecond = 8e6;
/// The links allow a quarter as much towards one bank.
constexpr double kPeerAnswerBytesPerSecond = 3e6;

/// Timers are late, and the pace makes up for that much.
constexpr Duration kPacingSlack = 5ms;
constexpr size_t kKeptChunks = 3;

constexpr Duration kAllowancePeriod = 1h;
/// A recovery reads and sends each byte once, more if answers are lost or overtaken, and may have to start again.
constexpr uint64_t kTimesInPeriod = 16;
constexpr uint64_t kLeastAllowanceBytes = 256 * 1024 * 1024;
constexpr uint64_t kRoughLabelBytes = 100;

/// Dates each batch by the earlier of two lists. A clock that stood still or began late makes no date too early.
std::vector<Collection> earlier_of(std::vector<Collection> dates, const std::vector<Collection>& others) {
  dates.insert(dates.end(), others.begin(), others.end());
  std::ranges::sort(dates, {}, [](const Collection& date) { return std::pair(date.seq, date.at); });
  std::vector<Collection> earliest;
  for (const Collection& date : dates) {
    if (!earliest.empty() && earliest.back().seq == date.seq) continue;
    while (!earliest.empty() && earliest.back().at >= date.at) earliest.pop_back();
    earliest.push_back(date);
  }
  return earliest;
}

Read<Checkpoint> checkpoint_of(const auto& chain, uint64_t seq) { return chain.checkpoint(seq); }
Read<Label> label_of(const Chain& chain, uint64_t seq) { return chain.at(seq).label; }
Read<Label> label_of(const History& chain, uint64_t seq) { return chain.at(seq).map(&Entry::label); }

/// `chain` is a History or a Chain. `source` has its collections and heads.
template <typename Names, typename Source>
Read<NamesAnswer> answer_from(const Names& chain, const Source& source, const std::vector<Collection>& senders_dates,
                              Duration now, const NamesQuestion& question) {
  // With its time of acceptance, and a collection of its own.
  constexpr size_t kLabelBytesBesideNames = 63;
  const auto head_over = [&](uint64_t seq) -> Read<SignedHead> {
    if (!question.wants_heads) return {};
    RM_ASSIGN(const auto head, Read<std::optional<SignedHead>>(source.head_over(seq)));
    return head.value_or(SignedHead{});
  };
  uint64_t seq = std::max(question.after, chain.base().seq);
  NamesAnswer answer;
  RM_ASSIGN(answer.start, checkpoint_of(chain, seq));
  RM_ASSIGN(SignedHead next, head_over(seq + 1));
  // Of the stored batches since the last head that was given. A later head must not date their receipts. Those of an
  // earlier answer may rely on the first head here.
  SigningTime first_expiry = seq > 0 ? SigningTime::min() : SigningTime::max();
  for (size_t bytes = kMaxRecordBytes; seq < std::min(question.through, chain.last());) {
    RM_ASSIGN(Label label, label_of(chain, ++seq));
    bytes += label.id.size() + label.name.size() + label.details.more.size() + kLabelBytesBesideNames;
    if (bytes > protocol::kMaxAnswerBytes) break;
    if (!is_stopped(label.fate))
      first_expiry = std::min(first_expiry, label.details.expires_at().value_or(first_expiry));
    answer.labels.push_back(std::move(label));
    if (next.seq != seq) continue;
    const SignedHead head = next;
    RM_ASSIGN(next, head_over(seq + 1));
    if (!head.sent || (next.sent && stored_in_one_second(head, next) && next.stored.time <= first_expiry)) continue;
    first_expiry = SigningTime::max();
    answer.heads.push_back(head);
    bytes += kMostHeadBytes;
  }
  const uint64_t end = answer.start.seq + answer.labels.size();
  answer.collections = earlier_of(collections_within(source.collections(), answer.start.seq, end),
                                  collections_within(senders_dates, answer.start.seq, end));
  for (Collection& collection : answer.collections) collection.at = std::min(collection.at - now, Duration());
  return answer;
}

}  // namespace

Answerer::Answerer(StoreContext& context, const InboxBook& book, const uint64_t& durable)
    : context_(context),
      book_(book),
      durable_(durable),
      forgotten_(context, book),
      start_timer_(context.runtime, [this] { start_next(); }),
      send_timer_(context.runtime, [this] {
        queue_.front().answer(std::exchange(ready_, {}));
        queue_.pop_front();
        start_next();
      }) {
  context.ways_back[book.key().with].answerer = this;
}

void Answerer::ask(const Wanted& wanted, std::function<void(Bytes)> answer) {
  if (const auto same = std::ranges::find(queue_, wanted, &Asked::wanted); same != queue_.end()) {
    same->answer = std::move(answer);
    return;
  }
  if (queue_.size() >= kMostWaitingQuestions) return;
  queue_.push_back({wanted, std::move(answer)});
  if (queue_.size() == 1) start_next();
}

void Answerer::take_recall(const Recall& recall) {
  recall_ = recall;
  if (StreamWriter* writer = returner()) writer->pump();
}

StreamWriter* Answerer::returner() const {
  StreamWriter* const namesake = context_.ways_back[book_.key().with].writer;
  return namesake == nullptr && recall_.in_any_channel ? context_.ways_back[book_.peer()].writer : namesake;
}

std::optional<Answerer::Returned> Answerer::take_recalled(uint64_t seq) {
  seq = std::min({seq - 1, recall_.last, durable_});
  const uint64_t floor = std::max({less(recall_.first, 1), book_.collected(), less(seq, kMostSkippedInRecall + 1)});
  for (; seq > floor && !is_overdrawn(); --seq) {
    const EntryPtr entry = with_bytes(seq);
    charge((entry ? entry->label.bytes : 0) + kRoughLabelBytes);
    if (entry && entry->label.bytes > 0) return Returned{{seq, entry->label.bytes}, entry->payload};
    recall_.last = seq - 1;
  }
  return std::nullopt;
}

bool Answerer::is_overdrawn() const { return paid_at_ > context_.runtime.now() + kAllowancePeriod; }

void Answerer::clear() {
  recall_ = {};
  if (queue_.empty()) chunks_.clear();
  forgotten_.clear();
  // The one in hand runs to its end, so that a new channel cannot start a second read beside it.
  if (queue_.size() > 1) queue_.erase(queue_.begin() + 1, queue_.end());
}

void Answerer::start_next() {
  if (queue_.empty()) return;
  if (is_overdrawn()) return start_timer_.set(paid_at_ - kAllowancePeriod);
  std::visit(Overloaded{[this](const NamesQuestion& question) { answer_names(question); },
                        [this](const StopsQuestion& question) { answer_stops(question); },
                        [this](const BytesQuestion& question) { answer_piece(question); },
                        [this](const SmallBatchesQuestion& question) { answer_small_batches(question); }},
             Wanted(queue_.front().wanted));
}

void Answerer::answer_names(NamesQuestion question) {
  const uint64_t after = question.after = std::min(question.after, durable_);
  const uint64_t through = question.through = std::min(question.through, durable_);
  const bool is_forgotten = after < book_.chain().base().seq;
  const auto answer = [=, this](const Chain* stretch) {
    const Duration now = context_.clock();
    Read<NamesAnswer> names = stretch != nullptr
                                  ? answer_from(*stretch, forgotten_, book_.senders_dates(), now, question)
                                  : answer_from(book_.chain(), book_, book_.senders_dates(), now, question);
    // A failed store answers no question, since the sender would take any answer for the truth.
    if (!names) return;
    names->follows_damage = is_forgotten && forgotten_.met_damage();
    // Any later head would vouch for a batch that is lost.
    const uint64_t lost = book_.first_unreadable().value_or(UINT64_MAX);
    std::erase_if(names->heads, [lost](const SignedHead& head) { return head.seq >= lost; });
    finish(encode(*names));
  };
  if (!is_forgotten) return answer(nullptr);
  charge(forgotten_.find(through > after ? after + 1 : after, context_.clock() - question.within, answer));
}

void Answerer::answer_stops(const StopsQuestion& question) {
  const uint64_t through = std::min({question.through, durable_, question.after + kMostBatchesInStopsQuestion});
  const auto answer = [this, after = question.after](uint64_t last, const StoppedRanges& ranges) {
    Writer writer;
    write_ranges(writer.varint(last), ranges, after);
    finish(writer.take());
  };
  if (question.after >= book_.chain().base().seq) {
    if (const auto ranges = book_.chain().stopped(question.after, through)) answer(through, *ranges);
    return;
  }
  charge(forgotten_.find(question.after + 1, context_.clock() - kWithinAnyTime, [=, this](const Chain* stretch) {
    if (stretch == nullptr || !stretch->has(question.after + 1)) return finish({});
    answer(std::min(through, stretch->last()), stretch->stopped(question.after, std::min(through, stretch->last())));
  }));
}

EntryPtr Answerer::with_bytes(uint64_t seq) const {
  const EntryPtr entry = seq <= durable_ && book_.chain().has(seq) ? book_.chain().at(seq).value_or(nullptr) : nullptr;
  return entry && entry->payload ? entry : nullptr;
}

void Answerer::answer_piece(const BytesQuestion& question) {
  const EntryPtr entry = with_bytes(question.seq);
  const uint64_t offset = question.piece * kFetchBytes;
  if (!entry || offset >= entry->label.bytes) return finish({});
  being_read_ = {entry->payload};
  const store::Extent& extent = entry->payload->extents()[offset / store::kChunkBytes];
  // Questions overtake each other, so the chunks before are kept too.
  std::vector<Chunk> chunks{{extent}};
  for (const Chunk& kept : chunks_) {
    if (kept.extent == extent) chunks.front() = kept;
    if (kept.extent != extent && chunks.size() < kKeptChunks) chunks.push_back(kept);
  }
  read(std::move(chunks), [this, offset] {
    const ByteView rest = chunks_.front().bytes.view().subspan(offset % store::kChunkBytes);
    finish(to_bytes(rest.first(std::min(rest.size(), kFetchBytes))));
  });
}

void Answerer::answer_small_batches(const SmallBatchesQuestion& question) {
  std::vector<Chunk> chunks(question.count);
  uint64_t bytes = 0;
  for (size_t i = 0; i < chunks.size(); ++i) {
    const EntryPtr entry = with_bytes(question.first + i);
    const store::PayloadPtr payload = entry ? entry->payload : nullptr;
    if (payload && !payload->extents().empty()) chunks[i].extent = payload->extents().front();
    being_read_.push_back(payload);
    bytes += bytes_in_answer(chunks[i].extent.size);
  }
  if (bytes > kFetchBytes) return finish({});
  read(std::move(chunks), [this] {
    Writer answer;
    for (const Chunk& chunk : std::exchange(chunks_, {})) answer.blob(chunk.bytes.view());
    finish(answer.take());
  });
}

void Answerer::read(std::vector<Chunk> chunks, Task done) {
  uint64_t bytes = 0;
  for (const Chunk& chunk : chunks) bytes += chunk.extent.size - chunk.bytes.size();
  if (bytes == 0) {
    chunks_ = std::move(chunks);
    return done();
  }
  charge(bytes);
  const auto shared = std::make_shared<std::vector<Chunk>>(std::move(chunks));
  context_.store->run_read(
      [shared, disk = context_.store->disk()]() -> store::DiskStatus {
        for (Chunk& chunk : *shared) {
          if (chunk.bytes.size() == chunk.extent.size) continue;
          RM_ASSIGN(chunk.bytes, store::read_chunk(*disk, chunk.extent));
        }
        return {};
      },
      lifetime_.guard([this, shared, done = std::move(done)](bool succeeded) {
        if (!succeeded) return finish({});
        chunks_ = std::move(*shared);
        done();
      }));
}

void Answerer::finish(Bytes answer) {
  being_read_.clear();
  const size_t bytes = std::max(answer.size(), kMaxRecordBytes);
  charge(bytes);
  ready_ = std::move(answer);
  const auto take_turn = [&](std::atomic<Instant>& next, double bytes_per_second) {
    for (Instant seen = next;;) {
      const Instant turn = std::max(seen, context_.runtime.now() - kPacingSlack);
      if (next.compare_exchange_weak(seen, turn + from_seconds(bytes / bytes_per_second))) return turn;
    }
  };
  send_timer_.set(std::max({take_turn(context_.budgets().next_answer_at, kAnswerBytesPerSecond),
                            take_turn(next_answer_at_, kPeerAnswerBytesPerSecond), context_.runtime.now()}));
}

uint64_t Answerer::bytes_of_names() {
  const History& chain = book_.chain();
  if (const std::pair span(chain.base().seq, chain.archived()); std::exchange(measured_slices_, span) != span) {
    slice_bytes_ = 0;
    for (const Slice& slice : chain.slices()) slice_bytes_ += slice.bytes;
  }
  return std::max(kRoughLabelBytes * book_.names().used(), slice_bytes_ + chain.recent_detail_bytes());
}

void Answerer::charge(uint64_t bytes) {
  const uint64_t held = book_.bytes().used() + book_.vault().bytes() + bytes_of_names();
  const double allowance = std::max(kLeastAllowanceBytes, kTimesInPeriod * held);
  paid_at_ =
      std::max(paid_at_, context_.runtime.now()) + from_seconds(to_seconds(kAllowancePeriod) * bytes / allowance);
}

}  // namespace relaymesh::custody
