#include "protocol/sending/send_stream.h"

#include "planner/instant.h"

namespace relaymesh::protocol {

void Rope::append(Buffer bytes) {
  size_ += bytes.size();
  if (!bytes.empty()) pieces_.push_back(std::move(bytes));
}

Rope Rope::take(size_t bytes) {
  RM_CHECK(bytes <= size_);
  Rope taken;
  while (taken.size_ < bytes) {
    Buffer& first = pieces_.front();
    const size_t part = std::min(first.size(), bytes - taken.size_);
    taken.append(first.slice(0, part));
    first = first.slice(part);
    if (first.empty()) pieces_.pop_front();
  }
  size_ -= bytes;
  return taken;
}

void Unsent::append_frame(Lane lane, Rope frame, bool is_instant) {
  // A lane's frames keep their order, and one with a backlog takes turns like any other.
  if (is_instant && !queues_.contains(lane) && instant_.size() < planner::kMostInstantBytes) {
    for (const Buffer& piece : frame.pieces()) instant_.append(piece);
    usual_end_ = std::max(usual_end_, usual_ends_[lane]);
    return;
  }
  Queue& queue = queues_.try_emplace(lane, Queue{.last_turn = turn_}).first->second;
  queue.bytes += frame.size();
  queue.last_turn += frame.size();
  frame_bytes_ += frame.size();
  frames_.emplace(queue.last_turn, std::pair(lane, std::move(frame)));
}

void Unsent::drop_frames(Lane lane) {
  const auto queue = queues_.extract(lane);
  if (!queue) return;
  frame_bytes_ -= queue.mapped().bytes;
  std::erase_if(frames_, [lane](const auto& frame) { return frame.second.first == lane; });
}

Rope Unsent::take(size_t bytes) {
  if (placed_.size() < bytes && instant_.size() > 0) {
    const Rope instant = instant_.take(std::min(bytes - placed_.size(), instant_.size()));
    for (const Buffer& piece : instant.pieces()) append(piece);
    instant_end_ = placed_end_;
    is_instant_cut_ = instant_.size() > 0;
  }
  while (placed_.size() < bytes && !frames_.empty()) {
    const auto next = frames_.extract(frames_.begin());
    const auto& [lane, frame] = next.mapped();
    turn_ = next.key();
    frame_bytes_ -= frame.size();
    if ((queues_.at(lane).bytes -= frame.size()) == 0) queues_.erase(lane);
    for (const Buffer& piece : frame.pieces()) append(piece);
    usual_ends_[lane] = placed_end_;
  }
  return placed_.take(bytes);
}

size_t Unsent::room_in(Lane lane, size_t most_bytes) const {
  const auto queue = queues_.find(lane);
  if (queue == queues_.end()) return std::max<size_t>(1, most_bytes / (queues_.size() + 1));
  const size_t share = most_bytes / queues_.size();
  return share - std::min(share, queue->second.bytes);
}

void SendStream::write_frame(LaneFrame frame, uint64_t following, Instant now) {
  write({}, following, now);
  Rope whole;
  whole.append(std::move(frame.header));
  whole.append(std::move(frame.bytes));
  unsent_.append_frame(frame.lane, std::move(whole), frame.is_instant);
}

void SendStream::write(Buffer bytes, uint64_t following, Instant now) {
  if (unsent_.size() == 0) unsent_since_ = now;
  unsent_.append(std::move(bytes));
  following_ = following;
}

std::pair<const uint64_t, Flight>& SendStream::launch(size_t bytes) {
  flight_bytes_ += bytes;
  if (lost_.empty()) {
    sent_ += bytes;
    return *flights_.emplace(sent_ - bytes, Flight{unsent_.take(bytes), 1}).first;
  }
  auto lost = lost_.extract(lost_.begin());
  auto& flight =
      *flights_
           .emplace(lost.key(), Flight{lost.mapped().bytes.take(bytes), lost.mapped().sendings + 1,
                                       lost.mapped().first_sent, lost.mapped().first_expected, lost.mapped().draft})
           .first;
  flight.second.load = lost.mapped().load;
  flight.second.is_hasty = lost.mapped().is_severed;
  lost.key() += bytes;
  if (lost.mapped().bytes.size() > 0) lost_.insert(std::move(lost));
  return flight;
}

std::vector<Flight> SendStream::take_arrived(const wire::Ack& ack) {
  std::vector<Flight> arrived;
  const auto take = [&](std::map<uint64_t, Flight>& parts, wire::Range range) {
    auto part = parts.lower_bound(range.begin);
    for (; part != parts.end() && part->first + part->second.bytes.size() <= range.end; part = parts.erase(part)) {
      if (&parts == &flights_) flight_bytes_ -= part->second.bytes.size();
      arrived.push_back(std::move(part->second));
    }
  };
  for (auto* parts : {&flights_, &lost_}) {
    take(*parts, {0, ack.received});
    for (wire::Range range : ack.beyond) take(*parts, range);
  }
  return arrived;
}

std::optional<AckedFlights> SendStream::acknowledge(const wire::Ack& ack, Instant now, Duration least_round_trip) {
  consumed_ = std::clamp(ack.consumed, consumed_, sent_);
  const bool has_needed_a_resend = ack.needed_resends > needed_resends_.value_or(0);
  needed_resends_ = std::max(needed_resends_, ack.needed_resends);
  std::optional<AckedFlights> newest;
  std::map<wire::PlanId, Instant> newest_of_plan;
  Instant newest_resend;
  Instant oldest = Instant::max();
  for (const Flight& flight : take_arrived(ack)) {
    newest_arrived_ = {flight.plan, flight.generation};
    if (flight.sendings == 1) {
      newest_of_plan[flight.plan] = std::max(newest_of_plan[flight.plan], flight.sent);
    } else {
      resent_late_by_ = now - flight.first_expected;
    }
    if (flight.sendings == 1 || (needed_resends_ && !has_needed_a_resend)) {
      const Instant first_expected = std::min(newest ? newest->first_expected : Instant::max(), flight.first_expected);
      if (!newest || newest->sent < flight.first_sent) newest = {flight.first_sent, flight.first_expected, flight.load};
      newest->first_expected = first_expected;
      oldest = std::min(oldest, flight.first_sent);
    } else if (now - flight.sent >= least_round_trip && !flight.is_hasty) {
      // Or the answer has come too soon for the last sending.
      newest_resend = std::max(newest_resend, flight.sent);
    }
  }
  newest_arrival_sent_ = std::max({newest_arrival_sent_, newest_resend, newest ? newest->sent : Instant{}});
  for (auto& [offset, flight] : flights_) {
    flight.is_passed_over |= flight.sent < std::max(newest_resend, newest_of_plan[flight.plan]);
    if (oldest <= flight.sent) flight.moved_up = now;
  }
  return newest;
}

Instant SendStream::failing_since() const {
  const Flight* first = first_flight();
  const Instant resent = first != nullptr && first->sendings > 1 ? first->first_sent : Instant::max();
  return lost_.empty() ? resent : std::min(resent, first_lost()->first_sent);
}

void SendStream::on_undecodable(wire::PlanId plan, uint64_t generation) {
  for (auto& [offset, flight] : flights_)
    flight.is_undecodable |= flight.plan == plan && flight.generation == generation;
}

void SendStream::lose_if(const std::function<bool(Flight&)>& is_lost) {
  for (auto flight = flights_.begin(); flight != flights_.end();) {
    const auto current = flight++;
    if (!is_lost(current->second)) continue;
    flight_bytes_ -= current->second.bytes.size();
    lost_.insert(flights_.extract(current));
  }
}

}  // namespace relaymesh::protocol
