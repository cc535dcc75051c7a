#pragma once

#include "link/path.h"

namespace relaymesh::io {

/// A busy connection and its socket, lent to a link thread. That thread reads, opens, paces, seals and sends, and the
/// loop handles only whole frames. The thread deals with no trouble: at any sign of it, it stops, and the loan is over.
/// All calls, in and out, are on the loop's thread.
class Loan {
 public:
  /// Neither is called inside a call to the loan. Both may be called after it has gone.
  struct Lender {
    /// There are frames or room, or the loan is over.
    Task on_news;
    /// Datagrams that have passed the shaper, and that the thread cannot take.
    UdpSocket::Taker on_arrival;
  };

  /// The lender touches neither the connection nor its account while this lasts. The shaper may be null.
  Loan(EventLoop& loop, EventLoop& thread, Connection& connection, const Path& path,
       std::unique_ptr<DatagramShaper> shaper, Lender lender);
  Loan(const Loan&) = delete;
  Loan& operator=(const Loan&) = delete;
  ~Loan();

  [[nodiscard]] bool writable() const { return unsent_bytes_ < news_.room_bytes; }
  void send(wire::Frame frame);
  /// For what the loop had read, and its shaper held, when the loan began.
  void pass_on(const Arrival& arrival);
  [[nodiscard]] wire::LinkMeasures measures() const;
  [[nodiscard]] uint64_t false_datagrams() const { return news_.false_datagrams; }

  /// Hands over what was sent. If `frames` is empty, it takes those that have come.
  void exchange(std::deque<Buffer>& frames);
  /// The thread has stopped, or gets no processor.
  [[nodiscard]] bool is_over(Instant now) const { return news_.has_stopped || now >= check_at(); }
  /// When to exchange again, though there is no news.
  [[nodiscard]] Instant check_at() const;
  /// Takes the connection back, with all that was sent, and adds all that has come to `frames`. It may wait for the
  /// thread to finish its turn.
  void end(std::deque<Buffer>& frames);

 private:
  class Borrower;
  struct News {
    wire::LinkMeasures measures;
    uint64_t false_datagrams = 0;
    size_t room_bytes = 0;
    bool has_stopped = false;
  };

  EventLoop& loop_;
  EventLoop& thread_;
  std::shared_ptr<Borrower> borrower_;
  std::vector<wire::Frame> outgoing_;
  /// What was sent and is not yet in `news_`, and since when the thread has left some of it waiting.
  size_t unsent_bytes_ = 0;
  std::optional<Instant> unsent_since_;
  Instant heard_;
  News news_;
};

}  // namespace relaymesh::io
