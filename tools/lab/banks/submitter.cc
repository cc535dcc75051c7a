#include "lab/banks/submitter.h"

#include <cmath>

#include "io/log.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kReceiptWait = 60s;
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

}  // namespace

Submitter::Submitter(const BankContext& context, SessionIndex session, size_t most_calls, WaitingRoom& room,
                     ReceiptChecker checker)
    : context_(context),
      session_(session),
      most_calls_(most_calls),
      room_(room),
      checker_(std::move(checker)),
      timer_(context.runtime, [this] { pump(); }) {
  const network::Network& network = context.workload.network;
  outbox_ = "/v1/outbox/" + io::percent_encode(network.node(network.sessions()[session].to).name);
  for (const BatchIndex batch : context.workload.by_session[session]) submissions_.push_back({batch});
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
  while (!to_await_.empty() && may_wait()) call(to_await_.extract(to_await_.begin()).value(), kReceiptWait, {});
  if (!failing_) {
    // The answer must come before the bank gives up, or it would not know whether the batch was accepted.
    const Duration wait =
        std::clamp<Duration>(context_.board.instant(context_.deadline_ms) - now - 1s, 0s, kReceiptWait);
    while (!to_put_.empty() && calls_ < most_calls_)
      put(to_put_.extract(to_put_.begin()).value(), may_wait() ? wait : 0s);
  } else if (now < retry_at_) {
    timer_.set_by(retry_at_);
  } else if (!on_trial_ && !to_put_.empty()) {
    on_trial_ = to_put_.extract(to_put_.begin()).value();
    put(*on_trial_, 0s);
  }
}

bool Submitter::may_wait() const {
  // One stalled session must leave room for the bank's others.
  return waiting_calls_ == 0 || (room_.taken < room_.places && waiting_calls_ <= room_.places / 2);
}

void Submitter::put(size_t place, Duration wait) {
  Submission& submission = submissions_[place];
  ++submission.attempts;
  const uint64_t bytes = context_.workload.batches[submission.batch].bytes;
  io::HttpCall request{.method = "PUT"};
  if (place > 0 && submissions_[place - 1].receipt_ms == kNever) {
    request.headers.add("After", batch_id(submissions_[place - 1].batch));
  }
  Payload payload(context_.payload, submission.batch, bytes);
  if (bytes <= kPieceBytes) {
    request.body = payload.piece(0, bytes);
  } else {
    request.streamed_body = stream_of(std::move(payload), bytes);
  }
  call(place, wait, std::move(request));
}

void Submitter::call(size_t place, Duration wait, io::HttpCall call) {
  call.target = fmt::format("{}/{}?wait={:.1f}", outbox_, batch_id(submissions_[place].batch), to_seconds(wait));
  ++calls_;
  if (wait > 0s && waiting_calls_++ > 0) ++room_.taken;
  context_.gateway.call(
      std::move(call), [this, place, wait, asked_ms = context_.board.now_ms()](const Result<io::HttpResponse>& answer) {
        --calls_;
        if (wait > 0s && --waiting_calls_ > 0) --room_.taken;
        on_answer(place, asked_ms, answer);
        pump();
      });
}

void Submitter::on_answer(size_t place, double asked_ms, const Result<io::HttpResponse>& answer) {
  const int status = answer ? answer->status : 0;
  if (on_trial_ == place) {
    on_trial_.reset();
    failing_ = false;
  }
  submissions_[place].accepted |= status == 200 || status == 202;
  if (status == 200) return on_receipt(place, answer->body_text());
  if (status == 202) return void(to_await_.insert(place));
  const bool in_doubt = status == 503 && answer->body_text().starts_with(R"({"error":"checking_routes")");
  if (status == 422 || in_doubt) refusals_.push_back({session_, asked_ms, context_.board.now_ms(), in_doubt});
  to_put_.insert(place);
  if (std::exchange(failing_, true)) return;
  retry_at_ = context_.runtime.now() + kRetryAfter;
  if (std::exchange(logged_status_, status) == status) return;
  io::log_info("batch_not_taken", {{"outbox", outbox_},
                                   {"batch", submissions_[place].batch},
                                   {"at_ms", std::lround(context_.board.now_ms())},
                                   {"answer", answer ? answer->body_text() : answer.error().message}});
}

void Submitter::on_receipt(size_t place, std::string_view body) {
  Submission& submission = submissions_[place];
  submission.receipt_ms = context_.board.now_ms();
  submission.receipt_seq = seq_in(body);
  if (submission.receipt_seq != 0 && (context_.progress.receipt_bytes += body.size()) <= kMostUncheckedBytes) {
    submission.unchecked_receipt = body;
  } else {
    checker_.check(body, context_.workload.batches[submission.batch].bytes, submission);
  }
  ++context_.progress.acknowledged;
}

void Submitter::write_to(Record& record) const {
  append(record.submissions, submissions_);
  append(record.refusals, refusals_);
}

}  // namespace relaymesh::lab
