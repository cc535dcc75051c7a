#include "protocol/port.h"

namespace relaymesh::protocol {

Port::Port(std::shared_ptr<Common> common, size_t worker, Runtime& runtime, Post post)
    : common_(std::move(common)), worker_(worker), runtime_(runtime), post_(std::move(post)) {}

size_t Port::workers() const { return common_->readers.size(); }

size_t Port::worker_of(const network::Network& network, NodeId peer) const { return common_->worker_of(network, peer); }

std::optional<WallTime> Port::started() const { return common_->started; }

void Port::attach(wire::LinkListener* listener) {
  listener_ = listener;
  hand_over();
}

void Port::hand_on(NodeId neighbour, std::variant<wire::Frame, std::string> content) {
  outgoing_.push_back({neighbour, connections_.obtain(neighbour), std::move(content)});
  if (listener_ == nullptr) return hand_over();
  if (!hand_over_timer_.armed()) hand_over_timer_.set_after(0s);
}

void Port::hand_over() {
  hand_over_timer_.cancel();
  if (common_->outgoing.add(outgoing_)) common_->wake_switch();
}

void Port::take_incoming() {
  for (Incoming& next : incoming_.take()) {
    if (next.event) {
      next.event(*this);
      continue;
    }
    next.backlog_bytes->fetch_sub(backlog_of(next.frame), std::memory_order_relaxed);
    if (listener_ != nullptr) listener_->on_frame(next.neighbour, std::move(next.frame));
  }
}

Port::Sighting Port::sighting(NodeId neighbour) const {
  const std::lock_guard lock(common_->sightings_mutex);
  const auto found = common_->sightings.find(neighbour);
  return found != common_->sightings.end() ? found->second : Sighting{};
}

wire::LinkMeasures Port::measures(NodeId neighbour) const { return sighting(neighbour).measures; }

Instant Port::heard_at(NodeId neighbour) const { return sighting(neighbour).heard; }

bool Port::any_up() const {
  const std::lock_guard lock(common_->sightings_mutex);
  return std::ranges::any_of(common_->sightings, [](const auto& entry) {
    return entry.second.is_up && entry.second.measures.silent_for < wire::kOutOfTouchAfter;
  });
}

Instant Port::stalled_at() const {
  const Instant now = runtime_.now();
  const std::lock_guard lock(common_->sightings_mutex);
  return now > common_->ticked + kTick + kLeastStall ? now : common_->stalled;
}

void Port::listen_for_notes(Task on_notes) {
  on_notes_ = std::move(on_notes);
  const std::lock_guard lock(common_->notes_mutex);
  Common::Reader& reader = common_->readers[worker_];
  reader.wake = nullptr;
  if (!on_notes_) return;
  reader.wake = [post = post_, self = weak_from_this()] {
    post([self] {
      if (const auto port = self.lock(); port && port->on_notes_) port->on_notes_();
    });
  };
  if (!reader.notes.empty()) reader.wake();
}

std::vector<Port::Note> Port::tell(Readers readers, const Note& note) {
  const std::lock_guard lock(common_->notes_mutex);
  for (size_t other = 0; other < (readers == Readers::kLookout ? 1 : workers()); ++other) {
    if (other == worker_) continue;
    Common::Reader& reader = common_->readers[other];
    reader.notes.push_back(note);
    if (reader.notes.size() == 1 && reader.wake) reader.wake();
  }
  return std::exchange(common_->readers[worker_].notes, {});
}

std::vector<Port::Note> Port::take_notes() {
  const std::lock_guard lock(common_->notes_mutex);
  return std::exchange(common_->readers[worker_].notes, {});
}

}  // namespace relaymesh::protocol
