#include "base/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace relaymesh {
namespace {

class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (valid()) ::close(number_);
  }

  [[nodiscard]] bool valid() const { return number_ >= 0; }
  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

tl::unexpected<Error> cannot(std::string_view verb, const std::filesystem::path& path) {
  const int code = errno;
  return fail("cannot {} {}: {}", verb, path.string(), std::generic_category().message(code));
}

bool write_all(const Descriptor& file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) bytes = bytes.subspan(written);
  }
  return true;
}

}  // namespace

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

Status replace_file(const std::filesystem::path& path, ByteView bytes, Readers readers) {
  const std::filesystem::path folder = path.has_parent_path() ? path.parent_path() : ".";
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("cannot make the folder {}: {}", folder.string(), error.message());

  std::string draft = (folder / ("." + path.filename().string() + ".XXXXXX")).string();
  const Descriptor file(::mkostemp(draft.data(), O_CLOEXEC));
  if (!file.valid()) return cannot("write", path);
  if (::fchmod(file.get(), readers == Readers::kOwnerOnly ? 0600 : 0644) != 0 || !write_all(file, bytes) ||
      ::fsync(file.get()) != 0 || ::rename(draft.c_str(), path.c_str()) != 0) {
    const auto failure = cannot("write", path);
    ::unlink(draft.c_str());
    return failure;
  }
  const Descriptor parent(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!parent.valid() || ::fsync(parent.get()) != 0) return cannot("sync", folder);
  return {};
}

}  // namespace relaymesh
