// What the operator needs to work on a running mesh.

#include "coordinator/answers.h"
#include "coordinator/may_stop.h"
#include "coordinator/service.h"
#include "node/reporter.h"

namespace relaymesh::coordinator {
namespace {

using io::HttpResponse;

constexpr size_t kMostQuestionBytes = 1024 * 1024;
constexpr long kMostQuestions = 2;

}  // namespace

void Service::post_may_stop(const Call& call) {
  call.exchange->read_whole_body(kMostQuestionBytes, [this, exchange = call.exchange](const Buffer& body) {
    const Overview now = overview();
    const Result<StopQuestion> question = read_stop_question(as_text(body.view()), now);
    if (!question) return exchange->respond(HttpResponse::error(400, "bad_request", question.error().message));
    if (const std::string why = why_not_known(now); !why.empty())
      return exchange->respond(HttpResponse::error(503, "not_known", why));
    if (asking_.use_count() > kMostQuestions)
      return exchange->respond(HttpResponse::error(429, "busy", "other such questions are being answered"));
    answer_from_disk(
        loop_, exchange,
        [map = shelf_.map(), tier = adviser_.shared_tier(), trouble = trouble_in(map(), now.health),
         question = *question, threads = settings_.planning.threads, turn = asking_]() -> Result<HttpResponse> {
          return HttpResponse::json(200, may_stop_json(*map, *tier, trouble, question, threads));
        });
  });
}

void Service::watch() {
  watch_timer_.set_after(node::Reporter::kGatewayEvery);
  slack_.follow(shelf_.map(), assess(map(), board_, loop_.now()));
}

}  // namespace relaymesh::coordinator
