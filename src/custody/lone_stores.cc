#include "custody/lone_stores.h"

#include "custody/parts.h"
#include "custody/room/commons.h"
#include "planner/parallel.h"
#include "store/checksum.h"

namespace relaymesh::custody {
namespace {

/// The books are dealt out again if the busiest store would otherwise have so many times the rate that it need have.
constexpr double kMostUnevenness = 1.25;
/// So that peers with no session are spread too.
constexpr double kLeastPeerMbps = 0.001;

/// In both directions, by peer.
using PeerRates = std::map<std::string, double>;

/// The stores of a folder, as they were read.
struct ReadFolder {
  StoreParts parts;
  std::shared_ptr<store::Segments> segments = std::make_shared<store::Segments>();
  std::vector<store::DiskPtr> disks;
  std::vector<std::unique_ptr<Books>> books;
  /// Of the peers that have books.
  Placement placement;
};

Result<ReadFolder> read_folder(const store::DiskPtr& folder, const Loader& loader, size_t threads) {
  ReadFolder read;
  RM_ASSIGN(read.parts, read_parts(*folder));
  RM_TRY(read.parts.check_present(*folder));
  read.disks = read.parts.disks(folder);
  read.placement.count = read.disks.size();
  const auto shared = std::make_shared<SharedBytes>(loader.totals->at(static_cast<size_t>(Side::kOutbox)));
  std::vector<Result<std::unique_ptr<Books>>> loaded(read.disks.size());
  planner::parallel_for(loaded.size(), threads,
                        [&](size_t part) { loaded[part] = loader.read(*read.disks[part], read.segments, shared); });
  Duration clock{};
  for (const store::DiskPtr& disk : read.disks) {
    RM_ASSIGN(std::unique_ptr<Books> books, std::move(loaded[read.books.size()]));
    for (const Book& book : books->all()) {
      if (read.placement.by_name.emplace(book.peer(), read.books.size()).first->second != read.books.size())
        return fail("{} is not alone to have {}. {}", disk->path_of("journal"), book.peer(), store::kDamageAdvice);
    }
    clock = std::max(clock, books->clock());
    read.books.push_back(std::move(books));
  }
  // They ran together, so that time has passed for all. A clock that was left to lag would age its books when dealt.
  for (const auto& books : read.books) books->advance_clock(clock);
  return read;
}

PeerRates rates_of(const network::Network& network, NodeId self, const Placement& known) {
  PeerRates rates;
  for (const auto& [peer, store] : known.by_name) rates[peer] = kLeastPeerMbps;
  for (const network::Session& session : network.sessions()) {
    if (session.from == self || session.to == self)
      rates[network.node(session.from == self ? session.to : session.from).name] += session.mbps + kLeastPeerMbps;
  }
  return rates;
}

/// Gives each peer that has no store the least busy, the busiest peers first. Returns the rate of the busiest store.
double place_the_rest(Placement& placement, const PeerRates& rates) {
  std::vector<double> loads(placement.count);
  std::multimap<double, std::string, std::greater<>> rest;
  for (const auto& [peer, rate] : rates) {
    const auto placed = placement.by_name.find(peer);
    placed != placement.by_name.end() ? void(loads[placed->second] += rate) : void(rest.emplace(rate, peer));
  }
  for (const auto& [rate, peer] : rest) {
    const auto least = std::ranges::min_element(loads);
    placement.by_name[peer] = least - loads.begin();
    *least += rate;
  }
  return std::ranges::max(loads);
}

store::DiskStatus deal(const store::DiskPtr& folder, const ReadFolder& from, const Placement& placement,
                       Runtime& runtime) {
  std::vector<const Books*> all;
  for (const auto& books : from.books) all.push_back(books.get());
  std::vector<Bytes> snapshots;
  uint64_t bytes = 0;
  for (size_t store = 0; store < placement.count; ++store) {
    const auto is_its = [&](const Book& book) { return placement.store_of(book.peer()) == store; };
    bytes += snapshots.emplace_back(Books::snapshot_of(all, is_its)).size() + store::Journal::kReservedBytes;
  }
  RM_ASSIGN(const uint64_t free_bytes, folder->free_bytes());
  if (const uint64_t needed = store::reserve_bytes(bytes) + 2 * bytes; free_bytes < needed)
    return tl::unexpected(store::DiskError(fail("that needs {} MiB free", (needed >> 20) + 1).value(), true));
  for (const Books* books : all) RM_TRY(store::make_durable(*folder, books->unproven_chunks()));

  const StoreParts parts{placement.count > 1 ? runtime.random().next() | 1 : 0, placement.count};
  const std::vector<store::DiskPtr> disks = parts.disks(folder);
  for (size_t store = 0; store < parts.count; ++store)
    RM_TRY(store::JournalPlan(runtime).create(*disks[store], snapshots[store]));
  if (parts.id != 0) RM_TRY(store::JournalPlan(runtime).create(*folder, parts.root()));
  return {};
}

/// As a store's own journal is at each start: what was read may not be durable, and its twin may be another root.
/// Returns whether the disk takes writes.
Result<bool> renew_root(store::Disk& folder, const StoreParts& parts, const store::JournalPlan& plan) {
  const store::DiskResult<store::Journal> fresh = plan.create(folder, parts.root());
  if (fresh || fresh.error().is_read_only) return fresh.has_value();
  if (fresh.error().is_shortage && store::Journal::reuse(folder)) return true;
  return tl::unexpected<Error>(fresh.error());
}

}  // namespace

size_t Placement::store_of(const std::string& peer) const {
  if (count == 1) return 0;
  const auto found = by_name.find(peer);
  return found != by_name.end() ? found->second : store::checksum(as_bytes(peer)) % count;
}

Result<LoneStores> LoneStores::load(Runtime& runtime, const store::DiskPtr& folder, const network::Map& map,
                                    NodeId self, size_t wanted, const Budgets& budgets, size_t threads) {
  const Loader loader(runtime, map.network.node(self).name, budgets.totals);
  LoneStores lone;
  RM_ASSIGN(ReadFolder read, read_folder(folder, loader, threads));
  const PeerRates rates = rates_of(map.network, self, read.placement);
  Placement best{.count = wanted};
  const double least_load = place_the_rest(best, rates);
  if (place_the_rest(read.placement, rates) > kMostUnevenness * least_load || read.parts.count != wanted) {
    const store::DiskStatus dealt = deal(folder, read, best, runtime);
    if (!dealt && !dealt.error().is_shortage && !dealt.error().is_read_only)
      return tl::unexpected<Error>(dealt.error());
    if (!dealt) lone.why_unchanged_ = "the store could not be divided anew: " + dealt.error().message;
    // Only the disk can say how far that came. The totals must not count both readings.
    read.books.clear();
    RM_ASSIGN(read, read_folder(folder, loader, threads));
    if (dealt) read.placement = best;
    place_the_rest(read.placement, rates);
  }
  lone.placement_ = std::make_shared<Placement>(std::move(read.placement));

  RM_TRY(read.segments->survey(*folder));
  RM_ASSIGN(bool is_durable, read.parts.id != 0 ? renew_root(*folder, read.parts, store::JournalPlan(runtime)) : true);
  // They watch the root that is there now.
  read.disks = read.parts.disks(folder);
  const auto pool = std::make_shared<store::Pool>(read.segments, lone.count());
  const auto loans = lone.count() > 1 ? std::make_shared<Loans>() : nullptr;
  for (size_t number = 0; number < lone.count(); ++number) {
    read.books[number]->note_losses();
    RM_ASSIGN(store::Store::Start start,
              store::Store::prepare(*read.disks[number], *read.books[number], store::JournalPlan(runtime)));
    is_durable = is_durable && start.journal;
    const auto has_peer = [placement = lone.placement_, number](const std::string& peer) {
      return placement->store_of(peer) == number;
    };
    lone.stores_.push_back(
        {read.disks[number], std::move(read.books[number]), {pool, number}, std::move(start), has_peer, loans});
  }
  if (is_durable) remove_other_parts(*folder, read.parts);
  return lone;
}

}  // namespace relaymesh::custody
