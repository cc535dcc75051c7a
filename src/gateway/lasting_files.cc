#include "gateway/lasting_files.h"

#include <sys/stat.h>

#include "node/map_files.h"

namespace relaymesh::gateway {

namespace fs = std::filesystem;

uint64_t lasting_file_bytes(const node::NodeSettings& settings, const fs::path& store) {
  struct stat disk {};
  if (::stat(store.c_str(), &disk) != 0) return 0;
  uint64_t bytes = 0;
  const auto count = [&](const fs::path& path) {
    struct stat file {};
    const bool exists = ::stat(path.c_str(), &file) == 0;
    if (exists && file.st_dev == disk.st_dev) bytes += file.st_blocks * uint64_t{S_BLKSIZE};
    return exists;
  };
  for (const fs::path& folder :
       {settings.data_dir / node::kLedgerFolder, node::archived_map_path(settings, 0).parent_path()}) {
    std::error_code error;
    for (fs::recursive_directory_iterator next(folder, error), end; !error && next != end; next.increment(error))
      count(next->path());
  }
  const fs::path& audit = settings.api.audit_file;
  count(audit);
  for (int age = 1; count(fs::path(audit).concat(fmt::format(".{}", age)));) ++age;
  return bytes;
}

}  // namespace relaymesh::gateway
