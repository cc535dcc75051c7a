#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>

#include "adversary/misbehaviour.h"
#include "base/descriptor.h"
#include "base/ids.h"
#include "base/time.h"
#include "lab/real_links.h"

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

/// A bell that no one has rung. See lab/links/doorbell.h.
inline constexpr Instant kUnrung{};

/// How far a node's current process has come.
enum class Stage : uint8_t { kStarting, kServing, kLinkedToRelays, kLinked };

struct alignas(64) NodeSlot : Switches {
  double real_mbps;
  std::atomic<Stage> stage;
  std::atomic<uint64_t> heap_bytes;  ///< In use, a few seconds ago. The coordinator does not say.
  /// What the kernel has handed to its link sockets. Neighbours read `cut` for each datagram, so this is kept apart.
  alignas(64) std::atomic<uint64_t> received_bytes;
  /// When it last sent planned symbols of a session.
  std::atomic<Instant> sent_data_at;
  alignas(64) std::atomic<Instant> bell;  ///< The earliest of its links' bells.
};

/// All that the link's price applies to, which includes what runs against a one-way link's direction.
struct alignas(64) LinkSlot : Switches {
  RealLink real;
  alignas(64) std::atomic<uint64_t> written_bytes;
  /// These are parts of `written_bytes`.
  std::atomic<uint64_t> unplanned_bytes;
  std::atomic<uint64_t> recoded_bytes;
  std::atomic<uint64_t> repair_bytes;
  std::atomic<uint64_t> control_bytes;
  /// `written_bytes` and `unplanned_bytes` again, as IP bytes in packets of at most 1,500.
  std::atomic<uint64_t> wire_bytes;
  std::atomic<uint64_t> unplanned_wire_bytes;
  /// A relay that was handed datagrams ahead of their time did not really send its latest before this.
  std::atomic<Instant> departure;
  /// When its receiver should next read, and what has been sent since it last did.
  alignas(64) std::atomic<Instant> bell;
  std::atomic<Instant> first_unread_departure;
  std::atomic<uint64_t> unread_bytes;
  std::atomic<uint64_t> most_unread_bytes;  ///< Zero until the receiver listens for the bell.
};

/// The memory that all processes of a lab on one host share: faults go in, and meters come out. It outlasts any
/// node, and vanishes with the last process.
class Board {
 public:
  /// Where a node finds the board, the socket for its observations, and a timer for each slot.
  static constexpr int kInheritedMemory = 3;
  static constexpr int kInheritedSocket = 4;
  static constexpr int kFirstInheritedTimer = 5;

  struct alignas(64) Header {
    uint64_t version;
    int supervisor_pid;
    uint32_t node_slots;
    uint32_t link_slots;
    bool has_every_node;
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

  /// Call it before any node starts.
  void describe(const RealNetwork& real) const;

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
