#include "bank/flaky_share.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>

namespace relaymesh::bank {
namespace {

std::atomic<const FlakyShare::Faults*> share_faults = nullptr;

}  // namespace

FlakyShare::FlakyShare(Faults faults) : faults_(std::move(faults)) { share_faults = &faults_; }

FlakyShare::~FlakyShare() { share_faults = nullptr; }

bool FlakyShare::fails_move(const char* to) {
  const Faults* faults = share_faults;
  return faults != nullptr && faults->fails_move_to == to;
}

bool FlakyShare::fails_sync(int file) {
  const Faults* faults = share_faults;
  if (faults == nullptr || faults->loses_write_of.empty()) return false;
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file));
  return path.find(faults->loses_write_of) != std::string::npos && (::fcntl(file, F_GETFL) & O_ACCMODE) != O_RDONLY &&
         ::ftruncate(file, 0) == 0;
}

}  // namespace relaymesh::bank

// This takes the place of the C library's.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
int access(const char* path, int mode) noexcept {
  if (const auto* faults = relaymesh::bank::share_faults.load(); faults != nullptr && faults->meanwhile)
    faults->meanwhile();
  return ::faccessat(AT_FDCWD, path, mode, 0);
}
