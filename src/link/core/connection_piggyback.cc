// Acknowledgements that ride with data. On a link of small frames, their own packets would be 2% of the bill.

#include "base/codec.h"
#include "link/core/connection.h"

namespace relaymesh::io {

bool Connection::may_piggyback(Instant now) const {
  const bool is_plain = in_.ask_at() == Instant::max() && !owed_answer_;
  return ack_at_ != Instant::max() && is_plain && now - control_sent_ >= ack_tick(now) * 3 / 2;
}

Datagrams Connection::make_piggyback(Range& range, Instant now) {
  const Bytes acknowledgement = report(now, {});
  const Bytes rider = Writer().varint(controls_sent_++).blob(acknowledgement).take();
  range.end = std::min(range.end, range.begin + datagram_bytes() - kPacketOverheadBytes - rider.size());
  views_.assign(1, rider);
  out_.gather(range, views_);
  Datagrams made = Datagrams::one(Buffer::allocate(kPacketOverheadBytes + rider.size() + range.size()));
  sealer_.seal({kPiggybackPacket, range.begin}, views_, made.bytes.writable());
  return made;
}

bool Connection::receive_piggyback(PacketHead head, ByteView datagram, Instant arrived) {
  Buffer text = Buffer::allocate(datagram.size() - kPacketOverheadBytes);
  if (!open(head, datagram, text.writable())) return false;
  Reader in(text.view());
  const uint64_t number = in.varint(INT64_MAX);
  const ByteView acknowledgement = in.blob(text.size());
  if (!in.require(in.remaining() > 0)) {
    end("an acknowledgement is malformed", true);
    return false;
  }
  const Range range{head.number, head.number + in.remaining()};
  const bool has_data = in_.wants(range);
  const bool has_news = number >= next_control_ && controls_heard_.level(arrived) >= 1;
  if (!has_data && !has_news) return false;
  const uint32_t received_before =
      std::exchange(received_bytes_, received_bytes_ + datagram.size() + terms_.ip_udp_bytes);
  const bool is_newest = has_data && take_data(0, range, text.slice(text.size() - range.size()), arrived);
  if (has_news) take_control(number, acknowledgement, received_before, arrived);
  return is_newest;
}

}  // namespace relaymesh::io
