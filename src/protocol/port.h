#pragma once

#include <atomic>
#include <mutex>
#include <variant>

#include "base/node_table.h"
#include "base/runtime.h"
#include "network/map.h"
#include "wire/link.h"

namespace relaymesh::protocol {

class Health;
class Lookout;

/// Runs a task on one loop, later. Any thread may call it.
using Post = std::function<void(Task)>;
/// Which worker serves a peer. It is pure, and any thread may call it.
using WorkerOf = std::function<size_t(const network::Network&, NodeId peer)>;

/// What other threads have left for one. Whoever finds it empty must wake that thread.
template <typename Item>
class Mailbox {
 public:
  /// Empties `items`. Returns whether to wake.
  bool add(std::vector<Item>& items) {
    const std::lock_guard lock(mutex_);
    const bool wakes = items_.empty() && !items.empty();
    std::ranges::move(items, std::back_inserter(items_));
    items.clear();
    return wakes;
  }
  std::vector<Item> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(items_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Item> items_;
};

/// One worker's end of the `Switch`: its links, and its way to the other workers. Only that worker's loop calls it.
class Port final : public wire::Links, public std::enable_shared_from_this<Port> {
 public:
  /// What one worker tells others. It has one of the two functions, which holds only values.
  struct Note {
    std::function<void(Health&)> evidence;
    std::function<void(Lookout&)> errand;
    uint64_t maps = 0;  ///< How many its author had been given.
  };
  enum class Readers : uint8_t { kLookout, kOthers };

  struct Common;
  Port(std::shared_ptr<Common> common, size_t worker, Runtime& runtime, Post post);

  [[nodiscard]] size_t worker() const { return worker_; }
  [[nodiscard]] size_t workers() const;
  [[nodiscard]] size_t worker_of(const network::Network& network, NodeId peer) const;

  /// Before the links start. Null ends the calls, and hands over all that was sent.
  void attach(wire::LinkListener* listener);
  /// As `UdpLinks::any_up`.
  [[nodiscard]] bool any_up() const;
  /// When a frame last came from the neighbour, for any worker.
  [[nodiscard]] Instant heard_at(NodeId neighbour) const;
  /// When this process was last slow to pass frames on. That may be now. Silence across that moment proves nothing.
  [[nodiscard]] Instant stalled_at() const;

  /// `on_notes` is called when notes begin to wait. It may be empty.
  void listen_for_notes(Task on_notes);
  /// All readers get notes in one order. Returns the notes for this worker that come before this one.
  [[nodiscard]] std::vector<Note> tell(Readers readers, const Note& note);
  [[nodiscard]] std::vector<Note> take_notes();

  /// Always, since frames wait in the switch.
  bool writable(NodeId /*neighbour*/) override { return true; }
  void send(NodeId neighbour, wire::Frame frame) override { hand_on(neighbour, std::move(frame)); }
  void close(NodeId neighbour, std::string_view reason) override { hand_on(neighbour, std::string(reason)); }
  /// They are a tick old at most.
  [[nodiscard]] wire::LinkMeasures measures(NodeId neighbour) const override;
  [[nodiscard]] std::optional<WallTime> started() const override;

 private:
  friend class Switch;

  /// The switch looks at its links this often.
  static constexpr Duration kTick = 25ms;
  static constexpr Duration kLeastStall = 100ms;

  struct Outgoing {
    NodeId neighbour{};
    uint64_t connection = 0;                         ///< The one that its worker knew of.
    std::variant<wire::Frame, std::string> content;  ///< Or why to close the link.
  };
  struct Incoming {
    NodeId neighbour{};
    Buffer frame;
    std::atomic<size_t>* backlog_bytes = nullptr;  ///< The link's.
    std::function<void(Port&)> event;              ///< In place of a frame.
  };
  struct Sighting {
    bool is_up = false;
    Instant heard;
    wire::LinkMeasures measures;
  };

  /// What a frame counts for in a backlog. The smallest still take time.
  static size_t backlog_of(const Buffer& frame) { return frame.size() + (8 << 10); }

  void hand_on(NodeId neighbour, std::variant<wire::Frame, std::string> content);
  void hand_over();
  void take_incoming();
  [[nodiscard]] Sighting sighting(NodeId neighbour) const;

  const std::shared_ptr<Common> common_;
  const size_t worker_;
  Runtime& runtime_;
  const Post post_;
  Mailbox<Incoming> incoming_;
  wire::LinkListener* listener_ = nullptr;
  Task on_notes_;
  NodeTable<uint64_t> connections_;
  std::vector<Outgoing> outgoing_;
  /// All that one turn sends crosses together.
  Timer hand_over_timer_{runtime_, [this] { hand_over(); }};
};

/// All that the switch and its ports share.
struct Port::Common {
  struct Reader {
    std::vector<Note> notes;
    Task wake;  ///< Empty unless it listens.
  };

  WorkerOf worker_of;
  std::optional<WallTime> started;
  Task wake_switch;
  Mailbox<Outgoing> outgoing;
  /// Only the switch looks these up.
  NodeTable<std::atomic<size_t>> backlog_bytes;

  std::mutex sightings_mutex;
  std::map<NodeId, Sighting> sightings;
  Instant ticked;
  Instant stalled = Instant::min();

  std::mutex notes_mutex;
  std::vector<Reader> readers;  ///< One for each worker.
};

}  // namespace relaymesh::protocol
