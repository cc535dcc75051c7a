#include "bank/client/members.h"

#include <sstream>

#include "bank/client/fields.h"

namespace relaymesh::bank {
namespace {

/// Where there is another member to ask. It outlasts a change of owner.
constexpr Duration kMemberPatience = 8s;
/// A member that is silent for this long has been replaced, unless it is syncing a large upload.
constexpr Duration kLongestSilence = 1500ms;
constexpr uint64_t kUploadBytesPerMs = 4096;
constexpr uint64_t kSlowestProxyBytesPerMs = 20;
constexpr Duration kNumberPatience = 300ms;
constexpr Duration kShunnedFor = 1min;
/// A smaller upload is not worth a round trip to learn the owner first.
constexpr uint64_t kLeastBytesToAskFirst = 4 << 20;

/// As a proxy ends a request that has outlasted its limit: by hanging up, or with an error of its own.
bool is_cut_off(const Result<io::HttpResponse>& response) {
  if (!response || response->status == 408 || response->status == 504) return true;
  return response->status >= 500 && text_at(parse_json(response->body_text()), "/error").empty();
}

/// By the member itself, and for good.
bool is_answered(const Result<io::HttpResponse>& response) {
  // A proxy's 501 turns down the request, whichever member is behind it.
  return response && response->status != 503 && (response->status == 501 || !is_cut_off(response));
}

Duration longest_silence(const Members::Request& request) {
  return std::min(kLongestSilence + static_cast<int64_t>(request.upload_bytes / kUploadBytesPerMs) * 1ms,
                  kMemberPatience);
}

/// A proxy that buffers says nothing while it passes an upload on, and drops that if its client hangs up.
Duration proxy_patience(const Members::Request& request) {
  return std::min<Duration>(static_cast<int64_t>(request.upload_bytes / kSlowestProxyBytesPerMs) * 1ms,
                            io::HttpCall().patience);
}

/// Why a member's turn brought no answer, if a second turn might.
enum class Miss : uint8_t {
  kNone,
  /// It showed no life, but may only be slow. Its second turn has no probe.
  kSilent,
  /// It showed life, but outlasted the patience with a large upload. Its second turn allows for a proxy.
  kLate,
};

/// Tells a member that is silent from one that rightly takes its time over a request.
bool shows_life(std::optional<io::BlockingHttpClient>& prober, const io::HttpClientOptions& member, Duration patience) {
  if (!prober) {
    Result<io::BlockingHttpClient> made = io::BlockingHttpClient::create(member);
    if (!made) return true;
    prober = std::move(*made);
  }
  return prober->call({.target = "/healthz", .patience = patience}).has_value();
}

}  // namespace

Result<Members> Members::create(io::HttpClientOptions options) {
  Members members;
  std::istringstream urls(options.url + ",");
  while (std::getline(urls >> std::ws, options.url, ',')) {
    RM_ASSIGN(auto client, io::BlockingHttpClient::create(options));
    members.members_.push_back({std::move(client), options});
  }
  return members;
}

Result<io::HttpResponse> Members::call(const Request& request) {
  Member* owner = owner_of(request);
  if (owner == nullptr || owner == &members_[current_]) return call_in_turn(request);
  Result<io::HttpResponse> response = call_one(*owner, request, 0s, longest_silence(request));
  // A proxy in front of that one member may have answered in its place.
  const bool is_owners = is_answered(response) && response->headers.find("Relaymesh-Owner");
  if (is_owners && (response->status != 204 || request.wait == 0s)) return response;
  if (!is_owners) {
    owner->number.clear();
    owner->shunned_until = Clock::now() + kShunnedFor;
  }
  return call_in_turn(request);
}

Result<io::HttpResponse> Members::call_in_turn(const Request& request) {
  if (members_.size() == 1) return call_one(members_[0], request, request.wait, std::nullopt);
  Result<io::HttpResponse> response = fail("no member was asked");
  std::vector<Miss> misses(members_.size());
  for (size_t turn = 0, first = current_; turn < 2 * members_.size(); ++turn) {
    const size_t place = (first + turn) % members_.size();
    Member& member = members_[place];
    const Miss earlier = misses[place];
    // A late one's disk may hang. So there is no long wait for it if another member has spoken, even to say "again".
    const bool is_due =
        turn < members_.size() || earlier == Miss::kSilent || (earlier == Miss::kLate && is_cut_off(response));
    if (!is_due || (is_answered(response) && Clock::now() < member.shunned_until)) continue;
    const Clock::time_point began = Clock::now();
    // A short poll's own answer shows life soon enough.
    const auto overdue = began + (request.wait < kLongestSilence ? request.wait + io::HttpCall::kStillness / 2 : 0s);
    const Duration patience = earlier == Miss::kLate ? proxy_patience(request) : kMemberPatience;
    Result<io::HttpResponse> answer = call_one(member, request, request.wait, patience, [&] {
      if (earlier == Miss::kSilent || Clock::now() < overdue) return true;
      const bool lives = shows_life(member.prober, member.options, longest_silence(request) - io::HttpCall::kStillness);
      if (!lives) misses[place] = Miss::kSilent;
      return lives;
    });
    if (!answer && misses[place] == Miss::kNone && Clock::now() >= began + patience &&
        proxy_patience(request) > patience)
      misses[place] = Miss::kLate;
    if (is_answered(answer)) current_ = place;
    // A dead member must not hide that another has said to wait.
    if (!response || is_answered(answer) || (answer && !is_answered(response))) response = std::move(answer);
    if (is_answered(response) && request.is_enough(*response)) break;
  }
  return response;
}

Result<io::HttpResponse> Members::call_one(Member& member, const Request& request, Duration wait,
                                           std::optional<Duration> patience,
                                           const std::function<bool()>& is_worth_waiting) {
  io::HttpCall call = request.make(wait);
  call.patience = wait + patience.value_or(call.patience);
  bool may_repeat = true;
  if (is_worth_waiting) call.is_worth_waiting = [&] { return may_repeat = is_worth_waiting(); };
  if (call.on_body) {
    call.on_body = [&, take = std::move(call.on_body)](const io::HttpResponse& head, ByteView piece) {
      may_repeat = false;
      return take(head, piece);
    };
  }
  // libcurl repeats other calls itself. It must not repeat an upload, whose caller has to learn of each try.
  const bool is_upload_on_kept = call.streamed_body && member.has_answered;
  const Clock::time_point began = Clock::now();
  const Clock::time_point given_up = began + call.patience;
  Result<io::HttpResponse> answer = member.client.call(std::move(call));
  request.see_try(answer);
  member.has_answered = answer.has_value();
  const bool was_long_poll = wait > 0s && Clock::now() >= began + io::HttpCall::kStillness;
  if (may_repeat && Clock::now() < given_up && (was_long_poll ? is_cut_off(answer) : is_upload_on_kept && !answer))
    return call_one(member, request, 0s, patience, is_worth_waiting);
  if (!answer) member.shunned_until = Clock::now() + kShunnedFor;
  if (answer && !request.peer.empty()) owners_[request.peer] = answer->headers.find("Relaymesh-Owner").value_or("");
  return answer;
}

Members::Member* Members::owner_of(const Request& request) {
  if (request.peer.empty() || members_.size() == 1) return nullptr;
  if (request.upload_bytes >= kLeastBytesToAskFirst && !owners_.contains(request.peer)) {
    const auto look_up = [&](Duration /*wait*/) {
      return io::HttpCall{.target = fmt::format("/v1/outbox/{}?id=-", io::percent_encode(request.peer))};
    };
    if (!call_in_turn({.make = look_up, .peer = request.peer})) return nullptr;
  }
  const std::string& number = owners_[request.peer];
  for (Member& member : members_) {
    if (number.empty() || Clock::now() < member.shunned_until) continue;
    if (member.number.empty()) {
      const auto told = member.client.call({.target = "/v1/group/self", .patience = kNumberPatience});
      const uint64_t own = told && told->status == 200 ? count_at(parse_json(told->body_text()), "/member") : 0;
      own > 0 ? void(member.number = std::to_string(own)) : void(member.shunned_until = Clock::now() + kShunnedFor);
    }
    if (member.number == number) return &member;
  }
  return nullptr;
}

}  // namespace relaymesh::bank
