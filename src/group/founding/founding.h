#pragma once

#include <atomic>

#include "custody/recovery/export.h"
#include "group/network/group_settings.h"
#include "network/network.h"
#include "node/membership.h"
#include "node/settings.h"

namespace relaymesh::node {

/// Where a lone gateway's store is left once its batches are in the group.
inline constexpr std::string_view kStoreBeforeGroup = "store.before-group";

/// Refuses if etcd does not answer, or has a group under this prefix: a second one would disown the first one's
/// batches.
Status check_etcd_is_fresh(const EtcdSettings& etcd);
/// For a gateway that has a `[group]` table and a lone store. Refuses unless etcd says that there is no group yet.
Status check_may_serve_alone(const EtcdSettings& etcd, const std::filesystem::path& data_dir);
/// The same, since etcd may have been emptied. Blocks for two seconds.
Status check_no_member_calls(const GroupSettings& group, Membership& membership);

/// The folder that will make this machine the first member of its bank's group, with all that its lone gateway holds.
/// Until `put_in_place` it counts for nothing, and goes with this. Calls block, and come from one thread at a time.
class GroupDraft {
 public:
  static Result<std::unique_ptr<GroupDraft>> begin(const std::filesystem::path& data_dir, group::MemberId self,
                                                   const std::vector<group::Listing>& listings);
  GroupDraft(const GroupDraft&) = delete;
  GroupDraft& operator=(const GroupDraft&) = delete;
  ~GroupDraft();

  /// Copies what the draft lacks. It stops short of filling the disk, which the gateway may still need.
  Status copy(store::Disk& lone, const network::Network& network);
  /// After a last copy, from a store that is closed.
  Status complete();
  /// Moves the lone store aside. From that moment on this machine is a member, whatever else fails.
  Status put_in_place();

  // From any thread:
  [[nodiscard]] uint64_t copied_bytes() const { return copied_bytes_; }
  void abandon() { is_abandoned_ = true; }

 private:
  GroupDraft(std::filesystem::path data_dir, group::MemberId self, group::Directory directory)
      : data_dir_(std::move(data_dir)), self_(self), directory_(std::move(directory)) {}
  Status allow_chunk(size_t bytes);

  std::filesystem::path data_dir_;
  group::MemberId self_;
  group::Directory directory_;
  store::DiskPtr disk_;
  std::optional<custody::Export> export_;
  std::atomic<uint64_t> copied_bytes_ = 0;
  std::atomic<bool> is_abandoned_ = false;
};

/// Ends a `put_in_place` that a crash cut short, if there was one.
Status finish_founding(const std::filesystem::path& data_dir);

/// For a lone gateway that holds its store's lock, before it goes on. A draft that a crash left behind would soon be
/// stale, and `finish_founding` would take it if the store were ever moved away.
Status discard_draft(const std::filesystem::path& data_dir);

/// All of a draft's steps, for a gateway that is stopped or has never run. Returns whether it had a store.
Result<bool> found_group(const NodeSettings& settings, group::MemberId self,
                         const std::vector<group::Listing>& listings);

}  // namespace relaymesh::node
