#include "node/long_poll.h"

#include "io/log.h"

namespace relaymesh::node {
namespace {

constexpr std::chrono::seconds kWait = 60s;
constexpr Duration kLeastPause = 200ms;
constexpr Duration kMostPause = 5s;

}  // namespace

LongPoll::LongPoll(Runtime& runtime, Clients clients, Subject subject)
    : runtime_(runtime), clients_(clients), subject_(std::move(subject)), timer_(runtime, [this] { ask(); }) {
  restart();
}

void LongPoll::restart() {
  lifetime_.renew();
  timer_.set_after(0s);
}

void LongPoll::ask() {
  // After a failure the coordinator is asked to answer at once, so that its return is noticed.
  const std::chrono::seconds wait = reachable_ ? kWait : 0s;
  const Instant asked = runtime_.now();
  clients_[turn_]->call({.target = fmt::format("{}&wait={}", subject_.target(), wait.count()), .patience = wait + 15s},
                        lifetime_.guard([this, asked](Result<io::HttpResponse> response) {
                          if (take(successful_body(std::move(response)))) {
                            pause_ = kLeastPause;
                            timer_.set(asked + pause_);
                            return;
                          }
                          turn_ = (turn_ + 1) % clients_.size();
                          pause_ = std::clamp(2 * pause_, kLeastPause, kMostPause);
                          timer_.set_after(from_seconds(to_seconds(pause_) * (0.5 + runtime_.random().fraction() / 2)));
                        }));
}

bool LongPoll::take(Result<Buffer> body) {
  if (reachable_ && !body) {
    io::log_warning("coordinator_unreachable",
                    {{"for", subject_.name}, {"url", clients_[turn_]->url()}, {"reason", body.error().message}});
  } else if (!reachable_ && body) {
    io::log_info("coordinator_reachable", {{"for", subject_.name}});
  }
  reachable_ = body.has_value();
  if (!body || body->empty()) return reachable_;
  const Status taken = subject_.take(std::move(*body));
  if (!taken) {
    ++refusals_;
    io::log_warning("coordinator_answer_refused", {{"for", subject_.name}, {"reason", taken.error().message}});
  }
  return taken.has_value();
}

}  // namespace relaymesh::node
