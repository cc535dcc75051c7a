#include "base/descriptor.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace relaymesh {

Descriptor::~Descriptor() {
  if (valid()) ::close(number_);
}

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

Status sync_folder(const std::filesystem::path& folder) {
  const Descriptor entries(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!entries.valid() || ::fsync(entries.get()) != 0) return cannot("sync", folder);
  return {};
}

Status make_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) return fail("cannot make the folder {}: {}", folder.string(), error.message());
  return {};
}

}  // namespace relaymesh
