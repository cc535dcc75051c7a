// What the operator needs to work on a running mesh.

#include "coordinator/answers.h"
#include "coordinator/episodes.h"
#include "coordinator/may_stop.h"
#include "coordinator/service.h"
#include "node/reporter.h"

namespace relaymesh::coordinator {
namespace {

using io::HttpResponse;

constexpr size_t kMostQuestionBytes = 1024 * 1024;
constexpr long kMostQuestions = 2;
constexpr long kMostHistoryReadings = 4;

HttpResponse not_known(const std::string& why) { return HttpResponse::error(503, "not_known", why); }

}  // namespace

void Service::post_may_stop(const Call& call) {
  call.exchange->read_whole_body(kMostQuestionBytes, [this, exchange = call.exchange](const Buffer& body) {
    const Overview now = overview();
    const Result<StopQuestion> question = read_stop_question(as_text(body.view()), now);
    if (!question) return exchange->respond(HttpResponse::error(400, "bad_request", question.error().message));
    if (const std::string why = why_not_known(now); !why.empty()) return exchange->respond(not_known(why));
    if (asking_.use_count() > kMostQuestions)
      return exchange->respond(HttpResponse::error(429, "busy", "other such questions are being answered"));
    stops_.ask(*question, [exchange, turn = asking_](const Result<std::string>& answer) {
      exchange->respond(answer ? HttpResponse::json(200, *answer) : not_known(answer.error().message));
    });
  });
}

void Service::get_history(const Call& call) {
  const auto from = query_number(*call.exchange, "from");
  const auto to = from ? query_number(*call.exchange, "to") : std::nullopt;
  if (!to) return;
  const uint64_t now = loop_.wall_time().time_since_epoch() / 1s;
  const auto end = static_cast<int64_t>(*to == 0 ? now : std::min(*to, now));
  if (*from > static_cast<uint64_t>(end))
    return call.exchange->respond(
        HttpResponse::error(400, "bad_request", "the period starts after its end, or after now"));
  if (recalling_.use_count() > kMostHistoryReadings)
    return call.exchange->respond(HttpResponse::error(429, "busy", "try again in a moment"));
  const TimeSpan period{query_text(call.exchange->request(), "from") ? static_cast<int64_t>(*from) : end - 24h / 1s,
                        end};
  const auto day_at = [](int64_t time) { return node::day_of(WallTime(std::chrono::seconds(time))); };
  answer_from_disk(loop_, call.exchange,
                   [read = history_.reader(day_at(period.start), day_at(period.end)), period, turn = recalling_] {
                     return read().map([&](const std::string& lines) {
                       return HttpResponse::json(200, episodes_json(read_past(lines, period), period));
                     });
                   });
}

void Service::watch() {
  watch_timer_.set_after(node::Reporter::kGatewayEvery);
  const Overview now = overview();
  history_.note(now);
  incidents_.note_outages(now.health);
  slack_.follow(shelf_.map(), now.health);
}

}  // namespace relaymesh::coordinator
