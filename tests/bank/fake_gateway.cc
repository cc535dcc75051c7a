#include "bank/fake_gateway.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bank/client/fields.h"
#include "custody/receipts/receipt.h"

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

io::HttpResponse answer(int status, const json::value& body) {
  return io::HttpResponse::json(status, json::serialize(body));
}
io::HttpResponse refuse(int status, std::string_view code) { return io::HttpResponse::error(status, code, "refused"); }

json::object view_of(const FakeGateway::Batch& batch, uint64_t seq) {
  return {{"seq", seq},
          {"id", batch.id},
          {"name", batch.name},
          {"bytes", batch.bytes.size()},
          {"sha256", to_hex(crypto::sha256(as_bytes(batch.bytes)))}};
}

}  // namespace

FakeGateway::FakeGateway() {
  thread_.call([this] {
    const auto handler = [this](const io::HttpExchangePtr& exchange) { handle(exchange); };
    server_ = io::HttpServer::listen(thread_.loop(), {.listen = "127.0.0.1:0"}, handler).value();
  });
}

FakeGateway::~FakeGateway() {
  thread_.call([this] { server_.reset(); });
}

Client FakeGateway::client() const { return Client::create({.url = "http://" + server_->address()}).value(); }

void FakeGateway::respond(io::HttpExchange& exchange, io::HttpResponse response) const {
  if (tamper) tamper(exchange.request(), response);
  exchange.respond(std::move(response));
}

void FakeGateway::handle(const io::HttpExchangePtr& exchange) {
  const io::HttpRequest& request = exchange->request();
  const std::vector<std::string>& path = request.path;
  const bool is_for_many = path[1] == "lookups" || path[1] == "receipts" || path.size() == 5 ||
                           (path[1] == "outbox" && request.method == "POST");
  if (is_for_many && !serves_many) return respond(*exchange, refuse(404, "not_found"));
  if (request.method != "GET") {
    return exchange->read_whole_body(4 * 1024 * 1024, [this, exchange](const Buffer& body) {
      const io::HttpRequest& whole = exchange->request();
      if (whole.method == "PUT") return respond(*exchange, submit(whole.path[3], whole.headers, as_text(body.view())));
      if (whole.path[1] == "outbox") return respond(*exchange, submit_many(whole, body.view()));
      const json::value object = json::parse(as_text(body.view()));
      respond(*exchange, whole.path[1] == "lookups" ? find(list_at(object, "/ids")) : collect(object));
    });
  }
  if (path[1] == "forks") return respond(*exchange, fork());
  if (path[1] == "receipts") return respond(*exchange, receipts(std::stoull(request.query.at("after"))));
  if (path[1] == "outbox")
    return respond(*exchange, path.size() == 3 ? find(json::array{request.query.at("id")}) : receipt(path[3]));
  if (path.size() == 3) return respond(*exchange, list(std::stoull(request.query.at("after"))));
  if (path[3] != "collected") return read(*exchange, std::stoull(path[3]));
  exchange->respond(
      catching_up ? refuse(503, "catching_up")
                  : answer(200, {{"through", collected}, {"chain", chain(collected)}, {"awaited_through", awaited}}));
}

size_t FakeGateway::seq_of(std::string_view id) const {
  for (size_t seq = forgotten + 1; seq <= outbox.size(); ++seq) {
    if (outbox[seq - 1].id == id) return seq;
  }
  return 0;
}

io::HttpResponse FakeGateway::find(const json::array& ids) const {
  json::array batches;
  json::array hashes;
  for (const json::value& id : ids) {
    if (const size_t seq = seq_of(id.as_string())) batches.push_back(view_of(outbox[seq - 1], seq));
    for (const Batch& batch : dropped) {
      if (id.as_string() == batch.id) hashes.push_back(view_of(batch, 0).at("sha256"));
    }
  }
  if (batches.size() < ids.size() && !in_doubt.empty()) return refuse(409, "forked");
  return answer(200, {{"to", "peer"},
                      {"epoch", epoch},
                      {"peer_epoch", peer_epoch},
                      {"dropped", hashes},
                      {"unlisted_drops", has_unlisted_drops},
                      {"perhaps_dropped", perhaps_dropped},
                      {"batches", batches},
                      {"accepted_through", outbox.size()},
                      {"collected_through", forgotten},
                      {"forgotten_through", forgotten},
                      {"name_retention_seconds", name_retention_seconds}});
}

crypto::Digest FakeGateway::sent_chain(uint64_t seq) const {
  std::string ids;
  for (const Batch& batch : std::span(outbox).first(seq)) ids += batch.id + '/';
  return crypto::sha256(as_bytes(ids));
}

io::HttpResponse FakeGateway::receipts(uint64_t after) const {
  json::array page;
  for (size_t seq = after + 1; seq <= std::min(receipted, outbox.size()); ++seq)
    page.push_back(json::parse(receipt(outbox[seq - 1].id).body_text()));
  return answer(200, {{"receipts", page}});
}

io::HttpResponse FakeGateway::list(uint64_t after) const {
  json::array batches;
  for (uint64_t seq = std::max(after, expired) + 1; seq <= inbox.size(); ++seq) {
    batches.emplace_back(view_of(inbox[seq - 1], seq)).get_object()["chain"] = chain(seq);
  }
  if (batches.empty() && catching_up) return refuse(503, "catching_up");
  return answer(200, {{"batches", batches}, {"collected_through", collected}});
}

io::HttpResponse FakeGateway::collect(const json::value& body) {
  const uint64_t read = count_at(body, "/read_through");
  if (std::max(read, count_at(body, "/through")) > inbox.size()) return refuse(503, "catching_up");
  if (has(body, "/chain") && text_at(body, "/chain") != chain(read)) return refuse(409, "forked");
  collected = std::max(collected, count_at(body, "/through"));
  return {.status = 204};
}

io::HttpResponse FakeGateway::submit_many(const io::HttpRequest& request, ByteView body) {
  std::vector<std::pair<io::HttpHeaders, std::string>> parts;
  const auto on_head = [&](io::HttpHeaders headers) {
    std::ranges::copy(request.headers.fields, std::back_inserter(headers.fields));
    parts.emplace_back(std::move(headers), "");
    return Status();
  };
  const auto on_bytes = [&](ByteView bytes) {
    parts.back().second += as_text(bytes);
    return Status();
  };
  auto reader = io::MultipartReader::create(request.headers.find("Content-Type").value_or(""),
                                            {on_head, on_bytes, [] { return Status(); }});
  if (!reader || !reader->add(body) || !reader->finish()) return refuse(400, "bad_request");

  json::array verdicts;
  int status = 202;
  for (const auto& [headers, bytes] : parts) {
    io::HttpResponse alone =
        submit(io::percent_decode(headers.find("Batch-Id").value_or("")).value_or(""), headers, bytes);
    if (alone.status >= 400 && verdicts.empty()) return alone;
    json::object verdict = json::parse(alone.body_text()).as_object();
    if (alone.status == 200) verdict = {{"receipt", verdict}};
    verdict["status"] = alone.status;
    verdicts.push_back(verdict);
    if (alone.status < 400) continue;
    status = 207;
    break;
  }
  return answer(status, {{"to", "peer"}, {"state", "protected"}, {"batches", verdicts}});
}

io::HttpResponse FakeGateway::submit(const std::string& id, const io::HttpHeaders& headers, std::string_view bytes) {
  const auto header = [&](std::string_view name) {
    return io::percent_decode(headers.find(name).value_or("")).value_or("");
  };
  if (header("Batch-Sha256").empty()) return refuse(400, "bad_request");  // Our own clients must always state it.
  if (!in_doubt.empty()) return refuse(409, "forked");
  if (!header("Peer-Keys").empty() && header("Peer-Keys").find(peer_key) == std::string::npos)
    return refuse(409, "session_closing");
  if (refusals.contains(id)) return refuse(refusals[id].status, refusals[id].code);
  if (!header("After").empty() && seq_of(header("After")) == 0) return refuse(412, "predecessor_missing");
  const size_t known = seq_of(id);
  if (known != 0 && outbox[known - 1].bytes != bytes) return refuse(409, "id_conflict");
  if (known == 0) outbox.push_back({id, std::string(bytes), header("Batch-Name")});
  return receipt(id);
}

io::HttpResponse FakeGateway::receipt(const std::string& id) const {
  const size_t seq = seq_of(id);
  if (seq == 0) return refuse(404, "unknown_batch");
  const std::string& bytes = outbox[seq - 1].bytes;
  if (seq <= receipted) {
    return io::HttpResponse::json(200, custody::to_json({.from = "bank",
                                                         .to = "peer",
                                                         .id = id,
                                                         .seq = seq,
                                                         .bytes = bytes.size(),
                                                         .sha256 = crypto::sha256(as_bytes(bytes)),
                                                         .chain = sent_chain(seq)}));
  }
  json::object pending = view_of(outbox[seq - 1], seq);
  pending["to"] = "peer";
  pending["state"] = in_doubt.empty() ? "protected" : "forked";
  return answer(202, pending);
}

io::HttpResponse FakeGateway::fork() const {
  json::array batches;
  for (const std::string& id : in_doubt) batches.push_back(json::object{{"seq", batches.size() + 1}, {"id", id}});
  return answer(200, {{"forked", !in_doubt.empty()}, {"in_doubt", batches}});
}

void FakeGateway::read(io::HttpExchange& exchange, uint64_t seq) const {
  const auto previous = exchange.request().headers.find("Previous-Chain");
  if (seq > inbox.size() && awaited > collected) return exchange.respond(refuse(409, "forked"));
  if (seq > inbox.size() && catching_up) return exchange.respond(refuse(503, "catching_up"));
  if (previous && seq > 1 && previous != chain(seq - 1)) return exchange.respond(refuse(409, "forked"));
  if (seq <= expired) return exchange.respond(refuse(410, "expired"));
  if (seq > inbox.size()) return exchange.respond({.status = 204});

  Random random = Random::from_seed(1);
  const io::MultipartWriter parts(random);
  const bool are_many = exchange.request().path.back() == "onward";
  const uint64_t end =
      std::min(inbox.size() + 1, seq + (are_many ? std::stoul(exchange.request().query.at("limit")) : 1));
  io::HttpResponse head;
  std::string body;
  std::optional<size_t> breaks_at;
  for (; seq < end; ++seq) {
    const Batch& batch = inbox[seq - 1];
    head.headers = {};
    head.headers.add("Batch-Id", io::percent_encode(batch.id))
        .add("Chain", chain(seq))
        .add("Batch-From", "peer")
        .add("Batch-Seq", std::to_string(seq))
        .add("Batch-Name", io::percent_encode(batch.name))
        .add("Batch-Sha256", to_hex(crypto::sha256(as_bytes(batch.bytes))));
    if (are_many) body += parts.head(head.headers, batch.bytes.size());
    if (seq == broken_seq) breaks_at = body.size() + batch.bytes.size() / 2;
    body += batch.bytes;
  }
  if (are_many) {
    head.headers = {};
    head.headers.add("Content-Type", parts.content_type()).add("Batch-From", "peer");
    body += parts.ending();
  }
  head.body = Buffer::copy_of(as_bytes(body));
  if (!breaks_at) return respond(exchange, std::move(head));
  auto next = [piece = head.body.slice(0, *breaks_at)](const io::PieceCallback& give) mutable {
    give(std::exchange(piece, {}));
  };
  exchange.respond(std::move(head), {body.size(), next});
}

}  // namespace relaymesh::bank
