#include "custody/room/room.h"

#include <bit>

#include "custody/room/clearance.h"

namespace relaymesh::custody {
namespace {

/// About what a batch's name and signatures take of the disk.
constexpr uint64_t kRecordBytes = 256;
/// Of the disk, for the gateway's files that are not measured, or not yet, and for the file system's own.
constexpr uint64_t kPartForOtherFiles = 64;

uint64_t on_both_sides(const StoreContext& context, std::atomic<uint64_t> Totals::*amount) {
  return context.books->totals(Side::kOutbox).*amount + context.books->totals(Side::kInbox).*amount;
}

/// Whoever it is promised to.
uint64_t unfilled_room(const StoreContext& context) {
  uint64_t bytes = context.store->room_bytes() + context.grant.others_yield;
  for (const StoreContext* other : context.commons->stores)
    bytes += other != &context ? other->store->returning_bytes() : 0;
  return bytes;
}

/// The bytes of the disk that batches hold or may still take.
uint64_t capacity(const StoreContext& context) {
  const uint64_t held = on_both_sides(context, &Totals::bytes) + on_both_sides(context, &Totals::padding);
  return less(held + unfilled_room(context), context.budgets().promised_bytes);
}

uint64_t lasting_bytes(const Commons& commons) {
  uint64_t bytes = 0;
  for (const StoreContext* store : commons.stores) bytes += store->lasting_bytes + store->store->journal_room_bytes();
  return bytes;
}

/// What `capacity` would be if no other program used the disk.
uint64_t most_capacity(const StoreContext& context, uint64_t capacity) {
  const uint64_t room = context.store->most_room_bytes();
  const uint64_t own = room / kPartForOtherFiles + context.budgets().lasting_file_bytes +
                       lasting_bytes(*context.commons) + context.commons->elsewhere().lasting_bytes;
  return std::clamp(capacity, less(room, own), room);
}

/// A little less, and the same while the journal grows a little.
uint64_t steady(uint64_t bytes) {
  const uint64_t step = std::bit_floor(bytes / 256 + 1);
  return less(bytes / step, 1) * step;
}

/// A spool empties only into its peers' inboxes, so banks that send to each other could each wait for the other's to
/// empty. But the one of them with the largest disk keeps half of it free, and no other's batch is larger than that.
uint64_t spool_capacity(const StoreContext& context, uint64_t capacity,
                        uint64_t LargestBatch::*when = &LargestBatch::now) {
  if (!context.receives && !context.commons->elsewhere().receives) return capacity;
  const uint64_t least = context.budgets().peers_disks.least().*when;
  // A peer's largest batch is three quarters of its disk.
  return std::clamp(least / 3 * 2, capacity / 2, capacity);
}

uint64_t sessions_on(const StoreContext& context, Side side) { return context.books->totals(side).sessions; }

/// Otherwise there is no other session to leave room for.
bool spool_is_shared(const StoreContext& context) { return sessions_on(context, Side::kOutbox) > 1; }

/// An inbox takes one batch of any size from each session, which a bad peer need only announce. So a large one of those
/// does not count against the other sessions.
uint64_t large_first_batches(const StoreContext& context, const Book* beside) {
  const uint64_t own = beside != nullptr ? beside->bytes().used() - beside->retained_bytes().used() : 0;
  if (less(context.books->totals(Side::kInbox).uncollected_bytes(), own) <= context.options.inbox_bytes / 16) return 0;
  uint64_t bytes = beside != nullptr ? context.commons->elsewhere().large_first_batches : 0;
  for (const StoreContext* store : context.commons->stores) {
    for (const Book& book : store->books->all()) {
      const uint64_t uncollected = book.bytes().used() - book.retained_bytes().used();
      if (&book == beside || book.side() != Side::kInbox || uncollected <= context.options.inbox_bytes / 16) continue;
      const uint64_t seq = book.collected();
      const uint64_t first = seq < book.last() ? book.chain().sums(seq, seq + 1).held_bytes : uncollected;
      if (first > context.options.inbox_bytes / 16) bytes += first;
    }
  }
  return bytes;
}

/// Each member of a group hands out the whole of a limit, so shards that move to one may bring more than all of it.
/// Every session therefore keeps a part that no other can take.
bool is_within_own_part(const StoreContext& context, Side side, uint64_t amount, uint64_t limit) {
  return context.commons->ask_for_room && amount <= limit / 5 / std::max<uint64_t>(sessions_on(context, side), 1);
}

/// What the other channels of its session hold uncollected, if there is another peer to leave room for.
uint64_t held_by_other_channels(const StoreContext& context, const Book& book) {
  const std::vector<const Book*> channels = context.books->session_of(book);
  if (channels.size() >= sessions_on(context, book.side())) return 0;
  uint64_t bytes = 0;
  for (const Book* other : channels)
    bytes += other != &book ? other->bytes().used() - other->retained_bytes().used() : 0;
  return bytes;
}

/// Half of what those channels had to leave, or channels that fill in turn would leave the other peers nothing. Those
/// peers have taken whatever else is held beside this channel.
uint64_t kept_for_other_peers(uint64_t in_other_channels, uint64_t beside) {
  return less(in_other_channels / 8, less(beside, in_other_channels));
}

/// What the books of a side hold, less the retained copies that count as gone.
struct Held {
  uint64_t bytes = 0;
  uint64_t padding = 0;
};

Held held_on(const StoreContext& context, Side side, bool without_retained) {
  const Totals& totals = context.books->totals(side);
  const uint64_t owed = context.budgets().owed_bytes.at(static_cast<size_t>(side));
  if (!without_retained && (owed == 0 || owed < totals.retained_bytes))
    return {less(totals.bytes, owed), totals.padding};
  return {totals.uncollected_bytes(), less(totals.padding, totals.retained_padding)};
}

Lack find_lack(const StoreContext& context, const Book& book, uint64_t bytes, uint64_t counted, Arrival arrival,
               bool without_retained) {
  const uint64_t used = book.bytes().used() - counted - (without_retained ? book.retained_bytes().used() : 0);
  const Held side = held_on(context, book.side(), without_retained);
  const Held opposite = held_on(context, book.side() == Side::kInbox ? Side::kOutbox : Side::kInbox, without_retained);
  const uint64_t total = less(side.bytes, counted);
  const uint64_t disk = capacity(context);
  const uint64_t free = less(disk, total + side.padding + opposite.bytes + opposite.padding);
  if (bytes >= free) return Lack::kDisk;
  const bool is_inbox = book.side() == Side::kInbox;
  const uint64_t limit = is_inbox ? context.options.inbox_bytes : context.options.spool_bytes;
  const uint64_t extra = arrival == Arrival::kNew ? book.extra_bytes().used() : 0;
  // An empty inbox takes a batch whatever its limit, or a large one would stop its session for good. A few stopped
  // batches leave it empty.
  if (is_inbox && used == 0 && extra <= limit / 16) return bytes <= disk / 5 * 4 ? Lack::kNothing : Lack::kShare;

  const bool may_take_all = used == 0 && !spool_is_shared(context);
  const uint64_t in_other_channels = held_by_other_channels(context, book);
  const auto fits = [&](uint64_t own, uint64_t all, uint64_t most, std::optional<uint64_t> beside = std::nullopt) {
    const uint64_t kept = kept_for_other_peers(in_other_channels, beside.value_or(less(all, own)));
    return may_take_all ? all + bytes <= most : Share::leaves_a_fifth(own, all + kept, bytes, most);
  };
  const uint64_t on_disk = used + book.padding().used() - (without_retained ? book.retained_padding().used() : 0);
  const uint64_t own = used + extra;
  const uint64_t all = total + (arrival == Arrival::kNew ? book.extra_bytes().total() : 0);
  if (!fits(own, all, limit) && !(is_inbox && fits(own, less(all, large_first_batches(context, &book)), limit)) &&
      !is_within_own_part(context, book.side(), own + bytes, limit))
    return Lack::kShare;
  if (!is_inbox && !fits(on_disk, total + side.padding, spool_capacity(context, disk))) return Lack::kShare;
  const uint64_t with_records = on_disk + kRecordBytes * (book.last() - book.collected());
  // Its names are written once more when they are archived, which may be after the disk has filled.
  const uint64_t to_archive = kRecordBytes * (book.last() - std::max(book.collected(), book.chain().archived()));
  return fits(with_records, to_archive, free, less(total, used)) ? Lack::kNothing : Lack::kDisk;
}

/// Of this store alone, oldest first. Returns whether that was enough.
template <typename Condition>
bool expire_own_copies_until(StoreContext& context, Condition is_enough) {
  OldestCopies copies;
  while (!is_enough()) {
    const auto oldest = copies.find(std::array{&context}, context.runtime.now());
    if (!oldest) return false;
    oldest->book->expire_oldest();
  }
  return true;
}

bool forget_inbox_names(const Commons& commons, uint64_t names) {
  const auto forgets = [&](Book& book) { return book.side() == Side::kInbox && book.forget_oldest(names); };
  return std::ranges::any_of(commons.stores,
                             [&](StoreContext* store) { return std::ranges::any_of(store->books->all(), forgets); });
}

/// Asks each other loop in turn, until one has forgotten some.
void forget_elsewhere(const Commons& from, uint64_t names, std::set<const Commons*> passed) {
  passed.insert(&from);
  from.post_to_oldest(Side::kInbox, passed, [names, passed](Commons& commons) {
    if (!forget_inbox_names(commons, names)) forget_elsewhere(commons, names, passed);
  });
}

}  // namespace

void publish_findings(Commons& commons) {
  if (!commons.has_other_loops) return;
  if (commons.stores.empty()) return commons.publish({});
  LoopFindings own{.receives = std::ranges::any_of(commons.stores, &StoreContext::receives),
                   .lasting_bytes = lasting_bytes(commons),
                   .large_first_batches = large_first_batches(*commons.stores.front(), nullptr)};
  for (const Side side : {Side::kOutbox, Side::kInbox}) {
    if (const auto oldest = oldest_copy(commons, side)) own.oldest_copy.at(static_cast<size_t>(side)) = oldest->since;
  }
  commons.publish(own);
}

Lack make_room(StoreContext& context, Book& book, uint64_t bytes, uint64_t counted, const Task& take, Arrival arrival) {
  Clearance clearance(context, less(bytes, counted) / 8 + 1);
  const std::lock_guard lock(context.budgets().admission);
  for (;;) {
    const Lack lack = find_lack(context, book, bytes, counted, arrival, false);
    if (lack == Lack::kNothing) {
      take();
      return lack;
    }
    if (const Lack anyway = find_lack(context, book, bytes, counted, arrival, true); anyway != Lack::kNothing)
      return anyway;
    if (book.side() == Side::kInbox && book.bytes().used() == counted + book.retained_bytes().used() &&
        book.retained_bytes().used() > 0 && bytes > context.options.inbox_bytes) {
      // Only its own emptiness lets this one in, so the others' copies would go for nothing.
      book.expire_oldest();
    } else if (!clearance.drop_oldest(lack == Lack::kShare ? std::optional(book.side()) : std::nullopt)) {
      // A copy whose bytes another outbox still needs frees no disk, but it counts against its own session's share.
      if (book.retained_bytes().used() == 0) return lack;
      book.expire_oldest();
    }
  }
}

uint64_t disk_shortfall(const StoreContext& context, uint64_t bytes, uint64_t unpromised) {
  if (unpromised > 0 && bytes > capacity(context) / 5 * 4) return 0;
  return less(context.budgets().promised_bytes + unpromised + 1,
              unfilled_room(context) + on_both_sides(context, &Totals::retained_bytes));
}

bool may_share(const StoreContext& context, const Book& book, uint64_t bytes) {
  const uint64_t own = book.bytes().used() - book.retained_bytes().used() + book.extra_bytes().used() + bytes;
  const uint64_t held =
      std::max(own, context.books->totals(Side::kOutbox).uncollected_bytes() + book.extra_bytes().total());
  const uint64_t total = held + kept_for_other_peers(held_by_other_channels(context, book), held - own);
  const uint64_t limit = context.options.spool_bytes;
  return (Share::leaves_a_fifth(own, total, 0, limit) || is_within_own_part(context, Side::kOutbox, own, limit)) &&
         Share::leaves_a_fifth(own, total, 0, spool_capacity(context, capacity(context)));
}

bool make_headroom(StoreContext& context) {
  if (expire_own_copies_until(context, [&] { return !context.store->is_full(); })) return true;
  // It comes too late for this call.
  constexpr uint64_t kAskedOfOtherLoops = 32 << 20;
  const auto& owed = context.budgets().owed_bytes;
  if (context.commons->has_other_loops && owed[0] + owed[1] == 0) Clearance(context, kAskedOfOtherLoops).drop_oldest();
  return false;
}

bool make_room_for_learned_names(StoreContext& context, uint64_t names) {
  constexpr uint64_t kMostOnFullDisk = 512;
  return names <= kMostOnFullDisk || make_headroom(context);
}

uint64_t limit_retention(StoreContext& context) {
  const auto kept = [](const Book& book) { return book.retained_bytes().used() + book.retained_padding().used(); };
  uint64_t in_books = 0;
  // A forked session's copies may be the only ones.
  for (const Book& book : context.books->all()) in_books += book.forked() ? 0 : kept(book);
  const auto own = [&] { return less(in_books, context.books->shared_bytes().excess().retained_bytes); };
  OldestCopies copies;
  while (own() > context.grant.most_retained) {
    const auto oldest = copies.find(std::array{&context}, context.runtime.now());
    if (!oldest || oldest->book->forked()) break;
    in_books -= kept(*oldest->book);
    oldest->book->expire_oldest();
    in_books += kept(*oldest->book);
  }
  return own();
}

bool names_fit(const StoreContext& context, const Book& book, uint64_t names) {
  return book.names().fits(names, context.options.max_names) ||
         is_within_own_part(context, book.side(), book.names().used() + names, context.options.max_names);
}

bool make_room_for_inbox_names(StoreContext& context, Book& book, uint64_t names) {
  // A sender that loses its disk needs the names, so they go early only into a vault.
  const bool has_vault = context.options.receipt_retention > Duration();
  // Those that go together share a checkpoint and a proof there, which take the room of twenty names.
  const uint64_t step = std::clamp<uint64_t>(context.options.max_names / 16, 1, 512);
  while (!names_fit(context, book, names)) {
    if (has_vault && (book.forget_oldest(step) || forget_inbox_names(*context.commons, step))) continue;
    // The receiver tries again at its next tick.
    if (has_vault) forget_elsewhere(*context.commons, names + context.options.max_names / 256, {});
    // A book always keeps its last name, which must not keep out the next.
    return book.names().used() <= 1 && names == 1 && book.collected() == book.last();
  }
  return true;
}

uint64_t most_names(const StoreContext& context, const Book& book) {
  // A spool's names fitted when they were accepted, whatever the other sessions have taken or learned since.
  const uint64_t others = book.side() == Side::kInbox ? book.names().total() - book.names().used() : 0;
  const uint64_t left = less(context.options.max_names, others);
  return left - left / 5;
}

LargestBatch largest_batch(const StoreContext& context, Side side) {
  const auto largest = [&](uint64_t disk, uint64_t LargestBatch::*when) {
    // A little under what an inbox admits, since the journal takes more as it grows.
    const uint64_t bytes =
        side == Side::kInbox ? disk / 4 * 3 : largest_share_of_spool(context, spool_capacity(context, disk, when));
    // A refusal names the second, and a batch of that size must then be taken.
    return std::min(when == &LargestBatch::ever ? steady(bytes) : bytes, kMaxBatchBytes);
  };
  const uint64_t disk = capacity(context);
  return {largest(disk, &LargestBatch::now), largest(most_capacity(context, disk), &LargestBatch::ever)};
}

uint64_t largest_share_of_spool(const StoreContext& context, uint64_t limit) {
  return spool_is_shared(context) ? limit / 5 * 4 : limit;
}

}  // namespace relaymesh::custody
