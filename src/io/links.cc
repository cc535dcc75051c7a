#include "io/links.h"

#include <list>

#include "base/node_table.h"
#include "io/acceptor.h"
#include "io/log.h"
#include "io/neighbour.h"
#include "io/socket_stream.h"
#include "protocol/hop/token_bucket.h"

namespace relaymesh::io {
namespace {

constexpr size_t kMostCallers = 256;
/// A handshake takes under a millisecond of CPU, so callers can waste a tenth of a core at most.
constexpr double kHandshakesPerSecond = 100;
constexpr double kHandshakeBurst = 256;

/// An accepted connection that has not yet said who it is.
class Caller final : private StreamListener {
 public:
  using Callback = std::function<void(Result<LinkPreamble>)>;

  Caller(EventLoop& loop, Descriptor socket)
      : stream(loop, std::move(socket)), deadline_(loop, [this] { end(fail("the caller said nothing")); }) {
    stream.set_listener(*this);
    deadline_.set_after(LinkConnection::kSetUpLimit);
  }

  SocketStream stream;
  /// Destroys this.
  Callback on_end;

 private:
  void on_readable() override {
    const Result<size_t> bytes = stream.read_into(std::span(preamble_).subspan(filled_));
    if (!bytes) return end(tl::unexpected(bytes.error()));
    filled_ += *bytes;
    if (filled_ == preamble_.size()) end(LinkPreamble::decode(preamble_));
  }
  void on_writable() override {}
  void end(Result<LinkPreamble> outcome) { Callback{on_end}(std::move(outcome)); }

  std::array<uint8_t, LinkPreamble::kBytes> preamble_{};
  size_t filled_ = 0;
  Timer deadline_;
};

class NodeLinks final : public TcpLinks {
 public:
  NodeLinks(LinkCommons commons, std::unique_ptr<Acceptor> acceptor)
      : commons_(std::move(commons)), acceptor_(std::move(acceptor)) {}

  void start(wire::LinkListener& listener) override {
    commons_.listener = &listener;
    acceptor_->start([this](Descriptor socket) { on_call(std::move(socket)); });
    follow_map();
  }

  void set_map(network::MapPtr map, network::Credentials credentials) override {
    commons_.tls = TlsContext::for_node(credentials.current(*map));
    commons_.map = std::move(map);
    if (commons_.listener != nullptr) follow_map();
  }

  [[nodiscard]] LinkStatistics statistics() const override {
    LinkStatistics statistics = commons_.statistics;
    const std::vector<NodeId> ids = neighbours_.nodes();
    statistics.neighbours = ids.size();
    statistics.up = std::ranges::count_if(ids, [this](NodeId id) { return neighbours_.find(id)->up(); });
    return statistics;
  }

  bool writable(NodeId id) override {
    Neighbour* neighbour = neighbours_.find(id);
    return neighbour != nullptr && neighbour->writable();
  }
  void send(NodeId id, wire::Frame frame) override {
    if (Neighbour* neighbour = neighbours_.find(id)) neighbour->send(std::move(frame));
  }
  void close(NodeId id, std::string_view reason) override {
    if (Neighbour* neighbour = neighbours_.find(id)) neighbour->close(reason);
  }

 private:
  void follow_map() {
    const network::Map& map = *commons_.map;
    std::vector<NodeId> wanted = map.network.neighbours(commons_.self);
    std::erase_if(
        wanted, [&](NodeId id) { return map.enrolment(id).keys.empty() || map.enrolment(commons_.self).keys.empty(); });
    for (const NodeId id : neighbours_.nodes()) {
      if (std::ranges::binary_search(wanted, id)) {
        neighbours_.find(id)->on_new_map();
      } else {
        neighbours_.find(id)->leave();
        neighbours_.take(id);
      }
    }
    for (const NodeId id : wanted) neighbours_.obtain(id, commons_, id);
  }

  void on_call(Descriptor socket) {
    if (callers_.size() == kMostCallers) callers_.pop_front();
    const auto caller = callers_.emplace(callers_.end(), commons_.loop, std::move(socket));
    caller->on_end = [this, caller](Result<LinkPreamble> preamble) {
      const Result<Neighbour*> neighbour = preamble.and_then([this](LinkPreamble claim) { return admit(claim); });
      if (neighbour) {
        (*neighbour)->accept(caller->stream.release());
      } else {
        ++commons_.statistics.failed_handshakes;
        log_warning("caller_refused", {{"reason", neighbour.error().message}});
      }
      callers_.erase(caller);
    };
  }

  Result<Neighbour*> admit(LinkPreamble claim) {
    if (claim.acceptor != commons_.self) return fail("the caller wants another node: check the map's addresses");
    Neighbour* neighbour = neighbours_.find(claim.dialler);
    if (neighbour == nullptr) return fail("the caller is no neighbour in map {}", commons_.map->version);
    if (!handshakes_.take(commons_.loop.now())) return fail("too many callers");
    return neighbour;
  }

  LinkCommons commons_;
  std::unique_ptr<Acceptor> acceptor_;
  NodeTable<Neighbour> neighbours_;
  std::list<Caller> callers_;
  protocol::TokenBucket handshakes_{kHandshakesPerSecond, kHandshakeBurst};
};

}  // namespace

Result<std::unique_ptr<TcpLinks>> TcpLinks::listen(EventLoop& loop, LinkOptions options, network::MapPtr map,
                                                   network::Credentials credentials) {
  if (options.listen.empty()) options.listen = map->enrolment(credentials.self).address;
  RM_ASSIGN(auto acceptor, Acceptor::listen(loop, options.listen));
  LinkCommons commons{.loop = loop,
                      .wrap_stream = std::move(options.wrap_stream),
                      .map = map,
                      .self = credentials.self,
                      .tls = TlsContext::for_node(credentials.current(*map)),
                      .incarnation = loop.random().next()};
  commons.link_threads->threads.resize(options.threads);
  return std::make_unique<NodeLinks>(std::move(commons), std::move(acceptor));
}

}  // namespace relaymesh::io
