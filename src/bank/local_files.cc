#include "bank/local_files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "io/http.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;

std::optional<FileStamp> stamp_from(const struct stat& status) {
  if (!S_ISREG(status.st_mode)) return std::nullopt;
  return FileStamp{status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec, status.st_ino,
                   static_cast<uint64_t>(status.st_size)};
}

}  // namespace

std::optional<FileStamp> stamp_of(const fs::path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 ? stamp_from(status) : std::nullopt;
}

std::optional<FileStamp> stamp_of(const Descriptor& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 ? stamp_from(status) : std::nullopt;
}

std::string numbered_name(uint64_t number, std::string_view name) { return fmt::format("{:012}-{}", number, name); }

Result<std::vector<std::string>> list_names(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return fail("cannot list {}: {}", folder.string(), error.message());
  return names;
}

Result<std::vector<NumberedFile>> list_numbered(const fs::path& folder) {
  RM_ASSIGN(const auto names, list_names(folder));
  std::vector<NumberedFile> files;
  for (const std::string& name : names) {
    uint64_t number = 0;
    const auto [rest, error] = std::from_chars(name.data(), name.data() + name.size(), number);
    if (error == std::errc() && *rest == '-') files.push_back({number, rest + 1, folder / name});
  }
  std::ranges::sort(files, {}, &NumberedFile::number);
  return files;
}

std::string file_name_for(std::string_view id) { return io::percent_encode(id).substr(0, kMaxNameBytes); }

fs::path free_path(const fs::path& folder, const std::string& name) {
  fs::path path = folder / name;
  std::error_code unreadable;
  for (int copy = 2; fs::exists(fs::symlink_status(path, unreadable)); ++copy) {
    path = folder / fmt::format("{}.{}", name, copy);
  }
  return path;
}

Status move_file(const fs::path& from, const fs::path& to) {
  std::error_code error;
  fs::rename(from, to, error);
  if (error) return fail("cannot move {} to {}: {}", from.string(), to.string(), error.message());
  return {};
}

Result<Descriptor> lock_folder(const fs::path& folder) {
  RM_TRY(make_folder(folder));
  const fs::path path = folder / "lock";
  Descriptor lock(::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (!lock.valid()) return cannot("open", path);
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return cannot("lock", path);
    return fail("another process is using {}: stop it first", folder.string());
  }
  return lock;
}

}  // namespace relaymesh::bank
