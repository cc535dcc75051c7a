#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>

#include "base/descriptor.h"

namespace relaymesh {

Result<Bytes> read_file(const std::filesystem::path& path, size_t most_bytes) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file.valid() || ::fstat(file.get(), &status) != 0) return cannot("read", path);

  // A pipe has no size, so the size is only a first guess.
  Bytes bytes(std::min<size_t>(status.st_size, most_bytes) + 1);
  size_t filled = 0;
  while (filled <= most_bytes && static_cast<size_t>(status.st_size) <= most_bytes) {
    if (filled == bytes.size()) bytes.resize(2 * filled);
    const ssize_t got = ::read(file.get(), bytes.data() + filled, bytes.size() - filled);
    if (got < 0 && errno != EINTR) return cannot("read", path);
    if (got > 0) filled += got;
    if (got == 0) {
      bytes.resize(filled);
      return bytes;
    }
  }
  return fail("{} is longer than the limit of {} bytes", path.string(), most_bytes);
}

Result<std::vector<std::string>> read_lines(const std::filesystem::path& path, size_t most_bytes) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  RM_ASSIGN(const Bytes bytes, read_file(path, most_bytes));
  std::string_view text = as_text(bytes);
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.find('\0') != std::string_view::npos) return fail("{} is not UTF-8 text: save it as that", path.string());
  std::vector<std::string> lines;
  while (!text.empty()) {
    text.remove_prefix(lines.emplace_back(text.substr(0, text.find_first_of("\r\n"))).size());
    if (text.starts_with('\r')) text.remove_prefix(1);
    if (text.starts_with('\n')) text.remove_prefix(1);
  }
  return lines;
}

Status replace_file(const std::filesystem::path& name, ByteView bytes, Readers readers) {
  struct stat old {};
  const bool exists = ::stat(name.c_str(), &old) == 0;
  if (exists && !S_ISREG(old.st_mode)) return fail("cannot write {}: it is not an ordinary file", name.string());
  std::error_code error;
  const std::filesystem::path path = exists ? std::filesystem::canonical(name, error) : name;
  if (error) return fail("cannot write {}: {}", name.string(), error.message());
  const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
  RM_TRY(make_folder(folder));

  const bool is_private = readers == Readers::kOwnerOnly;
  // The kernel takes the umask, or a default ACL, off this mode.
  const mode_t mode = is_private ? 0600 : exists ? (old.st_mode & 0666) | 0600 : 0666;
  const std::filesystem::path draft = folder / fmt::format(".{:08x}.draft", std::random_device()());
  const Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.valid()) return cannot("write", path);
  const bool lost_owner = exists && ::fchown(file.get(), old.st_uid, old.st_gid) != 0 && old.st_uid != ::geteuid();
  if ((is_private && lost_owner) || !write_all(file, bytes) || ::fsync(file.get()) != 0 ||
      ::rename(draft.c_str(), path.c_str()) != 0) {
    const auto failure = cannot("write", path);
    ::unlink(draft.c_str());
    return failure;
  }
  return sync_folder(folder);
}

Result<std::vector<std::filesystem::path>> list_files(const std::filesystem::path& folder, std::string_view extension) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (entry->path().extension() == extension) paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return fail("cannot list {}: {}", folder.string(), error.message());
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

}  // namespace relaymesh
