#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "coding/subspace.h"
#include "coding/tags.h"
#include "protocol/hop/context.h"
#include "protocol/hop/deadline_clock.h"

namespace relaymesh::protocol {

/// What the stations of one plan at one node share.
struct PlanFacts {
  wire::PlanId id{};
  crypto::Digest hash{};
  std::array<uint8_t, 16> nonce{};
  crypto::ShortMac epoch_tag{};
  Flow flow;  ///< With the whole session's declared rate.
  uint32_t source_symbols = 0;
  bool recoded = false;
  Duration idle_time{};
  wire::Frame frame;  ///< The signed plan, to send ahead of the symbols.
};

/// The receiving gateway, as the last station of a plan sees it.
class Terminus {
 public:
  virtual ~Terminus() = default;

  /// Enough of the verified symbols are independent. Called once for each generation.
  virtual void on_decodable(const PlanFacts& plan, const wire::GenerationHeader& generation,
                            std::vector<coding::Symbols> symbols) = 0;
  /// Too few are, by its deadline or with all that will come. Its trouble follows, and it may still be decodable later.
  virtual void on_partial(const PlanFacts& /*plan*/, uint64_t /*generation*/,
                          const std::vector<coding::Symbols>& /*symbols*/) {}
  virtual void on_trouble(const PlanFacts& plan, uint64_t generation, bool undecodable) = 0;
  virtual void on_congestion(const PlanFacts& plan) = 0;
  /// Every input of the generation is in, with its top-ups, or will not come. It is whole if it had several, and none
  /// was short or late anywhere on its way.
  virtual void on_landed(const PlanFacts& /*plan*/, const wire::GenerationHeader& /*generation*/, bool /*is_whole*/) {}
  /// One has been promised.
  virtual void on_top_up(const PlanFacts& plan) = 0;
};

/// One vertex of one plan. It verifies what arrives, then forwards it, mixes it or hands it to the terminus, once
/// for each generation. For a few seconds it remembers what became of each, to answer traces.
///
/// A mix that leaves before all its inputs are in is topped up with mixes of the late ones alone. Together they span
/// all that one complete mix would have, so lateness alone costs bytes and thins no cut. Whatever is new goes on soon,
/// since another input may never come. The last top-up goes once all are in, with one symbol if nothing is new.
class Station {
 public:
  /// Generations below `floor` have been here before. A relay has no terminus.
  Station(NodeContext& context, const PlanFacts& facts, const wire::Plan& plan,
          const std::vector<std::vector<uint16_t>>& reach, size_t vertex, uint64_t floor, Terminus* terminus);
  Station(const Station&) = delete;
  Station& operator=(const Station&) = delete;
  ~Station();

  [[nodiscard]] bool has_input(uint16_t edge, NodeId neighbour) const;
  [[nodiscard]] bool has_output(uint16_t edge, NodeId neighbour) const;

  /// The frame is on one of this station's inputs, and took `bytes` on the link.
  void on_symbols(const wire::SymbolsFrame& frame, size_t bytes);
  /// At the sender: one entry for each output, in the order of the plan's edges.
  void emit(const wire::GenerationHeader& header, std::vector<coding::Symbols> outputs);
  /// The plan has come from this neighbour, by the quickest way that works.
  void on_plan(NodeId neighbour);
  /// Passes the plan on at once, wherever it has not yet gone.
  void announce();
  void resend_plan_to(NodeId neighbour);

  void report_input(uint16_t edge, uint64_t generation, wire::HopReport& report) const;
  void report_output(uint16_t edge, uint64_t generation, wire::HopReport& report) const;

  /// As in `wire::Trouble`.
  [[nodiscard]] uint64_t sound_inputs(uint64_t generation) const;

  /// Above every generation that has been here.
  [[nodiscard]] uint64_t ceiling() const { return passages_.empty() ? floor_ : passages_.rbegin()->first + 1; }

 private:
  /// Most stations have one input and one output.
  template <typename T>
  using Few = boost::container::small_vector<T, 1>;

  struct Inlet {
    uint16_t edge = 0;
    NodeId neighbour{};
    uint32_t quota = 0;
    Duration wait{};
    Flow flow;
    bool may_owe = false;      ///< Otherwise a promise of a top-up is false, and is not passed on.
    bool muted = false;        ///< Its last tag was bad.
    bool written_off = false;  ///< That was lately, so nothing waits for it.
    Instant deaf_until;
    uint64_t finished = 0;  ///< Above every generation whose last frame has come by it.
  };
  struct Outlet {
    uint16_t edge = 0;
    NodeId neighbour{};
    Flow flow;
    uint64_t plan_connection = 0;  ///< The one that has carried the plan.
    Instant used;
    bool may_ask = false;  ///< For the plan again, which it may do once for each frame that it is sent.
  };
  struct Arrival {
    wire::Input state = wire::Input::kMissing;
    uint8_t symbols = 0;
    uint8_t marks = 0;
    uint8_t top_ups = 0;
    bool owes_more = false;
    size_t held_bytes = 0;
  };
  struct Departure {
    std::shared_ptr<const Delivery> delivery;
    uint8_t symbols = 0;
    uint8_t short_by = 0;  ///< Planned symbols that no frame has yet carried.
  };
  /// One generation's way through this station.
  struct Passage {
    wire::GenerationHeader header;
    Instant seen;
    Few<Arrival> arrivals;
    Few<Departure> departures;
    std::vector<coding::Symbols> held;
    std::optional<Instant> deadline;
    uint8_t marks = 0;
    uint8_t late_marks = 0;  ///< Of inputs that came after it left. Its top-ups carry them.
    bool done = false;       ///< Sent on, decoded or given up.
    bool overdue = false;
    bool owes_more = false;
    coding::Subspace known;  ///< Of all that has come, once it has left owing more.
    uint32_t news = 0;       ///< By how much that has grown since the last frame left.
  };

  [[nodiscard]] size_t record_bytes() const;
  [[nodiscard]] bool is_full() const;
  Passage& open(const wire::GenerationHeader& header);
  bool verify(const Inlet& inlet, const wire::SymbolsFrame& frame);
  void mute(Inlet& inlet, uint64_t generation);
  void accept(size_t inlet, Passage& passage, const wire::SymbolsFrame& frame, size_t bytes);
  void hold(size_t inlet, Passage& passage, const coding::Symbols& symbols, size_t bytes);
  void set_deadline(const Inlet& inlet, Passage& passage);
  [[nodiscard]] bool expects(const Passage& passage, bool top_ups) const;
  /// A mixer waits only for first frames, since its deadline is staggered for those.
  [[nodiscard]] bool expects_more(const Passage& passage) const {
    return expects(passage, outlets_.empty() && !passage.done);
  }
  /// Whether some of it may still be in a queue. Once it is long past, only if little has overtaken it.
  [[nodiscard]] bool is_owed(const Passage& passage) const;
  [[nodiscard]] bool is_short(const Passage& passage) const;
  void advance(Passage& passage);
  uint32_t learn(Passage& passage, const coding::Symbols& symbols);
  void top_up(Passage& passage);
  void stop_waiting(Passage& passage);
  void mix(Passage& passage);
  void conclude(Passage& passage);
  /// Most frames are a relay's only input for its only output, and need not be held.
  void pass_through(Passage& passage, const coding::Symbols& symbols);
  void send(Passage& passage, std::span<coding::Symbols> outputs);
  std::vector<coding::Symbols> release(Passage& passage);
  void forget_oldest();
  void on_deadline();
  void tidy_after(Instant when);
  void tidy();

  NodeContext& context_;
  const PlanFacts& facts_;
  Terminus* terminus_;
  Few<Inlet> inlets_;
  Few<Outlet> outlets_;
  std::vector<coding::Output> outputs_;  ///< One for each outlet.
  uint32_t tags_per_symbol_;
  bool forwards_ = false;  ///< It has one input, and one output of that size.
  /// More than one only until a tag shows which key of a rotation the sender used.
  Few<coding::TagKey> keys_;
  std::map<uint64_t, Passage> passages_;
  std::vector<uint64_t> waiting_;  ///< The generations that have a deadline.
  DeadlineClock clock_;
  uint64_t floor_;
  size_t& bank_record_bytes_;
  Timer deadline_timer_;
  Timer tidy_timer_;
};

}  // namespace relaymesh::protocol
