#include "bank/client/lease_keeper.h"

#include <condition_variable>
#include <mutex>

#include "bank/client/fields.h"
#include "bank/client/stop_guard.h"

namespace relaymesh::bank {
namespace {

using KeeperClock = std::chrono::steady_clock;

constexpr Duration kShortestLeaseTerm = 10s;
constexpr Duration kLeaseTermPerInbox = 50ms;
constexpr int kRenewalsInTerm = 3;
/// For the next release, when the process ends.
constexpr Duration kReleasePatience = 3s;
constexpr Duration kStopCheckInterval = 50ms;

}  // namespace

Result<Answer> HeldLease::tell(Client& client, Act act) const {
  boost::json::object body{{"lease", number}, {"collector", collector}};
  if (act != Act::kRenew) body["through"] = through;
  if (act == Act::kClaim) body["stamp"] = stamp;
  if (act == Act::kRelease) body["release"] = true;
  RM_ASSIGN(Answer answer, client.ask(peer_path("inbox", peer, "/lease/renew"), body));
  if (answer.succeeded() && answer.status != 204) return not_a_gateway("a gateway's");
  return answer;
}

/// The renewing thread may be in a call when the process ends, so it shares this.
struct LeaseKeeper::Shared {
  struct Kept {
    HeldLease lease;
    KeeperClock::time_point due;
  };

  /// Until the last lease is released.
  void serve(Client& client) {
    std::unique_lock lock(mutex);
    while (!is_stopping || !kept.empty()) {
      const auto next = std::ranges::min_element(kept, {}, [this](const auto& each) { return due_of(each.second); });
      const auto due = next != kept.end() ? due_of(next->second) : KeeperClock::now() + 1h;
      if (due > KeeperClock::now()) {
        changed.wait_until(lock, due);
        continue;
      }
      const HeldLease lease = next->second.lease;
      const bool releases = is_stopping && !lease.is_handing_over;
      next->second.due = KeeperClock::now() + lease.term / kRenewalsInTerm;
      lock.unlock();
      const Result<Answer> answer = lease.tell(client, releases ? HeldLease::Act::kRelease : HeldLease::Act::kRenew);
      lock.lock();
      const auto same = kept.find(lease.peer);
      const bool has_ended = releases || (answer && answer->code() == "lease_lost");
      if (has_ended && same != kept.end() && same->second.lease.number == lease.number) kept.erase(same);
      if (releases && client.gateway_is_away()) kept.clear();
      changed.notify_all();
    }
  }

  [[nodiscard]] KeeperClock::time_point due_of(const Kept& one) const {
    return is_stopping && !one.lease.is_handing_over ? KeeperClock::time_point() : one.due;
  }

  /// Waits for the process to end, and then for as long as the releases go on.
  void watch() {
    const StopGuard guard;
    std::unique_lock lock(mutex);
    while (!is_stopping && !StopGuard::is_stop_asked()) changed.wait_for(lock, kStopCheckInterval);
    is_stopping = true;
    changed.notify_all();
    for (size_t left = kept.size(); left > 0; left = kept.size()) {
      if (!changed.wait_for(lock, kReleasePatience, [&] { return kept.size() < left; })) return;
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::map<PeerChannel, Kept> kept;
  Duration term = kShortestLeaseTerm;
  bool is_stopping = false;
};

LeaseKeeper::LeaseKeeper() : shared_(std::make_shared<Shared>()) {}

Result<std::unique_ptr<LeaseKeeper>> LeaseKeeper::start(const io::HttpClientOptions& gateway) {
  std::unique_ptr<LeaseKeeper> keeper(new LeaseKeeper());
  RM_ASSIGN(Client own, Client::create(gateway));
  const auto client = std::make_shared<Client>(std::move(own));
  RM_TRY(start_loose_thread("renewing leases", [shared = keeper->shared_, client] { shared->serve(*client); }));
  RM_ASSIGN(keeper->watcher_, start_thread("releasing leases", [shared = keeper->shared_] { shared->watch(); }));
  return keeper;
}

LeaseKeeper::~LeaseKeeper() {
  const std::lock_guard lock(shared_->mutex);
  shared_->is_stopping = true;
  shared_->changed.notify_all();
}

void LeaseKeeper::expect(const boost::json::value& peers) {
  size_t inboxes = 0;
  for (const boost::json::value& peer : list_at(peers, "/peers")) inboxes += channels_of(peer, "inbound").size();
  const std::lock_guard lock(shared_->mutex);
  shared_->term = std::clamp<Duration>(static_cast<int64_t>(inboxes) * kLeaseTermPerInbox, kShortestLeaseTerm, 1h);
}

Duration LeaseKeeper::term() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->term;
}

void LeaseKeeper::keep(const HeldLease& lease) {
  std::unique_lock lock(shared_->mutex);
  const auto goes_on = [this] { return !shared_->is_stopping && !StopGuard::is_stop_asked(); };
  // No further batch may be claimed, since the release tells how far this lease came.
  if (goes_on() || (!lease.is_handing_over && shared_->kept.contains(lease.peer))) {
    shared_->kept[lease.peer] = {lease, KeeperClock::now() + lease.term / kRenewalsInTerm};
  }
  shared_->changed.notify_all();
  shared_->changed.wait(lock, goes_on);
}

void LeaseKeeper::forget(const PeerChannel& peer) {
  const std::lock_guard lock(shared_->mutex);
  shared_->kept.erase(peer);
  shared_->changed.notify_all();
}

bool LeaseKeeper::keeps(const PeerChannel& peer) const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->kept.contains(peer);
}

}  // namespace relaymesh::bank
