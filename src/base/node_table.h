#pragma once

#include <memory>
#include <vector>

#include "base/ids.h"

namespace relaymesh {

/// A value for each of some nodes, found with no search. It is for tables that every frame consults: a relay that
/// wakes from cold caches waits for memory at each step down a tree. Values never move.
template <typename T>
class NodeTable {
 public:
  [[nodiscard]] T* find(NodeId id) { return index(id) < slots_.size() ? slots_[index(id)].get() : nullptr; }
  [[nodiscard]] const T* find(NodeId id) const { return index(id) < slots_.size() ? slots_[index(id)].get() : nullptr; }

  /// The node's value, which is made from the arguments if it has none.
  template <typename... Arguments>
  T& obtain(NodeId id, Arguments&&... arguments) {
    if (index(id) >= slots_.size()) slots_.resize(index(id) + 1);
    if (!slots_[index(id)]) slots_[index(id)] = std::make_unique<T>(std::forward<Arguments>(arguments)...);
    return *slots_[index(id)];
  }

  std::unique_ptr<T> take(NodeId id) { return index(id) < slots_.size() ? std::move(slots_[index(id)]) : nullptr; }

  /// The nodes that have a value now, in order.
  [[nodiscard]] std::vector<NodeId> nodes() const {
    std::vector<NodeId> nodes;
    for (size_t i = 0; i < slots_.size(); ++i) {
      if (slots_[i]) nodes.push_back(static_cast<NodeId>(i));
    }
    return nodes;
  }

 private:
  std::vector<std::unique_ptr<T>> slots_;
};

}  // namespace relaymesh
