#include "lab/banks/collector.h"

namespace relaymesh::lab {
namespace {

constexpr int kWaitSeconds = 30;
/// A request this far ahead of its batch saves a wake-up, and still leaves a quiet session with no connection.
constexpr Duration kAskAhead = 2s;
constexpr Duration kPollRetryAfter = 100ms;
/// Each collection costs the gateway a sync, and the mesh a message to the sender.
constexpr Duration kCollectWithin = 2s;

}  // namespace

Collector::Collector(const BankContext& context, const Channel& channel)
    : context_(context),
      channel_(channel),
      read_timer_(context.runtime, [this] { read_next(); }),
      collect_timer_(context.runtime, [this] { collect(); }) {
  const network::Network& network = context.workload.network;
  inbox_ = "/v1/inbox/" + io::percent_encode(network.node(network.sessions()[channel.session].from).name);
  read_next();
}

void Collector::finish(uint64_t through_seq, Task done) {
  through_seq_ = through_seq;
  on_finished_ = std::move(done);
  // A long poll would not say in time that its batch is missing.
  if (!parts_) read_next();
}

void Collector::write_to(Record& record) const {
  append(record.readings, readings_);
  if (!denied_ && !at_end_of_trace()) record.unread.push_back({channel_.session, next_seq_, channel_.name});
}

void Collector::read_next() {
  const uint64_t question = ++questions_;
  read_timer_.cancel();
  if (!at_end_of_trace()) {
    if (on_finished_ && next_seq_ > through_seq_) return std::exchange(on_finished_, {})();
    const BatchIndex batch = batches_[next_seq_ - 1];
    const Instant due = context_.board.instant(context_.workload.batches[batch].due_ms);
    if (due > context_.runtime.now() + kAskAhead) return read_timer_.set(due);
  } else if (!on_finished_) {
    return;
  }
  const bool is_finishing = static_cast<bool>(on_finished_);
  io::HttpCall request{.target =
                           fmt::format("{}/{}/onward?wait={}", inbox_, next_seq_, is_finishing ? 0 : kWaitSeconds) +
                           channel_.parameter()};
  if (!chain_.empty()) request.headers.add("Previous-Chain", chain_);
  request.on_body = [this, question](const io::HttpResponse& head, ByteView piece) {
    return question == questions_ ? take_piece(head, piece) : Status();
  };
  context_.gateway.call(std::move(request), [this, question, is_finishing](const Result<io::HttpResponse>& answer) {
    if (question != questions_) return;
    denied_ = is_finishing && answer && answer->status == 204;
    on_answer(answer);
  });
}

Status Collector::take_piece(const io::HttpResponse& head, ByteView piece) {
  if (!parts_) {
    const io::MultipartReader::Listener listener{std::bind_front(&Collector::begin_batch, this),
                                                 std::bind_front(&Collector::compare, this),
                                                 std::bind_front(&Collector::end_batch, this)};
    RM_ASSIGN(parts_, io::MultipartReader::create(head.headers.find("Content-Type").value_or(""), listener));
  }
  return parts_->add(piece);
}

Status Collector::begin_batch(const io::HttpHeaders& headers) {
  reading_ = {channel_.session, next_seq_};
  read_bytes_ = 0;
  expected_.reset();
  batch_chain_ = headers.find("Chain").value_or("");
  const std::vector<Batch>& batches = context_.workload.batches;
  const auto batch = parse_batch_id(headers.find("Batch-Id").value_or(""));
  if (!batch || *batch >= batches.size() || Channel(batches[*batch].session, batches[*batch].channel) != channel_)
    return {};
  expected_.emplace(context_.payload, *batch, batches[*batch].bytes);
  reading_.batch = *batch;
  reading_.exact = headers.find("Batch-Seq") == std::to_string(next_seq_);
  return {};
}

Status Collector::compare(ByteView piece) {
  reading_.exact = reading_.exact && expected_ && expected_->matches(read_bytes_, piece);
  read_bytes_ += piece.size();
  ++context_.progress.read;
  return {};
}

Status Collector::end_batch() {
  reading_.exact = reading_.exact && read_bytes_ == context_.workload.batches[reading_.batch].bytes;
  readings_.push_back(reading_);
  chain_ = batch_chain_;
  read_ = {next_seq_++, chain_};
  collect_timer_.set_within(kCollectWithin);
  ++context_.progress.read;
  return {};
}

void Collector::on_answer(const Result<io::HttpResponse>& answer) {
  const int status = answer ? answer->status : 0;
  parts_.reset();
  if (status != 200 && status != 410) {
    if (at_end_of_trace() && on_finished_) return std::exchange(on_finished_, {})();
    return read_timer_.set_after(kPollRetryAfter);
  }
  if (status == 410) {
    chain_.clear();
    ++next_seq_;
    ++context_.progress.read;
  }
  read_next();
}

void Collector::collect() {
  io::HttpCall request{.method = "POST", .target = inbox_ + "/collected" + channel_.parameter('?')};
  request.headers.add("Content-Type", "application/json");
  request.body = Buffer::copy_of(as_bytes(fmt::format(R"({{"through":{},"chain":"{}"}})", read_.first, read_.second)));
  context_.gateway.call(std::move(request), [this](const Result<io::HttpResponse>& answer) {
    if (!answer || answer->status != 204) collect_timer_.set_within(kCollectWithin);
  });
}

}  // namespace relaymesh::lab
