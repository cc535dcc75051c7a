#include "bank/fake_gateway.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bank/fields.h"

namespace relaymesh::bank {
namespace {

namespace json = boost::json;

io::HttpResponse answer(int status, const json::value& body) {
  return io::HttpResponse::json(status, json::serialize(body));
}
io::HttpResponse refuse(int status, std::string_view code) { return io::HttpResponse::error(status, code, "refused"); }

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

void FakeGateway::handle(const io::HttpExchangePtr& exchange) {
  const io::HttpRequest& request = exchange->request();
  const std::vector<std::string>& path = request.path;
  if (request.method != "GET") {
    return exchange->read_whole_body(1024, [this, exchange](const Buffer& body) {
      if (exchange->request().method == "PUT")
        return exchange->respond(submit(exchange->request(), as_text(body.view())));
      collected = count_at(json::parse(as_text(body.view())), "/through");
      exchange->respond({.status = 204});
    });
  }
  if (path[1] == "outbox") return exchange->respond(receipt(path[3]));
  if (path[1] == "forks") return exchange->respond(fork());
  if (path.size() == 3) return exchange->respond(answer(200, {{"collected_through", collected}}));
  read(*exchange, std::stoull(path[3]));
}

io::HttpResponse FakeGateway::submit(const io::HttpRequest& request, std::string_view bytes) {
  const std::string& id = request.path[3];
  if (!in_doubt.empty()) return refuse(409, "forked");
  if (refusals.contains(id)) return refuse(refusals[id].status, refusals[id].code);
  const auto after = request.headers.find("After");
  if (after && std::ranges::count(outbox, io::percent_decode(*after), &Batch::id) == 0) {
    return refuse(412, "predecessor_missing");
  }
  const auto known = std::ranges::find(outbox, id, &Batch::id);
  if (known != outbox.end() && known->bytes != bytes) return refuse(409, "id_conflict");
  if (known == outbox.end()) outbox.push_back({id, std::string(bytes)});
  return receipt(id);
}

io::HttpResponse FakeGateway::receipt(const std::string& id) const {
  const auto seq = static_cast<size_t>(std::ranges::find(outbox, id, &Batch::id) - outbox.begin()) + 1;
  if (seq > outbox.size()) return refuse(404, "unknown_batch");
  if (seq > receipted) return answer(202, {{"state", in_doubt.empty() ? "protected" : "forked"}});
  return answer(200, {{"id", id}, {"seq", seq}});
}

io::HttpResponse FakeGateway::fork() const {
  json::array batches;
  for (const std::string& id : in_doubt) batches.push_back(json::object{{"id", id}});
  return answer(200, {{"in_doubt", batches}});
}

void FakeGateway::read(io::HttpExchange& exchange, uint64_t seq) const {
  const auto chain = [this](uint64_t through) { return history + std::to_string(through); };
  const auto previous = exchange.request().headers.find("Previous-Chain");
  if (previous && previous != chain(seq - 1)) return exchange.respond(refuse(409, "forked"));
  if (seq > inbox.size()) return exchange.respond({.status = 204});

  const Batch& batch = inbox[seq - 1];
  io::HttpResponse head;
  head.headers.add("Batch-Id", io::percent_encode(batch.id)).add("Chain", chain(seq));
  const size_t sent_bytes = seq == broken_seq ? batch.bytes.size() / 2 : batch.bytes.size();
  auto next = [piece = Buffer::copy_of(as_bytes(batch.bytes).first(sent_bytes))](
                  const io::PieceCallback& give) mutable { give(std::exchange(piece, {})); };
  exchange.respond(std::move(head), {batch.bytes.size(), next});
}

}  // namespace relaymesh::bank
