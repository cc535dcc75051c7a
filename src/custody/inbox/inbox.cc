#include "custody/inbox/inbox.h"

#include "custody/inbox/stored_download.h"

namespace relaymesh::custody {
namespace {

using Code = Refusal::Code;

/// No receipt waits for a collection, so it may wait to share a commit. It does so for only this part of the time since
/// the session's last, so that a bank that collects after every batch is hardly slowed.
constexpr int kPartOfGapToWait = 16;
constexpr Duration kMostCollectionPatience = 100ms;
/// From when the sender was last heard. An agreement takes a round trip and a sync.
constexpr Duration kLongestAgreement = 2s;

/// Adds the book's batches in (after, through], for as long as the page has room.
Read<void> fill_page(const Book& book, uint64_t after, uint64_t through, std::vector<BatchInfo>& page) {
  for (uint64_t seq = std::max(after, book.expired()); seq < through && page.size() < kMaxPageBatches;) {
    ++seq;
    RM_ASSIGN(const EntryPtr entry, book.chain().at(seq));
    if (entry->payload || is_stopped(entry->label.fate)) {
      page.push_back(entry->info(seq));
    } else {
      seq = std::clamp(book.collected(), seq, book.chain().skip_names(seq));
    }
  }
  return {};
}

}  // namespace

Inbox::Inbox(StoreContext& context, InboxBook& book, Task on_stored)
    : context_(context),
      book_(book),
      readers_(context.runtime),
      awaiting_agreement_(context.runtime),
      receiver_(context, book, [this] { on_change(); }),
      collected_at_(context.runtime.now()),
      on_stored_(std::move(on_stored)),
      announced_seq_(receiver_.showable()) {}

void Inbox::on_change() {
  wake();
  announce();
  awaiting_agreement_.wake(0, receiver_.showable());
}

void Inbox::await_agreement(Task task) {
  if (receiver_.showable() == receiver_.durable() || !receiver_.has_link()) return task();
  const Deadline deadline(receiver_.heard_at() + kLongestAgreement);
  if (!awaiting_agreement_.may_wait(deadline)) return task();
  awaiting_agreement_.add(receiver_.durable(), deadline, std::move(task));
}

void Inbox::tick() {
  receiver_.tick();
  announce();
}

void Inbox::announce() {
  lease_.follow_receiver();
  const bool has_batches = std::exchange(announced_seq_, receiver_.showable()) < receiver_.showable();
  const bool knows_collection = receiver_.settled_collection() && !context_.is_isolated();
  if (std::exchange(knew_collection_, knows_collection) != knows_collection || has_batches) on_stored_();
}

Outcome<void> Inbox::check_current() const {
  if (context_.failed()) return context_.refuse_failed();
  if (const uint64_t shown = receiver_.showable(); shown < receiver_.durable() && !context_.displaced) {
    if (receiver_.has_left_the_map()) {
      return refuse(Code::kCatchingUp,
                    "the session from {} left the map before it confirmed the outcome of batch {} to this disk. Ask "
                    "the operator to bring it back, or compare receipts with that bank and run `relaymesh statement "
                    "from {} --through LAST`",
                    book_.label(), shown + 1, book_.key().with.arguments());
    }
    return refuse(Code::kCatchingUp,
                  "{} has yet to confirm the outcome of batch {}, which may have been another if this disk is an old "
                  "one. Try again shortly. If that bank stays away and this disk is not old, run `relaymesh files "
                  "take-over {}`",
                  book_.label(), shown + 1, book_.key().with.arguments());
  }
  if (receiver_.forked()) {
    if (const uint64_t awaited = receiver_.stats().awaited_seq; awaited > 0) {
      return refuse(Code::kForked,
                    "this disk is from a backup that {} cannot compare. The session waits until the batches through "
                    "{} are collected, as they probably were after that backup",
                    book_.label(), awaited);
    }
    return refuse(Code::kForked,
                  "{} has stopped this session, because the two chains disagree. Its operator must "
                  "resolve the fork",
                  book_.label());
  }
  if (!receiver_.caught_up()) {
    if (!receiver_.has_left_the_map() || context_.displaced) return context_.refuse_catching_up(book_.label());
    return refuse(Code::kCatchingUp,
                  "the session from {} has left the map, so this gateway cannot learn whether its disk has all that "
                  "was sent. Compare receipts with that bank, or ask the operator to bring the session back",
                  book_.label());
  }
  return context_.check_in_touch();
}

Outcome<void> Inbox::check_previous(uint64_t seq, const crypto::Digest& chain) const {
  const bool is_here = seq <= receiver_.durable();
  if (is_here) {
    if (seq < book_.chain().base().seq) return {};
    RM_ASSIGN(const crypto::Digest link, book_.chain().link(seq));
    if (link == chain) return {};
  }
  if (!is_here && (!check_current() || !receiver_.has_all())) return {};
  auto refusal = refuse(Code::kForked,
                        "the chain from {} {} batch {}. Either the given chain is wrong, or both gateways have "
                        "lost batches that were read before: compare receipts with the sending bank",
                        book_.label(), is_here ? "differs from the given one at" : "ends before", seq);
  refusal.value().denies = !is_here;
  return refusal;
}

void Inbox::read(uint64_t seq, std::optional<crypto::Digest> previous_chain, const Deadline& deadline,
                 Reply<std::unique_ptr<Download>> reply) {
  if (seq == 0) return reply(refuse(Code::kInvalid, "sequence numbers start at 1"));
  // A reader that has seen no chain may give zeros.
  if (previous_chain && (seq > 1 || *previous_chain != crypto::Digest{})) {
    if (seq - 1 > receiver_.durable()) receiver_.note_cursor({seq - 1, *previous_chain});
    const Outcome<void> same = check_previous(seq - 1, *previous_chain);
    reader_forked_at_ = same ? std::nullopt : std::optional(receiver_.stats().collected_seq);
    if (!same) return reply(tl::unexpected(same.error()));
  }
  if (seq <= receiver_.showable()) {
    const Read<EntryPtr> read = seq > book_.expired() ? book_.chain().at(seq) : EntryPtr();
    if (!read) return reply(tl::unexpected(read.error()));
    const EntryPtr& entry = *read;
    if (book_.is_stopped(seq)) return reply(refuse(Code::kStopped, "batch {} was stopped", seq));
    if (!entry || !entry->payload) {
      return reply(refuse(Code::kExpired,
                          "batch {} from {} was collected, and this gateway no longer has its bytes. They go at the "
                          "end of their retention, to make room, or with a lost or restored disk",
                          seq, book_.label()));
    }
    return reply(std::make_unique<StoredDownload>(context_, book_, *entry, seq, receiver_.showable()));
  }
  const Outcome<void> current = check_current();
  if ((current || current.error().code == Code::kCatchingUp) && readers_.may_wait(deadline)) {
    return readers_.add(seq, deadline,
                        [=, this, reply = std::move(reply)] { read(seq, previous_chain, deadline, reply); });
  }
  if (!current) return reply(tl::unexpected(current.error()));
  reply(nullptr);
}

InboxStats Inbox::stats() const {
  InboxStats stats = receiver_.stats();
  stats.reader_forked = reader_forked_at_ == stats.collected_seq;
  return stats;
}

Outcome<std::vector<BatchInfo>> Inbox::list(uint64_t after) const {
  std::vector<BatchInfo> page;
  RM_TRY(fill_page(book_, after, receiver_.showable(), page));
  if (page.empty()) RM_TRY(check_current());
  return page;
}

Outcome<BatchInfo> Inbox::find(std::string_view id) const {
  RM_ASSIGN(const std::optional<uint64_t> seq, book_.find(id));
  // The name may have been used again since an old disk was written.
  const bool is_newest = receiver_.caught_up() || (receiver_.is_stopped() && !receiver_.lacks_receipted());
  if (seq && *seq <= receiver_.showable() && is_newest) return book_.chain().info(*seq);
  RM_TRY(check_current());
  return deny(Code::kUnknownBatch, "no batch from {} that is still remembered has this name", book_.label());
}

Outcome<Receipt> Inbox::proof(uint64_t seq) const {
  if (seq == 0) return refuse(Code::kInvalid, "sequence numbers start at 1");
  if (seq > receiver_.showable()) {
    RM_TRY(check_current());
    return deny(Code::kUnknownBatch, "the last batch from {} is {}", book_.label(), receiver_.durable());
  }
  if (!book_.chain().has(seq)) {
    return refuse(Code::kExpired, "batch {} from {} was collected, and its name is forgotten", seq, book_.label());
  }
  RM_ASSIGN(std::optional<Receipt> receipt, receiver_.notary().receipt(seq, receiver_.durable()));
  // A batch from before the upgrade has no proof until its sender has been heard.
  if (!receipt) return context_.refuse_catching_up(book_.label());
  return std::move(*receipt);
}

Outcome<Cursor> Inbox::collection() const {
  const std::optional<uint64_t> seq = receiver_.settled_collection();
  if (seq) {
    RM_TRY(context_.check_in_touch());
    RM_ASSIGN(const crypto::Digest link, book_.chain().link(*seq));
    return Cursor{*seq, link};
  }
  if (context_.failed()) return context_.refuse_failed();
  return context_.refuse_catching_up(book_.label());
}

Outcome<void> Inbox::check_read(const Cursor& read) {
  RM_TRY(check_previous(read.seq, read.link));
  if (read.seq <= receiver_.durable()) return {};
  receiver_.note_cursor(read);
  // A refill that has run out of room cannot reach that batch until the bank has collected.
  if (receiver_.stats().full && receiver_.was_released(read)) return {};
  RM_TRY(check_current());
  return refuse(
      Code::kCatchingUp,
      "the inbox is full before batch {} from {}, so only the sender can check that chain. If this lasts, both "
      "gateways have lost batches that were read before: compare receipts with the sending bank",
      read.seq, book_.label());
}

void Inbox::collect(uint64_t through, Reply<void> reply) {
  if (context_.displaced) return reply(context_.refuse_catching_up(book_.label()));
  if (const Outcome<void> writable = context_.check_disk(); !writable) return reply(writable);
  // An outcome that is collected can no longer be corrected.
  if (receiver_.showable() < std::min(through, receiver_.durable())) return reply(check_current());
  if (through > std::max(receiver_.durable(), receiver_.once_released().seq)) {
    if (const Outcome<void> current = check_current(); !current) return reply(current);
    return reply(refuse(Code::kInvalid, "the last batch from {} is {}, so {} cannot have been collected", book_.label(),
                        receiver_.durable(), through));
  }
  // The bank may have read further before this disk went back, and the refill may need the room of what is here.
  if (through > book_.last())
    book_.set_collected_ahead(std::max(through, book_.collected_ahead()), receiver_.once_released());
  book_.collect(std::min(through, book_.last()), context_.clock());
  const Instant now = context_.runtime.now();
  const Duration gap = now - std::exchange(collected_at_, now);
  const Duration patience = std::min(gap / kPartOfGapToWait, kMostCollectionPatience);
  receiver_.commit(patience);
  receiver_.retry_if_full();
  context_.reply_when_durable(std::move(reply), patience);
}

}  // namespace relaymesh::custody
