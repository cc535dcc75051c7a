#include "lab/board.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

namespace relaymesh::lab {
namespace {

constexpr uint64_t kVersion = 0x03'62616c'6d72;  // "rmlab", then 3.
constexpr std::string_view kName = "the lab's shared memory";

Instant host_now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

}  // namespace

Result<std::unique_ptr<Board>> Board::map(Descriptor memory, size_t size) {
  void* start = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (start == MAP_FAILED) return cannot("map", kName);
  return std::unique_ptr<Board>(new Board(std::move(memory), {static_cast<uint8_t*>(start), size}));
}

Result<std::unique_ptr<Board>> Board::create(size_t node_slots, size_t link_slots) {
  const size_t size = sizeof(Header) + node_slots * sizeof(NodeSlot) + link_slots * sizeof(LinkSlot);
  Descriptor memory(memfd_create("relaymesh-lab", MFD_CLOEXEC));
  if (!memory.valid() || ftruncate(memory.get(), size) != 0) return cannot("create", kName);
  RM_ASSIGN(std::unique_ptr<Board> board, map(std::move(memory), size));
  Header& header = board->header();
  header.version = kVersion;
  header.supervisor_pid = getpid();
  header.node_slots = node_slots;
  header.link_slots = link_slots;
  board->set_trace_start(host_now() + std::chrono::years(10));
  return board;
}

Result<std::unique_ptr<Board>> Board::inherit() {
  struct stat status {};
  if (fstat(kInheritedMemory, &status) == 0 && static_cast<size_t>(status.st_size) >= sizeof(Header)) {
    auto board = map(Descriptor(kInheritedMemory), status.st_size);
    if (board && (*board)->header().version == kVersion) return board;
  }
  return fail("`lab node` is started only by a lab of the same version: use `relaymesh lab up`");
}

Board::~Board() { munmap(bytes_.data(), bytes_.size()); }

std::span<NodeSlot> Board::nodes() const { return {reinterpret_cast<NodeSlot*>(&header() + 1), header().node_slots}; }

std::span<LinkSlot> Board::links() const {
  return {reinterpret_cast<LinkSlot*>(nodes().data() + nodes().size()), header().link_slots};
}

void Board::describe(const RealNetwork& real) const {
  for (size_t i = 0; i < real.links.size(); ++i) links()[i].real = real.links[i];
  for (size_t i = 0; i < real.node_mbps.size(); ++i) nodes()[i].real_mbps = real.node_mbps[i];
}

double Board::now_ms() const { return to_ms(host_now() - instant(0)); }

Instant Board::instant(double at_ms) const { return Instant(Duration(header().trace_start_us)) + from_ms(at_ms); }

}  // namespace relaymesh::lab
