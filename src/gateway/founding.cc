#include "gateway/founding.h"

#include "io/acceptor.h"
#include "io/log.h"
#include "node/hsm/token_keys.h"

namespace relaymesh::gateway {
namespace {

/// A pass can meet the journal as it is being written or replaced.
constexpr int kMostFailedPasses = 3;
constexpr Duration kShortPass = 200ms;
constexpr Duration kLookInterval = 10ms;
/// The final pass has little to copy if another ended this lately.
constexpr Duration kPassInterval = 500ms;
/// A download that is cut goes on from where it was, and a collector asks again, so they are not worth as long a wait.
constexpr Duration kWaitForCollectors = 20s;
constexpr Duration kWaitForRequests = 10min;

}  // namespace

Founding::Founding(Control& control, Requests requests)
    : control_(control),
      requests_(std::move(requests)),
      lull_timer_(gateway_.runtime(), [this] { look_for_a_lull(); }),
      waiters_(gateway_.runtime()) {}

void Founding::ask(const std::vector<group::Listing>& listings, Duration wait, Answer answer) {
  if (listings != listings_ && !draft_) outcome_.reset();
  if (!draft_ && !outcome_) {
    if (const Status begun = begin(listings); !begun) return answer(tl::unexpected(begun.error()));
  }
  if (listings != listings_) return answer(fail("a group with other members is being made"));
  tell(gateway_.runtime().now() + wait, answer);
}

void Founding::tell(Instant deadline, const Answer& answer) {
  if (draft_ && waiters_.may_wait(deadline)) return waiters_.add(0, deadline, [=, this] { tell(deadline, answer); });
  if (draft_) return answer(draft_->copied_bytes());
  if (outcome_ && *outcome_) return answer(std::nullopt);
  const Status failure = std::exchange(outcome_, std::nullopt).value_or(fail("it has failed, as the log says"));
  answer(tl::unexpected(failure.error()));
}

Status Founding::begin(const std::vector<group::Listing>& listings) {
  if (gateway_.group() != nullptr) return fail("this gateway is already a member of a group");
  const Settings& running = gateway_.settings();
  RM_ASSIGN(const Settings saved, load_settings(running.file));
  if (saved.group.member == 0) return fail("{} has no [group] table", running.file.string());
  // Later there would be no way back.
  io::EventLoop trial;
  RM_TRY(io::Acceptor::listen(trial, saved.group.listen));
  RM_ASSIGN(draft_, node::GroupDraft::begin(running.node.data_dir, saved.group.member, listings));
  settings_ = saved.group;
  listings_ = listings;
  failed_passes_ = 0;
  last_pass_took_ = Duration::max();
  ready_since_.reset();
  io::log_info("group_founding", {{"member", int{settings_.member}}});
  const auto etcd = std::make_shared<node::EtcdSettings>(settings_.etcd);
  const auto check = [etcd]() -> Status {
    // Here, so that the loop never waits for a token.
    RM_ASSIGN(etcd->key_text, node::unwrap_if_uri(etcd->key_file));
    return node::check_etcd_is_fresh(*etcd);
  };
  offload(check, [this, etcd](const Status& is_fresh) {
    if (!is_fresh) return end(is_fresh);
    settings_.etcd = *etcd;
    requests_.keep();
    control_.hold_space(lifetime_.guard([this] { make_pass(); }));
  });
  return {};
}

void Founding::offload(std::function<Status()> job, std::function<void(Status)> done) {
  const auto status = std::make_shared<Status>();
  gateway_.runtime().offload(
      Work::kDisk, [status, job = std::move(job)] { *status = job(); },
      lifetime_.guard([status, done = std::move(done)] { done(*status); }));
}

void Founding::make_pass() {
  offload([draft = draft_, lone = control_.lone_disk(),
           map = control_.membership().map()] { return draft->copy(*lone, map->network); },
          [this, began = gateway_.runtime().now()](const Status& copied) {
            on_pass(copied, gateway_.runtime().now() - began);
          });
}

void Founding::on_pass(const Status& copied, Duration took) {
  failed_passes_ = copied ? 0 : failed_passes_ + 1;
  if (!copied) return failed_passes_ < kMostFailedPasses ? make_pass() : end(copied);
  last_pass_ended_ = gateway_.runtime().now();
  const bool gains = took > kShortPass && took < std::exchange(last_pass_took_, took) / 4 * 3;
  if (gains && !ready_since_) return make_pass();
  ready_since_ = ready_since_.value_or(last_pass_ended_);
  look_for_a_lull();
}

void Founding::look_for_a_lull() {
  if (gateway_.is_displaced()) return end(fail("a newer process has taken this gateway's place"));
  const Instant now = gateway_.runtime().now();
  const Duration waited = now - ready_since_.value_or(now);
  const bool is_lull = requests_.can_all_be_repeated() && (waited > kWaitForCollectors || !requests_.would_disturb());
  if (!is_lull && waited < kWaitForRequests)
    return now < last_pass_ended_ + kPassInterval ? lull_timer_.set_after(kLookInterval) : make_pass();
  if (!is_lull)
    return end(fail("an upload of over 16 MiB, or a request from before it began, was always under way. Try again"));
  requests_.withdraw();
  const Status joined = control_.become_member(settings_, *draft_);
  if (joined) requests_.join();
  end(joined);
}

void Founding::end(const Status& outcome) {
  if (outcome) io::log_info("group_founded", {{"copied_bytes", draft_->copied_bytes()}});
  if (!outcome) io::log_error("group_founding_failed", {{"reason", outcome.error().message}});
  control_.release_space();
  draft_.reset();
  outcome_ = outcome;
  waiters_.wake();
}

void Founding::abandon() {
  if (draft_) draft_->abandon();
}

}  // namespace relaymesh::gateway
