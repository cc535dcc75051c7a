#include "custody/sender.h"

#include "custody/signed_head.h"

namespace relaymesh::custody {
namespace {

/// News of a collection may be lost, and a quiet session would then never start its retention.
constexpr Duration kFirstPollInterval = 10s;
constexpr Duration kLongestPollInterval = 1h;

}  // namespace

Sender::Sender(Context& context, Book& book, NodeId to, std::function<void(uint64_t)> on_news)
    : context_(context),
      book_(book),
      to_(to),
      on_news_(std::move(on_news)),
      durable_(book.last()),
      send_timer_(context.runtime, [this] { send(); }) {}

void Sender::on_open(protocol::SendChannel& channel) {
  link_.reset(new Link{.channel = channel});
  ask_head([this](const HeadAnswer& head) { compare(head); });
}

void Sender::on_close() { link_.reset(); }

void Sender::on_room() {
  if (link_ && link_->writer) link_->writer->pump();
}

void Sender::on_status(ByteView status) {
  if (const std::optional<Progress> progress = decode_progress(status)) offer(*progress);
}

void Sender::ask_head(std::function<void(const HeadAnswer&)> answered) {
  link_->channel.ask(encode(HeadQuestion{}), [this, answered = std::move(answered)](ByteView answer) {
    const std::optional<HeadAnswer> head = decode_head_answer(answer);
    if (!head) return;
    offer(head->progress);
    answered(*head);
  });
}

void Sender::offer(const Progress& progress) {
  Progress& newest = link_->progress;
  if (progress.seq < newest.seq || progress.collected < newest.collected) return;
  if (progress.seq > newest.seq || progress.collected > newest.collected || !link_->writer) {
    link_->poll_interval = kFirstPollInterval;
    link_->next_poll = context_.runtime.now() + kFirstPollInterval;
  }
  newest = progress;
  take_progress();
}

void Sender::take_progress() {
  if (!link_ || !link_->writer) return;
  const Progress progress = link_->progress;
  const uint64_t pending_bytes = book_.pending_bytes();
  if (progress.seq > book_.receipted() && progress.seq <= book_.last()) {
    const Head head{context_.books->owner(), book_.peer(), progress.seq, book_.chain().link(progress.seq)};
    if (head.signed_by(context_.map->enrolment(to_), progress.signature))
      book_.add_head({progress.seq, progress.signature});
  }
  stats_.receipted_bytes += pending_bytes - book_.pending_bytes();
  book_.collect(std::min(progress.collected, book_.receipted()), context_.clock());
  cross_off(0, book_.collected());
  await_status();
  on_news_(book_.receipted());
}

bool Sender::can_stream() const {
  const uint64_t seq = link_->head.progress.seq;
  const Chain& chain = book_.chain();
  const bool on_our_chain = seq < chain.base().seq || (seq <= chain.last() && chain.link(seq) == link_->head.chain);
  return on_our_chain && !book_.next_without_bytes(seq);
}

void Sender::compare(const HeadAnswer& head) {
  link_->head = head;
  if (can_stream()) return start_stream();
  caught_up_ = false;
  survey(head.progress.seq > book_.receipted() ? book_.receipted() : 0);
}

void Sender::survey(uint64_t after) {
  link_->survey.emplace(link_->channel, after, link_->head.progress.seq, [this, after](TheirChain theirs) {
    link_->survey.reset();
    const bool is_sound =
        theirs.chain.last() == link_->head.progress.seq && theirs.chain.link(theirs.chain.last()) == link_->head.chain;
    if (is_sound) reconcile(std::move(theirs), after == 0);
  });
}

void Sender::reconcile(TheirChain theirs, bool is_whole) {
  if (can_stream()) return start_stream();
  const Reconciliation reconciliation(book_, theirs);
  if (reconciliation.diverged() && !is_whole) return survey(0);
  fork_ = reconciliation.fork();
  if (!fork_) return adopt(reconciliation, {});
  link_->theirs = std::move(theirs);
  tell_position();
  on_news_(kMaxSeq);
}

Outcome<void> Sender::resolve(const std::set<std::string>& resend) {
  using Code = Refusal::Code;
  if (!fork_) return refuse(Code::kInvalid, "the session to {} has no fork to resolve", book_.peer());
  if (!link_ || !link_->theirs || context_.displaced) return context_.refuse_catching_up(book_.peer());
  const Reconciliation reconciliation(book_, *link_->theirs);
  std::set<std::string> unmatched = resend;
  const Fork fork = reconciliation.fork().value_or(Fork{});
  for (const Doubt& doubt : fork.in_doubt) {
    if (doubt.can_resend) unmatched.erase(doubt.batch.id);
  }
  if (!unmatched.empty()) {
    return refuse(Code::kInvalid, "{:?} is not a batch in doubt that can be sent again", *unmatched.begin());
  }
  adopt(reconciliation, resend);
  return {};
}

void Sender::adopt(const Reconciliation& reconciliation, const std::set<std::string>& resend) {
  durable_ = std::min(durable_, reconciliation.adopt(book_, *context_.store, resend));
  numbering_.renew();
  commit();
  start_stream();
}

void Sender::start_stream() {
  caught_up_ = true;
  fork_.reset();
  link_->theirs.reset();
  list_missing();
  tell_position();
  link_->writer.emplace(context_, book_, link_->channel, link_->head.progress, stats_).allow(durable_);
  take_progress();
  link_->fetcher.emplace(context_, book_, link_->channel,
                         [this](uint64_t seq, store::PayloadPtr payload) { supply(seq, std::move(payload)); });
  on_news_(kMaxSeq);
}

void Sender::tell_position() {
  const Position position{.round = ++link_->round, .last = book_.last(), .forked = fork_.has_value()};
  link_->channel.ask(encode(position), [](ByteView) {});
}

void Sender::append(Label label, store::PayloadPtr payload) {
  ++stats_.accepted_batches;
  stats_.accepted_bytes += label.bytes;
  book_.append(std::move(label), std::move(payload));
  commit();
}

void Sender::supply(uint64_t seq, store::PayloadPtr payload) {
  context_.store->when_durable(numbering_.guard([this, seq, payload = std::move(payload)] {
    if (context_.failed() || !book_.lacks_bytes(seq)) return;
    book_.attach(seq, payload);
    cross_off(seq, seq);
    if (link_ && link_->theirs && can_stream()) start_stream();
  }));
}

void Sender::list_missing() {
  missing_.clear();
  for (auto seq = book_.next_without_bytes(0); seq; seq = book_.next_without_bytes(*seq)) missing_.insert(*seq);
  report_missing();
}

void Sender::cross_off(uint64_t first, uint64_t last) {
  const size_t before = missing_.size();
  missing_.erase(missing_.lower_bound(first), missing_.upper_bound(last));
  if (missing_.size() < before) report_missing();
}

void Sender::report_missing() {
  if (missing_.size() >= stats_.batches_to_fetch) {
    stats_.batches_to_fetch = missing_.size();
    return;
  }
  context_.store->when_durable([this, count = missing_.size()] {
    if (!context_.failed()) stats_.batches_to_fetch = std::max(count, missing_.size());
  });
}

void Sender::commit() {
  context_.store->when_durable(numbering_.guard([this, seq = book_.last()] {
    if (context_.failed()) return;
    durable_ = seq;
    send_timer_.set_within(0us);
  }));
}

void Sender::send() {
  if (!link_ || !link_->writer) return;
  link_->writer->allow(durable_);
  await_status();
}

void Sender::await_status() { link_->channel.await_status(link_->progress.seq < durable_); }

void Sender::tick() {
  if (!link_ || !link_->fetcher) return;
  link_->fetcher->advance();
  if (book_.collected() >= book_.receipted() || context_.runtime.now() < link_->next_poll.value_or(Instant::max()))
    return;
  link_->next_poll.reset();
  link_->poll_interval = std::min(2 * link_->poll_interval, kLongestPollInterval);
  ask_head([this](const HeadAnswer&) { link_->next_poll = context_.runtime.now() + link_->poll_interval; });
}

std::optional<Fork> Sender::fork() const {
  return link_ && link_->theirs ? Reconciliation(book_, *link_->theirs).fork() : fork_;
}

OutboxStats Sender::stats() const {
  OutboxStats stats = stats_;
  stats.catching_up = !caught_up() && !fork_;
  stats.forked = fork_.has_value();
  stats.last_seq = book_.last();
  stats.receipted_seq = book_.receipted();
  stats.collected_seq = book_.collected();
  stats.pending_bytes = book_.pending_bytes();
  stats.stored_bytes = book_.bytes().used();
  return stats;
}

}  // namespace relaymesh::custody
