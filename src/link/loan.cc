#include "link/loan.h"

#include <mutex>

namespace relaymesh::io {
namespace {

/// Further frames wait in the connection, where they hold their sender back.
constexpr size_t kMostMailedBytes = 1 << 20;
/// About the memory that a frame takes besides its bytes.
constexpr size_t kFrameBytes = 128;
/// A link must not go on answering for a core that has stopped, or its neighbours would not know.
constexpr Duration kLongestUncollected = 500ms;
/// A thread that has left frames unsent for so long has no processor. With none to send it has longer to show that.
constexpr Duration kLongestUnsent = 50ms;
constexpr Duration kLongestQuiet = 300ms;
/// For datagrams that a shaper still holds.
constexpr Duration kLinger = 1s;
constexpr size_t kMostLoanedBytesInATurn = 512 << 10;

struct KeptArrival {
  explicit KeptArrival(const Arrival& passing)
      : bytes(Buffer::copy_of(passing.bytes)), arrival{bytes.view(), passing.each, passing.time} {}

  Buffer bytes;
  Arrival arrival;
};

}  // namespace

/// The thread's side. It is destroyed there.
class Loan::Borrower final : public std::enable_shared_from_this<Borrower>, private Path::Listener {
 public:
  struct Mail {
    std::vector<wire::Frame> outgoing;
    size_t unsent_bytes = 0;
    Instant outgoing_since;
    std::deque<Buffer> incoming;
    size_t incoming_bytes = 0;
    Instant exchanged;
    Instant published;
    bool is_rung = false;
    bool wants_room = false;
    News news;
  };

  Borrower(EventLoop& home, EventLoop& loop, Connection& lent, std::unique_ptr<DatagramShaper> shaper, Lender lender)
      : connection(&lent), home_(home), loop_(loop), lender_(std::move(lender)), shaper_(std::move(shaper)) {
    mail.news = news();
    mail.wants_room = true;
    mail.published = mail.exchanged = home.now();
  }

  void start(NodeId neighbour, std::shared_ptr<UdpSocket> socket) {
    flow_ = socket->flow();
    Path::Listener& listener = *this;
    path_ =
        std::make_unique<Path>(Path::Host{loop_, shaper_.get(), on_stranger_}, neighbour, std::move(socket), listener);
    flush_soon();
  }

  void stop() {
    path_.reset();
    wake_.cancel();
  }

  void flush_soon() {
    if (!std::exchange(flush_due_, true)) loop_.at_end_of_turn([self = shared_from_this()] { self->flush(); });
  }

  void take(const Arrival& arrival) {
    const std::lock_guard lock(connection_mutex);
    for (Arrival rest = arrival; !rest.bytes.empty();) {
      if (connection == nullptr || rest.bytes.front() == kHandshakePacket) return send_home(rest);
      connection->receive_from(rest);
    }
    flush_soon();
  }

  /// Taken before `mail_mutex`. The loop takes it only to end the loan, so it never waits for the thread's work.
  std::mutex connection_mutex;
  Connection* connection;  ///< Null once the loan has ended.
  std::mutex mail_mutex;
  Mail mail;

 private:
  void on_arrival(const Arrival& arrival, const Flow& /*flow*/) override {
    shaper_ ? shaper_->receive(path_->neighbour(), arrival, accept_) : take(arrival);
  }
  void on_read() override { flush_soon(); }

  // It then reads no more, or a flood would fill the loop's memory.
  void send_home(const Arrival& arrival) {
    must_stop_ = true;
    flush_soon();
    home_.post([take = lender_.on_arrival, flow = flow_, kept = KeptArrival(arrival)] { take(kept.arrival, flow); });
  }

  bool is_about_to_ask() {
    const std::lock_guard lock(connection_mutex);
    return connection != nullptr && connection->is_about_to_ask(loop_.now());
  }

  void flush() {
    if (path_ && is_about_to_ask()) path_->catch_up();
    flush_due_ = false;
    if (path_ && !work()) stop();
  }

  /// Returns whether to go on.
  bool work() {
    const std::lock_guard lock(connection_mutex);
    if (connection == nullptr) return false;
    const size_t taken_bytes = take_outgoing();
    connection->set_read_until(path_->read_until());
    for (size_t bytes = 0; bytes < kMostLoanedBytesInATurn;) {
      const std::optional<Datagrams> datagrams = connection->poll(loop_.now(), UdpSocket::warm_room());
      if (!datagrams) break;
      bytes += datagrams->bytes.size();
      path_->send(*datagrams);
    }
    must_stop_ = must_stop_ || path_->socket().has_trouble() || !connection->is_sound(loop_.now());
    publish(taken_bytes);
    wake_.set(connection->wake_at());
    path_->rest(connection->needs_input_at(), connection->longest_unread());
    return !must_stop_;
  }

  size_t take_outgoing() {
    std::unique_lock lock(mail_mutex);
    taken_.swap(mail.outgoing);
    const size_t bytes = mail.unsent_bytes;
    lock.unlock();
    for (wire::Frame& next : taken_) connection->send(std::move(next));
    taken_.clear();
    return bytes;
  }

  void publish(size_t taken_bytes) {
    std::unique_lock lock(mail_mutex);
    while (mail.incoming_bytes < kMostMailedBytes) {
      Buffer frame = connection->take_frame();
      if (frame.empty()) break;
      mail.incoming_bytes += frame.size() + kFrameBytes;
      mail.incoming.push_back(std::move(frame));
    }
    mail.published = loop_.now();
    if (!mail.is_rung) mail.exchanged = mail.published;
    must_stop_ = must_stop_ || connection->ending() || mail.published - mail.exchanged > kLongestUncollected;
    mail.unsent_bytes -= taken_bytes;
    mail.news = news();
    const bool has_room = mail.wants_room && mail.unsent_bytes < mail.news.room_bytes;
    if ((mail.incoming.empty() && !has_room && !must_stop_) || std::exchange(mail.is_rung, true)) return;
    lock.unlock();
    home_.post(lender_.on_news);
  }

  [[nodiscard]] News news() const {
    return {connection->measures(loop_.now()), connection->false_datagrams(), connection->room_bytes(), must_stop_};
  }

  EventLoop& home_;
  EventLoop& loop_;
  Lender lender_;
  const DatagramShaper::Accept accept_ = [this](const Arrival& arrival) { take(arrival); };
  /// The socket was connected long ago.
  const UdpSocket::Taker on_stranger_ = [](const Arrival&, const Flow&) {};
  std::unique_ptr<DatagramShaper> shaper_;
  std::unique_ptr<Path> path_;  ///< Null once it has stopped.
  Flow flow_;
  std::vector<wire::Frame> taken_;
  bool flush_due_ = false;
  bool must_stop_ = false;
  Timer wake_{loop_, [this] { flush_soon(); }};
};

Loan::Loan(EventLoop& loop, EventLoop& thread, Connection& connection, const Path& path,
           std::unique_ptr<DatagramShaper> shaper, Lender lender)
    : loop_(loop),
      thread_(thread),
      borrower_(std::make_shared<Borrower>(loop, thread, connection, std::move(shaper), std::move(lender))),
      heard_(loop.now()),
      news_(borrower_->mail.news) {
  thread.post([borrower = borrower_, neighbour = path.neighbour(), socket = path.shared_socket()] {
    borrower->start(neighbour, socket);
  });
}

Loan::~Loan() {
  std::deque<Buffer> unwanted;
  end(unwanted);
  thread_.post([&thread = thread_, borrower = std::move(borrower_)] {
    borrower->stop();
    thread.schedule(thread.now() + kLinger, [borrower] {});
  });
}

void Loan::send(wire::Frame frame) {
  unsent_bytes_ += frame.size();
  outgoing_.push_back(std::move(frame));
}

void Loan::pass_on(const Arrival& arrival) {
  thread_.post([borrower = borrower_.get(), kept = KeptArrival(arrival)] { borrower->take(kept.arrival); });
}

wire::LinkMeasures Loan::measures() const {
  wire::LinkMeasures measures = news_.measures;
  measures.held_bytes += unsent_bytes_;
  return measures;
}

void Loan::exchange(std::deque<Buffer>& frames) {
  std::unique_lock lock(borrower_->mail_mutex);
  Borrower::Mail& mail = borrower_->mail;
  mail.exchanged = loop_.now();
  bool has_work = mail.outgoing.empty() && !outgoing_.empty();
  if (has_work) mail.outgoing_since = mail.exchanged;
  for (wire::Frame& next : outgoing_) mail.unsent_bytes += mail.outgoing.emplace_back(std::move(next)).size();
  outgoing_.clear();
  if (frames.empty()) {
    frames.swap(mail.incoming);
    has_work = std::exchange(mail.incoming_bytes, 0) >= kMostMailedBytes || has_work;
    mail.is_rung = false;
  }
  news_ = mail.news;
  heard_ = mail.published;
  unsent_bytes_ = mail.unsent_bytes;
  unsent_since_ = mail.outgoing.empty() ? std::nullopt : std::optional(mail.outgoing_since);
  mail.wants_room = !writable();
  lock.unlock();
  // Tasks run in order, so the borrower outlasts this one.
  if (has_work) thread_.post([borrower = borrower_.get()] { borrower->flush_soon(); });
}

Instant Loan::check_at() const { return unsent_since_ ? *unsent_since_ + kLongestUnsent : heard_ + kLongestQuiet; }

void Loan::end(std::deque<Buffer>& frames) {
  const std::scoped_lock lock(borrower_->connection_mutex, borrower_->mail_mutex);
  Connection* connection = std::exchange(borrower_->connection, nullptr);
  if (connection == nullptr) return;
  Borrower::Mail mail = std::exchange(borrower_->mail, {});
  std::ranges::move(mail.incoming, std::back_inserter(frames));
  for (auto* waiting : {&mail.outgoing, &outgoing_}) {
    for (wire::Frame& next : *waiting) connection->send(std::move(next));
  }
}

}  // namespace relaymesh::io
