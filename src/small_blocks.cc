// The programs' `operator new`. Each thread keeps the small blocks that it frees, and uses the newest first. glibc does
// the same, but for only seven of each size, and a turn of the loop frees hundreds at once. See
// journal/small-blocks.md.

#include <array>
#include <cstdint>
#include <cstdlib>
#include <new>
#include <utility>

namespace {

/// glibc's blocks grow in these steps, from half of one.
constexpr size_t kStepBytes = 16;
constexpr size_t kSizes = 65;
constexpr size_t kKeptBytesOfSize = 32 * 1024;

constexpr size_t bytes_of(size_t place) { return place * kStepBytes + kStepBytes / 2; }
constexpr size_t place_of(size_t bytes) { return (bytes + kStepBytes / 2 - 1) / kStepBytes; }
constexpr size_t kMostBytes = bytes_of(kSizes - 1);

struct Block {
  Block* next;
};

struct Shelf {
  Block* first = nullptr;
  size_t room = 0;
};

constinit thread_local std::array<Shelf, kSizes> shelves;

/// A thread's shelves have room only while its keeper lives.
struct Keeper {
  Keeper() {
    for (size_t place = 0; place < kSizes; ++place) shelves[place].room = kKeptBytesOfSize / bytes_of(place);
  }
  Keeper(const Keeper&) = delete;
  Keeper& operator=(const Keeper&) = delete;
  ~Keeper() {
    for (Shelf& shelf : shelves) {
      shelf.room = 0;
      while (shelf.first != nullptr) std::free(std::exchange(shelf.first, shelf.first->next));
    }
  }
};

[[gnu::noinline]] void* allocate(size_t bytes) {
  thread_local const Keeper keeper;
  void* block = std::malloc(bytes);
  return block != nullptr ? block : throw std::bad_alloc();
}

}  // namespace

void* operator new(size_t bytes) {
  if (bytes > kMostBytes) return allocate(bytes);
  Shelf& shelf = shelves[place_of(bytes)];
  if (shelf.first == nullptr) return allocate(bytes_of(place_of(bytes)));
  ++shelf.room;
  return std::exchange(shelf.first, shelf.first->next);
}

void operator delete(void* block) noexcept { std::free(block); }

void operator delete(void* block, size_t bytes) noexcept {
  if (block == nullptr || bytes > kMostBytes || shelves[place_of(bytes)].room == 0) return std::free(block);
  Shelf& shelf = shelves[place_of(bytes)];
  --shelf.room;
  shelf.first = new (block) Block{shelf.first};
}
