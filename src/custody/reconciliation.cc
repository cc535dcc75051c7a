#include "custody/reconciliation.h"

namespace relaymesh::custody {
namespace {

constexpr uint64_t kNamesInQuestion = 400;
constexpr size_t kMostOpenQuestions = 12;

std::optional<uint64_t> last_agreement(const Chain& a, const Chain& b) {
  std::optional<uint64_t> agreed;
  const uint64_t last = std::min(a.last(), b.last());
  for (uint64_t seq = std::max(a.base().seq, b.base().seq); seq <= last && a.link(seq) == b.link(seq); ++seq) {
    agreed = seq;
  }
  return agreed;
}

}  // namespace

NameSurvey::NameSurvey(protocol::SendChannel& channel, uint64_t after, uint64_t through,
                       std::function<void(TheirChain)> done)
    : channel_(channel), through_(through), done_(std::move(done)) {
  // One question alone at first, since its answer may show that most of the range is forgotten.
  ask({.after = after, .through = std::min(through, after + kNamesInQuestion)});
}

void NameSurvey::ask(const NamesQuestion& question) {
  ++open_questions_;
  asked_through_ = std::max(asked_through_, question.through);
  channel_.ask(encode(question), lifetime_.guard([this, question](ByteView answer) {
    if (std::optional<NamesAnswer> page = decode_names_answer(answer)) take_page(question, std::move(*page));
  }));
}

void NameSurvey::take_page(const NamesQuestion& question, NamesAnswer page) {
  --open_questions_;
  const uint64_t end = page.start.seq + page.labels.size();
  if (end < question.through && !page.labels.empty()) ask({.after = end, .through = question.through});
  asked_through_ = std::max(asked_through_, end);
  pages_.emplace(page.start.seq, std::move(page));
  while (open_questions_ < kMostOpenQuestions && asked_through_ < through_) {
    ask({.after = asked_through_, .through = std::min(through_, asked_through_ + kNamesInQuestion)});
  }
  if (open_questions_ > 0) return;
  const auto done = done_;
  done(assemble());
}

TheirChain NameSurvey::assemble() {
  const NamesAnswer& first = pages_.begin()->second;
  TheirChain theirs{Chain(first.start), first.signature};
  for (auto& [seq, page] : pages_) {
    // The receiver forgot more while it was being asked.
    if (seq > theirs.chain.last()) theirs = {Chain(page.start), page.signature};
    for (size_t i = theirs.chain.last() - seq; i < page.labels.size(); ++i)
      theirs.chain.append(std::move(page.labels[i]));
  }
  return theirs;
}

Reconciliation::Reconciliation(const Book& ours, const TheirChain& theirs)
    : ours_(ours), theirs_(theirs), agreed_(last_agreement(ours.chain(), theirs.chain)) {
  const Chain& their = theirs.chain;
  diverged_ = agreed_ ? *agreed_ < ours.receipted() : their.base().seq <= ours.receipted();

  std::unordered_map<std::string_view, uint64_t> their_seqs;
  for (uint64_t seq = agreed_.value_or(their.base().seq) + 1; seq <= their.last(); ++seq) {
    their_seqs[their.at(seq).label.id] = seq;
  }
  const uint64_t settled = agreed_.value_or(diverged_ ? ours.chain().base().seq : ours.receipted());
  for (uint64_t seq = settled + 1; seq <= ours.last(); ++seq) {
    const Entry& entry = ours.chain().at(seq);
    const auto named = their_seqs.find(entry.label.id);
    if (named != their_seqs.end() && their.at(named->second).label == entry.label) {
      delivered_[named->second] = entry.payload;
      continue;
    }
    const bool can_resend = entry.payload && named == their_seqs.end();
    // With no agreement, it may be among the batches whose names the receiver has forgotten.
    leftovers_.push_back({.seq = seq, .in_doubt = diverged_ || !agreed_ || !can_resend, .can_resend = can_resend});
  }
}

std::optional<Fork> Reconciliation::fork() const {
  Fork fork{.agreed_seq = agreed_.value_or(diverged_ ? 0 : ours_.receipted()), .receiver_seq = theirs_.chain.last()};
  for (const Leftover& leftover : leftovers_) {
    if (!leftover.in_doubt) continue;
    fork.in_doubt.push_back({.batch = ours_.chain().info(leftover.seq),
                             .had_receipt = leftover.seq <= ours_.receipted(),
                             .can_resend = leftover.can_resend});
  }
  if (!diverged_ && fork.in_doubt.empty()) return std::nullopt;
  if (diverged_ && agreed_ == theirs_.chain.last()) {
    fork.reason = "the receiver has lost batches that have receipts, and their bytes are not here either";
  } else if (diverged_) {
    fork.reason = "the receiver's chain contradicts receipts that this gateway holds";
  } else if (agreed_) {
    fork.reason = "the receiver has other bytes under the names of batches that are pending here";
  } else {
    fork.reason = "batches pending here are older than the receiver's oldest name, and may have been delivered";
  }
  return fork;
}

uint64_t Reconciliation::adopt(Book& ours, const store::Store& store, const std::set<std::string>& resend) const {
  std::vector<Entry> renumbered;
  for (const Leftover& leftover : leftovers_) {
    const Entry& entry = ours.chain().at(leftover.seq);
    if (!leftover.in_doubt || resend.contains(entry.label.id)) renumbered.push_back(entry);
  }
  const Chain& their = theirs_.chain;
  if (agreed_) {
    ours.truncate(*agreed_);
  } else {
    ours.rebase(their.base());
    ours.add_head({their.base().seq, theirs_.base_signature});
  }
  while (ours.last() < their.last()) {
    const uint64_t seq = ours.last() + 1;
    const Label& label = their.at(seq).label;
    const auto kept = delivered_.find(seq);
    ours.append(label, label.bytes == 0 ? store.new_payload() : kept != delivered_.end() ? kept->second : nullptr);
  }
  for (Entry& entry : renumbered) ours.append(std::move(entry.label), std::move(entry.payload));
  return agreed_.value_or(0);
}

}  // namespace relaymesh::custody
