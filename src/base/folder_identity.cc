#include "base/folder_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/descriptor.h"

namespace relaymesh {
namespace {

namespace fs = std::filesystem;

/// It has the inode's generation. Empty if the file system gives none.
std::string handle_of(const fs::path& path) {
  alignas(file_handle) std::array<uint8_t, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* handle = reinterpret_cast<file_handle*>(room.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  if (::name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount, AT_SYMLINK_FOLLOW) != 0) return "";
  return to_hex(ByteView(room).subspan(sizeof(file_handle), handle->handle_bytes));
}

}  // namespace

Result<std::string> identity_of_folder(const fs::path& folder) {
  struct statx status {};
  if (::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return cannot("read", folder);
  // A new folder is likely to get the inode of the one that was just removed.
  const int64_t born_ns =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec : 0;
  const std::string handle = born_ns == 0 ? handle_of(folder) : "";
  return fmt::format("{}-{}{}{}", status.stx_ino, born_ns, handle.empty() ? "" : "-", handle);
}

}  // namespace relaymesh
