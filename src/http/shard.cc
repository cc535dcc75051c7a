#include "http/shard.h"

#include "http/desk.h"
#include "io/address.h"
#include "io/new_and_delete.h"

namespace relaymesh::io {

/// Passes a connection's events to the desk that has its request.
class Shard::Served final : private HttpConnection::Listener {
 public:
  Served(Shard& shard, ConnectionId id, std::string client, Descriptor socket, const std::optional<TlsContext>& tls)
      : connection(shard.loop_, std::move(socket), tls, shard.ties_.options.patience, *this),
        shard_(shard),
        id_(id),
        client_(std::move(client)) {}

  HttpConnection connection;
  /// Null between requests.
  std::shared_ptr<const HttpRequest> request;
  Desk* desk = nullptr;

 private:
  /// A connection leaves the server's loop once it has found it overworked this many times more often than not.
  static constexpr int kMostStrain = 8;

  void on_request(HttpRequest arrived, Buffer body) override {
    shard_.set_idle(id_, false);
    note_strain();
    arrived.client = client_;
    request = std::make_shared<HttpRequest>(std::move(arrived));
    std::optional<HttpDiversion> diversion = shard_.diverter_ ? shard_.diverter_(*request) : std::nullopt;
    desk = shard_.ties_.desks.at(diversion ? 1 + diversion->loop : 0).get();
    desk->on_request({&shard_, id_, request, std::move(body), diversion ? std::move(diversion->handler) : nullptr});
  }
  void on_body(Result<BodyPart> part) override {
    note_strain();
    if (desk != nullptr) desk->on_body(id_, std::move(part));
  }
  void on_room() override {
    note_strain();
    if (desk != nullptr) desk->on_room(id_);
  }
  void on_closed(const Error& reason) override {
    if (desk != nullptr) desk->on_closed(id_, reason);
    shard_.ties_.on_closed();
    shard_.post([&shard = shard_, id = id_] {
      shard.set_idle(id, false);
      shard.connections_.erase(id);
    });
  }

  void note_strain() {
    if (shard_.thread_ || strain_ == kMostStrain || !shard_.ties_.may_retire()) return;
    strain_ = std::max(0, strain_ + (shard_.loop_.overworked() ? 1 : -1));
    if (strain_ == kMostStrain) connection.retire();
  }

  Shard& shard_;
  const ConnectionId id_;
  const std::string client_;
  int strain_ = 0;
};

Shard::Shard(const Ties& ties, size_t number, std::unique_ptr<LoopThread> thread)
    : ties_(ties), number_(number), thread_(std::move(thread)), loop_(thread_ ? thread_->loop() : ties.loop) {
  if (thread_ && own_small_heap() != nullptr) post([this] { heap_.emplace(loop_, WarmHeap::Threads::kOneOfMany); });
}

Shard::~Shard() {
  call([this] {
    lifetime_.renew();
    connections_.clear();
    heap_.reset();
  });
}

void Shard::call(const Task& task) { thread_ ? thread_->call(task) : task(); }

void Shard::admit(ConnectionId id, Descriptor socket, const std::optional<TlsContext>& tls) {
  set_idle(id, true);
  post([this, id, owned = std::make_shared<Descriptor>(std::move(socket)), tls] {
    SocketAddress other;
    std::string client = ::getpeername(owned->get(), other.get(), &other.size) == 0 ? other.text() : "";
    connections_[id] = std::make_unique<Served>(*this, id, std::move(client), std::move(*owned), tls);
  });
}

void Shard::set_idle(ConnectionId id, bool is_idle) {
  const std::lock_guard lock(idle_mutex_);
  if (const auto place = idle_places_.extract(id)) idle_.erase(place.mapped());
  if (is_idle) idle_places_[id] = idle_.emplace(idle_.end(), loop_.now(), id);
}

Instant Shard::longest_idle_since() const {
  const std::lock_guard lock(idle_mutex_);
  return idle_.empty() ? Instant::max() : idle_.front().first;
}

void Shard::close_longest_idle() {
  const std::lock_guard lock(idle_mutex_);
  if (idle_.empty()) return;
  const ConnectionId id = idle_.front().second;
  idle_.pop_front();
  idle_places_.erase(id);
  post([this, id] {
    if (HttpConnection* connection = find(id)) connection->close({"the server is full"});
  });
}

void Shard::set_diverter(HttpDiverter diverter) {
  call([&] { diverter_.swap(diverter); });
}

void Shard::forget_other_desks() {
  call([this] {
    diverter_ = nullptr;
    for (const auto& [id, served] : connections_) {
      if (served->desk == nullptr || served->desk == ties_.desks.front().get()) continue;
      served->desk = nullptr;
      served->connection.close({"the request's loop has stopped"});
    }
  });
}

void Shard::hang_up_on(const std::function<bool(const HttpRequest&)>& condition) {
  call([&] {
    for (const auto& [id, served] : connections_) {
      if (served->request && condition(*served->request)) served->connection.close({"the server hung up"});
    }
  });
}

HttpConnection* Shard::find(ConnectionId id) {
  const auto found = connections_.find(id);
  return found != connections_.end() ? &found->second->connection : nullptr;
}

HttpConnection* Shard::finish(ConnectionId id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return nullptr;
  Served& served = *found->second;
  served.request.reset();
  served.desk = nullptr;
  set_idle(id, true);
  return &served.connection;
}

}  // namespace relaymesh::io
