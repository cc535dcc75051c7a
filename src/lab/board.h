#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "adversary/misbehaviour.h"
#include "base/descriptor.h"
#include "base/ids.h"
#include "base/time.h"

namespace relaymesh::lab {

/// The faults that a node applies to itself or to a link. Only the supervisor writes them.
class Switches {
 public:
  std::atomic<bool> cut;

  [[nodiscard]] std::optional<adversary::Misbehaviour> misbehaviour() const {
    const uint8_t code = misbehaviour_code_;
    return code == 0 ? std::nullopt : std::optional(static_cast<adversary::Misbehaviour>(code - 1));
  }
  void set_misbehaviour(std::optional<adversary::Misbehaviour> misbehaviour) {
    misbehaviour_code_ = misbehaviour ? static_cast<uint8_t>(*misbehaviour) + 1 : 0;
  }

 private:
  std::atomic<uint8_t> misbehaviour_code_;
};

/// How far a node's current process has come.
enum class Stage : uint8_t { kStarting, kServing, kLinkedToRelays, kLinked };

struct alignas(64) NodeSlot : Switches {
  std::atomic<Stage> stage;
  std::atomic<uint64_t> heap_bytes;  ///< In use, a few seconds ago. The coordinator does not say.
};

/// All that the link's price applies to, which includes what runs against a one-way link's direction.
struct alignas(64) LinkSlot : Switches {
  std::atomic<uint64_t> written_bytes;
  /// These are parts of `written_bytes`.
  std::atomic<uint64_t> unplanned_bytes;
  std::atomic<uint64_t> recoded_bytes;
  std::atomic<uint64_t> repair_bytes;
  std::atomic<uint64_t> control_bytes;
  /// When the bytes last written are meant to arrive, which may be just ahead.
  std::atomic<Instant> arrival;
};

/// The memory that all processes of a lab on one host share: faults go in, and meters come out. It outlasts any
/// node, and vanishes with the last process.
class Board {
 public:
  /// Where a node finds the board, and the socket for its observations.
  static constexpr int kInheritedMemory = 3;
  static constexpr int kInheritedSocket = 4;

  struct alignas(64) Header {
    uint64_t version;
    int supervisor_pid;
    uint32_t node_slots;
    uint32_t link_slots;
    /// One generation in this many is followed across the mesh. Zero for none.
    std::atomic<uint32_t> sample_one_in;
    std::atomic<int64_t> trace_start_us;
  };

  static Result<std::unique_ptr<Board>> create(size_t node_slots, size_t link_slots);
  static Result<std::unique_ptr<Board>> inherit();
  Board(const Board&) = delete;
  Board& operator=(const Board&) = delete;
  ~Board();

  [[nodiscard]] const Descriptor& memory() const { return memory_; }
  [[nodiscard]] Header& header() const { return *reinterpret_cast<Header*>(bytes_.data()); }
  [[nodiscard]] NodeSlot& node(NodeId id) const { return nodes()[index(id)]; }
  [[nodiscard]] LinkSlot& link(LinkId id) const { return links()[index(id)]; }
  [[nodiscard]] std::span<NodeSlot> nodes() const;
  [[nodiscard]] std::span<LinkSlot> links() const;

  /// Milliseconds into the trace, by the clock that the whole host shares. Far below zero until a start is set.
  [[nodiscard]] double now_ms() const;
  [[nodiscard]] Instant instant(double at_ms) const;
  void set_trace_start(Instant start) const { header().trace_start_us = start.time_since_epoch().count(); }

 private:
  Board(Descriptor memory, MutableBytes bytes) : memory_(std::move(memory)), bytes_(bytes) {}
  static Result<std::unique_ptr<Board>> map(Descriptor memory, size_t size);

  Descriptor memory_;
  MutableBytes bytes_;
};

}  // namespace relaymesh::lab
