#include <fmt/format.h>

#include "gateway/handlers.h"
#include "gateway/views.h"

namespace relaymesh::gateway {
namespace {

using Code = custody::Refusal::Code;

constexpr Duration kDefaultPutWait = 60s;
constexpr size_t kPieceBytes = 1024 * 1024;
/// One piece being read, and those before it being hashed.
constexpr uint64_t kMostHeldBytes = 3 * kPieceBytes;
/// A huge upload gives up its turn after this many, so that it holds up no other.
constexpr uint64_t kMostBytesInTurn = 64 * 1024 * 1024;

/// Refuses any batch once the gateway is displaced, and a new one while its session is infeasible. One that was
/// accepted before is then held, and may be repeated.
bool refuse_if_unsendable(const Call& call, NodeId to, std::string_view id) {
  const Gateway& gateway = call.gateway();
  const Transport* transport = gateway.transport();
  if (transport == nullptr) {
    call.refuse_as_displaced();
    return true;
  }
  if (!gateway.sends_to(to)) return false;
  if (transport->endpoint->state(to) != protocol::SessionState::kInfeasible || gateway.custody().knows(to, id)) {
    return false;
  }
  const std::vector<NodeId> cut = transport->endpoint->session(to).cut;
  std::vector<std::string_view> names;
  names.reserve(cut.size());
  for (NodeId relay : cut) names.push_back(gateway.name_of(relay));
  const network::Session& session = *gateway.map().network.find_session(gateway.self(), to);
  call.refuse(422, "infeasible",
              fmt::format("the working relays cannot carry {} Mbit/s to {} with z = {}{}{}. Nothing was sent: try "
                          "again when relays are back, or ask the operator for more routes",
                          session.mbps, gateway.name_of(to), session.z, names.empty() ? "" : ", for all routes cross ",
                          fmt::join(names, " or ")),
              {{"cut", names_view(gateway, cut)}});
  return true;
}

void refuse_batch(const Call& call, NodeId to, std::string_view id, const custody::Refusal& refusal) {
  const bool passing = refusal.code == Code::kSpoolFull || refusal.code == Code::kCatchingUp;
  if (!passing || !refuse_if_unsendable(call, to, id)) call.refuse(refusal);
}

void answer_with_receipt(const Call& call, NodeId to, const std::string& id,
                         const std::optional<custody::Receipt>& receipt) {
  if (receipt) return call.exchange().respond(io::HttpResponse::json(200, custody::to_json(*receipt) + "\n"));
  const Gateway& gateway = call.gateway();
  std::string_view state = "displaced";
  // A session that has left the map holds its batches as an infeasible one does.
  if (gateway.transport() != nullptr) state = gateway.sends_to(to) ? gateway.state_name(to) : "infeasible";
  call.answer(202, {{"to", gateway.name_of(to)}, {"id", id}, {"state", state}});
}

/// Moves one request's body into the spool, a piece at a time. The API owns it until the body has ended.
class Intake : public std::enable_shared_from_this<Intake> {
 public:
  Intake(Call call, NodeId to, std::string id, Duration wait, std::unique_ptr<custody::Upload> upload)
      : call_(std::move(call)), to_(to), id_(std::move(id)), wait_(wait), upload_(std::move(upload)) {}

  void start() {
    const uint64_t bytes = std::min(call_.request().content_length.value_or(kMostHeldBytes), kMostHeldBytes);
    if (bytes <= io::HttpServer::kMostEarlyBodyBytes) return read();
    ticket_.emplace(call_.api().turnstile, bytes, [this] { read(); });
  }

 private:
  void read() {
    // Asking for the end of a body whose length is known would cost a small batch another trip between threads.
    if (call_.request().content_length == read_bytes_) return submit();
    if (read_bytes_ >= kMostBytesInTurn) ticket_.reset();
    if (ticket_) ticket_->begin_client_wait();
    call_.exchange().read_body(kPieceBytes, [weak = weak_from_this()](Result<Buffer> piece) {
      if (const auto self = weak.lock()) self->on_piece(std::move(piece));
    });
  }

  void on_piece(Result<Buffer> piece) {
    if (ticket_) ticket_->end_client_wait();
    if (!piece) return refuse({Code::kInvalid, "the upload was cut short, and nothing is delivered: send it again"});
    if (piece->empty()) return submit();
    read_bytes_ += piece->size();
    upload_->write(std::move(*piece), [weak = weak_from_this()](const custody::Outcome<void>& written) {
      const auto self = weak.lock();
      if (!self) return;
      written ? self->read() : self->refuse(written.error());
    });
  }

  void submit() {
    release();
    if (refuse_if_unsendable(call_, to_, id_)) return;
    call_.gateway().custody().submit(
        std::move(upload_), wait_, [call = call_, to = to_, id = id_](const auto& receipt) {
          receipt ? answer_with_receipt(call, to, id, *receipt) : refuse_batch(call, to, id, receipt.error());
        });
  }

  void refuse(const custody::Refusal& refusal) {
    release();
    refuse_batch(call_, to_, id_, refusal);
  }

  /// Whoever calls into this holds it until that call returns.
  void release() { call_.api().transfers.erase(shared_from_this()); }

  Call call_;
  NodeId to_;
  std::string id_;
  Duration wait_;
  std::unique_ptr<custody::Upload> upload_;
  std::optional<Turnstile::Ticket> ticket_;
  uint64_t read_bytes_ = 0;
};

}  // namespace

void put_batch(const Call& call, NodeId to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(kDefaultPutWait);
  if (!wait) return call.refuse(wait.error());
  custody::Submission submission{.id = id, .bytes = call.request().content_length};
  if (const auto after = call.request().headers.find("After")) {
    submission.after = io::percent_decode(*after);
    if (!submission.after) return call.refuse_as_invalid("After must be an id as a path has it: write a % as %25");
  }

  auto upload = call.gateway().custody().begin_upload(to, std::move(submission));
  if (!upload) return refuse_batch(call, to, id, upload.error());
  if (refuse_if_unsendable(call, to, id)) return;
  const auto intake = std::make_shared<Intake>(call, to, id, *wait, std::move(*upload));
  call.api().transfers.insert(intake);
  intake->start();
}

void get_receipt(const Call& call, NodeId to, const std::string& id) {
  const custody::Outcome<Duration> wait = call.wait(0s);
  if (!wait) return call.refuse(wait.error());
  call.gateway().custody().receipt(to, id, *wait, [call, to, id](const auto& receipt) {
    receipt ? answer_with_receipt(call, to, id, *receipt) : call.refuse(receipt.error());
  });
}

}  // namespace relaymesh::gateway
