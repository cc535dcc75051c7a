#include "custody/recovery/reconciliation.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kNamesInQuestion = 400;
constexpr size_t kMostCheckpointBytes = sizeof(Checkpoint) + 32;
constexpr size_t kMostLabelBytes = 2 * kMaxIdBytes + 80 + kMaxDetailsBytes + kMostHeadBytes;
constexpr size_t kMostOpenQuestions = 12;
constexpr size_t kMostWaitingPages = 4 * kMostOpenQuestions;
/// Bounds the collections that a survey keeps. A learned name may outlast its retention by this part of it.
constexpr int kDatesInRetention = 1024;
/// A fork lists no more than this of the batches that were collected.
constexpr uint64_t kMostCollectedInDoubt = 100'000;

Read<std::optional<uint64_t>> last_agreement(const History& a, const History& b) {
  uint64_t agreed = std::max(a.base().seq, b.base().seq);
  uint64_t end = std::min(a.last(), b.last()) + 1;
  if (agreed >= end) return std::nullopt;
  RM_ASSIGN(const bool start_alike, agree_at(agreed, a, b));
  if (!start_alike) return std::nullopt;
  // Each link stands for all before it.
  while (end - agreed > 1) {
    const uint64_t middle = agreed + (end - agreed) / 2;
    RM_ASSIGN(const bool agree, agree_at(middle, a, b));
    (agree ? agreed : end) = middle;
  }
  return agreed;
}

/// Null if they cannot be read. A rewritten book forgets which those were, and would not fetch them back.
store::PayloadPtr sound_bytes(const Book& book, uint64_t seq, const Entry& entry) {
  const bool is_lost =
      !entry.payload || book.lacks_bytes(seq) || book.chain().shelf().segments()->has_lost(entry.payload->extents());
  return is_lost ? nullptr : entry.payload;
}

void drop_unsigned_heads(NamesAnswer& page, const Notary& notary) {
  Chain chain(page.start);
  std::erase_if(page.heads, [&](const SignedHead& head) {
    while (chain.last() < head.seq) chain.append(page.labels[chain.size()]);
    return !notary.is_known(chain.head(head.seq), head);
  });
}

}  // namespace

NameSurvey::NameSurvey(StoreContext& context, const Notary& notary, protocol::SendChannel& channel, const Range& range,
                       std::function<void(std::optional<History>)> done)
    : context_(context),
      notary_(notary),
      channel_(channel),
      range_(range),
      began_at_(context.clock()),
      done_(std::move(done)),
      archiver_(context, [this] { advance(); }) {
  // One question alone at first, since its answer may show that most of the range is forgotten.
  ask({.after = range.after, .through = std::min(range.through, range.after + kNamesInQuestion)});
}

void NameSurvey::ask(NamesQuestion question) {
  question.within = range_.within;
  question.wants_heads = true;
  open_questions_.insert(question.after);
  asked_through_ = std::max(asked_through_, question.through);
  const size_t answer_bytes =
      std::min(kMostCheckpointBytes + std::min(question.through - question.after, kNamesInQuestion) * kMostLabelBytes,
               protocol::kMaxAnswerBytes);
  channel_.ask(encode(question), answer_bytes, lifetime_.guard([this, question](ByteView answer) {
    std::optional<NamesAnswer> page = decode_names_answer(answer);
    const bool is_in_range = page && page->start.seq >= question.after && page->start.seq <= range_.through &&
                             (page->labels.empty() || page->start.seq + page->labels.size() <= question.through);
    is_in_range ? take_page(question, std::move(*page)) : finish(std::nullopt);
  }));
}

void NameSurvey::take_page(const NamesQuestion& question, NamesAnswer page) {
  open_questions_.erase(open_questions_.find(question.after));
  const uint64_t end = page.start.seq + page.labels.size();
  if (end < question.through && !page.labels.empty()) ask({.after = end, .through = question.through});
  asked_through_ = std::max(asked_through_, end);
  if (page.follows_damage) hidden_through_ = std::max(hidden_through_, page.start.seq);
  for (Collection& collection : page.collections) collection.at += context_.clock();
  drop_unsigned_heads(page, notary_);
  pages_.emplace(page.start.seq, std::move(page));
  advance();
}

void NameSurvey::note_collection(Collection collection) {
  const Duration step = std::max<Duration>(range_.within / kDatesInRetention, 1s);
  collection.at = std::max(collection.at, began_at_ - range_.within);
  const auto step_of = [&](const Collection& of) { return (of.at - began_at_ + range_.within + step - 1us) / step; };
  while (!collections_.empty() && step_of(collections_.back()) >= step_of(collection)) collections_.pop_back();
  collections_.push_back(collection);
}

void NameSurvey::advance() {
  while (!pages_.empty() && (open_questions_.empty() || pages_.begin()->first < *open_questions_.begin())) {
    NamesAnswer page = std::move(pages_.extract(pages_.begin()).mapped());
    // The receiver may have forgotten more while it was being asked.
    if (!theirs_ || page.start.seq > theirs_->last()) theirs_.emplace(context_.books->shelf(), page.start);
    const uint64_t known = theirs_->last();
    // A head was checked against its own page, which might be of another chain.
    const bool continues = theirs_->head(known) == page.start.head();
    for (size_t i = known - page.start.seq; i < page.labels.size(); ++i) theirs_->append(std::move(page.labels[i]));
    for (const SignedHead& head : page.heads) {
      if (continues) theirs_->add_head(head);
    }
    for (const Collection& collection : page.collections) note_collection(collection);
  }
  if (open_questions_.empty() && asked_through_ >= range_.through) return finish(std::exchange(theirs_, std::nullopt));
  if (theirs_) archiver_.tend(*theirs_, range_.collected);
  if (theirs_ && archiver_.is_behind(*theirs_, range_.collected)) return;
  while (open_questions_.size() < kMostOpenQuestions && pages_.size() < kMostWaitingPages &&
         asked_through_ < range_.through) {
    ask({.after = asked_through_, .through = std::min(range_.through, asked_through_ + kNamesInQuestion)});
  }
}

void NameSurvey::finish(std::optional<History> theirs) {
  lifetime_.renew();
  if (theirs) theirs->drop_drafts();
  const auto done = done_;
  done(std::move(theirs));
}

Read<Reconciliation> Reconciliation::of(const OutboxBook& ours, History& theirs, const ChainComparison& chains) {
  Reconciliation reconciliation(ours, theirs);
  reconciliation.lacks_outcomes_ = chains.ours.lacks_outcomes;
  RM_TRY(reconciliation.sort(chains.theirs.collected, chains.kinship.value_or(Kinship{})));
  return reconciliation;
}

Read<bool> Reconciliation::follows_unknown_outcome(const Label& label) const {
  if (!lacks_outcomes_) return false;
  RM_ASSIGN(const uint64_t earlier, ours_.predecessor(label));
  return earlier > ours_.receipted() && earlier <= theirs_.base().seq;
}

Read<void> Reconciliation::sort(uint64_t their_mark, const Kinship& kinship) {
  RM_ASSIGN(agreed_, last_agreement(ours_.chain(), theirs_));
  diverged_ = agreed_ ? *agreed_ < ours_.receipted() : theirs_.base().seq <= ours_.receipted() || kinship.differs;
  uncollects_ = agreed_ && their_mark < *agreed_ && *agreed_ < ours_.collected();
  hides_names_ = replaces() && kinship.hidden_through > 0;
  // A chain that starts past this one vouches for no batch that was not compared.
  const uint64_t vouched = diverged_ ? ours_.chain().base().seq : std::max(ours_.collected(), kinship.same_through);
  unproven_ = !agreed_ && vouched < ours_.receipted();
  const uint64_t settled =
      std::max(agreed_.value_or(vouched), ours_.collected() - std::min(ours_.collected(), kMostCollectedInDoubt));
  // Any batch may have named an earlier one in `After`, and must not go on unasked without it.
  bool follows_a_lost_one = false;
  for (uint64_t seq = settled + 1; seq <= ours_.last(); ++seq) {
    RM_ASSIGN(const EntryPtr own, ours_.chain().at(seq));
    const Entry& entry = *own;
    RM_ASSIGN(std::optional<uint64_t> named, theirs_.find(entry.label.id));
    if (named <= agreed_) named.reset();
    RM_ASSIGN(const EntryPtr namesake, named ? theirs_.at(*named) : nullptr);
    if (namesake && namesake->label.is_same_batch(entry.label)) {
      delivered_[*named] = sound_bytes(ours_, seq, entry);
      continue;
    }
    const bool can_resend = entry.payload && !ours_.lacks_bytes(seq) && !named;
    RM_ASSIGN(const bool is_orphan, follows_unknown_outcome(entry.label));
    has_orphans_ = has_orphans_ || is_orphan;
    follows_a_lost_one = follows_a_lost_one || is_orphan || (!can_resend && !named);
    // With no agreement, it may be among the batches whose names the receiver has forgotten.
    leftovers_.push_back(
        {.seq = seq,
         .entry = entry,
         .in_doubt = diverged_ || !agreed_ || !can_resend || follows_a_lost_one || ours_.has_missed_fork(),
         .can_resend = can_resend});
  }
  return {};
}

void Reconciliation::doubt_all() {
  for (Leftover& leftover : leftovers_) leftover.in_doubt = true;
}

std::optional<Fork> Reconciliation::fork() const {
  Fork fork{.agreed_seq = agreed_.value_or(doubts_receipts() ? 0 : ours_.receipted()), .receiver_seq = theirs_.last()};
  for (const Leftover& leftover : leftovers_) {
    if (!leftover.in_doubt) continue;
    fork.in_doubt.push_back({.batch = leftover.entry.info(leftover.seq),
                             .had_receipt = leftover.seq <= ours_.receipted() && !is_stopped(leftover.entry.label.fate),
                             .can_resend = leftover.can_resend});
  }
  fork.ends_by_itself = !diverged_ && fork.in_doubt.empty();
  if (fork.ends_by_itself) return hides_names_ ? std::optional(fork) : std::nullopt;
  if (agreed_ && ours_.has_missed_fork() && (!diverged_ || agreed_ == theirs_.last())) {
    fork.reason = "this disk is from before an earlier fork was resolved, in which these batches may have been dropped";
  } else if (diverged_ && agreed_ == theirs_.last()) {
    fork.reason = "the receiver has lost batches that have receipts, and their bytes are not here either";
  } else if (diverged_) {
    fork.reason = "the receiver's chain contradicts receipts that this gateway holds";
  } else if (unproven_) {
    fork.reason =
        "batches uncollected here are older than the receiver's oldest name, and its vault does not show them";
  } else if (has_orphans_) {
    fork.reason =
        "a batch pending here was put after one that may have been stopped, and the receiver has forgotten that";
  } else if (agreed_ && ours_.next_without_bytes(*agreed_)) {
    fork.reason = kSendItAgain;
    fork.ends_if_sent_again = true;
  } else if (agreed_) {
    fork.reason = "the receiver has other bytes under the names of batches that are pending here";
  } else {
    fork.reason = "batches pending here are older than the receiver's oldest name, and may have been delivered";
  }
  return fork;
}

Read<uint64_t> Reconciliation::adopt(OutboxBook& ours, const store::Store& store,
                                     const std::set<std::string>& resend) const {
  const uint64_t agreed = agreed_.value_or(0);
  const uint64_t last = theirs_.last();
  // All is read before anything changes.
  const uint64_t kept_after = std::max(theirs_.archived(), ours.chain().base().seq);
  RM_ASSIGN(const auto entries, replaces() ? ours.chain().entries(kept_after, agreed) : theirs_.entries(agreed, last));
  RM_ASSIGN(const Checkpoint joint, replaces() ? Checkpoint{} : ours.chain().checkpoint(agreed));
  RM_ASSIGN(const auto sharing_keys, ours.sharing_keys_after(replaces() ? std::min(kept_after, agreed) : agreed));

  std::vector<Entry> renumbered;
  const uint64_t furthest = std::max(ours.last(), theirs_.last());
  for (const Leftover& leftover : leftovers_) {
    const Entry& entry = leftover.entry;
    RM_ASSIGN(const std::optional<uint64_t> namesake, theirs_.find(entry.label.id));
    RM_ASSIGN(const std::optional<uint64_t> latest, ours.find(entry.label.id));
    const bool can_stay_stopped = entry.label.details.stop_terms() && namesake <= agreed_ && latest == leftover.seq;
    if (!leftover.in_doubt || ((leftover.can_resend || can_stay_stopped) && resend.contains(entry.label.id))) {
      renumbered.push_back(entry);
      if (!leftover.can_resend) renumbered.back().payload.reset();
    } else {
      ours.note_dropped({entry.info(leftover.seq), last}, furthest);
    }
  }
  const auto bytes_of = [&](uint64_t seq, const Label& label) -> store::PayloadPtr {
    const auto kept = delivered_.find(seq);
    return label.bytes == 0 ? store.new_payload() : kept != delivered_.end() ? kept->second : nullptr;
  };
  if (!replaces()) {
    ours.truncate(joint);
    for (const Entry& entry : entries) ours.append(entry.label, bytes_of(ours.last() + 1, entry.label));
  } else {
    for (uint64_t seq = theirs_.archived() + 1; seq <= last; ++seq) {
      const bool is_ours = seq > kept_after && seq <= agreed;
      theirs_.attach(seq, is_ours ? sound_bytes(ours, seq, entries[seq - kept_after - 1])
                                  : bytes_of(seq, theirs_.recent(seq).label));
    }
    ours.replace(std::move(theirs_));
  }
  for (Entry& entry : renumbered) ours.append(std::move(entry.label), std::move(entry.payload));
  ours.share_again(sharing_keys);
  return agreed;
}

}  // namespace relaymesh::custody
