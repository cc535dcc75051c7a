#include "lab/running/fresh_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/threads.h"

namespace relaymesh::lab {
namespace {

constexpr size_t kPieceBytes = 32 << 20;
constexpr Duration kFreeEvery = 50ms;
/// More than a run takes between two looks.
constexpr size_t kPiecesAhead = 16;

size_t free_pieces() { return static_cast<size_t>(sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE)) / kPieceBytes; }

}  // namespace

Result<std::unique_ptr<TouchedMemory>> TouchedMemory::hold(uint64_t bytes) {
  auto held = std::make_unique<TouchedMemory>(std::min(bytes / kPieceBytes, free_pieces() / 3));
  RM_TRY(held->touch());
  const auto free_it = [memory = held.get()](const std::stop_token& stop) { memory->free_as_needed(stop); };
  RM_ASSIGN(held->freeing_, start_thread("freeing memory", free_it));
  return held;
}

TouchedMemory::TouchedMemory(size_t pieces) {
  const size_t size = pieces * kPieceBytes;
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  // Nothing to touch, or no room for it. The run does not depend on this.
  if (memory == MAP_FAILED) return;
  madvise(memory, size, MADV_HUGEPAGE);
  memory_ = static_cast<char*>(memory);
  pieces_ = pieces;
}

TouchedMemory::~TouchedMemory() {
  freeing_ = {};
  if (memory_ != nullptr) munmap(memory_, pieces_ * kPieceBytes);
}

Status TouchedMemory::touch() {
  std::atomic<size_t> next = 0;
  const auto touch_some = [&] {
    for (size_t piece = next++; piece < pieces_; piece = next++) {
      char* const start = memory_ + piece * kPieceBytes;
      madvise(start, kPieceBytes, MADV_POPULATE_WRITE);
      // The kernel may take it back at once, so this ends no process in a container with less memory.
      madvise(start, kPieceBytes, MADV_FREE);
    }
  };
  std::vector<std::jthread> threads(std::min<size_t>(pieces_, std::thread::hardware_concurrency()));
  for (std::jthread& thread : threads) {
    RM_ASSIGN(thread, start_thread("touching memory", touch_some));
  }
  return {};
}

void TouchedMemory::free_as_needed(const std::stop_token& stop) {
  size_t wanted = free_pieces() + kPiecesAhead;
  for (size_t next = 0; next < pieces_ && !stop.stop_requested(); std::this_thread::sleep_for(kFreeEvery)) {
    // What others free is soon back with the host.
    const size_t now_free = free_pieces();
    wanted = std::max(wanted, now_free);
    for (size_t count = wanted - now_free; count > 0 && next < pieces_; --count)
      madvise(memory_ + next++ * kPieceBytes, kPieceBytes, MADV_DONTNEED);
  }
}

}  // namespace relaymesh::lab
