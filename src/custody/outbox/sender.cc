#include "custody/outbox/sender.h"

#include "base/too_old.h"
#include "custody/named_era.h"
#include "custody/outbox/loans.h"

namespace relaymesh::custody {
namespace {

/// News of a collection may be lost, and a quiet session would then never start its retention.
constexpr Duration kFirstPollInterval = 10s;
constexpr Duration kLongestPollInterval = 1h;
constexpr Duration kLongestRefresh = 2s;
/// A receipt that nobody waits for should not hold up the next batch with a commit of its own.
constexpr Duration kReceiptPatience = 15ms;
/// Of batches that come at random, at most about one in fifty so follows a receipt twice in a row.
constexpr Duration kLongestTurnaround = 15ms;
constexpr uint64_t kLeastBatchesInTurn = 2;

}  // namespace

Sender::Sender(StoreContext& context, OutboxBook& book, std::function<void(uint64_t)> on_news,
               std::function<bool()> is_awaited)
    : context_(context),
      book_(book),
      on_news_(std::move(on_news)),
      is_awaited_(std::move(is_awaited)),
      notary_(context, book),
      signing_key_(notary_.public_key()),
      durable_(book.last()),
      receipted_(book.receipted()),
      offered_(book.last()),
      send_timer_(context.runtime, [this] { send(); }),
      awaiting_poll_(context.runtime) {}

void Sender::on_open(protocol::SendChannel& channel) {
  link_.reset(new Link{.channel = channel, .poll_interval = kFirstPollInterval});
  if (map_status_ == MapStatus::kStranger) return abort(stranger_cause(book_.peer()));
  ask_head([this](const HeadAnswer& head) {
    const std::optional<Firm> firm = book_.firm().follow(head.era, link_->channel.receivers_key());
    if (!firm) return abort(with_era(book_.firm().era, fenced_cause(book_.peer())));
    if (head.progress.abilities == 0) return abort(fmt::format("{} {}", book_.peer(), kTooOld));
    if (stats_.problem.ends_with(kTooOld)) stats_.problem.clear();
    if ((head.progress.abilities & kReadsProperties) == 0 && book_.label_format() > kDatedLabels) {
      return abort(fmt::format(
          "{} has gone back to a release that cannot read this session's batches, and must upgrade", book_.peer()));
    }
    receivers_label_format_ = kPlainLabels;
    book_.set_firm(*firm);
    book_.set_drop_list(head.drop_list);
    link_->head = head;
    // A run's epoch changes in part when a map first names the mesh.
    if (const Epoch run = in_mesh(head.epoch, {}); std::exchange(receivers_epoch_, run) != run)
      offered_to_others_ = last_offered();
    enter(Phase::kComparing);
    note_heard_forks(head.forks.value_or(ForkCount{}).steps);
    offer(head.progress);
    if (!link_->early_status.empty()) on_status(std::exchange(link_->early_status, {}));
    if (!is_in(Phase::kAborted)) compare();
  });
}

void Sender::on_close() {
  const std::optional<Resolution> unfinished = link_ ? std::move(link_->resolution) : std::nullopt;
  link_.reset();
  if (unfinished) unfinished->reply(context_.refuse_catching_up(book_.label()));
}

void Sender::abort(const std::string& cause) {
  if (!link_ || std::exchange(link_->phase, Phase::kAborted) == Phase::kAborted) return;
  stats_.problem = cause;
  context_.on_event({Event::Level::kError, "stream_aborted", book_.label(), cause});
  link_->channel.abort(cause);
  if (const std::optional<Resolution> unfinished = std::exchange(link_->resolution, std::nullopt)) {
    unfinished->reply(refuse(Refusal::Code::kCatchingUp, "the fork cannot be resolved: {}", cause));
  }
}

void Sender::on_room() {
  if (is_streaming()) link_->writer->pump();
}

void Sender::on_status(ByteView status) {
  if (!link_ || is_in(Phase::kAborted)) return;
  if (is_in(Phase::kAskingHead)) {
    link_->early_status = to_bytes(status);
    return;
  }
  const std::optional<Progress> progress = decode_progress(status, link_->head.epoch);
  if (!progress) return abort("the receiver sent a status that this release cannot read");
  const Mark earlier = link_->next_status.value_or(Progress{}).mark;
  if (Progress& next = link_->next_status.emplace(*progress); next.mark.seq == 0) next.mark = earlier;
  check_next_status();
}

void Sender::check_next_status() {
  if (link_->is_checking_status || is_in(Phase::kAborted)) return;
  const std::optional<Progress> status = std::exchange(link_->next_status, std::nullopt);
  if (!status) return;
  std::vector<Notary::Claimed> claims;
  const auto add = [&](StatementKind claim, uint64_t seq, const Signed& signed_by) {
    if (seq <= book_.chain().archived() || seq > book_.last()) return;
    claims.push_back({claim, book_.chain().head(seq).value(), signed_by});
    claims.back().head.stops = status->stops;
  };
  if (status->seq > book_.receipted() && status->stored != link_->checked.stored)
    add(StatementKind::kStored, status->seq, status->stored);
  if (status->mark != link_->checked.mark) add(StatementKind::kCollected, status->mark.seq, status->mark.collected);
  if (claims.empty()) return offer(*status);
  link_->is_checking_status = true;
  notary_.prepare(std::move(claims), std::nullopt, link_->lifetime.guard([this, status = *status] {
    link_->is_checking_status = false;
    if (!is_in(Phase::kAborted)) offer(status);
    check_next_status();
  }));
}

void Sender::set_map_status(MapStatus map_status) {
  map_status_ = map_status;
  const network::Network& network = context_.map->network;
  const std::optional<NodeId> peer = network.find_node(book_.peer());
  is_stoppable_by_map_ = peer && network.is_stoppable(context_.credentials.self, *peer, book_.channel());
  if (map_status == MapStatus::kStranger) {
    abort(stranger_cause(book_.peer()));
    if (link_) link_->writer.reset();
  }
  const bool has_new_key = signing_key_ != notary_.public_key();
  signing_key_ = notary_.public_key();
  if (is_streaming() && has_new_key && book_.last() > 0) {
    // The receiver must hold a head under the new key before the old one is revoked.
    link_->writer->sign_again();
    send_timer_.set_within(0us);
  }
  if (link_) link_->checked = {};
  take_progress();
  take_ending();
  on_news_(kMaxSeq);
}

void Sender::take_as_settled(const LargestBatch& largest) {
  caught_up_ = !book_.forked();
  // Whoever is told that it has caught up goes by this count, and no stream may start for long.
  list_missing();
  largest_batch_ = largest;
  context_.budgets().peers_disks.note(book_.peer(), largest_batch_);
}

void Sender::ask_head(std::function<void(const HeadAnswer&)> answered) {
  const HeadQuestion question{.names_kept_for = context_.options.names_kept_for(),
                              .era = context_.options.era,
                              .receivers_era = book_.firm().era,
                              .drop_list_version = book_.drop_list().version()};
  link_->channel.ask(encode(question), kMostHeadAnswerBytes, [this, answered = std::move(answered)](ByteView answer) {
    if (is_in(Phase::kAborted)) return;
    const std::optional<HeadAnswer> head = decode_head_answer(answer);
    head ? answered(*head) : abort("the receiver gave a head that this release cannot read");
  });
}

bool Sender::may_have_news() const {
  return is_streaming() && !link_->poll_is_overdue &&
         (book_.collected() < book_.last() || largest_batch_.fits() < kMaxBatchBytes);
}

void Sender::refresh(Task task) {
  // A question that is already on its way may have been answered before the news.
  awaiting_poll_.add(polls_ + 1, context_.runtime.now() + kLongestRefresh,
                     [this, answered = answered_poll_, task = std::move(task)] {
                       // Those that wait for a silent peer hold memory that other peers' uploads need.
                       if (link_ && link_->polling && answered_poll_ == answered) link_->poll_is_overdue = true;
                       task();
                     });
  poll_if_awaited();
}

void Sender::learn_collection(std::function<void(bool)> done) {
  if (!is_streaming()) return done(false);
  refresh([this, poll = polls_ + 1, done = std::move(done)] {
    done(answered_poll_ >= poll && is_streaming() && link_->progress.mark.seq <= book_.collected());
  });
}

void Sender::confirm(Reply<void> reply) {
  // No process can add to a session that is stopped.
  if (forked() || has_no_receiver()) return reply({});
  awaiting_poll_.add(polls_ + 1, context_.runtime.now() + kConfirmationPatience,
                     [this, poll = polls_ + 1, adoptions = adoptions_, reply = std::move(reply)] {
                       if (answered_poll_ < poll) return reply(context_.refuse_unconfirmed(book_.label()));
                       const bool stands = is_streaming() && caught_up() && adoptions_ == adoptions;
                       reply(stands ? Outcome<void>() : context_.refuse_catching_up(book_.label()));
                     });
  poll_if_awaited();
}

void Sender::poll_if_awaited() {
  if (is_streaming() && !link_->polling && !awaiting_poll_.empty()) poll();
}

void Sender::poll() {
  link_->polling = true;
  ask_head([this, number = ++polls_](const HeadAnswer& head) {
    link_->polling = false;
    link_->poll_is_overdue = false;
    link_->next_poll = context_.runtime.now() + link_->poll_interval;
    offer(head.progress);
    answered_poll_ = number;
    awaiting_poll_.wake(0, number);
    poll_if_awaited();
  });
}

void Sender::offer(const Progress& progress) {
  Progress& newest = link_->progress;
  receivers_label_format_ = progress.label_format.value_or(receivers_label_format_);
  if (progress.seq > newest.seq || progress.mark.seq > newest.mark.seq || !link_->writer) {
    link_->poll_interval = kFirstPollInterval;
    link_->next_poll = context_.runtime.now() + kFirstPollInterval;
  }
  if (progress.mark.seq >= std::max<uint64_t>(newest.mark.seq, 1)) newest.mark = progress.mark;
  newest.challenge = std::max(newest.challenge, progress.challenge);
  if (progress.turn.number >= newest.turn.number) newest.turn = progress.turn;
  if (progress.seq >= newest.seq) {
    newest.seq = progress.seq;
    newest.stored = progress.stored;
    newest.stops = progress.stops;
    newest.full = progress.full;
    newest.cursor = progress.cursor;
    largest_batch_ = progress.largest_batch;
    context_.budgets().peers_disks.note(book_.peer(), largest_batch_);
  }
  if (fork_ && link_->round > 0 && is_in(Phase::kDeciding)) {
    if (can_stream(comparison())) return start_stream();
    if (link_->forked_for_old_batches && !awaits_old_batches()) link_->survey_again_at = context_.clock();
  }
  take_progress();
}

void Sender::take_progress() {
  if (!is_streaming()) return;
  const Progress& progress = link_->progress;
  if (!link_->is_asking_about_head && std::exchange(link_->checked.stored, progress.stored) != progress.stored)
    take_stored(progress);
  if (progress.mark.seq <= book_.receipted() && std::exchange(link_->checked.mark, progress.mark) != progress.mark) {
    take_mark(progress.mark);
  }
  take_cursor(progress.cursor);
  take_challenge(progress.challenge);
  if (std::exchange(link_->checked.turn, progress.turn) != progress.turn) take_turn(progress.turn);
  tell_agreement();
  await_status();
}

void Sender::take_stored(const Progress& progress) {
  const uint64_t seq = progress.seq;
  if (progress.withholds_receipts()) return;
  if (seq < std::max<uint64_t>(book_.receipted(), 1) || seq > std::max(durable_, link_->head.head.seq)) return;
  Read<Head> head = book_.chain().head(seq);
  if (!head) return;
  head->stops = progress.stops;
  // A head that is signed again matters only if the one in the book no longer counts.
  const SignedHead* newest = book_.newest_head();
  if (newest != nullptr && newest->seq == seq && notary_.is_genuine(*head, *newest)) return;
  if (!notary_.is_genuine(StatementKind::kStored, *head, progress.stored)) {
    stats_.problem = fmt::format("no key that the map lists for {} signed its head", book_.peer());
    return;
  }
  if (!take_fates(progress) || !take_dates(progress)) return;
  const uint64_t counted = std::max(book_.receipted(), learned_through_);
  uint64_t bytes = book_.chain().sums(counted, seq).bytes;
  for (const StoppedRange& range : book_.chain().stopped(counted, seq).value_or(StoppedRanges())) {
    bytes -= book_.chain().sums(range.first - 1, range.last()).bytes;
    stats_.stopped_batches += range.count;
  }
  if (progress.stops.last > book_.receipted()) retract_dependants();
  count(bytes);
  for (const SignedHead& old : std::exchange(link_->old_heads, {})) {
    if (old.seq > book_.receipted()) book_.add_head(old);
  }
  auto& sent = link_->sent;
  while (!sent.empty() && sent.front().first < seq) sent.pop_front();
  // The signature that the receiver showed may be under the very key that has just been revoked.
  while (seq == book_.receipted() && sent.size() > 1 && sent[1].first == seq) sent.pop_front();
  const bool has_sent = !sent.empty() && sent.front().first == seq;
  book_.add_head({seq, progress.stored, has_sent ? sent.front().second : notary_.sign(StatementKind::kSent, *head)});
  if (has_sent) sent.pop_front();
  stats_.problem.clear();
  commit(is_awaited_() ? Duration() : kReceiptPatience);
  if (hurries(seq)) context_.store->hurry();
}

void Sender::count(uint64_t bytes) {
  if (bytes == 0) return;
  stats_.receipted_bytes += bytes;
  const Epoch epoch = book_.epoch().value_or(notary_.epoch());
  Tally& tally = epoch == notary_.epoch() ? stats_.tally : stats_.inherited;
  tally = {Reader(ByteView(epoch).last(sizeof(uint64_t))).fixed<uint64_t>(), book_.tally(), book_.tally() + bytes};
  book_.set_epoch(epoch, tally.to);
}

void Sender::take_cursor(const Cursor& cursor) {
  if (cursor == link_->read || link_->open_positions > 0 || !is_on_our_chain(cursor)) return;
  link_->read = cursor;
  link_->read_through = std::max(link_->read_through, cursor.seq);
  tell_position();
}

void Sender::take_challenge(uint64_t challenge) {
  if (challenge <= link_->echoed || link_->echoing || link_->open_positions > 0) return;
  link_->echoed = challenge;
  link_->echoing = true;
  link_->channel.ask(encode(Echo{challenge}), 0, [this](ByteView) {
    link_->echoing = false;
    take_progress();
  });
}

void Sender::take_turn(const CollectorTurn& turn) {
  if (turn.number < book_.turn().number) return;
  book_.set_turn(turn);
  context_.store->when_durable([this, turn] {
    if (context_.failed()) return;
    synced_turn_ = turn;
    if (is_streaming() && link_->checked.turn == turn) tell(Echo{.kept_turn = turn.number});
  });
}

void Sender::take_mark(const Mark& mark) {
  if (mark.seq < std::max<uint64_t>(book_.collected(), 1)) return;
  if (!is_genuine(mark)) return;
  // Its record comes before any that lets go of bytes or names, so a disk never lacks both.
  book_.set_mark(mark);
  if (link_) {
    for (const auto& [seq, at] : std::exchange(link_->their_collections, {}))
      book_.collect(std::min(seq, mark.seq), at);
  }
  book_.collect(mark.seq, context_.clock());
  cross_off(0, mark.seq);
}

Signed Sender::sign(const Head& head) {
  offered_ = std::max(offered_, head.seq);
  return link_->sent.emplace_back(head.seq, notary_.sign(StatementKind::kSent, head)).second;
}

void Sender::start_stream() {
  fork_.reset();
  book_.set_forked(false, link_->head.forks.value_or(ForkCount{}));
  stats_.problem.clear();
  if (link_->theirs) note_old_heads(*link_->theirs);
  link_->theirs.reset();
  const HeadAnswer& head = link_->head;
  // A run that this disk never saw delivered them.
  if (head.sent && head.sent->epoch != book_.epoch().value_or(head.sent->epoch))
    learned_through_ = std::max(learned_through_, head.head.seq);
  if (head.sent) link_->sent.emplace_back(head.head.seq, *head.sent);
  link_->doubted_from_start = std::max(offered_to_others_, renumbered_through_);
  const StreamWriter::Start start{head, book_.collected() > link_->progress.mark.seq && has_mark(),
                                  std::bind_front(&Sender::passage_of, this)};
  StreamWriter& writer = link_->writer.emplace(context_, book_, link_->channel, start, stats_,
                                               std::bind_front(&Sender::sign, this), [this](const std::string& cause) {
                                                 damage_search_.start();
                                                 abort(cause);
                                               });
  enter(Phase::kStreaming);
  if (head.head.seq > 0 && !(head.sent && notary_.is_current(StatementKind::kSent, head.head, *head.sent)))
    writer.sign_again();
  writer.allow(durable_);
  // No echo may go before the position.
  ++link_->open_positions;
  take_progress();
  --link_->open_positions;
  // Only now, since what the receiver already has belongs to the earlier epoch's tally.
  if (book_.epoch() != notary_.epoch()) book_.set_epoch(notary_.epoch(), 0);
  list_missing();
  tell_dates();
  tell_position();
  link_->landmarks.clear();
  poll_if_awaited();
  link_->fetcher.emplace(context_, book_, link_->channel, std::bind_front(&Sender::supply, this));
  commit();
  on_news_(kMaxSeq);
}

void Sender::tell_position() {
  const uint64_t receipted = std::max(book_.receipted(), link_->read_through);
  const Cursor& ahead = link_->head.ahead;
  const Read<crypto::Digest> link = book_.chain().link(std::max(receipted, offered_to_others_));
  if (!link) return;
  Position position{.round = ++link_->round,
                    .last = book_.last(),
                    .receipted = receipted,
                    .offered = offered_to_others_,
                    .link = *link,
                    .has_ahead = ahead.seq == 0 || is_on_our_chain(ahead),
                    .forked = fork_.has_value(),
                    .collected = has_mark() ? book_.collected() : 0,
                    .awaited = fork_ && awaits_old_batches() ? link_->head.head.seq : 0,
                    .read = link_->read,
                    .forks = synced_forks_,
                    .turn = synced_turn_,
                    .agreement = agreement()};
  // Under any other fork, the receiver's batches may be others than those that were collected.
  const bool is_of_this_chain = !fork_ || refill_obstacle(comparison()) == RefillObstacle::kNoMark;
  if (is_of_this_chain && position.collected < book_.collected())
    position.unsigned_collected[book_.channel()] = book_.collected();
  tell_of_last_end(position);
  book_.list_earlier_drops(forgotten());
  position.drop_list = book_.drop_list().unless_lapsed(forgotten());
  tell(position, position.forks.steps);
}

void Sender::tell(const Question& news, uint64_t fork_steps) {
  ++link_->open_positions;
  link_->channel.ask(encode(news), 0, [this, fork_steps](ByteView) {
    --link_->open_positions;
    if (fork_steps > link_->heard_forks) note_heard_forks(fork_steps);
    take_progress();
  });
}

void Sender::note_heard_forks(uint64_t steps) {
  link_->heard_forks = steps;
  show_peer_epoch();
  resolve_if_heard();
}

void Sender::show_peer_epoch() {
  // A step that is on its way there must not change it again, after clients have gone on.
  const uint64_t steps = std::max(link_->heard_forks, book_.forks().resolved_at);
  stats_.peer_epoch = link_->head.forks ? fmt::format("{}-{}", to_hex(link_->head.epoch), steps) : "";
}

void Sender::publish_forks() {
  context_.store->when_durable([this, forks = book_.forks()] {
    if (context_.failed()) return;
    synced_forks_ = forks;
    // A channel that is still comparing has no position yet.
    if (is_streaming() || (link_ && link_->has_forked && !is_in(Phase::kAborted))) tell_position();
  });
}

void Sender::tell_dates() {
  if (book_.collected() == 0) return;
  Dates dates{{{book_.chain().base().seq, -context_.options.names_kept_for()}}};
  for (const auto& [seq, at] : book_.collections()) {
    if (dates.collections.size() < kMostDates) dates.collections.push_back({seq, at - context_.clock()});
  }
  tell(dates);
}

bool Sender::comes_in_turn() {
  const bool follows = receipted_ == book_.last() && context_.runtime.now() - kLongestTurnaround <= answered_at_;
  batches_in_turn_ = follows ? batches_in_turn_ + 1 : 0;
  return batches_in_turn_ >= kLeastBatchesInTurn;
}

uint64_t Sender::label_format() const {
  // A chain that has a format can be carried on only by those that read it, whatever has been heard since the start.
  const uint64_t agreed = std::min(receivers_label_format_, context_.options.label_format());
  return agreed >= kNewestLabels ? agreed : std::max(agreed, book_.label_format());
}

void Sender::append(Label label, store::PayloadPtr payload, std::optional<uint64_t> sharing_key, bool ends_run) {
  const uint64_t bytes = label.bytes;
  ++stats_.accepted_batches;
  stats_.accepted_bytes += bytes;
  if (label_format() >= kDatedLabels) label.details.accepted_at = signing_time(context_.runtime.wall_time());
  if (comes_in_turn()) awaited_seq_ = book_.last() + 1;
  book_.append(std::move(label), std::move(payload));
  if (sharing_key) book_.share(book_.last(), *sharing_key, bytes);
  waits_.on_accepted(book_.last(), context_.runtime.now());
  if (!ends_run) return;
  commit();
  if (hurries(book_.last())) context_.store->hurry();
}

void Sender::supply(uint64_t seq, store::PayloadPtr payload, std::shared_ptr<Reservation> room) {
  context_.store->when_durable(numbering_.guard([this, seq, payload = std::move(payload), room = std::move(room)] {
    if (context_.failed() || !book_.lacks_bytes(seq)) return;
    const std::optional<Twin> twin = find_twin(context_, book_, seq, payload);
    if (!twin || std::ranges::equal(twin->payload->extents(), payload->extents())) return attach(seq, payload);
    const auto choose = [this, seq, payload, room, theirs = twin->payload](bool is_sound) {
      attach(seq, is_sound ? theirs : payload);
    };
    check_bytes_once_synced(*context_.store, twin->payload, numbering_.guard(choose));
  }));
}

void Sender::attach(uint64_t seq, const store::PayloadPtr& payload) {
  if (context_.failed() || !book_.lacks_bytes(seq)) return;
  const std::optional<Twin> twin = find_twin(context_, book_, seq, payload);
  book_.attach(seq, payload);
  if (twin && std::ranges::equal(twin->payload->extents(), payload->extents())) {
    uint64_t key = new_sharing_key(*payload);
    if (twin->book != nullptr) {
      key = twin->book->sharing_key(twin->seq).value_or(key);
      twin->book->share(twin->seq, key, twin->bytes);
    }
    book_.share(seq, key, twin->bytes);
  }
  fork_is_stale_ = true;
  cross_off(seq, seq);
  if (!is_in(Phase::kDeciding) || !link_->theirs) return;
  if (can_stream(comparison())) return start_stream();
  // The receiver has gone on without these batches, so they need new numbers.
  const auto is_lacking = [this](const Doubt& doubt) { return book_.lacks_bytes(doubt.batch.seq); };
  if (fork_ && fork_->ends_if_sent_again && !is_listed_by_book(*fork_) &&
      std::none_of(fork_->in_doubt.rbegin(), fork_->in_doubt.rend(), is_lacking))
    reconcile(std::move(*link_->theirs), true);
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

void Sender::commit(Duration patience) {
  const auto synced = [this, seq = book_.last(), receipted = book_.receipted(), forks = book_.forks()] {
    if (context_.failed()) return;
    synced_forks_ = forks;
    if (std::exchange(durable_, seq) != seq) send_timer_.set_within(0us);
    const bool has_receipts = std::exchange(receipted_, receipted) < receipted;
    waits_.on_receipts(receipted, context_.runtime.now());
    tell_agreement();
    // An old disk has as pending what may have had its receipt since, until it holds the receiver's head.
    if (!caught_up_ && is_streaming() &&
        (receipted >= link_->head.head.seq ||
         (seq >= link_->head.head.seq && link_->progress.seq > 0 && link_->progress.withholds_receipts()))) {
      caught_up_ = true;
      withheld_through_ = receipted < link_->head.head.seq ? link_->head.head.seq : 0;
      return on_news_(kMaxSeq);
    }
    if (has_receipts && is_awaited_()) answered_at_ = context_.runtime.now();
    if (has_receipts) on_news_(receipted);
  };
  context_.store->when_durable(numbering_.guard(synced), patience);
}

void Sender::send() {
  if (!is_streaming()) return;
  link_->writer->allow(durable_, hurries(book_.last()));
  await_status();
}

void Sender::await_status() { link_->channel.await_status(link_->progress.seq < durable_); }

void Sender::tick() {
  if (!link_ || is_in(Phase::kAborted) || is_in(Phase::kAskingHead)) return;
  survey_again_if_due();
  retract_expired();
  if (is_in(Phase::kAborted)) return;
  tell_agreement();
  if (link_->fetcher) {
    link_->fetcher->advance();
    link_->fetcher->recall();
  }
  const bool awaits_collection =
      link_->writer ? book_.collected() < book_.receipted() || link_->progress.withholds_receipts() : forked();
  if (!awaits_collection || link_->polling || context_.runtime.now() < link_->next_poll) return;
  link_->poll_interval = std::min(2 * link_->poll_interval, kLongestPollInterval);
  poll();
}

uint64_t Sender::forgotten() const {
  const uint64_t due = book_.last_name_due(context_.clock() - context_.options.names_kept_for());
  return std::max(book_.chain().base().seq, std::min(due, learned_through_));
}

Duration Sender::oldest_pending_for() const {
  if (receipted_ >= durable_ || !book_.chain().has(receipted_ + 1)) return {};
  if (const auto accepted = waits_.accepted_at(receipted_ + 1)) return context_.runtime.now() - *accepted;
  const Read<EntryPtr> entry = book_.chain().at(receipted_ + 1);
  const std::optional<SigningTime> accepted = entry ? (*entry)->label.details.accepted_at : std::nullopt;
  return std::max(Duration(), context_.runtime.wall_time() - (accepted ? WallTime(*accepted) : started_));
}

OutboxStats Sender::stats() const {
  OutboxStats stats = stats_;
  stats.catching_up = !caught_up() && !forked();
  stats.forked = forked();
  stats.last_seq = durable_;
  stats.receipted_seq = receipted_;
  stats.collected_seq = std::min(book_.collected(), receipted_);
  stats.forgotten_seq = forgotten();
  stats.has_unlisted_drops = book_.unlisted_drops_through() > stats.forgotten_seq;
  stats.names_kept_for = context_.books->names_kept_for(context_.clock(), context_.options.names_kept_for());
  stats.epoch = to_hex(notary_.epoch());
  if (previous_epoch_) stats.previous_epoch = to_hex(*previous_epoch_);
  stats.peer_full = link_ && link_->progress.full && book_.receipted() < book_.last();
  stats.pending_bytes = book_.pending_bytes();
  stats.oldest_pending_for = oldest_pending_for();
  stats.waits = waits_.counts();
  stats.stored_bytes = book_.bytes().used();
  if (link_ && link_->progress.seq > book_.receipted() && link_->progress.withholds_receipts())
    stats.problem =
        fmt::format("the store of {} has lost a batch, and gives no receipts until that is mended", book_.peer());
  stats.peer_is_stranger = map_status_ == MapStatus::kStranger;
  if (stats.peer_is_stranger) stats.problem = stranger_cause(book_.peer());
  if (map_status_ == MapStatus::kRemoved && stats.last_seq > stats.receipted_seq) {
    stats.problem = "the session has left the map. Its pending batches are delivered if it returns";
  }
  return stats;
}

}  // namespace relaymesh::custody
