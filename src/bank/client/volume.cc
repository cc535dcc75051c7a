#include "bank/client/volume.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/btrfs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <fstream>

#include "base/descriptor.h"
#include "base/folder_identity.h"
#include "base/random.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

/// `STATX_MNT_ID_UNIQUE`. A kernel before 6.8 gives an id that may be used again.
constexpr unsigned kUniqueMountId = 0x4000;

bool is_of_type(const fs::path& path, uint32_t type) {
  struct statfs system {};
  return ::statfs(path.c_str(), &system) == 0 && static_cast<uint32_t>(system.f_type) == type;
}

/// If the kernel does not name its boot, each process counts as another.
const std::string& this_boot() {
  static const std::string name = [] {
    std::string boot = to_hex(Random::from_system().array<16>());
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
    return boot;
  }();
  return name;
}

/// The places in sysfs where the folder's file system may have an entry for as long as it is mounted anywhere.
std::vector<fs::path> sysfs_entries(const fs::path& folder, const struct statx& status) {
  const Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (btrfs_ioctl_fs_info_args info{}; is_on_btrfs(folder) && ::ioctl(opened.get(), BTRFS_IOC_FS_INFO, &info) == 0) {
    std::string uuid = to_hex(ByteView(info.fsid));
    for (const size_t place : {20, 16, 12, 8}) uuid.insert(place, "-");
    return {fs::path("/sys/fs/btrfs") / uuid};
  }
  const std::string device = fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
  // NFS and FUSE.
  if (status.stx_dev_major == 0) return {fs::path("/sys/class/bdi") / device};
  std::error_code unknown;
  const fs::path name = fs::read_symlink(fs::path("/sys/dev/block") / device, unknown).filename();
  if (name.empty()) return {};
  return {"/sys/fs/ext4" / name, "/sys/fs/xfs" / name, "/sys/fs/f2fs" / name};
}

}  // namespace

bool is_on_btrfs(const fs::path& path) { return is_of_type(path, BTRFS_SUPER_MAGIC); }

Status sync_volume(const fs::path& folder) {
  const Descriptor opened(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return opened.valid() && ::syncfs(opened.get()) == 0 ? Status() : cannot("sync", folder);
}

std::string mounting_of(const fs::path& folder) {
  struct statx status {};
  ::statx(AT_FDCWD, folder.c_str(), 0, STATX_MNT_ID | kUniqueMountId, &status);
  // Memory loses no write but with all the rest.
  if (is_of_type(folder, TMPFS_MAGIC) || is_of_type(folder, RAMFS_MAGIC))
    return fmt::format("{}-d{}", this_boot(), status.stx_dev_minor);
  // Such an entry gets a new number each time. A mount's id would also change with each container and sandbox.
  for (const fs::path& entry : sysfs_entries(folder, status)) {
    if (struct stat found{}; ::stat(entry.c_str(), &found) == 0)
      return fmt::format("{}-s{}", this_boot(), found.st_ino);
  }
  return fmt::format("{}-m{}", this_boot(), status.stx_mnt_id);
}

bool has_lasting_identity(const fs::path& folder) {
  // It is `INODE-BIRTH`, and then `-HANDLE` if there is one in place of the birth.
  const std::string identity = identity_of_folder(folder).value_or("");
  if (identity.ends_with("-0")) return false;
  return identity.find("-0-") == std::string::npos || !is_of_type(folder, FUSE_SUPER_MAGIC);
}

}  // namespace relaymesh::bank
