#include "protocol/hop/station.h"

#include <bitset>
#include <utility>

#include "coding/decoder.h"
#include "coding/recoder.h"

namespace relaymesh::protocol {
namespace {

constexpr size_t kMaxPassages = 16384;
constexpr size_t kMaxWaiting = 2048;
/// Past this, a bank's stations at one node remember only a few generations each.
constexpr size_t kBankRecordBytes = 32 << 20;
constexpr size_t kLeastPassages = 8;
/// Generations are coded side by side, so a few later ones may leave before one.
constexpr uint64_t kMostOvertaking = 16;
/// How long after its deadline a receiver still waits for a generation that it cannot yet decode.
constexpr Duration kGiveUpAfter = 10s;
constexpr Duration kGatherTopUpFor = 40ms;
/// After a bad tag. It limits a forger's tries, and is short so that the link serves again once the forger has left.
constexpr Duration kDeafFor = 250ms;
/// For this much longer nothing waits for the link. A forger that stays renews it with every generation.
constexpr Duration kWrittenOffFor = 1s;

/// A session's declared rate puts no more than itself on one link, whatever its plan says.
Flow flow_on(const network::Network& network, Flow session, const wire::Plan& plan, const wire::Edge& edge) {
  const auto link = network.link_between(plan.vertices[edge.from], plan.vertices[edge.to]);
  session.link_mbps = link ? network.link(*link).capacity_mbps : 0;
  double symbols = 0;
  for (const wire::Edge& other : plan.edges) {
    if (plan.vertices[other.from] == plan.vertices[edge.from] && plan.vertices[other.to] == plan.vertices[edge.to])
      symbols += other.symbols;
  }
  session.declared_mbps *= std::min(1.0, symbols / plan.source_symbols);
  return session;
}

/// Where each tag that `next` needs stands among those that remain after this vertex's own.
std::vector<uint16_t> tag_places(const std::vector<std::vector<uint16_t>>& reach, size_t vertex, uint16_t next) {
  const auto place = [&](uint16_t tag) { return std::ranges::lower_bound(reach[vertex], tag) - reach[vertex].begin(); };
  std::vector<uint16_t> places{static_cast<uint16_t>(place(next))};
  for (uint16_t tag : reach[next]) places.push_back(place(tag));
  return places;
}

/// The vertices that have several inputs, or follow one that has. No other can have sent a mix before all were in.
std::vector<bool> may_owe_top_ups(const wire::Plan& plan, const std::vector<std::vector<uint16_t>>& reach) {
  std::vector<bool> may_owe(plan.vertices.size());
  if (!plan.recoded) return may_owe;
  std::vector<size_t> inputs(plan.vertices.size());
  for (const wire::Edge& edge : plan.edges) {
    if (++inputs[edge.to] != 2) continue;
    may_owe[edge.to] = true;
    for (const uint16_t later : reach[edge.to]) may_owe[later] = true;
  }
  return may_owe;
}

size_t bytes_of_each(const coding::Symbols& symbols) {
  const coding::Geometry& geometry = symbols.geometry;
  return geometry.symbol_bytes + geometry.coefficient_bytes() + size_t{symbols.tags_per_symbol} * coding::kTagBytes;
}

}  // namespace

Station::Station(NodeContext& context, const PlanFacts& facts, const wire::Plan& plan,
                 const std::vector<std::vector<uint16_t>>& reach, size_t vertex, uint64_t floor, Terminus* terminus)
    : context_(context),
      facts_(facts),
      terminus_(terminus),
      tags_per_symbol_(reach[vertex].size() + 1),
      floor_(floor),
      bank_record_bytes_(context.record_bytes.obtain(facts.flow.from)),
      deadline_timer_(context.runtime, [this] { on_deadline(); }),
      tidy_timer_(context.runtime, [this] { tidy(); }) {
  const std::vector<bool> may_owe = may_owe_top_ups(plan, reach);
  for (size_t number = 0; number < plan.edges.size(); ++number) {
    const wire::Edge& edge = plan.edges[number];
    const auto id = static_cast<uint16_t>(number);
    if (edge.to != vertex && edge.from != vertex) continue;
    const Flow flow = flow_on(context.network(), facts.flow, plan, edge);
    if (edge.to == vertex) {
      inlets_.push_back({id, plan.vertices[edge.from], edge.symbols, edge.wait_ms * 1ms, flow});
      inlets_.back().may_owe = may_owe[edge.from];
      continue;
    }
    outlets_.push_back({id, plan.vertices[edge.to], flow});
    outputs_.push_back({edge.symbols, tag_places(reach, vertex, edge.to)});
  }
  if (inlets_.empty()) return;
  forwards_ = inlets_.size() == 1 && outlets_.size() == 1 && inlets_[0].quota == outputs_[0].count;
  for (const crypto::Key& secret : context.keyring.secrets(facts.flow.from)) {
    keys_.emplace_back(tag_key(secret, facts.hash, vertex));
  }
}

Station::~Station() {
  while (!passages_.empty()) forget_oldest();
}

bool Station::has_input(uint16_t edge, NodeId neighbour) const {
  return std::ranges::any_of(inlets_, [&](const Inlet& in) { return in.edge == edge && in.neighbour == neighbour; });
}

bool Station::has_output(uint16_t edge, NodeId neighbour) const {
  return std::ranges::any_of(outlets_, [&](auto& out) { return out.edge == edge && out.neighbour == neighbour; });
}

void Station::on_symbols(const wire::SymbolsFrame& frame, size_t bytes) {
  const auto inlet = std::ranges::find(inlets_, frame.edge, &Inlet::edge);
  const size_t place = inlet - inlets_.begin();
  const auto reject = [&](Drop reason) { context_.tally.reject(inlet->neighbour, bytes, reason); };
  if (context_.now() < inlet->deaf_until) return reject(Drop::kMuted);
  const auto known = frame.generation.number < ceiling() ? passages_.find(frame.generation.number) : passages_.end();
  const Arrival before = known != passages_.end() ? known->second.arrivals[place] : Arrival{};
  if (frame.generation.number < floor_ || (before.state != wire::Input::kMissing && !before.owes_more)) {
    return reject(Drop::kReplayed);
  }
  if ((known != passages_.end() && known->second.header != frame.generation) || !verify(*inlet, frame)) {
    reject(Drop::kBadTag);
    return mute(*inlet, frame.generation.number);
  }
  inlet->muted = inlet->written_off = false;
  // Only here, so that a generation cannot come to wait for a link after it was given no deadline.
  for (Inlet& other : inlets_)
    other.written_off = other.written_off && context_.now() < other.deaf_until + kWrittenOffFor;
  if (!forwards_ && context_.holdings.obtain(inlet->neighbour).is_exceeded_by(facts_.flow.from))
    return reject(Drop::kOverBudget);
  // The oldest would have to make way, and this is older still.
  if (known == passages_.end() && is_full() && frame.generation.number < passages_.begin()->first)
    return reject(Drop::kOverBudget);
  if (context_.observer) context_.observer({frame.plan, frame.edge, frame.generation, frame.symbols.count});
  accept(place, known != passages_.end() ? known->second : open(frame.generation), frame, bytes);
}

bool Station::verify(const Inlet& inlet, const wire::SymbolsFrame& frame) {
  const coding::Symbols& symbols = frame.symbols;
  if (symbols.count > inlet.quota || symbols.tags_per_symbol != tags_per_symbol_ ||
      symbols.geometry.source_symbols != facts_.source_symbols) {
    return false;
  }
  const Bytes header = wire::tagged_bytes(frame.generation);
  const auto key = std::ranges::find_if(keys_, [&](const coding::TagKey& key) { return key.verify(header, symbols); });
  if (key == keys_.end()) return false;
  if (keys_.size() > 1) keys_ = {*key};
  return true;
}

void Station::mute(Inlet& inlet, uint64_t generation) {
  inlet.muted = inlet.written_off = true;
  inlet.deaf_until = context_.now() + kDeafFor;
  for (uint64_t number : std::vector(waiting_)) advance(passages_.at(number));
  // With every input muted no generation will ever open, so none would be reported.
  if (terminus_ != nullptr && std::ranges::all_of(inlets_, &Inlet::muted)) {
    terminus_->on_trouble(facts_, generation, true);
  }
}

size_t Station::record_bytes() const {
  return sizeof(Passage) + wire::kMaxHeaderExtensionBytes + inlets_.size() * sizeof(Arrival) +
         outlets_.size() * (sizeof(Departure) + 2 * sizeof(Delivery));
}

bool Station::is_full() const {
  return passages_.size() >= kMaxPassages || waiting_.size() >= kMaxWaiting ||
         (passages_.size() >= kLeastPassages && bank_record_bytes_ >= kBankRecordBytes);
}

Station::Passage& Station::open(const wire::GenerationHeader& header) {
  if (is_full() && passages_.begin()->first < header.number) forget_oldest();
  bank_record_bytes_ += record_bytes();
  tidy_after(context_.now() + wire::kGenerationMemory);
  Passage passage{header, context_.now(), Few<Arrival>(inlets_.size())};
  return passages_.emplace_hint(passages_.end(), header.number, std::move(passage))->second;
}

void Station::accept(size_t inlet, Passage& passage, const wire::SymbolsFrame& frame, size_t bytes) {
  const uint8_t marks = frame.marks;
  Arrival& arrival = passage.arrivals[inlet];
  // A mix may leave before its deadline too, without a link that was down.
  const bool has_left = passage.done && !outlets_.empty();
  const bool is_top_up = arrival.state != wire::Input::kMissing;
  arrival.top_ups += is_top_up ? 1 : 0;
  arrival.owes_more =
      inlets_[inlet].may_owe && arrival.top_ups < facts_.source_symbols && (frame.marks & wire::kMarkMore) != 0;
  if (!arrival.owes_more) inlets_[inlet].finished = std::max(inlets_[inlet].finished, passage.header.number + 1);
  if (!is_top_up) {
    arrival.state = passage.overdue || has_left ? wire::Input::kLate : wire::Input::kArrived;
    arrival.symbols = frame.symbols.count == 1 ? 1 : coding::rank({&frame.symbols, 1});
    arrival.marks = frame.marks;
  }
  // A bad relay can hold its top-ups back for seconds, and every generation until then would be billed for them.
  if (terminus_ != nullptr && arrival.owes_more && !is_top_up) terminus_->on_top_up(facts_);
  if (terminus_ != nullptr && (marks & ~passage.marks & wire::kMarkCongested) != 0) terminus_->on_congestion(facts_);
  if (terminus_ != nullptr && !expects(passage, true)) {
    const bool is_flawed = passage.overdue || is_short(passage) || ((passage.marks | marks) & wire::kMarkShort) != 0;
    terminus_->on_landed(facts_, passage.header, inlets_.size() > 1 && !is_flawed);
  }
  if (has_left) {
    if (!passage.owes_more) return context_.tally.drop(Drop::kLate);
    passage.late_marks |= marks & wire::kMarkCongested;
    const uint32_t news = learn(passage, frame.symbols);
    if (news == 0 && expects(passage, true)) return context_.tally.drop(Drop::kLate);
    passage.news += news;
    hold(inlet, passage, frame.symbols, bytes);
    return top_up(passage);
  }
  passage.marks |= marks & ~wire::kMarkMore;
  if (forwards_ && !arrival.owes_more) return pass_through(passage, frame.symbols);
  if (!passage.done) hold(inlet, passage, frame.symbols, bytes);
  set_deadline(inlets_[inlet], passage);
  advance(passage);
}

void Station::pass_through(Passage& passage, const coding::Symbols& symbols) {
  if (is_short(passage)) passage.marks |= wire::kMarkShort;
  passage.done = true;
  context_.tally.totals().forwarded_bytes += symbols.payload.size();
  coding::Symbols output = coding::strip_own_tag(symbols);
  send(passage, {&output, 1});
  passage.departures[0].symbols = passage.arrivals[0].symbols;
}

void Station::hold(size_t inlet, Passage& passage, const coding::Symbols& symbols, size_t bytes) {
  passage.arrivals[inlet].held_bytes += bytes;
  context_.holdings.obtain(inlets_[inlet].neighbour).add(inlets_[inlet].flow, bytes);
  passage.held.push_back(outlets_.empty() ? symbols : coding::strip_own_tag(symbols));
}

void Station::set_deadline(const Inlet& inlet, Passage& passage) {
  const Duration sent = passage.header.sent_ms * 1ms;
  if (facts_.recoded) clock_.observe(context_.now(), sent, inlet.wait);
  if (passage.overdue || !expects_more(passage)) return;
  const uint8_t patience = passage.header.patience;
  const Instant deadline = facts_.recoded ? std::max(clock_.deadline(sent, patience), passage.seen + wire::kLeastWait)
                                          : context_.now() + wire::stretch(inlet.wait, patience);
  if (!passage.deadline) waiting_.push_back(passage.header.number);
  passage.deadline = std::min(passage.deadline.value_or(deadline), deadline);
  deadline_timer_.set_by(*passage.deadline);
}

bool Station::expects(const Passage& passage, bool top_ups) const {
  for (size_t i = 0; i < inlets_.size(); ++i) {
    const Arrival& arrival = passage.arrivals[i];
    const bool is_owed = arrival.state == wire::Input::kMissing || (top_ups && arrival.owes_more);
    if (is_owed && !inlets_[i].written_off && context_.queues.connection(inlets_[i].neighbour) != 0) {
      return true;
    }
  }
  return false;
}

bool Station::is_owed(const Passage& passage) const {
  // Forgetting it would also shut out any before it of which nothing has come yet.
  if (context_.now() < passage.seen + wire::kLongestLateness)
    return floor_ < passage.header.number || expects(passage, true);
  if (!expects(passage, true)) return false;
  for (size_t i = 0; i < inlets_.size() && bank_record_bytes_ < kBankRecordBytes / 4; ++i) {
    const Arrival& arrival = passage.arrivals[i];
    const bool is_behind = inlets_[i].finished <= passage.header.number + kMostOvertaking;
    if (is_behind && (arrival.state == wire::Input::kMissing || arrival.owes_more)) return true;
  }
  return false;
}

bool Station::is_short(const Passage& passage) const {
  for (size_t i = 0; i < inlets_.size(); ++i) {
    if (passage.arrivals[i].symbols < std::min(inlets_[i].quota, facts_.source_symbols)) return true;
  }
  return false;
}

void Station::advance(Passage& passage) {
  if (outlets_.empty()) return conclude(passage);
  if (passage.done) return top_up(passage);
  if (!passage.overdue && expects_more(passage)) return;
  if (is_short(passage)) passage.marks |= wire::kMarkShort;
  stop_waiting(passage);
  passage.done = true;
  passage.owes_more = facts_.recoded && expects(passage, true);
  if (passage.owes_more) {
    passage.marks |= wire::kMarkMore;
    for (const coding::Symbols& input : passage.held) learn(passage, input);
  }
  mix(passage);
}

uint32_t Station::learn(Passage& passage, const coding::Symbols& symbols) {
  bank_record_bytes_ -= passage.known.bytes();
  const uint32_t news = passage.known.add(symbols);
  bank_record_bytes_ += passage.known.bytes();
  return news;
}

void Station::top_up(Passage& passage) {
  const bool is_last = !expects(passage, true);
  if (!is_last && inlets_.size() > 1 && !passage.deadline) {
    passage.deadline = context_.now() + kGatherTopUpFor;
    waiting_.push_back(passage.header.number);
    deadline_timer_.set_by(*passage.deadline);
  }
  if (!is_last && passage.deadline > context_.now()) return;
  stop_waiting(passage);
  passage.owes_more = !is_last;
  mix(passage);
}

void Station::stop_waiting(Passage& passage) {
  std::erase(waiting_, passage.header.number);
  passage.deadline.reset();
  if (waiting_.empty()) deadline_timer_.cancel();
}

void Station::mix(Passage& passage) {
  std::vector<coding::Symbols> inputs = release(passage);
  const bool is_top_up = !passage.departures.empty();
  // So all the top-ups on a link hold one generation at most, whatever a bad relay repeats.
  const uint32_t most = is_top_up ? std::max(std::exchange(passage.news, 0), 1U) : UINT32_MAX;
  std::vector<coding::Output> fewer = is_top_up ? outputs_ : std::vector<coding::Output>();
  for (coding::Output& output : fewer) output.count = std::min(output.count, most);
  const bool forwards = forwards_ && inputs[0].count <= most;
  std::vector<coding::Symbols> outputs =
      forwards ? std::move(inputs) : coding::recode(inputs, is_top_up ? fewer : outputs_, context_.runtime.random());
  NodeCounters& totals = context_.tally.totals();
  for (const coding::Symbols& output : outputs) {
    (forwards ? totals.forwarded_bytes : totals.recoded_bytes) += output.payload.size();
  }
  const uint8_t independent = passage.arrivals[0].symbols;
  send(passage, outputs);
  if (forwards) passage.departures[0].symbols = independent;
}

void Station::conclude(Passage& passage) {
  const uint64_t number = passage.header.number;
  uint32_t symbols = 0;
  for (const coding::Symbols& input : passage.held) symbols += input.count;
  if (!passage.done && symbols >= facts_.source_symbols && coding::rank(passage.held) == facts_.source_symbols) {
    passage.done = true;
    std::vector<coding::Symbols> held = release(passage);
    if (terminus_ != nullptr) terminus_->on_decodable(facts_, passage.header, std::move(held));
  }
  const bool more = expects_more(passage);
  const bool late = passage.deadline && *passage.deadline <= context_.now();
  if (more && !late) return;

  if (!passage.done && terminus_ != nullptr) terminus_->on_partial(facts_, number, passage.held);
  // Past the first deadline the sender hears of it. A generation that may yet decode gets a second one.
  const bool hopeless = !passage.done && (!more || passage.overdue);
  const bool troubled = !passage.overdue && (is_short(passage) || (passage.marks & wire::kMarkShort) != 0);
  passage.overdue = passage.overdue || late || troubled;
  if (hopeless) {
    passage.done = true;
    release(passage);
  }
  if (passage.done) {
    stop_waiting(passage);
  } else {
    passage.deadline = context_.now() + kGiveUpAfter;
    deadline_timer_.set_by(*passage.deadline);
  }
  if (terminus_ != nullptr && (hopeless || troubled)) terminus_->on_trouble(facts_, number, hopeless);
}

void Station::emit(const wire::GenerationHeader& header, std::vector<coding::Symbols> outputs) {
  Passage& passage = open(header);
  passage.done = true;
  send(passage, outputs);
}

void Station::on_plan(NodeId neighbour) {
  for (const Inlet& inlet : inlets_) {
    if (inlet.neighbour == neighbour) clock_.observe(context_.now(), 0ms, inlet.wait);
  }
}

void Station::announce() {
  for (Outlet& outlet : outlets_) {
    const uint64_t connection = context_.queues.connection(outlet.neighbour, facts_.flow.from);
    const bool forgotten = context_.now() - outlet.used > facts_.idle_time / 2;
    if (connection != 0 && (outlet.plan_connection != connection || forgotten))
      context_.queues.send_control(outlet.neighbour, facts_.frame, {facts_.flow.from, facts_.flow.to});
    outlet.plan_connection = connection;
    outlet.used = context_.now();
  }
}

void Station::send(Passage& passage, std::span<coding::Symbols> outputs) {
  announce();
  const bool is_top_up = !passage.departures.empty();
  const uint8_t marks = passage.late_marks | (passage.owes_more ? passage.marks : passage.marks & ~wire::kMarkMore);
  passage.departures.reserve(outlets_.size());
  for (size_t i = 0; i < outlets_.size(); ++i) {
    Outlet& outlet = outlets_[i];
    outlet.may_ask = true;
    const auto symbols = static_cast<uint8_t>(std::min(outputs[i].count, facts_.source_symbols));
    const size_t symbol_bytes = bytes_of_each(outputs[i]);
    wire::Frame frame =
        wire::encode(wire::SymbolsFrame{marks, facts_.id, outlet.edge, passage.header, std::move(outputs[i])});
    const size_t bytes = frame.size();
    auto delivery =
        context_.queues.send_symbols(outlet.neighbour, outlet.flow, std::move(frame), facts_.id, facts_.frame);
    if (!is_top_up) {
      const auto planned = static_cast<uint8_t>(std::min(outputs_[i].count, facts_.source_symbols));
      passage.departures.push_back({std::move(delivery), symbols, static_cast<uint8_t>(planned - symbols)});
    } else if (delivery->state != wire::Output::kDown) {
      // The sender has already counted all that it planned.
      uint8_t& short_by = passage.departures[i].short_by;
      const uint8_t made_up = std::min(short_by, symbols);
      short_by -= made_up;
      context_.on_top_up(outlet.flow, outlet.neighbour, bytes - made_up * symbol_bytes);
    }
  }
}

std::vector<coding::Symbols> Station::release(Passage& passage) {
  for (size_t i = 0; i < inlets_.size(); ++i) {
    size_t& bytes = passage.arrivals[i].held_bytes;
    if (bytes > 0)
      context_.holdings.obtain(inlets_[i].neighbour)
          .remove({facts_.flow.from, facts_.flow.to}, std::exchange(bytes, 0));
  }
  return std::exchange(passage.held, {});
}

void Station::resend_plan_to(NodeId neighbour) {
  for (Outlet& outlet : outlets_) {
    if (outlet.neighbour == neighbour && std::exchange(outlet.may_ask, false))
      context_.queues.send_control(neighbour, facts_.frame, {facts_.flow.from, facts_.flow.to});
  }
}

void Station::forget_oldest() {
  auto oldest = passages_.extract(passages_.begin());
  release(oldest.mapped());
  bank_record_bytes_ -= record_bytes() + oldest.mapped().known.bytes();
  std::erase(waiting_, oldest.key());
  floor_ = std::max(floor_, oldest.key() + 1);
}

void Station::on_deadline() {
  const Instant now = context_.now();
  for (uint64_t number : std::vector(waiting_)) {
    Passage& passage = passages_.at(number);
    if (passage.deadline > now) {
      deadline_timer_.set_by(*passage.deadline);
      continue;
    }
    ++context_.tally.totals().missed_deadlines;
    if (!outlets_.empty()) passage.overdue = true;
    advance(passage);
  }
}

void Station::tidy_after(Instant when) { tidy_timer_.set_by(tidying_after(when)); }

void Station::tidy() {
  const Instant now = context_.now();
  while (!passages_.empty()) {
    const Passage& oldest = passages_.begin()->second;
    const Instant due = oldest.seen + wire::kGenerationMemory;
    if (oldest.deadline || is_owed(oldest) || due > now) return tidy_after(std::max(due, now));
    forget_oldest();
  }
}

uint64_t Station::sound_inputs(uint64_t generation) const {
  const auto passage = passages_.find(generation);
  std::bitset<64> sound;
  for (size_t i = 0; passage != passages_.end() && i < std::min(inlets_.size(), sound.size()); ++i) {
    const Arrival& arrival = passage->second.arrivals[i];
    sound[i] = arrival.state == wire::Input::kArrived && (arrival.marks & wire::kMarkShort) == 0 &&
               arrival.symbols >= std::min(inlets_[i].quota, facts_.source_symbols);
  }
  return sound.to_ullong();
}

void Station::report_input(uint16_t edge, uint64_t generation, wire::HopReport& report) const {
  const auto inlet = std::ranges::find(inlets_, edge, &Inlet::edge);
  const auto passage = passages_.find(generation);
  const Arrival arrival = passage == passages_.end() ? Arrival{} : passage->second.arrivals[inlet - inlets_.begin()];
  report.input = arrival.state;
  report.input_symbols = arrival.symbols;
  report.input_marks = arrival.marks;
  if (arrival.state != wire::Input::kMissing) return;
  if (inlet->muted) {
    report.input = wire::Input::kCorrupt;
  } else if (generation < floor_) {
    report.input = wire::Input::kUnknown;
  }
}

void Station::report_output(uint16_t edge, uint64_t generation, wire::HopReport& report) const {
  const auto passage = passages_.find(generation);
  if (passage == passages_.end()) return;
  report.output = wire::Output::kWaiting;
  if (passage->second.departures.empty()) return;
  const auto outlet = std::ranges::find(outlets_, edge, &Outlet::edge);
  const Departure& departure = passage->second.departures[outlet - outlets_.begin()];
  const Delivery& delivery = *departure.delivery;
  const bool reconnected = delivery.connection != context_.queues.connection(outlet->neighbour, facts_.flow.from);
  report.output = reconnected ? wire::Output::kDown : delivery.state.load();
  report.output_symbols = departure.symbols;
  report.output_marks = passage->second.marks | (delivery.waited ? wire::kMarkCongested : 0);
  report.output_waited = delivery.waited;
}

}  // namespace relaymesh::protocol
