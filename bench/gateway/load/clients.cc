#include "clients.h"

#include <cstdio>

namespace relaymesh::load {
namespace {

constexpr int kWaitSeconds = 60;
constexpr Duration kRepeatAfter = 20ms;
/// Soon enough that no spool fills, and seldom enough that its syncs are not what is measured.
constexpr Duration kCollectWithin = 500ms;

std::unique_ptr<lab::Switchboard> connect_to(io::EventLoop& loop, const Bank& bank) {
  auto gateway = lab::Switchboard::create(loop, bank.members);
  if (!gateway) give_up(gateway.error().message);
  return std::move(*gateway);
}

}  // namespace

double monotonic_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void give_up(std::string_view why) {
  fmt::print(stderr, "bench_load: {}\n", why);
  std::_Exit(1);
}

Sender::Sender(io::EventLoop& loop, const Job& job, Tally& tally, size_t clients)
    : loop_(loop),
      job_(job),
      tally_(tally),
      due_timer_(loop, [this] { begin_those_due(); }),
      repeat_timer_(loop, [this] {
        for (const Exchange& exchange : std::exchange(to_repeat_, {})) ask(exchange);
      }) {
  std::vector<double> weights;
  for (const Flow& flow : job.flows) {
    std::unique_ptr<lab::Switchboard>& gateway = gateways_[flow.from];
    if (!gateway) gateway = connect_to(loop, job.banks.at(flow.from));
    lines_.push_back(&gateway->new_line());
    weights.push_back(flow.weight);
  }
  flows_ = {weights.begin(), weights.end()};
  for (size_t i = 0; i < clients; ++i) begin(monotonic_seconds());
  if (job.requests_per_second > 0) begin_those_due();
}

void Sender::begin_those_due() {
  std::exponential_distribution gap(job_.requests_per_second / static_cast<double>(job_.threads));
  const double now = monotonic_seconds();
  for (; next_due_ <= now; next_due_ += gap(chance_)) begin(next_due_);
  due_timer_.set_after(std::chrono::ceil<Duration>(std::chrono::duration<double>(next_due_ - now)));
}

void Sender::begin(double due) {
  if (tally_.is_sending) ask({flows_(chance_), tally_.begun.fetch_add(job_.batches_in_request), due});
}

void Sender::ask(const Exchange& exchange) {
  lines_[exchange.flow]->call(request_for(exchange), std::bind_front(&Sender::on_answer, this, exchange));
}

io::HttpCall Sender::request_for(const Exchange& exchange) const {
  const std::string outbox = "/v1/outbox/" + job_.flows[exchange.flow].to;
  const int wait = job_.awaits_receipts ? kWaitSeconds : 0;
  const auto content = [this](BatchIndex batch) { return job_.payload_of(batch).piece(0, job_.bytes_of(batch)); };
  if (job_.batches_in_request == 1) {
    return {.method = "PUT",
            .target = fmt::format("{}/{}?wait={}", outbox, lab::batch_id(exchange.first_batch), wait),
            .body = content(exchange.first_batch)};
  }
  const io::MultipartWriter writer(loop_.random());
  std::vector<Buffer> pieces;
  for (BatchIndex batch = exchange.first_batch; batch < exchange.first_batch + job_.batches_in_request; ++batch) {
    const std::string head = writer.head(io::HttpHeaders().add("Batch-Id", lab::batch_id(batch)), job_.bytes_of(batch));
    pieces.push_back(Buffer::copy_of(as_bytes(head)));
    pieces.push_back(content(batch));
  }
  pieces.push_back(Buffer::copy_of(as_bytes(writer.ending())));
  io::HttpCall request{.method = "POST", .target = fmt::format("{}?wait={}", outbox, wait), .body = flatten(pieces)};
  request.headers.add("Content-Type", writer.content_type());
  return request;
}

void Sender::on_answer(Exchange exchange, const Result<io::HttpResponse>& answer) {
  const int status = answer ? answer->status : 0;
  if (status == 0 || status == 207 || status == 429 || status == 503 || status == 504) {
    if (tally_.repeated_requests++ == 0) {
      fmt::print(stderr, "bench_load: the first repeat follows {} {:.200}\n", status,
                 answer ? answer->body_text() : std::string_view(answer.error().message));
    }
    to_repeat_.push_back(std::move(exchange));
    return repeat_timer_.set_within(kRepeatAfter);
  }
  if (status != 200 && (status != 202 || job_.awaits_receipts))
    give_up(fmt::format("a submission got {} {:.500}", status, answer->body_text()));
  const double now = monotonic_seconds();
  exchange.answered = now;
  exchange.status = status;
  exchange.answer = answer->body;
  exchanges_.push_back(std::move(exchange));
  if (job_.clients > 0) begin(now);
  tally_.accepted += job_.batches_in_request;
}

Reader::Reader(io::EventLoop& loop, const Job& job, Tally& tally, const Flow& flow, std::vector<BatchIndex>& inbox)
    : job_(job),
      tally_(tally),
      inbox_(inbox),
      path_("/v1/inbox/" + flow.from),
      gateway_(connect_to(loop, job.banks.at(flow.to))),
      line_(gateway_->new_line()),
      read_timer_(loop, [this] { read_next(); }),
      collect_timer_(loop, [this] { collect(); }) {
  read_next();
}

void Reader::read_next() {
  parts_.reset();
  io::HttpCall request{.target = fmt::format("{}/{}/onward?wait={}", path_, inbox_.size() + 1, kWaitSeconds)};
  if (!chain_.empty()) request.headers.add("Previous-Chain", chain_);
  request.on_body = [this](const io::HttpResponse& head, ByteView piece) -> Status {
    if (!parts_) {
      const io::MultipartReader::Listener listener{std::bind_front(&Reader::begin_batch, this),
                                                   std::bind_front(&Reader::compare, this),
                                                   std::bind_front(&Reader::end_batch, this)};
      RM_ASSIGN(parts_, io::MultipartReader::create(head.headers.find("Content-Type").value_or(""), listener));
    }
    if (const Status taken = parts_->add(piece); !taken)
      give_up(fmt::format("{}/{}: {}", path_, inbox_.size() + 1, taken.error().message));
    return {};
  };
  line_.call(std::move(request), [this](const Result<io::HttpResponse>& answer) {
    if (answer && answer->status / 100 == 4 && answer->status != 429)
      give_up(fmt::format("{} got {} {:.500}", path_, answer->status, answer->body_text()));
    answer && answer->status == 200 ? read_next() : read_timer_.set_after(kRepeatAfter);
  });
}

Status Reader::begin_batch(const io::HttpHeaders& headers) {
  const std::optional<BatchIndex> batch = lab::parse_batch_id(headers.find("Batch-Id").value_or(""));
  if (!batch) return fail("nobody sent that id");
  if (headers.find("Batch-Seq") != std::to_string(inbox_.size() + 1)) return fail("it has another number");
  batch_ = *batch;
  batch_chain_ = headers.find("Chain").value_or("");
  read_bytes_ = 0;
  return {};
}

Status Reader::compare(ByteView piece) {
  if (!job_.payload_of(batch_).matches(read_bytes_, piece)) return fail("its bytes are not those that were sent");
  read_bytes_ += piece.size();
  return {};
}

Status Reader::end_batch() {
  if (read_bytes_ != job_.bytes_of(batch_)) return fail("it is too short");
  inbox_.push_back(batch_);
  chain_ = batch_chain_;
  ++tally_.read;
  collect_timer_.set_within(kCollectWithin);
  return {};
}

void Reader::collect() {
  io::HttpCall request{.method = "POST", .target = path_ + "/collected"};
  request.headers.add("Content-Type", "application/json");
  request.body = Buffer::copy_of(as_bytes(fmt::format(R"({{"through":{},"chain":"{}"}})", inbox_.size(), chain_)));
  line_.call(std::move(request), [this](const Result<io::HttpResponse>& answer) {
    if (!answer || answer->status != 204) collect_timer_.set_within(kCollectWithin);
  });
}

}  // namespace relaymesh::load
