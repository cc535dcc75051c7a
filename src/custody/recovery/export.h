#pragma once

#include <functional>
#include <optional>

#include "store/disk.h"

namespace relaymesh::custody {

/// Splits a lone gateway's store, in however many parts, into several by its peers. The store may be in use meanwhile,
/// so long as it holds its space
/// (`Custody::hold_space`): each pass copies what the last did not find. Every call blocks, and changes nothing in it.
class Export {
 public:
  /// The place of the disk that is to have a peer's batches, or nothing to leave them out.
  using Route = std::function<Result<std::optional<size_t>>(const std::string& peer)>;
  /// Hears of each chunk before it is written, and may end the pass.
  using Watcher = std::function<Status(size_t bytes)>;

  /// The disks must be empty.
  static Result<Export> begin(std::vector<store::DiskPtr> to, Watcher watcher);
  Export(Export&&) noexcept;
  Export& operator=(Export&&) noexcept;
  ~Export();

  /// After a failure it may be tried again.
  Status pass(store::Disk& from, const Route& route);
  /// The copies are then stores, as of the last pass. Until then they do not open.
  Status finish();

 private:
  class Target;

  Export();

  std::vector<std::unique_ptr<Target>> targets_;
};

}  // namespace relaymesh::custody
