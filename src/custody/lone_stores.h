#pragma once

#include "custody/loaded_store.h"

namespace relaymesh::custody {

/// Which of a lone gateway's stores has each peer. It is fixed for a run, so any thread may ask.
struct Placement {
  size_t count = 1;
  std::map<std::string, size_t> by_name;

  /// Also for a peer that a later map adds.
  [[nodiscard]] size_t store_of(const std::string& peer) const;
};

/// A lone gateway's stores, one for each of its workers, from its start until each is opened. They share their
/// segments, and no space is given back until all are open.
class LoneStores {
 public:
  /// Blocks. If the folder has another number of stores, or the declared rates fall very unevenly on them, their books
  /// are first dealt out afresh. No batch moves for that, and a crash leaves the old stores or the new.
  /// So many `threads` read the stores side by side.
  static Result<LoneStores> load(Runtime& runtime, const store::DiskPtr& folder, const network::Map& map, NodeId self,
                                 size_t wanted, const Budgets& budgets, size_t threads = 1);

  /// As wanted, or else as the folder had them.
  [[nodiscard]] size_t count() const { return placement_->count; }
  /// Empty unless the books could not be dealt out.
  [[nodiscard]] const std::string& why_unchanged() const { return why_unchanged_; }
  [[nodiscard]] const std::shared_ptr<const Placement>& placement() const { return placement_; }
  [[nodiscard]] size_t store_of(const network::Network& network, NodeId peer) const {
    return placement_->store_of(network.node(peer).name);
  }

  /// Once for each, on its runtime's thread, and several at once. The options have commons of those budgets. The
  /// custody takes whole maps, and serves its own peers.
  std::unique_ptr<Custody> open(size_t store, Runtime& runtime, network::MapPtr map, network::Credentials credentials,
                                Options options) {
    return open_loaded(runtime, std::move(stores_.at(store)), std::move(map), std::move(credentials),
                       std::move(options));
  }

 private:
  std::vector<LoadedStore> stores_;
  std::shared_ptr<const Placement> placement_;
  std::string why_unchanged_;
};

}  // namespace relaymesh::custody
