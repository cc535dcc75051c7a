#include "custody/outbox.h"

namespace relaymesh::custody {
namespace {

using Code = Refusal::Code;

/// Enough to keep one thread hashing.
constexpr uint64_t kMostUnhashedUploadBytes = 2 * 1024 * 1024;

/// A predecessor that was sent first, on another connection, may come a little later.
constexpr Duration kLeastPredecessorWait = 1s;

tl::unexpected<Refusal> refuse_disk_full() {
  return refuse(Code::kSpoolFull, "the spool's disk is nearly full. Try again once older batches are past retention");
}

tl::unexpected<Refusal> refuse_spool_full(std::string_view peer) {
  return refuse(Code::kSpoolFull,
                "the spool has no room for more bytes to {} until older batches are collected and past retention",
                peer);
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
        intake(outbox.context_, keep, [this] { advance(); }) {
    outbox.arriving_.insert(this->submission.id);
  }
  ~Incoming() override {
    outbox.arriving_.erase(outbox.arriving_.find(submission.id));
    outbox.note_arrival(submission.id);
  }

  void write(Buffer bytes, Reply<void> ready) override {
    if (const Outcome<void> fits = make_room(intake.bytes() + bytes.size()); !fits) return ready(fits);
    intake.add(std::move(bytes));
    ready_ = std::move(ready);
    advance();
  }

  void advance() {
    if (intake.done()) return outbox.place(*this);
    if (!ready_ || intake.crowded() || intake.unhashed_bytes() > kMostUnhashedUploadBytes) return;
    store::Store& store = *outbox.context_.store;
    if (!store.crowded()) return std::exchange(ready_, nullptr)({});
    if (std::exchange(awaits_store_, true)) return;
    store.when_uncrowded(lifetime_.guard([this] {
      awaits_store_ = false;
      if (ready_) advance();
    }));
  }

  Outbox& outbox;
  Submission submission;
  Reservation room;
  Intake intake;
  // Once it is submitted.
  Instant submitted_at;
  Instant deadline;
  ReceiptReply reply;

 private:
  Outcome<void> make_room(uint64_t bytes) {
    if (outbox.context_.failed()) return outbox.context_.refuse_failed();
    RM_TRY(outbox.check_size(bytes));
    if (!intake.payload()) return {};
    if (!outbox.context_.store->has_room_for(bytes - intake.bytes())) return refuse_disk_full();
    return bytes > room.amount() ? outbox.reserve(*this, bytes) : Outcome<void>();
  }

  Reply<void> ready_;
  bool awaits_store_ = false;
  Lifetime lifetime_;
};

Outbox::Outbox(Context& context, Book& book, NodeId to)
    : context_(context),
      book_(book),
      awaiting_receipt_(context.runtime),
      awaiting_predecessor_(context.runtime),
      arrival_timer_(context.runtime, [this] { wake_successors(); }),
      sender_(context, book, to, [this](uint64_t seq) { awaiting_receipt_.wake(0, seq); }) {}

Outcome<void> Outbox::check_open() const {
  if (context_.failed()) return context_.refuse_failed();
  if (sender_.forked()) {
    return refuse(Code::kForked,
                  "the session to {} is stopped, with batches in doubt. An operator must run `relaymesh fork`",
                  book_.peer());
  }
  if (!sender_.caught_up()) return context_.refuse_catching_up(book_.peer());
  return {};
}

Outcome<void> Outbox::check_size(uint64_t bytes) const {
  const uint64_t most = std::min({context_.options.max_batch_bytes, context_.options.spool_bytes, kMaxBatchBytes});
  if (bytes > most) return refuse(Code::kTooLarge, "a batch may have at most {} bytes. Split this one", most);
  return {};
}

bool Outbox::lacks_predecessor(const Submission& submission) const {
  const auto& [id, after, bytes] = submission;
  return after && !knows(id) && !knows(*after) && *after != id;
}

Outcome<void> Outbox::reserve(Incoming& incoming, uint64_t bytes) {
  Reservation& room = incoming.room;
  const uint64_t more = bytes - room.amount();
  room.set(0);
  const auto fits = [&] { return context_.fits(book_.bytes(), bytes, context_.options.spool_bytes); };
  if (!fits() && !lacks_predecessor(incoming.submission)) {
    // Batches that wait for this one could otherwise hold its room for ever, by being repeated.
    turning_away_ = true;
    awaiting_predecessor_.wake();
    turning_away_ = false;
  }
  if (!context_.store->has_room_for(more)) return refuse_disk_full();
  if (!fits()) return refuse_spool_full(book_.peer());
  room.set(bytes);
  return {};
}

Outcome<std::unique_ptr<Upload>> Outbox::begin_upload(Submission submission) {
  if (!is_valid_id(submission.id)) {
    return refuse(Code::kInvalid, "a batch's name must be 1 to {} bytes of UTF-8, with no control characters",
                  kMaxIdBytes);
  }
  if (context_.failed()) return context_.refuse_failed();
  const uint64_t bytes = submission.bytes.value_or(0);
  RM_TRY(check_size(bytes));
  const std::optional<uint64_t> known = book_.find(submission.id);
  if (!known) RM_TRY(check_open());
  if (!known && !book_.names().fits(arriving_.size() + 1, context_.options.max_names)) {
    return refuse(Code::kSpoolFull, "the spool has no room for more batches to {} until older names are forgotten",
                  book_.peer());
  }
  const bool keep = !known || book_.lacks_bytes(*known);
  auto incoming = std::make_unique<Incoming>(*this, std::move(submission), keep);
  if (keep) RM_TRY(reserve(*incoming, bytes));
  return incoming;
}

void Outbox::submit(std::unique_ptr<Upload> upload, Instant deadline, ReceiptReply reply) {
  auto& incoming = static_cast<Incoming&>(*upload);
  incoming.outbox.submitted_.emplace(&incoming, std::move(upload));
  incoming.submitted_at = incoming.outbox.context_.runtime.now();
  incoming.deadline = deadline;
  incoming.reply = std::move(reply);
  incoming.intake.end();
  incoming.advance();
}

void Outbox::place(Incoming& incoming) {
  const auto& [id, after, bytes] = incoming.submission;
  const bool waits = lacks_predecessor(incoming.submission);
  if (waits && after && !turning_away_) {
    Instant patience = incoming.submitted_at + kLeastPredecessorWait;
    if (arriving_.contains(*after)) patience = std::max(patience, incoming.deadline);
    if (awaiting_predecessor_.may_wait(patience)) {
      return awaiting_predecessor_.add(key_of(*after), patience, [this, &incoming] { place(incoming); });
    }
  }
  const auto owned = submitted_.extract(&incoming);
  if (waits && turning_away_) return incoming.reply(refuse_spool_full(book_.peer()));
  const bool is_new = !knows(id);
  if (const Outcome<void> numbered = number(incoming); !numbered)
    return incoming.reply(tl::unexpected(numbered.error()));
  receipt(id, incoming.deadline, std::move(incoming.reply), is_new);
}

Outcome<void> Outbox::number(Incoming& incoming) {
  if (context_.failed()) return context_.refuse_failed();
  const auto& [id, after, declared_bytes] = incoming.submission;
  Intake& intake = incoming.intake;
  if (declared_bytes.value_or(intake.bytes()) != intake.bytes()) {
    return refuse(Code::kInvalid, "the batch has {} bytes, not the {} that were declared", intake.bytes(),
                  declared_bytes.value_or(0));
  }
  Label label{.id = id, .bytes = intake.bytes(), .sha256 = intake.take_sha256().value_or(crypto::Digest{})};
  if (const std::optional<uint64_t> seq = book_.find(id)) {
    if (book_.chain().at(*seq).label != label) {
      return refuse(Code::kIdConflict, "batch {} to {} has this name and other bytes. Give this one a new name", *seq,
                    book_.peer());
    }
    if (intake.payload() && book_.lacks_bytes(*seq)) sender_.supply(*seq, intake.payload());
    return {};
  }
  RM_TRY(check_open());
  if (!intake.payload()) return refuse(Code::kCatchingUp, "the name was forgotten during the upload. Send it again");
  if (after && !knows(*after)) {
    return refuse(Code::kPredecessorMissing, "no batch to {} is named {:?}. Send that one first", book_.peer(), *after);
  }
  sender_.append(std::move(label), intake.payload());
  return {};
}

void Outbox::note_arrival(std::string_view id) {
  if (awaiting_predecessor_.empty()) return;
  arrived_keys_.push_back(key_of(id));
  arrival_timer_.set_within(0us);
}

void Outbox::wake_successors() {
  while (!arrived_keys_.empty()) {
    for (const uint64_t key : std::exchange(arrived_keys_, {})) awaiting_predecessor_.wake(key, key);
  }
}

void Outbox::receipt(const std::string& id, Instant deadline, ReceiptReply reply, bool gave_number) {
  const std::optional<uint64_t> seq = book_.find(id);
  if (seq && *seq <= book_.receipted()) return reply(make_receipt(*seq));
  const Outcome<void> open = check_open();
  if (!seq && open) return reply(refuse(Code::kUnknownBatch, "no batch to {} has this name", book_.peer()));
  const bool may_come = seq && (open || (open.error().code == Code::kCatchingUp && !context_.displaced));
  const bool waits = may_come && awaiting_receipt_.may_wait(deadline);
  // Until it has caught up, the disk may lack a receipt that was already given.
  const bool is_pending = open || (seq && gave_number && !context_.failed());
  if (!waits && !is_pending) return reply(tl::unexpected(open.error()));
  if (!waits && *seq <= sender_.durable()) return reply(std::nullopt);
  Task again = [=, this, reply = std::move(reply)] { receipt(id, deadline, reply, gave_number); };
  if (waits) return awaiting_receipt_.add(*seq, deadline, std::move(again));
  context_.store->when_durable(std::move(again));
}

Receipt Outbox::make_receipt(uint64_t seq) const {
  const Entry& entry = book_.chain().at(seq);
  const Book::SignedHead& head = book_.head_over(seq);
  return {.from = context_.books->owner(),
          .to = book_.peer(),
          .id = entry.label.id,
          .seq = seq,
          .bytes = entry.label.bytes,
          .sha256 = entry.label.sha256,
          .chain = entry.chain,
          .proof = book_.chain().prove(seq, head.seq),
          .head_seq = head.seq,
          .signature = head.signature};
}

}  // namespace relaymesh::custody
