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

Status touch_pieces(char* memory, size_t pieces) {
  std::atomic<size_t> next = 0;
  const auto touch = [&] {
    for (size_t piece = next++; piece < pieces; piece = next++) {
      char* const start = memory + piece * kPieceBytes;
      madvise(start, kPieceBytes, MADV_POPULATE_WRITE);
      // The kernel may take it back at once, so this ends no process in a container with less memory.
      madvise(start, kPieceBytes, MADV_FREE);
    }
  };
  std::vector<std::jthread> threads(std::min<size_t>(pieces, std::thread::hardware_concurrency()));
  for (std::jthread& thread : threads) {
    RM_ASSIGN(thread, start_thread("touching memory", touch));
  }
  return {};
}

}  // namespace

Status touch_memory(uint64_t bytes) {
  const auto free_bytes = static_cast<uint64_t>(sysconf(_SC_AVPHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const size_t pieces = std::min(bytes, free_bytes / 3) / kPieceBytes;
  const size_t size = pieces * kPieceBytes;
  void* const memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  // Nothing to touch, or no room for it. The run does not depend on this.
  if (memory == MAP_FAILED) return {};
  madvise(memory, size, MADV_HUGEPAGE);
  Status touched = touch_pieces(static_cast<char*>(memory), pieces);
  munmap(memory, size);
  return touched;
}

}  // namespace relaymesh::lab
