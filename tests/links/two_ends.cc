#include "links/two_ends.h"

#include <gtest/gtest.h>

#include "io/run_until.h"

namespace relaymesh::io {
namespace {

LinkTerms terms_of(double mbps, Duration latency) {
  const uint64_t window = LinkTerms::window_for(mbps, 2 * latency);
  return {.mbps = mbps, .round_trip = 2 * latency, .own_window_bytes = window, .peer_window_bytes = window};
}

}  // namespace

TwoEnds::TwoEnds(double rented_mbps, Duration latency)
    : terms_(terms_of(rented_mbps, latency)),
      accounts_{LinkAccount(terms_), LinkAccount(terms_)},
      pool_(noise(wire::kMaxFrameBytes + 1000, 1)) {
  for (size_t i = 0; i < 2; ++i) {
    terms_.leads = i == 0;
    ends_[i] = std::make_unique<Connection>(terms_, kKeys[i], kKeys[1 - i], accounts_[i], now);
    ways[i] = {.latency = latency, .mbps = rented_mbps};
  }
}

void TwoEnds::send(size_t frame_bytes) {
  const Buffer bytes = expected_.emplace_back(pool_.slice(sent_frames++ % 1000, frame_bytes));
  const size_t head = random.below(std::min<size_t>(frame_bytes, 200) + 1);
  end(0).send({to_bytes(bytes.view().first(head)), bytes.slice(head)});
  sent_bytes += frame_bytes;
  modelled_bytes += wire::ip_bytes(frame_bytes);
}

void TwoEnds::inject(size_t to, ByteView datagram) {
  end(to).receive(datagram, now);
  take_frames(to);
}

void TwoEnds::take_frames(size_t to) {
  while (end(to).has_frames() && takes_at_ <= now) {
    const Buffer frame = end(to).take_frame();
    if (to == 0 && returned) {
      returned->push_back(to_bytes(frame.view()));
      continue;
    }
    if (taken_mbps) takes_at_ = std::max(takes_at_, now - 1ms) + from_seconds(frame.size() * 8 / (*taken_mbps * 1e6));
    ASSERT_TRUE(to == 1 && !expected_.empty());
    ASSERT_EQ(as_text(frame.view()) == as_text(expected_.front().view()), true) << "frame " << arrived_frames;
    expected_.pop_front();
    ++arrived_frames;
    arrived_bytes += frame.size();
  }
}

std::optional<Instant> TwoEnds::cross(Way& way, size_t ip_bytes) {
  if (way.free_at - now > way.queue) return std::nullopt;
  // Rounded at random, or a clock of whole microseconds would make a fast link faster.
  way.free_at =
      std::max(way.free_at, now) + Duration(static_cast<int64_t>(ip_bytes * 8 / way.mbps + random.fraction()));
  if (random.fraction() < way.loss) return std::nullopt;
  const Instant due = (way.polices ? now : way.free_at) + way.latency;
  if (way.jitter == 0s) return due;
  return way.last_due = std::max(way.last_due, due + Duration(random.below(way.jitter.count())));
}

Instant TwoEnds::run_end(size_t which) {
  Process& process = processes_[which];
  if (waits_for_processor > 0s && now > process.runs_until) {
    process.runs_from = now + Duration(random.below(waits_for_processor.count()));
    process.runs_until =
        process.runs_from +
        Duration(random.below(static_cast<uint64_t>(share_of_processor * waits_for_processor.count())));
  }
  if (now < process.runs_from) return process.runs_from;
  while (const std::optional<Datagrams> datagrams = end(which).poll(now)) carry(which, *datagrams);
  if (end(which).ending() && !std::exchange(closed_[which], true)) carry(which, end(which).close(now));
  EXPECT_GT(end(which).wake_at(), now) << "it would spin";
  return end(which).wake_at();
}

void TwoEnds::carry(size_t from, const Datagrams& datagrams) {
  Way& way = ways[from];
  for (size_t i = 0; i < datagrams.count(); ++i) {
    Bytes bytes = to_bytes(datagrams.at(i).view());
    const size_t size = bytes.size() + kIpv4UdpBytes;
    way.ip_bytes += size;
    way.bytes_by_ms[now.time_since_epoch() / 1ms] += size;
    if (size > way.mtu || (way.loses_trains && datagrams.count() > 1)) continue;
    const std::optional<Instant> crossed = cross(way, size);
    if (!crossed || (way.tamper && !way.tamper(bytes))) continue;
    const Instant due = *crossed + (random.fraction() < way.reordered ? way.late : 0ms);
    if (random.fraction() < way.duplicates) flying_.emplace(due + 1ms, std::pair(1 - from, bytes));
    flying_.emplace(due, std::pair(1 - from, std::move(bytes)));
  }
}

void TwoEnds::run(Duration time, double mbps, size_t frame_bytes) {
  const Instant until = now + time;
  Instant offer_at = mbps > 0 ? now : Instant::max();
  while (now < until) {
    for (size_t i = 0; i < 2; ++i) {
      if (now < processes_[i].runs_from) continue;
      for (const auto& [arrived, datagram] : std::exchange(processes_[i].unread, {}))
        end(i).receive(datagram, machines_wait ? now : arrived);
    }
    for (; !flying_.empty() && flying_.begin()->first <= now; flying_.erase(flying_.begin())) {
      const auto& [to, datagram] = flying_.begin()->second;
      now < processes_[to].runs_from ? void(processes_[to].unread.emplace_back(now, datagram)) : inject(to, datagram);
    }
    take_frames(1);
    for (; offer_at <= now && end(0).writable(); offer_at += from_seconds(frame_bytes * 8 / (mbps * 1e6)))
      send(frame_bytes);
    Instant next = std::min(until, offer_at > now ? offer_at : now + 200us);
    if (end(1).has_frames()) next = std::min(next, takes_at_);
    for (size_t i = 0; i < 2; ++i) next = std::min(next, run_end(i));
    ASSERT_GT(next, now);
    for (TcpFlow& download : downloads) {
      download.run(now, [&] {
        const std::optional<Instant> due = cross(ways[0], 1500);
        // With no chance in it, one flow can keep step with the queue and never lose a packet.
        return due ? std::optional(*due + ways[1].latency + Duration(random.below(500))) : due;
      });
      next = std::min(next, download.wake_at());
    }
    now = flying_.empty() ? next : std::min(next, flying_.begin()->first);
  }
}

double TwoEnds::carried_mbps(Duration time, double mbps, size_t frame_bytes) {
  const uint64_t before = arrived_bytes;
  run(time, mbps, frame_bytes);
  return static_cast<double>(arrived_bytes - before) * 8 / 1e6 / to_seconds(time);
}

double TwoEnds::bill() const {
  return static_cast<double>(ways[0].ip_bytes + ways[1].ip_bytes) / static_cast<double>(sent_bytes);
}

bool TwoEnds::drain(Duration limit) {
  for (const Instant until = now + limit; !expected_.empty() && now < until;) run(1ms);
  return expected_.empty();
}

}  // namespace relaymesh::io
