#include "simulator/banks.h"

#include <cmath>
#include "lab/banks/sample_xml.h"

namespace relaymesh::simulator {
namespace {

using Code = custody::Refusal::Code;

/// How long past its wait a caller gives a gateway that may be dead or paused.
constexpr Duration kPatience = 700ms;

}  // namespace

Banks::Banks(testing::VirtualTime& time, Fleet& fleet, History& history, Log& log)
    : time_(time), fleet_(fleet), history_(history), log_(log) {
  next_get_.set_after(0s);
  if (fleet.settings().careless_banks) next_slip_.set_after(pause(1s));
}

size_t Banks::draw_size() {
  Random& random = time_.random();
  const Settings& settings = fleet_.settings();
  const double most_bytes = random.below(40) == 0 ? 3e6 : 2e5;
  const double bytes = random.fraction() < settings.share_worth_recoding
                           ? 1.7e5 + 2e5 * random.fraction()
                           : std::pow(most_bytes, std::sqrt(random.fraction())) - 1;
  return static_cast<size_t>(std::min(bytes, settings.most_batch_bytes));
}

void Banks::submit(size_t size, bool follows) {
  Random& random = time_.random();
  Buffer bytes = Buffer::allocate(size);
  random.fill(bytes.writable());
  const uint64_t kind = random.below(4);
  if (kind == 0) std::ranges::fill(bytes.writable().first(size * 3 / 4), ' ');
  if (kind == 1)
    std::ranges::copy(lab::sample_xml(Reader(bytes.view()).fixed<uint64_t>(), size * 3 / 4), bytes.writable().begin());

  // Every channel uses the same ids, for other bytes.
  custody::Submission submission{fmt::format("{}-{}", index(history_.from), history_.batches.size() + 1)};
  const auto last = std::find_if(history_.batches.rbegin(), history_.batches.rend(), std::not_fn(&Batch::is_optional));
  if (last != history_.batches.rend() && follows) submission.after = last->id();
  if (random.below(2) == 0) submission.bytes = bytes.size();
  Batch& batch = history_.batches.emplace_back(Batch{submission, bytes, time_.now()});
  batch.is_optional = fleet_.settings().careless_banks && random.below(4) == 0;
  log_.note("{} is submitted, {} bytes", batch.id(), bytes.size());
  retries_.try_emplace(&batch, time_, [this, &batch] { put(batch); });
  put(batch);
}

void Banks::put(Batch& batch) {
  const Duration wait = time_.random().below(3) == 0 ? 0s : 2s;
  Timer& retry = retries_.at(&batch);
  retry.set_after(wait + kPatience);
  Gateway* gateway = fleet_.gateway(history_.from);
  if (gateway == nullptr) return;
  ++batch.submissions;
  gateway->put(history_.channel, batch.submission, batch.bytes, wait,
               [this, &batch, &retry, sent = time_.now()](const auto& answer) {
                 if (!answer) {
                   log_.note("{} is refused: {}", batch.id(), answer.error().message);
                   const Code code = answer.error().code;
                   log_.demand(!fleet_.world().rogue || code == Code::kCatchingUp || code == Code::kPredecessorMissing,
                               Property::kBystander, "{} is refused: {}", batch.id(), answer.error().message);
                   history_.on_put_refused(batch, answer.error(), sent);
                 } else if (!*answer) {
                   log_.note("{} is pending", batch.id());
                   history_.on_pending(batch, sent);
                 } else {
                   log_.note("{} has a receipt as number {}, {} bytes", batch.id(), (*answer)->seq, batch.bytes.size());
                   history_.on_receipt(batch, **answer);
                 }
                 const Duration after_refusal = hurries() && log_.prompt_chains() ? 100ms : 1500ms;
                 // Now and then a receipt is lost on its way, and the bank asks again.
                 batch.is_withdrawn || (batch.has_receipt() && time_.random().below(10) != 0)
                     ? retry.cancel()
                     : retry.set_after(pause(answer ? fleet_.settings().repeat_gap : after_refusal));
               });
}

void Banks::get() {
  const Duration wait = time_.random().below(3) == 0 ? 0ms : 500ms;
  next_get_.set_after(wait + kPatience);
  if (Gateway* gateway = fleet_.gateway(other_bank(history_.from))) {
    const uint64_t seq = read_.seq + 1;
    const bool confirms = wait > 0ms;
    gateway->get(history_.channel, seq, read_.chain, wait, confirms,
                 [this, gateway, seq, confirms, asked = time_.now()](const auto& answer) {
                   if (seq != read_.seq + 1) return;
                   on_got(*gateway, seq, asked, confirms, answer);
                   // A number means nothing on another chain. Where there may be one, it is told only to a process that
                   // has just found no fault in this one.
                   const bool same_chain = !history_.may_fork() || answer || answer.error().code == Code::kCatchingUp;
                   if (same_chain && read_.chain && (time_.random().below(3) == 0 || hurries())) collect(*gateway);
                 });
  }
}

void Banks::collect(Gateway& gateway) {
  collected_ = read_;
  history_.on_collecting(read_.seq);
  gateway.collect(history_.channel, read_.seq, [](const custody::Outcome<void>&) {});
}

void Banks::be_careless() {
  next_slip_.set_after(pause(2s));
  Gateway* gateway = fleet_.gateway(other_bank(history_.from));
  if (time_.random().below(4) == 0) {
    log_.note("the collector of {} crashes, and goes back to {}", index(other_bank(history_.from)), collected_.seq);
    read_ = collected_;
    next_get_.set_after(pause(3s));
    next_slip_.set_after(3s + pause(6s));
  } else if (gateway != nullptr) {
    constexpr uint64_t kNeverReached = 1'000'000;
    gateway->collect(history_.channel, kNeverReached, [this](const custody::Outcome<void>& answer) {
      log_.demand(!answer, Property::kRefusal, "a collection of batches that never came was confirmed");
    });
  }
}

void Banks::on_got(const Gateway& gateway, uint64_t seq, Instant asked, bool confirmed,
                   const custody::Outcome<std::optional<Released>>& answer) {
  next_get_.set_after(pause(200ms));
  if (!answer) {
    log_.note("number {} from {} is refused: {}", seq, index(history_.from), answer.error().message);
    history_.on_get_refused(seq, answer.error(), asked, confirmed,
                            gateway.custody->inbox_stats({history_.from, history_.channel}).last_seq);
    if (answer.error().code == Code::kForked || answer.error().code == Code::kExpired) start_over();
  } else if (const std::optional<Released>& released = *answer) {
    log_.note("{} is released as number {}", released->info.id, seq);
    history_.on_release(seq, *released, asked);
    read_.seq = seq;
    read_.chain = released->info.chain;
    // A reader that lags leaves batches that only the gateways hold.
    next_get_.set_after(pause(time_.random().below(20) == 0 && !hurries() ? 3000ms : 20ms));
  } else {
    history_.on_nothing_newer(seq, asked, confirmed);
  }
}

void Banks::start_over() {
  const Gateway* gateway = fleet_.gateway(other_bank(history_.from));
  if (gateway == nullptr || !history_.may_fork()) return;
  // A gateway that is catching up may have a mark past its last batch, and takes it back if the sender has lost those
  // too.
  const custody::InboxStats inbox = gateway->custody->inbox_stats({history_.from, history_.channel});
  read_.seq = std::min(inbox.collected_seq, inbox.last_seq);
  read_.chain.reset();
}

bool Banks::settled() const {
  const auto is_through = [](const Batch& batch) {
    return batch.is_withdrawn || (batch.has_receipt() && batch.released);
  };
  return history_.may_fork() ? is_through(history_.batches.back()) : std::ranges::all_of(history_.batches, is_through);
}

}  // namespace relaymesh::simulator
