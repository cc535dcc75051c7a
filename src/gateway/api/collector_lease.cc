#include "gateway/api/collector_lease.h"

#include "custody/messages.h"

namespace relaymesh::gateway {
namespace {

namespace json = boost::json;

constexpr uint64_t kDefaultLeaseSeconds = 30;

custody::CollectorLease& lease_of(const Call& call, const ChannelId& from) {
  return call.gateway().custody(from).collector_lease(from);
}

/// Removes that member from the body, if it is there.
custody::Outcome<std::optional<uint64_t>> extract_count(json::object& body, std::string_view name, uint64_t least,
                                                        uint64_t most = custody::kMaxSeq) {
  if (!body.contains(name)) return std::nullopt;
  json::error_code error;
  const auto count = body.at(name).to_number<uint64_t>(error);
  body.erase(name);
  if (!error && count >= least && count <= most) return count;
  return custody::refuse(custody::Refusal::Code::kInvalid, "{} must be a whole number from {} to {}", name, least,
                         most);
}

custody::Outcome<std::string> extract_collector(json::object& body) {
  const json::string* given = body["collector"].if_string();
  const std::string name(given != nullptr ? std::string_view(*given) : "");
  body.erase("collector");
  if (custody::is_valid_id(name)) return name;
  return custody::refuse(custody::Refusal::Code::kInvalid,
                         "collector must be the collector's name: 1 to {} bytes of UTF-8, with no control characters",
                         custody::kMaxCollectorNameBytes);
}

custody::Outcome<custody::LeaseRequest> parse_lease_request(json::object body) {
  custody::LeaseRequest request;
  RM_ASSIGN(request.collector, extract_collector(body));
  RM_ASSIGN(const auto seconds, extract_count(body, "seconds", 1, custody::kLongestLeaseTerm / 1s));
  request.term = static_cast<int64_t>(seconds.value_or(kDefaultLeaseSeconds)) * 1s;
  RM_ASSIGN(request.through, extract_count(body, "through", 0));
  RM_ASSIGN(const auto after, extract_count(body, "after", 0, custody::kMostStamp));
  request.after = after.value_or(0);
  RM_ASSIGN(const auto stamp, extract_count(body, "stamp", 0, custody::kMostStamp));
  request.stamp = stamp.value_or(0);
  if (body.empty()) return request;
  return custody::refuse(custody::Refusal::Code::kInvalid,
                         "the body may have only collector, seconds, through, after and stamp");
}

struct LeaseRenewal {
  custody::LeaseId id;
  custody::Reach claim;
  bool releases = false;
};

custody::Outcome<LeaseRenewal> parse_lease_renewal(json::object body) {
  RM_ASSIGN(const auto id, extract_lease_id(body));
  RM_ASSIGN(const auto through, extract_count(body, "through", 0));
  RM_ASSIGN(const auto stamp, extract_count(body, "stamp", 0, custody::kMostStamp));
  const json::value release = body.contains("release") ? body.at("release") : json::value(false);
  body.erase("release");
  if (id && body.empty() && release.is_bool() && (through || !release.get_bool()))
    return LeaseRenewal{*id, {through.value_or(0), stamp.value_or(0)}, release.get_bool()};
  return custody::refuse(custody::Refusal::Code::kInvalid, "{}",
                         R"(the body must be {"lease": NUMBER, "collector": NAME}. Add "through": SEQ to claim )"
                         R"(batches, and "release": true beside that to end the lease)");
}

/// The collector's name, if it has one.
custody::Outcome<std::string> parse_waiver(json::object body) {
  if (body.empty()) return "";
  if (body.size() == 1 && body.contains("collector")) return extract_collector(body);
  return custody::refuse(custody::Refusal::Code::kInvalid, "{}", R"(the body must be {} or {"collector": NAME})");
}

json::object lease_view(const custody::LeaseStatus& lease) {
  json::object view{{"lease", lease.id.number}, {"held_for_ms", (lease.held_for + 999us) / 1ms}};
  if (lease.id.number > 0) view["collector"] = lease.id.collector;
  return view;
}

void refuse_as_leased(const Call& call, const custody::LeaseStatus& lease) {
  call.refuse(
      409, "leased",
      lease.id.number > 0
          ? fmt::format("this inbox has another collector, {}. Stop that one, or wait for it", lease.id.collector)
          : "this gateway has lost the lease that you waited for, and its holder may come back. Wait for it",
      lease_view(lease));
}

}  // namespace

custody::Outcome<std::optional<custody::LeaseId>> extract_lease_id(json::object& body) {
  if (!body.contains("lease") && !body.contains("collector")) return std::nullopt;
  RM_ASSIGN(const auto number, extract_count(body, "lease", 1));
  RM_ASSIGN(std::string collector, extract_collector(body));
  if (!number) return custody::refuse(custody::Refusal::Code::kInvalid, "give the number of that collector's lease");
  return custody::LeaseId{*number, std::move(collector)};
}

void refuse_lost_lease(const Call& call, const ChannelId& from) {
  call.refuse(409, "lease_lost", "that lease has ended. Hand over nothing more, and take a new one",
              lease_view(lease_of(call, from).status()));
}

void get_lease(const Call& call, const ChannelId& from) { call.answer(200, lease_view(lease_of(call, from).status())); }

void take_lease(const Call& request, const ChannelId& from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const custody::Outcome<custody::LeaseRequest> asked = parse_lease_request(body);
    if (!asked) return call.refuse(asked.error());
    lease_of(call, from).take(*asked, [call](const auto& taken) {
      if (!taken) return call.refuse(taken.error());
      if (const auto* held = std::get_if<custody::LeaseStatus>(&*taken)) return refuse_as_leased(call, *held);
      const auto& grant = std::get<custody::LeaseGrant>(*taken);
      call.answer(200, {{"lease", grant.number},
                        {"others_through", grant.others.through},
                        {"others_stamp", grant.others.stamp},
                        {"claimed_through", grant.claimed.through},
                        {"claimed_stamp", grant.claimed.stamp},
                        {"lost_through", grant.lost_through}});
    });
  });
}

void renew_lease(const Call& request, const ChannelId& from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const custody::Outcome<LeaseRenewal> asked = parse_lease_renewal(body);
    if (!asked) return call.refuse(asked.error());
    const auto answer = [call, from](const custody::Outcome<bool>& stood) {
      if (!stood) return call.refuse(stood.error());
      *stood ? call.answer_no_content() : refuse_lost_lease(call, from);
    };
    custody::CollectorLease& lease = lease_of(call, from);
    asked->releases ? lease.release(asked->id, asked->claim.through, answer)
                    : lease.renew(asked->id, asked->claim, answer);
  });
}

void waive_sender(const Call& request, const ChannelId& from) {
  request.read_object([from](const Call& call, const json::object& body) {
    const custody::Outcome<void> waived =
        parse_waiver(body).and_then([&](const std::string& name) { return lease_of(call, from).waive_sender(name); });
    waived ? call.answer_no_content() : call.refuse(waived.error());
  });
}

}  // namespace relaymesh::gateway
