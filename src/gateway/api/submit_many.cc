// `POST /v1/outbox/PEER`. No batch is accepted before the whole body has come and made sense, so a request that is
// cut short has no effect, as a group's router assumes of every request.

#include <boost/json/serialize.hpp>

#include "custody/in_turn.h"
#include "custody/messages.h"
#include "gateway/api/batch_parts.h"
#include "gateway/api/body_reader.h"
#include "gateway/api/handlers.h"
#include "gateway/api/properties.h"
#include "gateway/api/submitting.h"
#include "gateway/api/views.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;
using Code = custody::Refusal::Code;

/// Parsing so few costs less than handing them to another thread.
constexpr size_t kMostInlineBytes = 32 * 1024;

/// What became of one request's batches. Those after the last verdict were not tried, but for a `rejected` one.
struct Report {
  std::vector<std::string> ids;
  std::vector<custody::Verdict> verdicts;
  /// Of those that have no receipt yet, by their place, if their numbers are known.
  std::map<size_t, custody::BatchInfo> pending;
  std::optional<Rejection> rejected;
  json::object session;
  /// Of those that have any, by their place.
  std::map<size_t, custody::Properties> incidental;

  [[nodiscard]] io::HttpHeaders headers() const {
    DroppedProperties dropped;
    for (const auto& [place, properties] : incidental) {
      if (place >= verdicts.size() || !verdicts[place]) break;
      if (const std::optional<custody::Receipt>& receipt = *verdicts[place])
        dropped.compare(properties, receipt->details);
      if (pending.contains(place)) dropped.compare(properties, pending.at(place).details);
    }
    return dropped.headers();
  }

  [[nodiscard]] int status() const {
    const auto is_refused = [](const custody::Verdict& one) { return !one || (*one && is_stopped((*one)->fate())); };
    if (rejected || std::ranges::any_of(verdicts, is_refused)) return 207;
    return std::ranges::all_of(verdicts, [](const custody::Verdict& one) { return one->has_value(); }) ? 200 : 202;
  }

  /// Null unless the batch was delivered.
  [[nodiscard]] const custody::Receipt* receipt_at(size_t place) const {
    if (place >= verdicts.size() || !verdicts[place]) return nullptr;
    const std::optional<custody::Receipt>& receipt = *verdicts[place];
    return receipt && !is_stopped(receipt->fate()) ? &*receipt : nullptr;
  }

  /// For any other.
  [[nodiscard]] std::string text_of(size_t place) const {
    const auto refusal = [&](const Rejection& why) {
      // JSON cannot hold an id that is not text.
      const std::string id = custody::is_valid_id(ids[place]) ? ids[place] : io::percent_encode(ids[place]);
      json::object view{{"id", id}, {"status", why.status}, {"error", why.code}, {"message", why.message}};
      view.insert(why.details.begin(), why.details.end());
      return json::serialize(view);
    };
    if (place == verdicts.size() && rejected) return refusal(*rejected);
    if (place >= verdicts.size()) return refusal({424, "not_tried", "a batch before it was refused"});
    const custody::Verdict& verdict = verdicts[place];
    if (!verdict) return refusal(Rejection::of(verdict.error()));
    if (const std::optional<custody::Receipt>& receipt = *verdict) return refusal(Rejection::stopped(*receipt));
    json::object view = pending.contains(place) ? batch_view(pending.at(place)) : json::object{{"id", ids[place]}};
    view["status"] = 202;
    view["delivery"] = "unknown";
    return json::serialize(view);
  }

  [[nodiscard]] std::string text() const {
    std::string text = json::serialize(session);
    text.back() = ',';
    text += R"("batches":[)";
    if (const custody::Receipt* first = receipt_at(0)) text.reserve(ids.size() * custody::usual_json_bytes(*first));
    for (size_t place = 0; place < ids.size(); ++place) {
      if (place > 0) text += ',';
      const custody::Receipt* receipt = receipt_at(place);
      if (receipt == nullptr) {
        text += text_of(place);
        continue;
      }
      custody::append_quoted(text.append(R"({"id":)"), ids[place]);
      custody::append_json(text.append(R"(,"status":200,"receipt":)"), *receipt);
      text += '}';
    }
    text += "]}\n";
    return text;
  }
};

void answer(const Call& call, const ChannelId& to, const std::shared_ptr<Report>& report) {
  if (report->verdicts.empty() && report->rejected) return call.refuse(*report->rejected);
  if (report->rejected) ++call.api().refusals[report->rejected->code];
  describe_session(call, to, report->session);
  std::string taken = fmt::format("{} of {}:", report->verdicts.size(), report->ids.size());
  for (size_t place = 0; place < report->verdicts.size(); ++place)
    taken.append(" ").append(io::percent_encode(report->ids[place]));
  call.note(std::move(taken));
  call.answer_with_text(
      report->status(), report->ids.size(), [report] { return report->text(); }, report->headers());
}

/// Stands in for a denial that is too old to be confirmed.
custody::Refusal chain_was_taken() {
  return {Code::kCatchingUp, "this gateway took its peer's chain during the request. Repeat it"};
}

/// A batch may be refused while it waits for its receipt. A new one behind it cannot then be called untried.
std::optional<Rejection> find_doubt(const std::vector<custody::Verdict>& verdicts, const std::vector<bool>& are_new,
                                    size_t refused) {
  for (size_t place = refused + 1; place < verdicts.size(); ++place) {
    if (!are_new[place]) continue;
    if (verdicts[place]) {
      return Rejection{504, "in_doubt",
                       "the session changed under this request, which has had some of its effect: repeat it"};
    }
    if (verdicts[place].error().code == Code::kDiskFailed) return Rejection::of(verdicts[place].error());
  }
  return std::nullopt;
}

/// `refusal` is of the batch after the verdicts. `epoch` is the outbox's from before it was refused.
void explain_and_answer(const Call& call, const ChannelId& to, const std::shared_ptr<Report>& report,
                        std::optional<custody::Refusal> refusal, const std::string& epoch) {
  const custody::Custody& custody = call.gateway().custody(to);
  for (size_t place = 0; place < report->verdicts.size(); ++place) {
    const custody::Verdict& verdict = report->verdicts[place];
    if (!verdict || verdict->has_value()) continue;
    if (auto sent = custody.find_sent(to, report->ids[place])) report->pending[place] = std::move(sent->batch);
  }
  if (!refusal) return answer(call, to, report);
  if (refusal->denies && custody.outbox_stats(to).epoch != epoch) refusal = chain_was_taken();
  explain_refusal(call, to, report->ids[report->verdicts.size()], *refusal, [=](const Rejection& rejection) {
    report->rejected = rejection;
    answer(call, to, report);
  });
}

/// A request that is being read, or waits in the lobby. The API owns it until it is submitted.
class Arrivals : public Transfer, public std::enable_shared_from_this<Arrivals> {
 public:
  Arrivals(const Call& call, const ChannelId& to, Duration wait, custody::Submission order)
      : call_(call),
        to_(to),
        wait_(wait),
        order_(std::move(order)),
        reader_(call, to.peer, kMaxManyBytes, std::bind_front(&Arrivals::parse, this),
                std::bind_front(&Arrivals::on_read, this)) {}

 private:
  [[nodiscard]] custody::Custody& custody() const { return call_.gateway().custody(to_); }

  void parse(std::vector<Buffer> body, const custody::Reply<void>& taken) {
    const auto parsed = std::make_shared<custody::Outcome<std::vector<BatchPart>>>();
    const bool is_short = size_of(body) <= kMostInlineBytes;
    const Task job = [parsed, body = std::move(body),
                      type = std::string(call_.request().headers.find("Content-Type").value_or(""))] {
      *parsed = parse_batch_parts(type, body);
    };
    const Task go_on = lifetime_.guard([this, parsed, taken] {
      if (!*parsed) return taken(tl::unexpected(parsed->error()));
      if (!call_.reserve(to_.peer, custody::Side::kOutbox, (*parsed)->size() * RequestBudget::kBatchBytes))
        return taken(tl::unexpected(busy_refusal()));
      parts_ = std::move(**parsed);
      // The first may be a repeat, which passes without its predecessor.
      for (BatchPart& part : parts_) {
        custody::Submission& one = part.submission;
        one.after = order_.after;
        one.follows_any_fate = order_.follows_any_fate;
        // No part gets those of the request itself, so the answer names them.
        custody::Properties given = one.incidental;
        given.insert(order_.incidental.begin(), order_.incidental.end());
        if (!given.empty()) report_->incidental[report_->ids.size()] = std::move(given);
        report_->ids.push_back(one.id);
      }
      custody().prefetch(to_, {.sent = true, .ids = report_->ids}, lifetime_.guard([this, taken] {
        custody().when_uncrowded(lifetime_.guard([this, taken] { take(taken); }));
      }));
    });
    if (!is_short) return call_.gateway().runtime().offload(Work::kCompute, job, go_on);
    job();
    go_on();
  }

  /// As one run if it can be, and else one by one.
  void take(const custody::Reply<void>& taken) {
    const std::shared_ptr<Arrivals> self = shared_from_this();
    epoch_ = custody().outbox_stats(to_).epoch;
    const protocol::Intake intake = call_.gateway().intake(to_.peer);
    if (!submit_as_run(call_, to_, parts_, intake, wait_, answer_verdicts(std::vector(parts_.size(), true))))
      return store(intake == protocol::Intake::kChecking ? protocol::Intake::kWaiting : intake, taken);
    call_.api().transfers.remove(*this);
  }

  /// Up to the first that is refused.
  void store(protocol::Intake intake, const custody::Reply<void>& taken) {
    const auto step = [this, intake](size_t place, const custody::InTurn::Done& done) {
      custody::Submission& submission = parts_[place].submission;
      // The outbox's refusals come first, but no collected copy must give way to a batch that cannot be sent.
      std::optional<Rejection> obstacle = find_obstacle(call_, to_, submission.id, intake);
      if (obstacle) submission.bytes.reset();
      auto upload = custody().begin_upload(to_, std::move(submission));
      if (upload && obstacle) (*upload)->note_refusal(obstacle->message);
      if (!upload || obstacle) {
        upload ? void(report_->rejected = std::move(obstacle)) : void(refusal_ = upload.error());
        return done(false);
      }
      const auto on_written = [this, place, done](const custody::Outcome<void>& written) {
        written ? uploads_[whole_uploads_++]->end(parts_[place].sums) : void(refusal_ = written.error());
        done(written.has_value());
      };
      uploads_.emplace_back(std::move(*upload))->write(std::move(parts_[place].bytes), on_written);
    };
    custody::InTurn::run(parts_.size(), step, [taken] { taken({}); });
  }

  void on_read(const custody::Outcome<void>& read) {
    unnamed_.reset();
    if (!read) return call_.refuse(read.error());
    const auto is_known = [this](const std::string& id) { return custody().knows(to_, id); };
    if (std::ranges::all_of(std::span(report_->ids).first(whole_uploads_), is_known))
      return submit(protocol::Intake::kOpen, wait_);
    once_sure_of_session(call_, to_, wait_, lifetime_.guard(std::bind_front(&Arrivals::submit, this)));
  }

  void submit(protocol::Intake intake, Duration wait) {
    const std::shared_ptr<Arrivals> self = shared_from_this();
    call_.api().transfers.remove(*this);
    for (size_t place = 0; place < whole_uploads_; ++place) {
      if (std::optional<Rejection> obstacle = find_obstacle(call_, to_, report_->ids[place], intake)) {
        for (const auto& upload : std::span(uploads_).subspan(place)) upload->note_refusal(obstacle->message);
        report_->rejected = std::move(obstacle);
        whole_uploads_ = place;
        refusal_.reset();
      }
      // Whatever could then stop a later batch would have stopped the first new one.
      if (intake == protocol::Intake::kOpen && !custody().knows(to_, report_->ids[place])) break;
    }
    uploads_.resize(whole_uploads_);
    const bool takes_all = whole_uploads_ == report_->ids.size();
    if (takes_all && !custody().knows(to_, report_->ids.back())) call_.gateway().note_spool(to_, false);
    std::vector<bool> are_new(whole_uploads_);
    for (size_t place = 0; place < whole_uploads_; ++place) are_new[place] = !custody().knows(to_, report_->ids[place]);
    custody().submit_all(std::move(uploads_), call_.while_here(takes_all ? wait : 0s),
                         answer_verdicts(std::move(are_new)));
  }

  [[nodiscard]] custody::VerdictsReply answer_verdicts(std::vector<bool> are_new) const {
    return [are_new = std::move(are_new), call = call_, to = to_, report = report_, refusal = refusal_,
            epoch = epoch_](std::vector<custody::Verdict> verdicts) {
      std::optional<custody::Refusal> first_refusal = refusal;
      if (const auto first = std::ranges::find_if_not(verdicts, &custody::Verdict::has_value);
          first != verdicts.end()) {
        if (const auto doubt = find_doubt(verdicts, are_new, first - verdicts.begin())) return call.refuse(*doubt);
        first_refusal = first->error();
        verdicts.erase(first, verdicts.end());
      }
      report->verdicts = std::move(verdicts);
      explain_and_answer(call, to, report, first_refusal, epoch);
    };
  }

  Call call_;
  ChannelId to_;
  Duration wait_;
  /// What the request says of all its batches.
  custody::Submission order_;
  std::shared_ptr<Report> report_ = std::make_shared<Report>();
  std::vector<BatchPart> parts_;
  std::string epoch_;
  std::vector<std::unique_ptr<custody::Upload>> uploads_;
  size_t whole_uploads_ = 0;
  /// Of the batch after those.
  std::optional<custody::Refusal> refusal_;
  std::shared_ptr<void> unnamed_ = custody().expect_unnamed(to_);
  BodyReader reader_;
  Lifetime lifetime_;
};

}  // namespace

void post_batches(const Call& call, const ChannelId& to) {
  const io::HttpRequest& request = call.request();
  const custody::Outcome<Duration> wait = call.wait(kDefaultPutWait);
  if (!wait) return call.refuse(wait.error());
  custody::Outcome<custody::Submission> first = parse_submission(request.headers, {});
  if (!first) return call.refuse(first.error());
  // It is that of the whole body.
  first->incidental.erase("content-type");
  if (const auto reader = io::MultipartReader::create(request.headers.find("Content-Type").value_or(""), {}); !reader)
    return call.refuse_as_invalid(reader.error().message);
  if (request.content_length > kMaxManyBytes) {
    return call.refuse(413, "too_large",
                       fmt::format("the body may have at most {} bytes: send fewer batches at once, and a large one "
                                   "alone with PUT",
                                   kMaxManyBytes));
  }
  call.api().transfers.add_upload(to.peer, std::make_shared<Arrivals>(call, to, *wait, *first), call.exchange());
}

}  // namespace relaymesh::gateway
