#include "node/audit/request_lines.h"

#include <fmt/format.h>

namespace relaymesh::node {
namespace {

constexpr size_t kMostRecordedPathBytes = 1000;

std::string_view outcome_of(int status) {
  if (status == io::HttpExchange::kNoAnswer || status == 504 || status == 507) return "in_doubt";
  return status < 400 ? "done" : "refused";
}

}  // namespace

void RequestLines::follow(io::HttpExchange& exchange, std::shared_ptr<const Admission> admission,
                          std::string_view action) {
  if (action.empty()) return;
  const auto errand = std::make_shared<Errand>(Errand{exchange.request(), std::move(admission), action});
  const bool only_reads = errand->request.method == "GET";
  exchange.on_answer(lifetime_.guard([this, errand, only_reads](int status) {
    errand->is_answered = true;
    const bool found_nothing = only_reads && (status == 204 || status == io::HttpExchange::kNoAnswer);
    if (!found_nothing) record(errand->request, *errand->admission, errand->action, status);
  }));
  if (only_reads) return;
  unrecorded_.emplace_back(runtime_.now(), errand);
  unanswered_timer_.set_within(kSlowAnswer);
}

void RequestLines::record_unanswered(Instant admitted_by) {
  for (; !unrecorded_.empty() && unrecorded_.front().first <= admitted_by; unrecorded_.pop_front()) {
    const std::shared_ptr<Errand> errand = unrecorded_.front().second.lock();
    if (errand && !errand->is_answered) record(errand->request, *errand->admission, errand->action, std::nullopt);
  }
  if (!unrecorded_.empty()) unanswered_timer_.set_within(AuditLog::kWriteDelay);
}

void RequestLines::record(const io::HttpRequest& request, const Admission& admission, std::string_view action,
                          std::optional<int> status) {
  std::string path;
  for (const std::string& segment : request.path) path.append("/").append(io::percent_encode(segment));
  if (const auto channel = request.parameter("channel"); channel && !channel->empty())
    path.append("?channel=").append(io::percent_encode(*channel));
  add_(AuditLine(
      {.token = admission.caller,
       .client = request.client,
       .action = status ? action : "begin",
       .outcome = outcome_of(status.value_or(io::HttpExchange::kNoAnswer)),
       .status = status.value_or(io::HttpExchange::kNoAnswer),
       .method = std::string_view(request.method).substr(0, 16),
       .path = std::string_view(path).substr(0, kMostRecordedPathBytes),
       .detail = status ? admission.detail : action,
       .more = request.certificate ? fmt::format(R"(,"certificate":"{}")", to_hex(request.certificate->sha256)) : ""}));
}

}  // namespace relaymesh::node
