#include "lab/banks/submitter.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <cmath>

#include "http/multipart.h"
#include "io/log.h"

namespace relaymesh::lab {
namespace {

namespace json = boost::json;

constexpr Duration kReceiptWait = 60s;
/// With more of a session's requests waiting to be accepted, the batches that fall due gather for the next.
constexpr size_t kMostHastyCalls = 2;
/// Fewer go one by one while there is room, and so keep their place behind a slow one.
constexpr size_t kLeastGathered = 8;
constexpr size_t kMostBatchesInCall = 1000;
/// Leaves room for the parts' heads.
constexpr uint64_t kMostBytesInCall = 3'900'000;
constexpr Duration kRetryAfter = 100ms;
constexpr size_t kPieceBytes = 256 * 1024;
/// So much of a run's receipts is checked after it, since their signatures would take cores from the nodes.
constexpr uint64_t kMostUncheckedBytes = 500'000'000;

io::StreamedBody stream_of(Payload payload, uint64_t bytes) {
  return {bytes, [payload = std::move(payload), bytes, offset = uint64_t{0}](const io::PieceCallback& give) mutable {
            const size_t size = std::min<uint64_t>(kPieceBytes, bytes - offset);
            offset += size;
            give(payload.piece(offset - size, size));
          }};
}

/// Null if there is none.
const json::value& member(const json::value& object, std::string_view name) {
  static const json::value none;
  const json::value* found = object.is_object() ? object.get_object().if_contains(name) : nullptr;
  return found != nullptr ? *found : none;
}

int64_t number_in(const json::value& object, std::string_view name) {
  return member(object, name).is_int64() ? member(object, name).get_int64() : 0;
}

std::span<const json::value> list_in(const json::value& object, std::string_view name) {
  const json::array* list = member(object, name).if_array();
  return list != nullptr ? std::span(list->data(), list->size()) : std::span<const json::value>();
}

json::value json_of(const Result<io::HttpResponse>& answer) {
  json::error_code error;
  return answer ? json::parse(answer->body_text(), error) : json::value(answer.error().message);
}

}  // namespace

Submitter::Submitter(const BankContext& context, const Channel& channel, size_t most_calls, WaitingRoom& room,
                     ReceiptChecker checker)
    : context_(context),
      channel_(channel),
      most_calls_(most_calls),
      room_(room),
      checker_(std::move(checker)),
      timer_(context.runtime, [this] { pump(); }) {
  const network::Network& network = context.workload.network;
  peer_ = io::percent_encode(network.node(network.sessions()[channel.session].to).name);
  for (const BatchIndex batch : context.workload.by_channel.at(channel)) submissions_.push_back({batch});
  pump();
}

void Submitter::pump() {
  const Instant now = context_.runtime.now();
  for (; due_ < submissions_.size(); ++due_) {
    const Instant due = context_.board.instant(context_.workload.batches[submissions_[due_].batch].due_ms);
    if (due > now) {
      timer_.set_by(due);
      break;
    }
    to_put_.insert(due_);
  }
  if (!to_await_.empty() && !awaits_receipts_) await_receipts();
  if (!failing_) {
    // The answer must come before the bank gives up, or it would not know whether the batch was accepted.
    const Duration wait =
        std::clamp<Duration>(context_.board.instant(context_.deadline_ms) - now - 1s, 0s, kReceiptWait);
    while (!to_put_.empty() && calls_ < most_calls_) {
      const bool is_small = bytes_at(*to_put_.begin()) <= kPieceBytes;
      if (is_small && calls_ - waiting_calls_ >= kMostHastyCalls) break;
      const Places places = take_due();
      // A request for many would be answered only with the last of their receipts.
      put(places, places.size() == 1 && may_wait() ? wait : 0s);
    }
  } else if (now < retry_at_) {
    timer_.set_by(retry_at_);
  } else if (!on_trial_ && !to_put_.empty()) {
    on_trial_ = to_put_.extract(to_put_.begin()).value();
    put({*on_trial_}, 0s);
  }
}

bool Submitter::may_wait() const {
  // One stalled session must leave room for the bank's others.
  return waiting_calls_ == 0 || (room_.taken < room_.places && waiting_calls_ <= room_.places / 2);
}

Submitter::Places Submitter::take_due() {
  Places places{to_put_.extract(to_put_.begin()).value()};
  uint64_t bytes = bytes_at(places.front());
  if (bytes > kPieceBytes || (to_put_.size() + 1 < kLeastGathered && may_wait())) return places;
  for (size_t next = places.front() + 1; to_put_.contains(next) && places.size() < kMostBatchesInCall; ++next) {
    bytes += bytes_at(next);
    if (bytes_at(next) > kPieceBytes || bytes > kMostBytesInCall) break;
    places.push_back(to_put_.extract(next).value());
  }
  return places;
}

io::HttpCall Submitter::request_for(size_t place) const {
  const BatchIndex batch = submissions_[place].batch;
  io::HttpCall request{.method = "PUT", .target = fmt::format("/v1/outbox/{}/{}", peer_, batch_id(batch))};
  const uint64_t bytes = bytes_at(place);
  Payload payload(context_.payload, batch, bytes);
  if (bytes <= kPieceBytes) {
    request.body = payload.piece(0, bytes);
  } else {
    request.streamed_body = stream_of(std::move(payload), bytes);
  }
  return request;
}

io::HttpCall Submitter::request_for(const Places& places) const {
  const io::MultipartWriter writer(context_.runtime.random());
  std::vector<Buffer> pieces;
  for (const size_t place : places) {
    const BatchIndex batch = submissions_[place].batch;
    const uint64_t bytes = bytes_at(place);
    pieces.push_back(Buffer::copy_of(as_bytes(writer.head(io::HttpHeaders().add("Batch-Id", batch_id(batch)), bytes))));
    pieces.push_back(Payload(context_.payload, batch, bytes).piece(0, bytes));
  }
  pieces.push_back(Buffer::copy_of(as_bytes(writer.ending())));
  io::HttpCall request{.method = "POST", .target = "/v1/outbox/" + peer_, .body = flatten(pieces)};
  request.headers.add("Content-Type", writer.content_type());
  return request;
}

void Submitter::put(const Places& places, Duration wait) {
  for (const size_t place : places) ++submissions_[place].attempts;
  const size_t first = places.front();
  io::HttpCall request = places.size() == 1 ? request_for(first) : request_for(places);
  if (first > 0 && submissions_[first - 1].receipt_ms == kNever)
    request.headers.add("After", batch_id(submissions_[first - 1].batch));
  request.target += fmt::format("?wait={:.1f}", to_seconds(wait)) + channel_.parameter();
  ++calls_;
  if (wait > 0s && waiting_calls_++ > 0) ++room_.taken;
  const double asked_ms = context_.board.now_ms();
  context_.gateway.call(std::move(request), [this, places, wait, asked_ms](const Result<io::HttpResponse>& answer) {
    --calls_;
    if (wait > 0s && --waiting_calls_ > 0) --room_.taken;
    on_answer(places, asked_ms, answer);
    pump();
  });
}

void Submitter::on_answer(const Places& places, double asked_ms, const Result<io::HttpResponse>& answer) {
  const int status = answer ? answer->status : 0;
  if (on_trial_ == places.front()) {
    on_trial_.reset();
    failing_ = false;
  }
  if (places.size() == 1 && status == 200) return on_receipt(places.front(), answer->body_text());
  const json::value body = json_of(answer);
  const std::span<const json::value> verdicts = list_in(body, "batches");
  if (verdicts.size() != places.size()) {
    to_put_.insert(places.begin() + 1, places.end());
    return on_verdict(places.front(), status, asked_ms, body);
  }
  for (size_t i = 0; i < places.size(); ++i)
    on_verdict(places[i], static_cast<int>(number_in(verdicts[i], "status")), asked_ms, verdicts[i]);
}

void Submitter::on_verdict(size_t place, int status, double asked_ms, const json::value& verdict) {
  if (status == 200) return on_receipt(place, json::serialize(member(verdict, "receipt")));
  submissions_[place].accepted |= status == 202;
  if (const uint64_t seq = number_in(verdict, "seq"); status == 202 && seq > 0)
    return void(to_await_.emplace(seq, place));
  const bool in_doubt = member(verdict, "error") == "checking_routes";
  if (status == 422 || in_doubt) refusals_.push_back({channel_.session, asked_ms, context_.board.now_ms(), in_doubt});
  to_put_.insert(place);
  if (std::exchange(failing_, true)) return;
  retry_at_ = context_.runtime.now() + kRetryAfter;
  if (std::exchange(logged_status_, status) == status) return;
  io::log_info("batch_not_taken", {{"outbox", "/v1/outbox/" + peer_},
                                   {"batch", submissions_[place].batch},
                                   {"at_ms", std::lround(context_.board.now_ms())},
                                   {"answer", json::serialize(verdict)}});
}

void Submitter::await_receipts() {
  awaits_receipts_ = true;
  const uint64_t after = to_await_.begin()->first - 1;
  const std::string target =
      fmt::format("/v1/receipts/{}?after={}&wait={}", peer_, after, kReceiptWait / 1s) + channel_.parameter();
  context_.gateway.call({.target = target}, [this](const Result<io::HttpResponse>& answer) {
    awaits_receipts_ = false;
    on_receipts(answer);
    pump();
  });
}

void Submitter::on_receipts(const Result<io::HttpResponse>& answer) {
  const json::value body = json_of(answer);
  const std::span<const json::value> receipts = list_in(body, "receipts");
  for (const json::value& receipt : receipts) {
    while (const auto awaited = to_await_.extract(number_in(receipt, "seq"))) {
      // A gateway that has lost its disk may have given the number to another.
      const size_t place = awaited.mapped();
      const bool is_same = member(receipt, "id") == json::string_view(batch_id(submissions_[place].batch));
      is_same ? on_receipt(place, json::serialize(receipt)) : void(to_put_.insert(place));
    }
  }
  if (!receipts.empty()) return;
  // The gateway may have lost them.
  for (const auto& [seq, place] : std::exchange(to_await_, {})) to_put_.insert(place);
}

void Submitter::on_receipt(size_t place, std::string_view body) {
  Submission& submission = submissions_[place];
  submission.accepted = true;
  submission.receipt_ms = context_.board.now_ms();
  submission.receipt_seq = seq_in(body);
  if (submission.receipt_seq != 0 && (context_.progress.receipt_bytes += body.size()) <= kMostUncheckedBytes) {
    submission.unchecked_receipt = body;
  } else {
    checker_.check(body, context_.workload.batches[submission.batch].bytes, submission, channel_.name);
  }
  ++context_.progress.acknowledged;
}

void Submitter::write_to(Record& record) const {
  append(record.submissions, submissions_);
  append(record.refusals, refusals_);
}

}  // namespace relaymesh::lab
