#include "group/founding/founding.h"

#include "base/descriptor.h"
#include "base/files.h"
#include "group/election/pledges.h"
#include "group/member.h"
#include "group/network/etcd_register.h"
#include "group/network/member_network.h"
#include "node/map_files.h"
#include "store/redo_log.h"
#include "store/replay.h"

namespace relaymesh::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration kEtcdStartsWithin = 10s;
/// Members call each other four times a second.
constexpr Duration kMembersCallWithin = 2s;
constexpr uint64_t kLeastFreeBytes = 512 << 20;
constexpr uint64_t kBytesBetweenLooks = 16 << 20;

Status move_folder(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) return cannot("rename", from);
  return sync_folder(to.parent_path());
}

fs::path draft_of(const fs::path& data_dir) { return (data_dir / kGroupFolder).concat(".new"); }

Result<bool> has_a_group(const EtcdSettings& etcd) {
  io::EventLoop loop;
  RM_ASSIGN(const auto shared, EtcdRegister::create(loop, etcd));
  Result<group::Register::Value> found;
  const Instant deadline = loop.now() + kEtcdStartsWithin;
  Timer ask(loop, [&] {
    shared->get(group::key_of(0), [&](Result<group::Register::Value> answer) {
      found = std::move(answer);
      loop.stop();
    });
  });
  for (Duration pause{}; pause == Duration{} || (!found && loop.now() < deadline); pause = 100ms) {
    ask.set_after(pause);
    loop.run();
  }
  RM_TRY(found);
  return found->has_value();
}

}  // namespace

Status check_may_serve_alone(const EtcdSettings& etcd, const fs::path& data_dir) {
  const std::string store = (data_dir / kLoneFolder).string();
  const Result<bool> is_founded = has_a_group(etcd);
  if (!is_founded) {
    return fail(
        "cannot tell whether {} is from before the group: {}. If no group was ever made, start etcd or take the "
        "[group] table out",
        store, is_founded.error().message);
  }
  if (!*is_founded) return {};
  return fail(
      "{} is from before the group that etcd has under '{}'. Move it away, and this member catches up from the "
      "others",
      store, etcd.prefix);
}

// Only a member that has heard from a founder knows whom to call.
Status check_no_member_calls(const GroupSettings& group, Membership& membership) {
  io::EventLoop loop;
  group::MemberId caller = 0;
  RM_ASSIGN(const auto network, MemberNetwork::listen(loop, group, membership));
  network->start({[&](group::MemberId from, const Buffer&) { caller = from; }, [](group::MemberId) {}});
  Timer end(loop, [&] { loop.stop(); });
  end.set_after(kMembersCallWithin);
  loop.run();
  if (caller == 0) return {};
  return fail("{} is from before the group of member {}. Move it away, and this member catches up from the others",
              (membership.settings().data_dir / kLoneFolder).string(), int{caller});
}

Status check_etcd_is_fresh(const EtcdSettings& etcd) {
  RM_ASSIGN(const bool is_founded, has_a_group(etcd));
  if (!is_founded) return {};
  return fail(
      "etcd already has a group under '{}'. A member that has lost its disk needs only to be started. If that group is "
      "gone for good, choose another `group.prefix`",
      etcd.prefix);
}

Result<std::unique_ptr<GroupDraft>> GroupDraft::begin(const fs::path& data_dir, group::MemberId self,
                                                      const std::vector<group::Listing>& listings) {
  RM_ASSIGN(group::Directory directory, group::Member::first_directory(self, listings));
  const fs::path folder = data_dir / kGroupFolder;
  std::error_code error;
  // A member that was started before its group, and killed, has left only its log.
  if (std::distance(fs::directory_iterator(folder, error), {}) == 1) fs::remove(folder / store::kRedoName, error);
  if (fs::exists(folder, error) && !fs::is_empty(folder, error))
    return fail("{} is already a member's", folder.string());
  if (fs::exists(data_dir / kStoreBeforeGroup, error))
    return fail("{} is from an earlier group: move it away", (data_dir / kStoreBeforeGroup).string());
  RM_TRY(discard_draft(data_dir));

  std::unique_ptr<GroupDraft> draft(new GroupDraft(data_dir, self, std::move(directory)));
  RM_ASSIGN(draft->disk_, store::open_directory(draft_of(data_dir)));
  std::vector<store::DiskPtr> stores(group::kShards);
  for (group::ShardId shard = 0; shard < group::kShards; ++shard)
    stores[shard] = group::Member::first_store(draft->disk_, shard);
  RM_ASSIGN(draft->export_,
            custody::Export::begin(std::move(stores), std::bind_front(&GroupDraft::allow_chunk, draft.get())));
  return draft;
}

GroupDraft::~GroupDraft() {
  if (std::error_code error; disk_) fs::remove_all(draft_of(data_dir_), error);
}

Status GroupDraft::allow_chunk(size_t bytes) {
  if (is_abandoned_) return fail("the gateway is stopping");
  const uint64_t before = copied_bytes_.fetch_add(bytes);
  if (before / kBytesBetweenLooks == (before + bytes) / kBytesBetweenLooks) return {};
  RM_ASSIGN(const uint64_t free_bytes, disk_->free_bytes());
  if (free_bytes >= kLeastFreeBytes) return {};
  return fail("the disk of {} has no room for a second copy of the store", data_dir_.string());
}

Status GroupDraft::copy(store::Disk& lone, const network::Network& network) {
  RM_CHECK(export_.has_value());
  return export_->pass(lone, [&](const std::string& peer) -> Result<std::optional<size_t>> {
    if (const std::optional<NodeId> id = network.find_node(peer)) return group::shard_of(*id);
    return fail("the store has batches of {}, which the map lacks; give `map_file` the current map", peer);
  });
}

Status GroupDraft::complete() {
  RM_CHECK(export_.has_value());
  RM_TRY(export_->finish());
  Random random = Random::from_system();
  const auto now = std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
  return group::Member::found(disk_, self_, directory_, random, now);
}

Status GroupDraft::put_in_place() {
  export_.reset();
  disk_.reset();
  if (std::error_code error; fs::is_directory(data_dir_ / kLoneFolder, error))
    RM_TRY(move_folder(data_dir_ / kLoneFolder, data_dir_ / kStoreBeforeGroup));
  return finish_founding(data_dir_);
}

Status finish_founding(const fs::path& data_dir) {
  const fs::path lone = data_dir / kLoneFolder;
  // The pledges are a draft's last file, and while the lone store is in its place it may have gone on.
  if (std::error_code error;
      !fs::exists(draft_of(data_dir) / group::kPledgesName, error) || fs::is_directory(lone, error))
    return {};
  // A file in the store's place stops a lone gateway, which would take an empty folder for a lost disk.
  RM_TRY(replace_file(lone, as_bytes("This gateway is a member of a group. Its batches are in the folder `group`.\n")));
  return move_folder(draft_of(data_dir), data_dir / kGroupFolder);
}

Status discard_draft(const fs::path& data_dir) {
  std::error_code error;
  const uintmax_t removed = fs::remove_all(draft_of(data_dir), error);
  if (error) return fail("cannot remove {}: {}", draft_of(data_dir).string(), error.message());
  return removed > 0 ? sync_folder(data_dir) : Status();
}

Result<bool> found_group(const NodeSettings& settings, group::MemberId self,
                         const std::vector<group::Listing>& listings) {
  RM_TRY(finish_founding(settings.data_dir));
  // Its lock keeps the lone gateway from running meanwhile.
  store::DiskPtr lone;
  if (std::error_code error; fs::is_directory(settings.data_dir / kLoneFolder, error)) {
    RM_ASSIGN(lone, store::open_directory(settings.data_dir / kLoneFolder).map_error([](const Error& why) {
      return Error{why.message + ", or leave out SETTINGS to have the running gateway do it"};
    }));
    RM_ASSIGN(const store::Replayed replayed, store::read_with_log(lone, store::journal_fence()));
    if (replayed.damage) return tl::unexpected(*replayed.damage);
    lone = replayed.disk;
  }
  RM_ASSIGN(const auto draft, GroupDraft::begin(settings.data_dir, self, listings));
  if (lone) {
    RM_ASSIGN(const SignedMap map, load_map(settings, settings.name));
    RM_TRY(draft->copy(*lone, map.map->network));
  }
  RM_TRY(draft->complete());
  RM_TRY(draft->put_in_place());
  return lone != nullptr;
}

}  // namespace relaymesh::node
