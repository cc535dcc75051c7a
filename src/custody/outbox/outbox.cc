#include "custody/outbox/outbox.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "custody/history/archiver.h"
#include "custody/history/name_search.h"
#include "custody/in_turn.h"
#include "custody/outbox/loans.h"
#include "custody/room/room.h"

namespace relaymesh::custody {
namespace {

using Code = Refusal::Code;

/// Enough to keep one thread hashing.
constexpr uint64_t kMostUnhashedUploadBytes = 2 * 1024 * 1024;

/// A predecessor that was sent first, on another connection, may come a little later.
constexpr Duration kLeastPredecessorWait = 1s;

/// A disk that could never take more than this is at fault, and not the batch.
constexpr uint64_t kLeastUsefulRoomBytes = 16 * 1024 * 1024;

/// Enough for a day's files that are tried again and again, since each id counts once.
constexpr size_t kMostRefusedUploads = 64;

tl::unexpected<Refusal> refuse_disk_full() {
  return refuse(Code::kSpoolFull, "the spool's disk is nearly full. Try again once older batches are collected");
}

tl::unexpected<Refusal> refuse_spool_full(std::string_view peer) {
  return refuse(Code::kSpoolFull, "the spool has no room for more bytes to {} until older batches are collected", peer);
}

Outcome<void> check_fits_disk(uint64_t bytes, const LargestBatch& largest, std::string_view whose) {
  if (bytes <= largest.fits()) return {};
  if (bytes <= largest.ever || largest.ever < kLeastUsefulRoomBytes) {
    return refuse(Code::kSpoolFull,
                  "the disk of {} is too full for a batch of over {} bytes. Try again once it has more space", whose,
                  largest.now);
  }
  return refuse(Code::kTooLarge, "the disk of {} can take a batch of at most {} bytes. Split this one", whose,
                largest.ever);
}

/// About what `extra_bytes_of` will be.
uint64_t extra_bytes_for(const Submission& submission) {
  size_t bytes = 0;
  for (const Properties* some : {&submission.properties, &submission.incidental}) {
    for (const auto& [name, value] : *some) bytes += name.size() + value.size();
  }
  return extra_bytes_of(bytes);
}

uint64_t key_of(std::string_view id) { return std::hash<std::string_view>()(id); }

}  // namespace

class Outbox::Incoming : public Upload {
 public:
  /// Unless `keep`, the outbox has a batch of this name already, and the bytes are only compared.
  Incoming(Outbox& outbox, Submission submission, bool keep)
      : outbox(outbox),
        submission(std::move(submission)),
        room(outbox.book_.bytes()),
        extra_room(outbox.book_.extra_bytes()),
        intake(outbox.context_, keep, [this] { advance(); }) {
    outbox.arriving_[this->submission.id].push_back(this);
  }
  ~Incoming() override {
    auto& uploads = outbox.arriving_.at(submission.id);
    uploads.erase(std::find(uploads.begin(), uploads.end(), this));
    if (uploads.empty()) outbox.arriving_.erase(submission.id);
    outbox.note_arrival(submission.id);
    if (!failure.empty()) outbox.note_refused(submission, std::move(failure));
  }

  void declare_sha256(const crypto::Digest& sha256) override { submission.sha256 = sha256; }
  void note_refusal(std::string reason) override {
    if (!failure.empty()) failure = std::move(reason);
  }

  void write(Buffer bytes, Reply<void> ready) override {
    const Outcome<void> fits = make_room(std::max(intake.bytes() + bytes.size(), submission.bytes.value_or(0)));
    if (!fits && may_ask_peer()) {
      has_asked_peer_ = true;
      return outbox.sender_.refresh(lifetime_.guard([this, bytes, ready] { write(bytes, ready); }));
    }
    if (!fits) {
      failure = fits.error().message;
      return ready(fits);
    }
    if (sharing_key && !std::exchange(has_read_shared_, true)) {
      return check_bytes(*outbox.context_.store, intake.payload(), lifetime_.guard([this, bytes, ready](bool is_sound) {
        is_sound ? write(bytes, ready) : ready(refuse(Code::kExpired, "the spooled bytes are damaged. Upload them"));
      }));
    }
    if (!intake.promise().obtain()) {
      if (intake.promise().is_denied()) return ready(refuse_disk_full());
      return void(
          outbox.context_.awaiting_grant.emplace_back(lifetime_.guard([this, bytes, ready] { write(bytes, ready); })));
    }
    intake.add(std::move(bytes));
    ready_ = std::move(ready);
    advance();
  }

  void end(const std::optional<ShortSums>& sums) override { intake.end(sums); }

  /// `placed` is told once the batch has its number, or is refused one.
  void submit(Instant wait_ends, Reply<Put> placed) {
    submitted_at = outbox.context_.runtime.now();
    deadline = wait_ends;
    reply = std::move(placed);
    intake.end();
    advance();
  }

  /// News of a collection, or of more space, may be on its way. So the peer is asked once before a refusal.
  [[nodiscard]] bool may_ask_peer() const { return !has_asked_peer_ && outbox.sender_.may_have_news(); }

  void advance() {
    if (reply && intake.done()) return place();
    if (!ready_ || intake.crowded() || intake.unhashed_bytes() > kMostUnhashedUploadBytes) return;
    if (!outbox.context_.store->crowded()) return std::exchange(ready_, nullptr)({});
    if (std::exchange(awaits_store_, true)) return;
    outbox.context_.store->when_uncrowded(lifetime_.guard([this] {
      awaits_store_ = false;
      if (ready_) advance();
    }));
  }

  Outbox& outbox;
  Submission submission;
  Reservation room;
  /// For its properties, which count against other batches alone, or the largest batch could have none.
  Reservation extra_room;
  Intake intake;
  /// Set if its bytes are another outbox's.
  std::optional<uint64_t> sharing_key;
  /// Why it is no batch, should it end now. Empty if it is one.
  std::string failure;
  // Once it is submitted.
  Instant submitted_at;
  Instant deadline;
  Reply<Put> reply;

 private:
  void place() {
    Archiver& archiver = *outbox.context_.archiver;
    if (!archiver.holds_back(outbox.book_) || outbox.knows(submission.id)) return outbox.place(*this);
    archiver.after_round(lifetime_.guard([this] {
      // Its predecessor may have waited too.
      submitted_at = outbox.context_.runtime.now();
      place();
    }));
  }

  Outcome<void> make_room(uint64_t bytes) {
    if (outbox.context_.failed()) return outbox.context_.refuse_failed();
    RM_TRY(outbox.check_size(submission.id, bytes));
    if (!intake.payload()) return {};
    if (sharing_key && !may_share(outbox.context_, outbox.book_, bytes)) return refuse_spool_full(outbox.book_.label());
    if (sharing_key) return check_fits_disk(bytes, outbox.sender_.largest_batch(), outbox.book_.peer());
    if (bytes > room.amount()) return outbox.reserve(*this, bytes);
    if (!make_headroom(outbox.context_)) return refuse_disk_full();
    return {};
  }

  Reply<void> ready_;
  bool has_asked_peer_ = false;
  bool has_read_shared_ = false;
  bool awaits_store_ = false;
  Lifetime lifetime_;
};

Outbox::Outbox(StoreContext& context, OutboxBook& book)
    : context_(context),
      book_(book),
      awaiting_receipt_(context.runtime),
      awaiting_predecessor_(context.runtime),
      arrival_timer_(context.runtime, [this] { wake_successors(); }),
      sender_(
          context, book, [this](uint64_t seq) { awaiting_receipt_.wake(0, seq); },
          [this] { return !awaiting_receipt_.empty(); }) {}

bool Outbox::has_at_least(uint64_t seq, uint64_t bytes) const {
  const Read<EntryPtr> entry = book_.chain().at(seq);
  return entry && (*entry)->label.bytes >= bytes;
}

Read<std::optional<uint64_t>> Outbox::seq_of(std::string_view id) const {
  RM_ASSIGN(const std::optional<uint64_t> seq, book_.find(id));
  return seq && *seq > sender_.forgotten() ? seq : std::nullopt;
}

Outcome<void> Outbox::check_current(uint64_t seq) const {
  if (context_.failed()) return context_.refuse_failed();
  if (sender_.forked()) {
    return refuse(Code::kForked,
                  "the session to {} is stopped, with batches in doubt. An operator must run `relaymesh fork`",
                  book_.label());
  }
  if (!sender_.caught_up() || sender_.may_have_had_receipt(seq)) return context_.refuse_catching_up(book_.label());
  return {};
}

Outcome<void> Outbox::check_open() const {
  RM_TRY(context_.check_disk());
  switch (sender_.map_status()) {
    case MapStatus::kClosing:
      // The peer may have a batch that this disk does not know.
      RM_TRY(check_current());
      RM_TRY(context_.check_in_touch());
      return custody::deny(Code::kClosing, "the session to {} is closing, and takes no new batch", book_.label());
    case MapStatus::kRemoved:
      if (const std::optional<NodeId> peer = context_.map->network.find_node(book_.peer())) {
        if (const auto cause = revocation_cause(*context_.map, context_.credentials.self, *peer))
          return custody::deny(book_.channel().empty() ? Code::kUnknownPeer : Code::kUnknownChannel, "{}", *cause);
      }
      if (!book_.channel().empty()) {
        return custody::deny(Code::kUnknownChannel,
                             "the map no longer has the channel {} to {}: ask the operator for it", book_.channel(),
                             book_.peer());
      }
      return custody::deny(Code::kUnknownPeer, "the map no longer has a session to {}: ask the operator for one",
                           book_.label());
    case MapStatus::kStranger:
      return refuse(Code::kClosing, "{}", stranger_cause(book_.peer()));
    case MapStatus::kOpen:
      break;
  }
  return check_current();
}

Outcome<void> Outbox::check_details(const Submission& submission) const {
  if (book_.label_format() >= kStoppableLabels && book_.last() - book_.receipted() >= kMaxPendingStoppable) {
    return refuse(Code::kSpoolFull, "a channel whose batches can be stopped holds {} that are pending, and {} has them",
                  kMaxPendingStoppable, book_.label());
  }
  if (submission.expires_at && !sender_.is_stoppable_by_map()) {
    return refuse(Code::kInvalid, "a batch to {} cannot expire, since the map does not mark that channel as stoppable",
                  book_.label());
  }
  if ((submission.properties.empty() && !submission.expires_at) || sender_.label_format() >= kLabelsWithProperties)
    return {};
  if (!sender_.knows_label_format()) return context_.refuse_catching_up(book_.label());
  return refuse(Code::kInvalid,
                "a batch to {} can have no {} until every gateway of both banks runs a release after 0.6.0, and has "
                "been heard to",
                book_.label(), submission.expires_at ? "expiry" : "properties");
}

Outcome<void> Outbox::check_same_properties(uint64_t seq, const Properties& stated) const {
  if (stated.empty()) return {};
  RM_ASSIGN(const EntryPtr entry, book_.chain().at(seq));
  const Properties kept = entry->label.details.properties();
  for (const auto& [name, value] : stated) {
    // Each try of a request has a place of its own in a trace.
    if (name == "traceparent" || name == "tracestate" || Sought(value, name).is_among(kept)) continue;
    if (!is_cut_off()) RM_TRY(check_current());
    return custody::deny(Code::kIdConflict,
                         "batch {} to {} has this name and these bytes, but not this value of the property {}. If this "
                         "is that batch, repeat it as it was. A new name would deliver the bytes again",
                         seq, book_.label(), name);
  }
  return {};
}

Outcome<Bytes> Outbox::details_for(const Submission& submission) const {
  RM_TRY(check_details(submission));
  std::optional<StopTerms> terms;
  const bool has_format = sender_.label_format() >= kLabelsWithProperties;
  if (has_format && sender_.is_stoppable_by_map()) terms.emplace().expires_at = submission.expires_at;
  if (submission.after && !submission.follows_any_fate && book_.label_format() >= kStoppableLabels) {
    RM_ASSIGN(const std::optional<uint64_t> found, seq_of(*submission.after));
    const uint64_t seq = found.value_or(0);
    if (seq <= sender_.receipted() && book_.is_stopped(seq)) {
      return refuse(Code::kPredecessorStopped, "batch {:?} to {} was stopped, so none can be put after it",
                    *submission.after, book_.label());
    }
    // That holds even if the map has dropped its mark since.
    if (seq > std::max(sender_.receipted(), book_.chain().archived()) &&
        book_.chain().recent(seq).label.details.stop_terms())
      terms = StopTerms{submission.expires_at, *submission.after};
  }
  if (!has_format) return {};
  Properties all = submission.properties;
  for (const auto& property : submission.incidental) {
    if (const auto [place, is_new] = all.insert(property); is_new && !check_properties(all)) all.erase(place);
  }
  return encode_details(all, terms);
}

Outcome<void> Outbox::check_disks(uint64_t bytes, bool is_new) const {
  RM_TRY(check_fits_disk(bytes, largest_batch(context_, Side::kOutbox), "this gateway"));
  return is_new ? check_fits_disk(bytes, sender_.largest_batch(), book_.peer()) : Outcome<void>();
}

Outcome<void> Outbox::check_size(std::string_view id, uint64_t bytes) const {
  const uint64_t most = std::min({context_.options.max_batch_bytes,
                                  largest_share_of_spool(context_, context_.options.spool_bytes), kMaxBatchBytes});
  if (bytes <= most) return {};
  // The limit may have been lowered since it was accepted.
  RM_ASSIGN(const std::optional<uint64_t> seq, seq_of(id));
  if (seq && has_at_least(*seq, bytes)) return {};
  return refuse(Code::kTooLarge, "a batch may have at most {} bytes. Split this one", most);
}

bool Outbox::lacks_predecessor(const Submission& submission) const {
  const std::optional<std::string>& after = submission.after;
  return after && !knows(submission.id) && !knows(*after) && *after != submission.id;
}

bool Outbox::mends_fork(std::string_view id, uint64_t bytes) const {
  const std::optional<uint64_t> seq = sender_.forked() ? book_.find(id).value_or(std::nullopt) : std::nullopt;
  return seq && book_.lacks_bytes(*seq) && has_at_least(*seq, bytes);
}

Outcome<void> Outbox::reserve(Incoming& incoming, uint64_t bytes) {
  RM_TRY(check_disks(bytes, !knows(incoming.submission.id)));
  incoming.extra_room.set(0);
  const Task take = [&incoming, bytes] {
    incoming.room.set(bytes);
    incoming.extra_room.set(extra_bytes_for(incoming.submission));
    incoming.intake.expect(bytes);
  };
  Lack lack = Lack::kNothing;
  if (!mends_fork(incoming.submission.id, bytes)) {
    lack = make_room(context_, book_, bytes, incoming.room.amount(), take);
  } else if (make_headroom(context_)) {
    take();
  } else {
    return refuse_disk_full();
  }
  if (lack != Lack::kNothing && !lacks_predecessor(incoming.submission)) {
    // Batches that wait for this one could otherwise hold its room for ever, by being repeated.
    turning_away_ = true;
    awaiting_predecessor_.wake();
    turning_away_ = false;
    lack = make_room(context_, book_, bytes, incoming.room.amount(), take);
  }
  if (lack != Lack::kNothing) return lack == Lack::kDisk ? refuse_disk_full() : refuse_spool_full(book_.label());
  return {};
}

void Outbox::note_refused(const Submission& submission, std::string reason) {
  std::erase_if(refused_, [&](const RefusedUpload& earlier) { return earlier.id == submission.id; });
  if (refused_.size() == kMostRefusedUploads) refused_.erase(refused_.begin());
  refused_.push_back(
      {submission.id, submission.name, signing_time(context_.runtime.wall_time()), std::move(reason), book_.last()});
}

Outcome<std::unique_ptr<Upload>> Outbox::begin_upload(Submission submission) {
  if (!is_valid_id(submission.id) || (!submission.name.empty() && !is_valid_id(submission.name))) {
    return refuse(Code::kInvalid, "a batch's name must be 1 to {} bytes of UTF-8, with no control characters",
                  kMaxIdBytes);
  }
  if (const Status sound = check_properties(submission.properties); !sound)
    return refuse(Code::kInvalid, "{}", sound.error().message);
  Outcome<std::unique_ptr<Upload>> upload = admit(submission);
  if (!upload && !knows(submission.id)) note_refused(submission, upload.error().message);
  return upload;
}

Outcome<std::unique_ptr<Upload>> Outbox::admit(const Submission& submission) {
  if (context_.failed()) return context_.refuse_failed();
  const uint64_t bytes = submission.bytes.value_or(0);
  RM_TRY(check_size(submission.id, bytes));
  RM_ASSIGN(const std::optional<uint64_t> known, seq_of(submission.id));
  if (!known) RM_TRY(check_open().and_then([&] { return check_details(submission); }));
  if (!known && !names_fit(context_, book_, arriving_.size() + 1)) {
    return refuse(Code::kSpoolFull, "the spool has no room for more batches to {} until older names are forgotten",
                  book_.label());
  }
  const bool keep = !known || book_.lacks_bytes(*known);
  auto incoming = std::make_unique<Incoming>(*this, submission, keep);
  if (!known) incoming->failure = "it ended early";
  const Outcome<void> reserved = keep ? reserve(*incoming, bytes) : Outcome<void>();
  // Otherwise the first write tries again.
  if (bytes == 0 || !incoming->may_ask_peer()) RM_TRY(reserved);
  return incoming;
}

std::optional<uint64_t> Outbox::find_to_share(const Submission& submission) const {
  const std::optional<uint64_t> seq = seq_of(submission.id).value_or(std::nullopt);
  return seq && *seq <= sender_.durable() && book_.bytes_to_share(*seq, submission.sha256) ? seq : std::nullopt;
}

Outcome<std::unique_ptr<Upload>> Outbox::begin_shared(Submission submission, Outbox* other) {
  RM_ASSIGN(const std::optional<uint64_t> known, seq_of(submission.id));
  RM_ASSIGN(std::unique_ptr<Upload> upload, begin_upload(std::move(submission)));
  auto& incoming = static_cast<Incoming&>(*upload);
  if (known && !book_.lacks_bytes(*known)) {
    RM_ASSIGN(const EntryPtr own, book_.chain().at(*known));
    incoming.intake.share(
        {.label = {.bytes = own->label.bytes, .sha256 = incoming.submission.sha256.value_or(crypto::Digest{})}});
    return upload;
  }
  // Bytes that this outbox cannot read may be the very ones that the other has.
  std::optional<Entry> entry;
  std::optional<uint64_t> key;
  const Submission& asked = incoming.submission;
  if (const auto seq = !known && other != nullptr ? other->find_to_share(asked) : std::nullopt) {
    RM_ASSIGN(const EntryPtr theirs, other->book_.chain().at(*seq));
    entry = *theirs;
    key = other->book_.sharing_key(*seq).value_or(new_sharing_key(*entry->payload));
    other->book_.share(*seq, *key, entry->label.bytes);
  } else if (!known && context_.loans && asked.sha256) {
    entry = context_.loans->borrow(book_.channel(), asked.id, *asked.sha256);
    if (entry) key = new_sharing_key(*entry->payload);
  }
  if (!entry) return refuse(Code::kExpired, "this peer's store has no such bytes to share. Upload them");
  incoming.intake.share(*entry);
  incoming.sharing_key = key;
  return upload;
}

void Outbox::note_lent(uint64_t seq, const store::PayloadPtr& payload) {
  const EntryPtr entry =
      book_.chain().has(seq) && seq > book_.expired() ? book_.chain().at(seq).value_or(nullptr) : nullptr;
  // It may have expired meanwhile, or have got another number.
  if (!payload || !entry || !entry->payload || entry->payload->extents() != payload->extents()) return;
  book_.share(seq, new_sharing_key(*payload), entry->label.bytes);
}

std::shared_ptr<void> Outbox::expect_unnamed() {
  return {nullptr, lifetime_.guard([this, place = unnamed_since_.insert(context_.runtime.now())](void*) {
            unnamed_since_.erase(place);
            has_named_some_ = !awaiting_predecessor_.empty();
            if (has_named_some_) arrival_timer_.set_within(0us);
          })};
}

Outbox::Incoming& Outbox::take_over(std::unique_ptr<Upload> upload) {
  auto& incoming = static_cast<Incoming&>(*upload);
  incoming.outbox.submitted_.emplace(&incoming, std::move(upload));
  return incoming;
}

void Outbox::submit(std::unique_ptr<Upload> upload, const Deadline& deadline, ReceiptReply reply) {
  Incoming& incoming = take_over(std::move(upload));
  incoming.submit(
      deadline.at, [&outbox = incoming.outbox, deadline, reply = std::move(reply)](Outcome<Put> put) mutable {
        put ? outbox.receipt(put->label.id, deadline, std::move(reply), *put) : reply(tl::unexpected(put.error()));
      });
}

void Outbox::submit_all(std::vector<std::unique_ptr<Upload>> uploads, const Deadline& deadline, VerdictsReply reply) {
  if (uploads.empty()) return reply({});
  struct Line {
    std::vector<Incoming*> incoming;
    std::vector<Put> puts;
    std::optional<Refusal> refusal;
  };
  const auto line = std::make_shared<Line>();
  for (std::unique_ptr<Upload>& upload : uploads) line->incoming.push_back(&take_over(std::move(upload)));
  Outbox& outbox = line->incoming.front()->outbox;

  const auto place = [&outbox, line, deadline](size_t index, const InTurn::Done& done) {
    line->incoming[index]->submit(deadline.at, [&outbox, line, index, done](Outcome<Put> put) {
      if (put) {
        line->puts.push_back(std::move(*put));
        return done(true);
      }
      line->refusal = put.error();
      for (const Incoming* later : std::span(line->incoming).subspan(index + 1)) outbox.submitted_.erase(later);
      done(false);
    });
  };
  InTurn::run(uploads.size(), place, [&outbox, line, deadline, reply = std::move(reply)] {
    outbox.await_all(std::move(line->puts), line->refusal ? Deadline() : deadline,
                     [refusal = line->refusal, reply](std::vector<Verdict> verdicts) {
                       if (refusal) verdicts.emplace_back(tl::unexpected(*refusal));
                       reply(std::move(verdicts));
                     });
  });
}

void Outbox::await_all(std::vector<Put> puts, const Deadline& deadline, VerdictsReply reply) {
  const size_t count = puts.size();
  const auto verdicts = std::make_shared<std::vector<Verdict>>();
  verdicts->reserve(count);
  auto await = [this, puts = std::move(puts), verdicts, deadline](size_t index, const InTurn::Done& done) {
    const auto note = [&all = *verdicts, done](Verdict verdict) {
      all.push_back(std::move(verdict));
      done(true);
    };
    receipt(puts[index].label.id, deadline, note, puts[index]);
  };
  InTurn::run(count, std::move(await), [verdicts, reply = std::move(reply)] { reply(std::move(*verdicts)); });
}

std::optional<Label> Outbox::label_in_run(const WholeBatch& batch) const {
  const Submission& asked = batch.submission;
  if (!batch.sums || batch.bytes.size() >= kLeastSharedBytes || !is_valid_id(asked.id) ||
      (!asked.name.empty() && !is_valid_id(asked.name)) || !check_properties(asked.properties) ||
      asked.bytes.value_or(batch.bytes.size()) != batch.bytes.size() ||
      asked.sha256.value_or(batch.sums->sha256) != batch.sums->sha256 || (asked.after && !knows(*asked.after)))
    return std::nullopt;
  const Read<std::optional<uint64_t>> known = seq_of(asked.id);
  Outcome<Bytes> details = details_for(asked);
  if (!known || *known || !details) return std::nullopt;
  return Label{asked.id, batch.bytes.size(), batch.sums->sha256, asked.name, {.more = std::move(*details)}};
}

bool Outbox::submit_run(std::span<const WholeBatch> batches, const Deadline& deadline, VerdictsReply reply) {
  // The details of a stoppable batch depend on those before it.
  if (batches.empty() || context_.failed() || context_.store->crowded() || !check_open() ||
      sender_.is_stoppable_by_map() || book_.label_format() >= kStoppableLabels ||
      !names_fit(context_, book_, arriving_.size() + batches.size()) || context_.archiver->holds_back(book_))
    return false;
  std::vector<Put> puts;
  puts.reserve(batches.size());
  boost::unordered_flat_set<std::string_view, std::hash<std::string_view>> ids(batches.size());
  uint64_t bytes = 0;
  uint64_t extra_bytes = 0;
  for (const WholeBatch& batch : batches) {
    std::optional<Label> label = label_in_run(batch);
    if (!label || !ids.insert(batch.submission.id).second) return false;
    bytes += label->bytes;
    extra_bytes += extra_bytes_of(label->details.more.size());
    puts.push_back({std::move(*label), true});
  }
  Reservation room(book_.bytes());
  Promise promise(context_);
  const Task take = [&] {
    room.set(bytes);
    promise.set(bytes);
  };
  const uint64_t longest = std::ranges::max(puts, {}, [](const Put& put) { return put.label.bytes; }).label.bytes;
  if (!check_size({}, longest) || !check_disks(bytes, true) ||
      make_room(context_, book_, bytes + extra_bytes, 0, take) != Lack::kNothing || !make_headroom(context_) ||
      !promise.obtain())
    return false;
  for (size_t place = 0; place < batches.size(); ++place) {
    const auto& [submission, content, sums] = batches[place];
    std::shared_ptr<store::Payload> payload = context_.store->new_payload();
    if (!content.empty()) context_.store->put(*payload, {content}, sums->checksum);
    if (submission.was_sent_before) sender_.doubt(book_.last() + 1);
    sender_.append(puts[place].label, std::move(payload), std::nullopt, place + 1 == batches.size());
    note_arrival(submission.id);
  }
  room.set(0);
  promise.set(0);
  await_all(std::move(puts), deadline, std::move(reply));
  return true;
}

void Outbox::place(Incoming& incoming) {
  const std::string& id = incoming.submission.id;
  const std::optional<std::string>& after = incoming.submission.after;
  const bool waits = lacks_predecessor(incoming.submission);
  if (waits && after && !turning_away_) {
    Instant patience = incoming.submitted_at + kLeastPredecessorWait;
    const bool may_be_unnamed = !unnamed_since_.empty() && *unnamed_since_.begin() <= patience;
    if (arriving_.contains(*after) || may_be_unnamed) patience = std::max(patience, incoming.deadline);
    if (awaiting_predecessor_.may_wait(patience)) {
      return awaiting_predecessor_.add(key_of(*after), patience, [this, &incoming] { place(incoming); });
    }
  }
  const std::unique_ptr<Upload> owned = std::move(submitted_.at(&incoming));
  submitted_.erase(&incoming);
  if (waits && turning_away_) return incoming.reply(refuse_spool_full(book_.label()));
  const bool is_new = !knows(id);
  incoming.extra_room.set(0);
  Outcome<Label> label = number(incoming);
  incoming.failure = label || (!is_new && label.error().code != Code::kIdConflict) ? "" : label.error().message;
  if (!label) return incoming.reply(tl::unexpected(label.error()));
  Put put{std::move(*label), is_new};
  if (is_new || !incoming.intake.payload()) return incoming.reply(std::move(put));
  // Bytes that were lacking count once they are synced, and may then end a fork.
  context_.store->when_durable([reply = std::move(incoming.reply), put = std::move(put)] { reply(put); });
}

bool Outbox::knows_names() const {
  return sender_.caught_up() || (sender_.forked() && !sender_.forked_behind()) || is_cut_off() ||
         (context_.failed() && sender_.has_compared());
}

Outcome<void> Outbox::check_same(uint64_t seq, const Label& label) const {
  RM_ASSIGN(const EntryPtr entry, book_.chain().at(seq));
  const Label& known = entry->label;
  if (known.is_same_batch(label)) return {};
  if (!is_cut_off()) RM_TRY(check_current());
  if (known.sha256 != label.sha256) {
    return custody::deny(Code::kIdConflict, "batch {} to {} has this name and other bytes. Give this one a new name",
                         seq, book_.label());
  }
  return custody::deny(
      Code::kIdConflict,
      "batch {} to {} has this name, these bytes and another file name. If this is that batch, repeat it with {}. "
      "A new name would deliver the bytes again",
      seq, book_.label(), known.name.empty() ? "no file name" : fmt::format("the file name {:?}", known.name));
}

Outcome<Label> Outbox::number(Incoming& incoming) {
  if (context_.failed()) return context_.refuse_failed();
  const Submission& asked = incoming.submission;
  const auto& [id, after, declared_bytes, name, declared_sha256] =
      std::tie(asked.id, asked.after, asked.bytes, asked.name, asked.sha256);
  Intake& intake = incoming.intake;
  if (declared_bytes.value_or(intake.bytes()) != intake.bytes()) {
    return refuse(Code::kInvalid, "the batch has {} bytes, not the {} that were declared", intake.bytes(),
                  declared_bytes.value_or(0));
  }
  Label label{
      .id = id, .bytes = intake.bytes(), .sha256 = intake.take_sha256().value_or(crypto::Digest{}), .name = name};
  if (declared_sha256 && *declared_sha256 != label.sha256) {
    return refuse(Code::kInvalid, "the batch's SHA-256 is {}, not the {} that was declared", to_hex(label.sha256),
                  to_hex(*declared_sha256));
  }
  RM_ASSIGN(const std::optional<uint64_t> seq, seq_of(id));
  if (seq) {
    RM_TRY(check_same(*seq, label));
    // An old member may be passing on again the very request that an old owner stored without its details.
    const bool may_be_stripped =
        context_.options.is_member && *seq <= std::max(last_at_open_, sender_.learned_through()) &&
        context_.options.label_format() < kLabelsWithProperties && book_.label_format() < kLabelsWithProperties;
    if (!may_be_stripped) RM_TRY(check_same_properties(*seq, asked.properties));
    // Each try may count its expiry from another moment, so only the lack of one is a conflict.
    if (asked.expires_at && !may_be_stripped &&
        book_.chain()
            .info(*seq)
            .map([](const BatchInfo& first) { return !first.details.expires_at(); })
            .value_or(false)) {
      if (!is_cut_off()) RM_TRY(check_current());
      return custody::deny(Code::kIdConflict,
                           "batch {} to {} has this name and these bytes, and no expiry. Repeat it without one, or "
                           "withdraw it",
                           *seq, book_.label());
    }
    if (intake.payload() && book_.lacks_bytes(*seq)) sender_.supply(*seq, intake.payload());
    if (asked.was_sent_before) sender_.doubt(*seq);
    return label;
  }
  RM_TRY(check_open());
  if (!intake.payload()) return refuse(Code::kCatchingUp, "the name was forgotten during the upload. Send it again");
  if (after && !knows(*after)) {
    RM_TRY(context_.check_disk());
    return custody::deny(Code::kPredecessorMissing, "no batch to {} is named {:?}. Send that one first", book_.label(),
                         *after);
  }
  RM_ASSIGN(label.details.more, details_for(asked));
  if (context_.loans && !incoming.sharing_key && label.bytes >= kLeastSharedBytes) {
    Loans::Offer offer{context_.store->seat().number, book_.key().with, book_.last() + 1, label, intake.payload()};
    // It shares the batch's own commit, and so comes before any answer.
    context_.store->when_durable(
        [&context = context_, offer = std::move(offer)] {
          if (!context.failed()) context.loans->offer(offer);
        },
        1s);
  }
  if (asked.was_sent_before) sender_.doubt(book_.last() + 1);
  sender_.append(label, intake.payload(), incoming.sharing_key);
  return label;
}

void Outbox::note_arrival(std::string_view id) {
  if (awaiting_predecessor_.empty()) return;
  arrived_keys_.push_back(key_of(id));
  arrival_timer_.set_within(0us);
}

void Outbox::wake_successors() {
  if (std::exchange(has_named_some_, false)) awaiting_predecessor_.wake();
  while (!arrived_keys_.empty()) {
    for (const uint64_t key : std::exchange(arrived_keys_, {})) awaiting_predecessor_.wake(key, key);
  }
}

void Outbox::receipt(const std::string& id, const Deadline& deadline, ReceiptReply reply,
                     const std::optional<Put>& put) {
  const Read<std::optional<uint64_t>> found = seq_of(id);
  if (!found) return reply(tl::unexpected(found.error()));
  const std::optional<uint64_t> seq = *found;
  if (const Outcome<void> same = seq && put ? check_same(*seq, put->label) : Outcome<void>(); !same)
    return reply(tl::unexpected(same.error()));
  // A receipt for the very bytes is true whatever has become of their name.
  // A client asks whether a fork doubts it, and would get no answer until that fork has been found again.
  const bool hides_fork = seq && sender_.is_in_doubt(*seq) && !sender_.forked();
  if (seq && *seq <= sender_.receipted() && (put || knows_names()) && !hides_fork)
    return reply(sender_.notary().receipt(*seq));
  const Outcome<void> open = check_current(seq.value_or(0));
  if (!seq && open) return reply(deny());
  if (seq && put && sender_.awaits_bytes() && !book_.lacks_bytes(*seq)) {
    // A refusal would stop the bank before it came to the batches that the fork waits for.
    return context_.store->when_durable([this, reply = std::move(reply)] {
      context_.failed() ? reply(context_.refuse_failed()) : reply(std::nullopt);
    });
  }
  const bool may_come = seq && (open || (open.error().code == Code::kCatchingUp && !context_.displaced));
  const bool waits = may_come && awaiting_receipt_.may_wait(deadline);
  // Until it has caught up, the disk may lack a receipt that was already given.
  const bool is_pending = open || (seq && put && put->gave_number && !context_.failed()) || (may_come && is_cut_off());
  if (!waits && !is_pending) return reply(tl::unexpected(open.error()));
  const bool awaits_sync = *seq > sender_.durable() || *seq <= book_.receipted();
  if (!waits && !awaits_sync) return reply(std::nullopt);
  Task again = [=, this, reply = std::move(reply)] { receipt(id, deadline, reply, put); };
  if (waits) return await_receipt(*seq, deadline, std::move(again));
  context_.store->when_durable(std::move(again));
}

void Outbox::withdraw(const std::string& id, const Deadline& deadline, ReceiptReply reply) {
  const Read<std::optional<uint64_t>> found = seq_of(id);
  if (!found) return reply(tl::unexpected(found.error()));
  const uint64_t seq = found->value_or(0);
  if (seq == 0) return receipt(id, deadline, std::move(reply));
  const Read<EntryPtr> entry = book_.chain().at(seq);
  if (!entry) return reply(tl::unexpected(entry.error()));
  if (!(*entry)->label.details.stop_terms()) {
    return reply(refuse(Code::kInvalid,
                        "batch {} to {} cannot be withdrawn. That needs a channel that the map marks as stoppable, and "
                        "a release after 0.6.0 at both banks, when the batch is accepted",
                        seq, book_.label()));
  }
  if (seq <= book_.receipted()) return receipt(id, deadline, std::move(reply));
  if (context_.displaced) return reply(context_.refuse_catching_up(book_.label()));
  if (const Outcome<void> writable = context_.check_disk(); !writable) return reply(tl::unexpected(writable.error()));
  sender_.withdraw(seq);
  // The wish stands whatever follows, so only a failed disk may pass for a refusal.
  const auto tell = [reply = std::move(reply)](const Verdict& verdict) {
    verdict || verdict.error().code == Code::kDiskFailed ? reply(verdict) : reply(std::nullopt);
  };
  context_.store->when_durable([=, this] { receipt(id, deadline, tell); });
}

void Outbox::await_receipt(uint64_t seq, const Deadline& deadline, Task task) {
  awaiting_receipt_.add(seq, deadline, std::move(task));
  // Its commit may be waiting for another to share.
  if (seq <= book_.receipted()) context_.store->when_durable([] {});
}

void Outbox::receipts(uint64_t after, const Deadline& deadline, Reply<std::vector<Receipt>> reply) {
  std::vector<Receipt> page;
  after = std::clamp(after, sender_.forgotten(), kMaxSeq);
  const uint64_t through = knows_names() ? std::min(sender_.receipted(), after + kMaxPageBatches) : 0;
  // Each takes about 50 bytes of the answer.
  constexpr size_t kMostRangesInPage = 32 * kMaxPageBatches;
  size_t ranges = 0;
  for (uint64_t seq = after + 1; seq <= through && ranges < kMostRangesInPage; ++seq) {
    Read<std::optional<Receipt>> read = sender_.notary().receipt(seq);
    if (!read) return reply(tl::unexpected(read.error()));
    if (std::optional<Receipt>& receipt = *read) ranges += page.emplace_back(std::move(*receipt)).stopped.size();
  }
  if (!page.empty()) return reply(std::move(page));
  const Outcome<void> open = check_current(after + 1);
  if ((open || (open.error().code == Code::kCatchingUp && !context_.displaced)) && awaiting_receipt_.may_wait(deadline))
    return await_receipt(after + 1, deadline, [=, this] { receipts(after, deadline, reply); });
  reply(open.map([] { return std::vector<Receipt>(); }));
}

bool Outbox::is_cut_off() const { return !context_.displaced && sender_.has_no_receiver(); }

Read<SentBatch> Outbox::describe(uint64_t seq) const {
  using enum SentBatch::State;
  RM_ASSIGN(BatchInfo info, book_.chain().info(seq));
  if (seq > sender_.receipted() && !sender_.is_withdrawn(seq)) info.fate = Fate::kStored;
  return SentBatch{std::move(info), seq > sender_.receipted() ? kPending
                                    : seq > book_.collected() ? kReceipted
                                                              : kCollected};
}

Outcome<std::vector<SentBatch>> Outbox::list(uint64_t after) const {
  if (!sender_.caught_up() && !is_cut_off()) RM_TRY(check_current());
  std::vector<SentBatch> page;
  const uint64_t last = sender_.durable();
  for (uint64_t seq = std::max(after, sender_.forgotten()); seq < last && page.size() < kMaxPageBatches;) {
    if (++seq; sender_.may_have_had_receipt(seq) || sender_.is_in_doubt(seq)) {
      if (page.empty()) RM_TRY(check_current(seq));
      break;
    }
    RM_ASSIGN(page.emplace_back(), describe(seq));
  }
  if (page.empty()) RM_TRY(check_current());
  if (page.empty()) RM_TRY(context_.check_in_touch());
  return page;
}

std::vector<BatchInfo> Outbox::list_synced(uint64_t after) const {
  std::vector<BatchInfo> page;
  const uint64_t last = std::min(sender_.durable(), after + kMaxPageBatches);
  for (uint64_t seq = after + 1; seq <= last && book_.chain().has(seq); ++seq) {
    Read<BatchInfo> info = book_.chain().info(seq);
    if (!info) break;
    page.push_back(std::move(*info));
  }
  return page;
}

Outcome<SentBatch> Outbox::find(std::string_view id) const {
  if (!sender_.caught_up() && !is_cut_off()) RM_TRY(check_current());
  RM_ASSIGN(const std::optional<uint64_t> seq, seq_of(id));
  if (seq && *seq <= sender_.durable() && !sender_.may_have_had_receipt(*seq) && !sender_.is_in_doubt(*seq))
    return describe(*seq);
  RM_TRY(check_current(seq.value_or(0)));
  return deny();
}

void Outbox::search(const Sought& sought, const SearchDeadline& deadline, const std::function<void(Namesakes)>& reply) {
  // One that gets its number during the search may be missed by it.
  std::vector<std::string> arriving;
  const auto is_named = [&](const Incoming* one) {
    const Submission& asked = one->submission;
    if (sought.property.empty()) return asked.id == sought.text || asked.name == sought.text;
    return sought.is_among(asked.properties) || sought.is_among(asked.incidental);
  };
  for (const auto& [id, uploads] : arriving_) {
    if (std::ranges::any_of(uploads, is_named) && !knows(id)) arriving.push_back(id);
  }
  std::ranges::sort(arriving);
  search_book(context_, book_, sought, deadline, [this, sought, arriving, reply](Namesakes found) {
    const std::string& name = sought.text;
    found.arriving = arriving;
    found.dropped = book_.dropped_as(sought);
    found.unlisted_drops_through = book_.unlisted_drops_through();
    std::ranges::copy_if(refused_, std::back_inserter(found.refused), [&](const RefusedUpload& one) {
      return sought.property.empty() && (one.id == name || one.name == name);
    });
    const auto awaits_collection = [this](uint64_t seq) { return seq > book_.collected(); };
    const std::optional<uint64_t> exact = seq_of(name).value_or(std::nullopt);
    if (!awaits_collection(exact.value_or(0)) &&
        std::ranges::none_of(found.batches, awaits_collection, [](const Namesake& one) {
          return one.place == Namesake::Place::kBook ? one.batch.seq : 0;
        })) {
      return reply(std::move(found));
    }
    sender_.learn_collection([found = std::move(found), reply](bool answered) mutable {
      found.peer_answered = answered;
      reply(std::move(found));
    });
  });
}

tl::unexpected<Refusal> Outbox::deny() const {
  RM_TRY(context_.check_in_touch());
  if (sender_.forgotten() == 0)
    return custody::deny(Code::kUnknownBatch, "no batch to {} has this name", book_.label());
  return custody::deny(Code::kUnknownBatch,
                       "no batch to {} has this name, but those through {} are forgotten. If it may be that old, trace "
                       "it before you submit it again",
                       book_.label(), sender_.forgotten());
}

}  // namespace relaymesh::custody
