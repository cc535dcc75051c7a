#include "bank/client/lease.h"

#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <mutex>

#include "bank/client/fields.h"
#include "base/files.h"
#include "base/random.h"
#include "base/too_old.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

constexpr int kTriesInLeaseTerm = 10;
/// No collector of ours has so long a term, so nothing is gained by waiting to see whether its holder runs.
constexpr Duration kLongestAwaitedTerm = 2min;

/// The machine is only there to tell the staff where to look.
std::string new_collector_name() {
  std::array<char, 65> host{};
  ::gethostname(host.data(), host.size() - 1);
  return fmt::format("{}/{}", io::percent_encode(host.data()), to_hex(Random::from_system().array<8>()));
}

bool is_from_gateway_without_leases(const Answer& answer) {
  return answer.code() == "method_not_allowed" || answer.code() == "not_found";
}

/// It may pass only the requests that it lists.
bool is_from_proxy_without_leases(const Answer& answer) {
  return answer.code().empty() && std::ranges::count(std::array{403, 404, 405, 501}, answer.status) > 0;
}

void warn_of_no_leases() {
  static std::once_flag warned;
  std::call_once(warned, [] {
    io::log_warning("collecting_without_lease",
                    {{"reason", "a proxy does not pass leases, so a second collector would go unnoticed"},
                     {"action", "let it pass POST /v1/inbox/*/lease and /lease/renew"}});
  });
}

}  // namespace

Lease::Lease(LeaseKeeper& keeper, Client& client, PeerChannel peer, const std::filesystem::path& own_folder)
    : keeper_(keeper), client_(client), name_file_(own_folder / "collector.json"), held_{.peer = std::move(peer)} {}

Status Lease::keep_name() {
  if (!held_.collector.empty() && stamp_of(name_file_)) return {};
  RM_ASSIGN(const std::string folder, identity_of_folder(name_file_.parent_path()));
  const boost::json::value saved = parse_json(as_text(read_file(name_file_, 4096).value_or(Bytes())));
  if (held_.collector.empty() && text_at(saved, "/folder") == folder) held_.collector = text_at(saved, "/name");
  if (held_.collector.empty()) held_.collector = new_collector_name();
  const boost::json::value named{{"name", held_.collector}, {"folder", folder}};
  // An unsaved name costs only a wait at the next start, which is better than none on a full disk.
  if (named != saved) std::ignore = replace_file(name_file_, as_bytes(boost::json::serialize(named)));
  return {};
}

Result<std::optional<Lease::Grant>> Lease::take(uint64_t uncollected, const Turn& turn) {
  RM_TRY(keep_name());
  if (held_.number > 0 && keeper_.keeps(held_.peer)) return grant_;
  // The refusal tells whether another has it now, or the gateway has only lost it.
  if (held_.number > 0) {
    RM_ASSIGN(const bool stands, claim(held_.through, held_.stamp));
    end_hand_over();
    if (stands) return grant_;
  }
  if (Clock::now() >= next_try_) last_try_ = ask(uncollected, turn);
  return last_try_.map([this] { return grant_; });
}

Status Lease::ask(uint64_t uncollected, const Turn& turn) {
  const auto term = std::chrono::ceil<std::chrono::seconds>(keeper_.term());
  const boost::json::value body{{"collector", held_.collector},
                                {"seconds", term.count()},
                                {"through", uncollected},
                                {"after", awaited_},
                                {"stamp", turn.is_of(held_.collector) ? turn.next_stamp : 0}};
  const Result<Answer> answer = client_.ask(peer_path("inbox", held_.peer, "/lease"), body);
  const Rival before = std::exchange(rival_, Rival::kNone);
  RM_TRY(answer);
  if (answer->code() == "leased") {
    rival_ = before;
    note_rival(*answer);
    return answer->refusal();
  }
  if (is_from_gateway_without_leases(*answer)) return fail("the gateway knows no leases, so it {}", kTooOld);
  if (awaited_ == 0 && !has_had_one_ && is_from_proxy_without_leases(*answer)) {
    warn_of_no_leases();
    next_try_ = Clock::now() + keeper_.term() / kTriesInLeaseTerm;
    return {};
  }
  if (!answer->succeeded()) return answer->refusal();
  if (count_at(answer->body, "/lease") == 0) return not_a_gateway("a lease");
  held_ = {held_.peer, held_.collector, count_at(answer->body, "/lease"), term, uncollected};
  grant_ = Grant{count_at(answer->body, "/others_through"), count_at(answer->body, "/others_stamp"),
                 count_at(answer->body, "/claimed_through"), count_at(answer->body, "/claimed_stamp"),
                 count_at(answer->body, "/lost_through")};
  stamp_at_gateway_ = grant_->claimed_stamp;
  has_had_one_ = true;
  awaited_ = 0;
  keeper_.keep(held_);
  return {};
}

void Lease::note_rival(const Answer& refusal) {
  // A gateway that has lost the awaited lease names none.
  if (const uint64_t number = count_at(refusal.body, "/lease"); number > 0) awaited_ = number;
  const Duration held_for = static_cast<int64_t>(count_at(refusal.body, "/held_for_ms")) * 1ms;
  const Clock::time_point now = Clock::now();
  next_try_ = now + std::min(held_for, keeper_.term() / kTriesInLeaseTerm);
  if (rival_ == Rival::kNone) std::tie(rival_, rivals_end_) = std::pair(Rival::kSilent, now + held_for);
  if (now + held_for > rivals_end_ + 1s || held_for > kLongestAwaitedTerm) rival_ = Rival::kRunning;
}

Lease::Rival Lease::rival() const {
  // Some other fault has kept this collector from asking again.
  return rival_ == Rival::kSilent && Clock::now() > rivals_end_ + keeper_.term() ? Rival::kRunning : rival_;
}

Result<bool> Lease::claim(uint64_t through, uint64_t stamp) {
  if (held_.number == 0) return true;
  handed_before_ = held_.through;
  held_.through = std::max(held_.through, through);
  held_.stamp = stamp;
  held_.is_handing_over = true;
  keeper_.keep(held_);
  const Result<Answer> answer = held_.tell(client_, HeldLease::Act::kClaim);
  if (answer && answer->succeeded()) {
    if (stamp != 0) stamp_at_gateway_ = stamp;
    return true;
  }
  take_back_after(0);
  end_hand_over();
  RM_TRY(answer);
  note(*answer);
  return held_.number == 0 ? Result<bool>(false) : answer->refusal();
}

void Lease::restamp(uint64_t stamp) {
  if (held_.number == 0 || std::exchange(held_.stamp, stamp) == stamp) return;
  if (const Result<Answer> answer = held_.tell(client_, HeldLease::Act::kClaim); answer && answer->succeeded())
    stamp_at_gateway_ = stamp;
}

void Lease::take_back_after(uint64_t seq) { held_.through = std::min(held_.through, std::max(handed_before_, seq)); }

void Lease::end_hand_over() {
  if (std::exchange(held_.is_handing_over, false) && held_.number > 0) keeper_.keep(held_);
}

void Lease::release() {
  if (held_.number == 0) return;
  keeper_.forget(held_.peer);
  std::ignore = held_.tell(client_, HeldLease::Act::kRelease);
  held_.number = 0;
}

void Lease::start_afresh() {
  release();
  held_ = {.peer = held_.peer};
  grant_.reset();
  next_try_ = {};
}

void Lease::quote(boost::json::object& body) const {
  if (held_.number > 0) body.insert({{"lease", held_.number}, {"collector", held_.collector}});
}

void Lease::note(const Answer& answer) {
  if (held_.number == 0 || answer.code() != "lease_lost") return;
  // Two collectors with one name, as from a snapshot of the disk, must not take it from each other in turn.
  if (const uint64_t latest = count_at(answer.body, "/lease"); latest > held_.number) awaited_ = latest;
  keeper_.forget(held_.peer);
  held_.number = 0;
  grant_.reset();
}

}  // namespace relaymesh::bank
