#pragma once

#include <string>

#include "link/core/allowance.h"
#include "link/core/liveness.h"
#include "link/core/outage.h"
#include "link/core/pacer.h"
#include "link/core/path_mtu.h"
#include "link/core/rate_control.h"
#include "link/core/receive_window.h"
#include "link/core/recent_heads.h"
#include "link/core/send_window.h"
#include "link/core/thrift.h"

namespace relaymesh::io {

/// What one end knows of a link before it has measured anything.
struct LinkTerms {
  double mbps = 1000;  ///< What is rented in the sending direction.
  double incoming_mbps = 1000;
  Duration round_trip{};  ///< A first guess.
  size_t mtu = 1500;
  size_t ip_udp_bytes = kIpv4UdpBytes;
  /// How far past a hole this end keeps bytes, and the other.
  uint64_t own_window_bytes = 8 << 20;
  uint64_t peer_window_bytes = 8 << 20;
  /// What the sockets between the two ends hold.
  size_t buffer_bytes = 8 << 20;
  /// True at one end, whose keepalives then serve both.
  bool leads = false;
  /// The same for all of a process's links, so that their acknowledgements leave on one wake-up.
  Duration phase{};
  /// This end must know within a second or two that an idle link has gone.
  bool is_watchful = false;
  bool peer_is_behind_nat = false;

  /// Enough to go on sending at this rate while a datagram is lost three times.
  static uint64_t window_for(double mbps, Duration round_trip);
};

/// What outlasts a link's connections, so that a neighbour gains nothing by making a new one.
struct LinkAccount {
  explicit LinkAccount(const LinkTerms& terms);

  Allowance repairs;
  Allowance controls;
  uint64_t sent_ip_bytes = 0;
  uint64_t repair_ip_bytes = 0;
  uint64_t false_datagrams = 0;  ///< Those received whose tag was wrong.
};

/// One end of a link, from its handshake to its end: frames in order over paced, sealed datagrams. It has no socket and
/// no clock. After any call that is not const, call `poll` until it gives nothing, and again at `wake_at()`.
/// docs/contributors/links.md has the model.
class Connection {
 public:
  struct Ending {
    std::string reason;
    bool malformed = false;
    /// What the other end said, if it was the one to close.
    std::optional<Control::Close> close;
  };

  /// Why frames wait, for the operator.
  struct Holdup {
    std::string_view cause;
    uint64_t flying_bytes = 0;
    uint64_t window_bytes = 0;
    uint64_t missing_bytes = 0;  ///< The other end has asked for them again.
    uint64_t unread_bytes = 0;   ///< They wait there for its core.
    double repairs_left = 0;     ///< As a share of the savings.
  };

  /// The keys are used for this connection only. The account outlives it.
  Connection(const LinkTerms& terms, const crypto::Key& sending, const crypto::Key& receiving, LinkAccount& account,
             Instant now);

  /// Whether a frame sent now would leave soon.
  [[nodiscard]] bool writable() const { return room_bytes() > 0; }
  /// How much can be sent before it no longer would.
  [[nodiscard]] size_t room_bytes() const;
  /// The frame is not empty. Sending far past `writable()` ends the connection.
  void send(wire::Frame frame);
  /// Takes one datagram of any bytes. Returns whether it was authentic and
  /// newer than all before it, which no replay is.
  bool receive(ByteView datagram, Instant arrived);
  /// The same for the first datagram of a train and, as one, any that simply follow it. It takes them off the train.
  bool receive_from(Arrival& train);
  /// The next frame, or empty. Those that are left waiting hold the sender back, so a busy node can go on reading.
  Buffer take_frame();
  [[nodiscard]] bool has_frames() const { return in_.backlog_bytes() > 0 && !in_.malformed(); }
  /// Whether the datagram is sealed for this connection. It is not taken.
  [[nodiscard]] bool recognises(ByteView datagram);

  /// The next datagrams to send, if it is time for any. Data is sealed into `room`, if it fits.
  std::optional<Datagrams> poll(Instant now, const Buffer& room = {});
  [[nodiscard]] Instant wake_at() const;
  /// Datagrams that come before this may be left unread until then. Part of a frame is of no use, and at the rented
  /// rate the rest comes no sooner. It may be in the past.
  [[nodiscard]] Instant needs_input_at() const;
  /// How long datagrams can wait in the socket, with neither a drop nor a pause in the sender.
  [[nodiscard]] Duration longest_unread() const;

  /// A datagram that asks for an answer, for trying a path.
  Datagrams ping(Instant now) { return make_control(now, {.ping = out_.next()}); }
  Datagrams ask_to_move(Instant now) { return make_control(now, {.move = true}); }
  bool take_request_to_move() { return std::exchange(asked_to_move_, false); }
  /// The last datagram to send.
  Datagrams close(Instant now, const Control::Close& close = {}) { return make_control(now, {.close = close}); }
  /// Finds out soon whether the other end still hears this one.
  void doubt(Instant now) { liveness_.expect(now); }
  /// ICMP says that the other end's port is closed.
  void on_refused(Instant now);
  /// What came after this is still in the socket, so no silence or loss is judged past it. `Instant::max()` if nothing
  /// is.
  void set_read_until(Instant time) { liveness_.set_read_until(time); }
  /// Whether `poll` would ask for a repair. That may have come already, so the socket is best read first.
  [[nodiscard]] bool is_about_to_ask(Instant now) const { return ask_at() <= now; }
  void set_mtu(size_t mtu) { mtu_.set_interface_mtu(mtu); }
  /// What it has learnt of the rate no longer holds.
  void forget_path();
  void set_mbps(double mbps, double incoming_mbps);

  /// Once there is one, the connection does nothing more.
  [[nodiscard]] const std::optional<Ending>& ending() const { return ending_; }
  [[nodiscard]] wire::LinkMeasures measures(Instant now) const;
  [[nodiscard]] Holdup holdup(Instant now) const;
  [[nodiscard]] bool silent(Instant now) const { return liveness_.silent(now); }
  [[nodiscard]] bool refused(Instant now) const { return liveness_.refused(now); }
  /// Whether it needs nothing from its owner but datagrams.
  [[nodiscard]] bool is_sound(Instant now) const;
  /// Of both streams.
  [[nodiscard]] uint64_t carried_bytes() const { return in_.whole() + out_.next(); }
  [[nodiscard]] uint64_t false_datagrams() const { return account_.false_datagrams; }
  [[nodiscard]] double share_of_rented_rate() const { return rate_.share(); }
  [[nodiscard]] bool policed() const { return rate_.policed(); }
  [[nodiscard]] const PathMtu& mtu() const { return mtu_; }

 private:
  /// With less than this share of its allowance of repairs, a link takes care to lose nothing.
  static constexpr double kShortOfRepairs = 0.5;

  bool open(PacketHead head, ByteView datagram, MutableBytes out);
  bool receive_data(PacketHead head, ByteView datagram, Arrival& followers);
  bool receive_control(PacketHead head, ByteView datagram, Instant arrived);
  bool receive_piggyback(PacketHead head, ByteView datagram, Instant arrived);
  /// These take what has been opened and counted.
  bool take_data(uint8_t flags, Range range, const Buffer& bytes, Instant arrived);
  bool take_control(uint64_t number, ByteView text, uint32_t received_before, Instant arrived);
  void on_acknowledgement(const Control& control, Instant arrived);
  /// Follows a change in what the other end lacks.
  void reserve_repairs(uint64_t asked_before, Instant now);
  void begin_outage(Instant arrived);
  void follow_outage(const Control& control, Instant arrived);
  void on_answer(const Control::Answer& answer, Instant arrived);
  void on_sample(const PathMeter::Sample& sample, Instant arrived);
  void on_timing(const Control& control, const SendWindow::Train& train, Instant arrived);

  void check_progress(Instant now);
  [[nodiscard]] Control with_acknowledgement(Control control) const;
  void seal_control(ByteView text, MutableBytes datagram);
  /// Adds all that there is to report, which then counts as sent.
  Bytes report(Instant now, Control control);
  Datagrams make_control(Instant now, Control control);
  Datagrams make_probe(PathMtu::Probe probe, Instant now);
  Datagrams make_repair(const SendWindow::Repair& repair, const Buffer& room, Instant now);
  Datagrams make_fresh(const Buffer& room, Instant now);
  /// Whether a lazy acknowledgement has waited long enough to be worth its bytes.
  [[nodiscard]] bool may_piggyback(Instant now) const;
  /// One datagram. It shortens the range to what that holds.
  Datagrams make_piggyback(Range& range, Instant now);
  /// Seals as much of the range as may leave together, and shortens it to that. A cautious train is one small
  /// datagram, in case it was their size that lost others, or their leaving together.
  Datagrams make_train(Range& range, uint8_t kind, bool cautious, const Buffer& room, Instant now);
  size_t count_sent(const Datagrams& datagrams, Instant now);
  void end(std::string reason, bool malformed = false);

  /// The share of recent bytes that were repairs.
  [[nodiscard]] double loss() const;
  [[nodiscard]] bool is_troubled(Instant now) const;
  [[nodiscard]] uint8_t prompt_flag(Instant now) const;
  [[nodiscard]] Instant ask_at() const;
  [[nodiscard]] Instant control_at() const;
  [[nodiscard]] Instant path_clears_at() const;
  [[nodiscard]] Instant outage_probe_at() const;
  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Duration ack_tick(Instant now) const;
  [[nodiscard]] Duration longest_ack_delay(Instant now) const;
  /// How far the other node has worked through the stream.
  [[nodiscard]] uint64_t taken() const { return out_.whole() - peer_backlog_bytes_; }
  /// Of the allowance of repairs, what is not reserved.
  [[nodiscard]] double spare_repair_bytes(Instant now) const { return account_.repairs.level(now) - reserved_bytes_; }
  /// What the next repair must leave of the allowance.
  [[nodiscard]] double kept_from(const std::optional<SendWindow::Repair>& repair) const;
  [[nodiscard]] uint64_t flight_bytes() const;
  /// As of the last `poll`.
  [[nodiscard]] bool waits_out_silence() const;
  [[nodiscard]] uint64_t sendable_bytes() const;
  [[nodiscard]] double burst_bytes() const { return pacer_.burst_bytes(rate_.rate()); }
  /// What the pacer must hold before any of so much leaves. A busy link is woken for two thirds of a burst.
  [[nodiscard]] double burst_for(uint64_t waiting_bytes) const;
  [[nodiscard]] size_t datagram_bytes() const;
  [[nodiscard]] std::optional<Instant> answer_overdue_at(Instant now) const;

  LinkTerms terms_;
  LinkAccount& account_;
  PacketCipher sealer_;
  PacketCipher opener_;
  SendWindow out_;
  ReceiveWindow in_;
  RecentHeads heads_out_;
  RecentHeads heads_in_;
  Thrift thrift_;
  RoundTrip round_trip_;
  PathMeter meter_;
  RateControl rate_;
  Pacer pacer_;
  PathMtu mtu_;
  Outage outage_;
  Liveness liveness_;
  std::optional<Ending> ending_;

  // What this end has sent.
  uint64_t controls_sent_ = 0;
  uint64_t sent_bytes_ = 0;
  Instant control_sent_;
  uint64_t lazy_end_ = 0;  ///< All of the stream past this has asked for prompt acknowledgements.
  Instant loaded_;         ///< When a train or a probe last left.
  struct Ping {
    uint64_t number;
    Instant time;
    uint64_t ip_bytes;  ///< All that had been sent before it, or at the other end received.
    Instant loaded;
  };
  std::deque<Ping> pings_;  ///< Unanswered.
  size_t repair_bytes_since_ping_ = 0;
  Instant progressed_;
  Instant checked_;
  /// Repairs that are kept for the holes until those have closed, so that an outage cannot swallow them.
  double reserved_bytes_ = 0;
  std::optional<Instant> starved_since_;
  double recent_fresh_bytes_ = 0;
  double recent_repair_bytes_ = 0;
  std::vector<ByteView> views_;

  // What the other end has reported.
  uint64_t next_control_ = 0;
  Instant expects_brisk_until_;
  uint64_t clean_from_ = 0;  ///< It has asked for no repair since this much of the stream was sent.
  uint64_t peer_received_bytes_ = 0;
  uint64_t peer_backlog_bytes_ = 0;
  std::optional<Duration> peer_clock_;
  bool asked_to_move_ = false;
  Allowance controls_heard_;

  // What this end has to report.
  uint32_t received_bytes_ = 0;
  uint32_t acknowledged_bytes_ = 0;
  uint64_t reported_backlog_bytes_ = 0;
  size_t largest_received_ = 0;
  size_t largest_reported_ = 0;
  std::optional<Instant> newest_arrived_;
  Instant data_arrived_;
  std::optional<Ping> owed_answer_;
  Instant ack_at_ = Instant::max();
  Instant acks_brisk_until_;
  /// Twice the age of what waits in the socket. Each needless repair would make that wait longer.
  Duration ask_grace_{};
};

}  // namespace relaymesh::io
