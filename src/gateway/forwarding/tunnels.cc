#include "gateway/forwarding/tunnels.h"

#include "gateway/group.h"
#include "group/codec.h"

namespace relaymesh::gateway {

struct Field {
  std::string name;
  std::string value;
};
BOOST_DESCRIBE_STRUCT(Field, (), (name, value))

struct Count {
  uint64_t id = 0;
  uint64_t sent = 0;
};
BOOST_DESCRIBE_STRUCT(Count, (), (id, sent))

/// Each kind uses the fields that it needs. A number that may be missing is zero if it is, and otherwise one more.
struct Tunnels::Message {
  enum class Kind : uint8_t { kRequest = 1, kWantPart, kPart, kAnswer, kWantPiece, kPiece, kClosed, kPulse, kLeft };

  Kind kind{};
  uint64_t id = 0;
  /// A request's method, an answer's detail for the audit log, or why a part could not be read.
  std::string text;
  std::vector<std::string> path;
  std::vector<Field> query;
  std::vector<Field> headers;
  /// Of a request's body, or of a streamed answer.
  uint64_t maybe_length = 0;
  int status = 0;
  uint64_t most_bytes = 0;
  uint64_t least_bytes = 0;
  uint64_t maybe_within_us = 0;
  Buffer bytes;
  bool last = false;
  std::vector<Count> counts;
};
BOOST_DESCRIBE_STRUCT(Tunnels::Message, (),
                      (kind, id, text, path, query, headers, maybe_length, status, most_bytes, least_bytes,
                       maybe_within_us, bytes, last, counts))

namespace {

using Kind = Tunnels::Message::Kind;

constexpr Duration kPulseInterval = 150ms;
constexpr Duration kLongestSilence = 2500ms;
/// A read with a limit holds memory that other uploads need, so it waits only this much longer for the other member.
constexpr Duration kPartGrace = 150ms;
/// No other budget counts them. While a member has so many, such reads do not ask it.
constexpr int kMostLateParts = 16;
/// Nothing else is heard while a part crosses, so it is small until one has come in time.
constexpr size_t kSlowPartBytes = 256 * 1024;
constexpr size_t kFastPartBytes = 1024 * 1024;
constexpr size_t kMostPartBytes = group::kMaxMessageBytes - 4096;
constexpr std::string_view kNoOwnerHeader = "No-Owner";
constexpr std::string_view kOwnerClosedHeader = "Owner-Closed";
/// Stands for the token's limit on channels, which only the member that was asked knows.
constexpr std::string_view kOneChannelHeader = "Keeps-To-Its-Channel";

std::vector<Field> fields_of(const auto& pairs) {
  std::vector<Field> fields;
  for (const auto& [name, value] : pairs) {
    if (!io::HttpHeaders{{{name, ""}}}.find("Authorization")) fields.push_back({name, value});
  }
  return fields;
}

io::HttpHeaders headers_of(const std::vector<Field>& fields) {
  io::HttpHeaders headers;
  for (const Field& field : fields) headers.add(field.name, field.value);
  return headers;
}

io::StreamedBody in_pieces(Buffer bytes) {
  return {bytes.size(), [rest = bytes](const io::PieceCallback& give) mutable {
            const Buffer piece = rest.slice(0, std::min(rest.size(), kMostPartBytes));
            rest = rest.slice(piece.size());
            give(piece);
          }};
}

group::Parcel encode(const Tunnels::Message& message) {
  return {group::kApiChannel, group::encode_pieces(kApiMessage, message)};
}

}  // namespace

std::shared_ptr<node::Admission> holding(std::shared_ptr<node::Admission> admission, std::shared_ptr<char> token) {
  node::Admission* held = admission.get();
  return {std::make_shared<std::pair<decltype(admission), decltype(token)>>(std::move(admission), std::move(token)),
          held};
}

io::HttpResponse no_owner() {
  io::HttpResponse response = io::HttpResponse::error(
      503, "no_owner", "no member that this one can reach serves the peer now: try again, or ask another member");
  response.headers.add("Retry-After", "1").add(std::string(kNoOwnerHeader), "1");
  return response;
}

bool is_no_owner(const io::HttpResponse& response) {
  return response.status == 503 && response.headers.find(kNoOwnerHeader);
}

io::HttpResponse owner_closed() {
  io::HttpResponse response = no_owner();
  response.headers.add(std::string(kOwnerClosedHeader), "1");
  return response;
}

bool is_owner_closed(const io::HttpResponse& response) { return response.headers.find(kOwnerClosedHeader).has_value(); }

Tunnels::Tunnels(Runtime& runtime, group::Network& network, std::function<void(Admitted)> serve)
    : runtime_(runtime),
      network_(network),
      serve_(std::move(serve)),
      next_id_(Reader(runtime.random().array<8>()).fixed<uint64_t>()),
      pulse_timer_(runtime, [this] { pulse(); }) {}

Tunnels::Tunnel& Tunnels::open(const Key& key) {
  pulse_timer_.set_within(kPulseInterval);
  return tunnels_[key] = {.heard = runtime_.now()};
}

void Tunnels::send(const Key& key, Message message) {
  const auto found = tunnels_.find(key);
  if (found == tunnels_.end()) return;
  ++found->second.sent;
  message.id = key.second;
  network_.send(key.first, encode(message));
}

void Tunnels::close(const Key& key, bool tells_other) {
  if (tells_other) send(key, {.kind = Kind::kClosed});
  const auto closed = tunnels_.extract(key);
  if (closed.empty()) return;
  const Tunnel& tunnel = closed.mapped();
  if (tunnel.request.exchange) tunnel.request.exchange->respond(no_owner());
  if (tunnel.awaits_piece) tunnel.awaits_piece(fail("the member that has the batch has gone"));
  if (const auto served = tunnel.served.lock()) served->leave();
}

void Tunnels::on_hung_up(group::MemberId member) {
  for (auto next = tunnels_.lower_bound({member, 0}); next != tunnels_.end() && next->first.first == member;
       next = tunnels_.lower_bound({member, 0})) {
    close(Key(next->first), true);
  }
}

void Tunnels::pulse() {
  std::map<group::MemberId, Message> pulses;
  std::vector<Key> silent;
  for (const auto& [key, tunnel] : tunnels_) {
    if (runtime_.now() > std::max(tunnel.heard, others_[key.first].replied) + kLongestSilence) silent.push_back(key);
    pulses[key.first].counts.push_back({key.second, tunnel.sent});
  }
  for (auto& [member, message] : pulses) {
    message.kind = Kind::kPulse;
    network_.send(member, encode(message));
  }
  for (const Key& key : silent) close(key, true);
  if (!tunnels_.empty()) pulse_timer_.set_within(kPulseInterval);
}

void Tunnels::forward(group::MemberId to, const Admitted& request) {
  const io::HttpRequest& asked = request.exchange->request();
  const Key key(to, next_id_++);
  open(key).request = request;
  request.exchange->on_answer(lifetime_.guard([this, key](int) {
    // Unless the answer came through the tunnel, someone has given up on it.
    const auto found = tunnels_.find(key);
    if (found != tunnels_.end() && found->second.request.exchange) close(key, true);
  }));
  request.exchange->on_gone(lifetime_.guard([this, key, is_read = asked.method == "GET"] {
    // The outcome of any other belongs in the audit log.
    is_read ? close(key, true) : send(key, {.kind = Kind::kLeft});
  }));
  std::vector<Field> headers = fields_of(asked.headers.fields);
  if (request.admission->keeps_to_its_channel()) headers.push_back({std::string(kOneChannelHeader), "1"});
  send(key, {.kind = Kind::kRequest,
             .text = asked.method,
             .path = asked.path,
             .query = fields_of(asked.query),
             .headers = std::move(headers),
             .maybe_length = asked.content_length ? *asked.content_length + 1 : 0});
}

void Tunnels::on_message(group::MemberId from, const Buffer& bytes) {
  const std::optional<Message> message = group::decode_fields<Message>(bytes);
  if (!message) return;
  for (const Count& count : message->counts) {
    // Messages keep their order, so a count that differs proves a loss.
    const auto found = tunnels_.find({from, count.id});
    if (found == tunnels_.end()) {
      network_.send(from, encode({.kind = Kind::kClosed, .id = count.id}));
    } else if (found->second.received != count.sent) {
      close({from, count.id}, true);
    } else {
      found->second.heard = runtime_.now();
    }
  }
  const Key key(from, message->id);
  if (message->kind == Kind::kRequest) return take_request(key, *message);
  const auto found = tunnels_.find(key);
  if (message->kind == Kind::kPulse || found == tunnels_.end()) return;
  Tunnel& tunnel = found->second;
  ++tunnel.received;
  tunnel.heard = runtime_.now();
  if (message->kind != Kind::kClosed) others_[from].replied = runtime_.now();
  if (message->kind == Kind::kWantPart && tunnel.request.exchange) {
    give_part(key, tunnel, *message);
  } else if (message->kind == Kind::kPart && std::exchange(tunnel.has_open_ask, false)) {
    const Result<io::BodyPart> part = io::BodyPart{message->bytes, message->last};
    tunnel.unread = message->text.empty() ? part : fail("{}", message->text);
    tunnel.is_fast =
        runtime_.now() < tunnel.asked + kPartGrace && (tunnel.is_fast || message->bytes.size() == kSlowPartBytes);
    end_read(tunnel);
  } else if (message->kind == Kind::kAnswer && tunnel.request.exchange) {
    take_answer(key, tunnel, *message);
  } else if (message->kind == Kind::kLeft) {
    if (const auto served = tunnel.served.lock()) served->leave();
  } else if (message->kind == Kind::kWantPiece) {
    give_piece(key, tunnel);
  } else if (message->kind == Kind::kPiece && tunnel.awaits_piece) {
    std::exchange(tunnel.awaits_piece, nullptr)(message->bytes);
  } else {
    close(key, message->kind != Kind::kClosed);
  }
}

void Tunnels::take_request(const Key& key, const Message& message) {
  io::HttpRequest request{.method = message.text, .path = message.path, .headers = headers_of(message.headers)};
  for (const Field& field : message.query) request.query[field.name] = field.value;
  if (message.maybe_length > 0) request.content_length = message.maybe_length - 1;
  const auto admission = std::make_shared<node::Admission>();
  if (request.headers.find(kOneChannelHeader))
    admission->reach = std::make_shared<node::Reach>(
        node::Reach{.channels = {std::string(request.parameter("channel").value_or(""))}});
  const auto read = [this, key](io::BodyWant want, io::PartCallback callback) {
    read_part(key, want, std::move(callback));
  };
  const auto take = [=, this, is_head = request.method == "HEAD"](const io::HttpResponse& head,
                                                                  std::optional<io::StreamedBody> body) {
    send_answer(key, head, std::move(body), admission->detail, is_head);
  };
  const auto exchange = std::make_shared<io::RelayedExchange>(
      runtime_, std::move(request), io::RelayedExchange::Client{lifetime_.guard(read), lifetime_.guard(take)});
  Tunnel& tunnel = open(key);
  tunnel.received = 1;
  tunnel.served = exchange;
  serve_({exchange, admission});
}

void Tunnels::read_part(const Key& key, io::BodyWant want, io::PartCallback callback) {
  const auto found = tunnels_.find(key);
  if (found == tunnels_.end()) return;
  Tunnel& tunnel = found->second;
  tunnel.awaits_part = std::move(callback);
  tunnel.most_bytes = want.most_bytes;
  const Task end = lifetime_.guard([this, key, read = ++tunnel.reads] {
    const auto same = tunnels_.find(key);
    if (same == tunnels_.end() || same->second.reads != read) return;
    if (same->second.has_open_ask) same->second.lateness = others_[key.first].lateness;
    end_read(same->second);
  });
  if (tunnel.unread || (want.within && others_[key.first].lateness.use_count() > kMostLateParts))
    return void(runtime_.schedule(runtime_.now(), end));
  if (want.within) runtime_.schedule(runtime_.now() + *want.within + kPartGrace, end);
  if (std::exchange(tunnel.has_open_ask, true)) return;
  tunnel.asked = runtime_.now();
  const size_t most = tunnel.is_fast ? kFastPartBytes : kSlowPartBytes;
  send(key, {.kind = Kind::kWantPart,
             .most_bytes = std::min(want.most_bytes, most),
             .least_bytes = std::min(want.least_bytes, most),
             .maybe_within_us = want.within ? static_cast<uint64_t>(want.within->count()) + 1 : 0});
}

void Tunnels::end_read(Tunnel& tunnel) {
  if (!tunnel.awaits_part) return;
  Result<io::BodyPart> part = std::exchange(tunnel.unread, std::nullopt).value_or(io::BodyPart());
  if (part && part->bytes.size() > tunnel.most_bytes) {
    tunnel.unread = io::BodyPart{part->bytes.slice(tunnel.most_bytes), part->last};
    part = io::BodyPart{part->bytes.slice(0, tunnel.most_bytes)};
  }
  if (!tunnel.unread && !tunnel.has_open_ask) tunnel.lateness.reset();
  std::exchange(tunnel.awaits_part, nullptr)(std::move(part));
}

void Tunnels::give_part(const Key& key, Tunnel& tunnel, const Message& message) {
  io::BodyWant want{message.most_bytes, message.least_bytes};
  if (message.maybe_within_us > 0) want.within = Duration(message.maybe_within_us - 1);
  tunnel.request.exchange->read_part(want, lifetime_.guard([this, key](Result<io::BodyPart> part) {
    if (!part) return send(key, {.kind = Kind::kPart, .text = part.error().message});
    send(key, {.kind = Kind::kPart, .bytes = part->bytes, .last = part->last});
  }));
}

void Tunnels::send_answer(const Key& key, const io::HttpResponse& head, std::optional<io::StreamedBody> body,
                          const std::string& detail, bool is_head) {
  const bool fits = head.body.size() <= kMostPartBytes;
  if (!fits) body = in_pieces(head.body);
  send(key, {.kind = Kind::kAnswer,
             .text = detail,
             .headers = fields_of(head.headers.fields),
             .maybe_length = body ? body->bytes + 1 : 0,
             .status = head.status,
             .bytes = fits ? head.body : Buffer()});
  const auto found = tunnels_.find(key);
  if (found == tunnels_.end()) return;
  if (body && !is_head) {
    found->second.answer = std::move(body);
  } else {
    tunnels_.erase(found);
  }
}

void Tunnels::take_answer(const Key& key, Tunnel& tunnel, const Message& message) {
  const Admitted request = std::exchange(tunnel.request, {});
  request.admission->detail = message.text;
  io::HttpResponse head{message.status, headers_of(message.headers), message.bytes};
  if (message.maybe_length == 0) {
    close(key, false);
    return request.exchange->respond(std::move(head));
  }
  // The tunnel lasts for as long as someone may ask for the next piece.
  const std::shared_ptr<void> lease(nullptr, lifetime_.guard([this, key](void*) { close(key, true); }));
  const auto next = [this, key, lease](io::PieceCallback give) {
    const auto found = tunnels_.find(key);
    if (found == tunnels_.end()) return give(fail("the member that has the batch has gone"));
    found->second.awaits_piece = std::move(give);
    send(key, {.kind = Kind::kWantPiece});
  };
  request.exchange->respond(std::move(head), {message.maybe_length - 1, lifetime_.guard(next)});
}

void Tunnels::give_piece(const Key& key, Tunnel& tunnel) {
  if (!tunnel.answer) return close(key, true);
  tunnel.answer->next(lifetime_.guard([this, key](Result<Buffer> piece) {
    // An empty piece breaks the client's connection, which closes the tunnel.
    send(key, {.kind = Kind::kPiece, .bytes = std::move(piece).value_or(Buffer())});
  }));
}

}  // namespace relaymesh::gateway
