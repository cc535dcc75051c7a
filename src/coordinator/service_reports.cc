// What nodes post to the coordinator, and the ledger that the operator reads back.

#include "base/too_old.h"
#include "coordinator/answers.h"
#include "coordinator/day_bill.h"
#include "coordinator/service.h"
#include "group/types.h"
#include "io/log.h"
#include "node/key_proof.h"

namespace relaymesh::coordinator {
namespace {

using io::HttpResponse;

constexpr size_t kOrdinaryReportBytes = 128 * 1024;
/// A process posts one status and one page at a time. The rest is for calls that it has given up on.
constexpr long kMostReportsOfNode = 4;
constexpr long kMostSmallReportsOfBank = 2L * group::kMaxMembers;
constexpr long kMostBills = 2;
constexpr long kMostLargeReportsOfOperator = 16;
constexpr Duration kKeepAgesWithin = 500ms;

/// A bank that has left still owes its last pages, and tells what it holds.
bool speaks_for(const network::Map& map, NodeId node, const crypto::PublicKey& key) {
  const network::Enrolment& enrolment = map.enrolment(node);
  const network::KeyStanding standing = enrolment.standing(key);
  return standing == network::KeyStanding::kAccepted ||
         (standing == network::KeyStanding::kRetired && !map.network.is_relay(node) &&
          std::ranges::count(enrolment.parting_keys, key) > 0);
}

/// Nothing, with 400 answered, if it is not a day.
std::optional<node::Day> day_in(io::HttpExchange& exchange, std::string_view text) {
  const std::optional<node::Day> day = node::parse_day(text);
  if (!day) exchange.respond(HttpResponse::error(400, "bad_request", "write the day as YYYY-MM-DD"));
  return day;
}

HttpResponse copied(const Bytes& bytes) { return binary(Buffer::copy_of(bytes)); }

Status check_page(const node::LedgerPage& page, const network::Map& map, node::Day today) {
  if (!node::is_plausible(page.day, today)) {
    return fail("the page is for {}, and today is {}; check the clocks", node::to_text(page.day), node::to_text(today));
  }
  // Another map's nodes may never come, as a thief's do not.
  if (page.map_root.value_or(map.root) != map.root) return {};
  NodeId highest = page.payload_bytes.empty() ? NodeId{} : page.payload_bytes.rbegin()->first;
  for (const auto& [link, counts] : page.lines) {
    highest = std::max({highest, link.from, link.to, link.peer.value_or(NodeId{})});
  }
  if (!map.network.has(highest)) return fail("the page names a node that version {} of the map lacks", map.version);
  return {};
}

/// A relay of 0.4.1 or 0.5.0, or a member of 0.5.0, shows its release to no one else.
void name_if_too_old(node::NodeStatus& status, const std::string& name, const WatchedNode* known) {
  const std::string& release = status.program_version;
  if (!release.starts_with("0.") || release.find('.', 2) != 3 || release[2] >= '6') return;
  if (status.problem.empty()) status.problem = fmt::format("it {}", kTooOld);
  const uint32_t member = status.group.member;
  if (known != nullptr && std::ranges::any_of(known->members, [&](const auto& process) {
        return process.second.status.group.member == member && process.second.status.program_version == release;
      }))
    return;
  io::log_warning("node_too_old", {{"node", name}, {"member", member}, {"reason", fmt::format("it {}", kTooOld)}});
}

}  // namespace

void Service::read_report(const Call& call, node::ReportKind kind, TakeReport take) {
  const auto open = [this, kind, take = std::move(take)](const Buffer& bytes) -> Status {
    RM_ASSIGN(const node::Report report, node::open_report(kind, bytes.view()));
    if (!map().network.has(report.bank) || !speaks_for(map(), report.bank, report.signer)) {
      return fail("version {} of the map does not accept this key from this node", map().version);
    }
    return take(report, bytes);
  };
  const io::HttpExchangePtr& exchange = call.exchange;
  const bool may_be_large = !call.node || (!call.node->withdrawn && !map().network.is_relay(call.node->id));
  const bool is_large = exchange->request().content_length.value_or(node::kMaxMessageBytes) > kOrdinaryReportBytes;
  std::shared_ptr<char> turn;
  if (call.node || is_large) {
    std::shared_ptr<char>& turns = turns_[call.node ? std::optional(call.node->id) : std::nullopt];
    if (!turns) turns = std::make_shared<char>();
    const long most_of_node = may_be_large && !is_large ? kMostSmallReportsOfBank : kMostReportsOfNode;
    if (turns.use_count() > (call.node ? most_of_node : kMostLargeReportsOfOperator)) {
      return exchange->respond(
          HttpResponse::error(429, "busy", "too many of this caller's reports are arriving; try again"));
    }
    turn = turns;
  }
  exchange->read_whole_body(may_be_large ? node::kMaxMessageBytes : 8 * kOrdinaryReportBytes,
                            [this, exchange, open, turn](const Buffer& bytes) {
                              if (const Status taken = open(bytes); !taken) {
                                ++refused_reports_;
                                exchange->respond(HttpResponse::error(400, "report_refused", taken.error().message));
                              }
                            });
}

void Service::post_status(const Call& call) {
  read_report(call, node::ReportKind::kStatus,
              [this, exchange = call.exchange](const node::Report& report, const Buffer&) -> Status {
                roots_in_use_[report.bank] = node::map_root_of_status(report.body);
                RM_ASSIGN(node::NodeStatus status, node::decode_status(report.body, map().network));
                name_if_too_old(status, map().network.node(report.bank).name, board_.current(report.bank, loop_.now()));
                incidents_.take(report.bank, std::exchange(status.accusations, {}), map(), board_);
                const std::optional<node::ProbeOrder> order = stops_.probes().on_status(report.bank, status);
                board_.take(report.bank, map().network.is_relay(report.bank), std::move(status), loop_.now(),
                            [&](NodeId to) { return prices_of(map(), adviser_.tier(), report.bank, to); });
                ages_timer_.set_within(kKeepAgesWithin);
                auto answer = order ? copied(encode(*order)) : HttpResponse::text(200, "text/plain", run_name_);
                if (order) answer.headers.add(std::string(node::kProbeOrderHeader), "1");
                answer.headers.add(std::string(node::kTimeHeader), node::write_time(loop_.wall_time()));
                exchange->respond(std::move(answer));
                return {};
              });
}

void Service::post_ledger_page(const Call& call) {
  const auto take = [this, exchange = call.exchange](const node::Report& report, const Buffer& bytes) -> Status {
    if (map().network.is_relay(report.bank)) return fail("only a bank keeps a ledger");
    // The turn lasts until the page is on disk, so that one bank cannot queue work ahead of the others.
    std::shared_ptr<char>& turns = turns_[report.bank];
    if (!turns) turns = std::make_shared<char>();
    RM_ASSIGN(node::LedgerPage page, node::decode_ledger_page(report.body));
    const node::Day today = node::day_of(loop_.wall_time());
    RM_TRY(check_page(page, map(), today));
    answer_from_disk(
        loop_, exchange,
        [ledger = ledger_, bank = report.bank, page = std::move(page), bytes, today,
         turn = turns]() -> Result<HttpResponse> {
          RM_ASSIGN(const auto outcome, ledger->keep(bank, page, bytes.view(), today));
          if (outcome == LedgerStore::Outcome::kStored) return binary({});
          return HttpResponse::error(413, "ledger_full",
                                     fmt::format("this bank's pages for {} fill their room", node::to_text(page.day)));
        },
        Work::kDiskInTurn);
    return {};
  };
  read_report(call, node::ReportKind::kLedgerPage, take);
}

void Service::get_ledger_day(const Call& call) {
  const std::optional<node::Day> day = day_in(*call.exchange, call.argument(0));
  if (!day) return;
  const std::optional<std::string> name = query_text(call.exchange->request(), "bank");
  const std::optional<NodeId> bank = name ? map().network.find_node(*name) : std::nullopt;
  if (name && !bank)
    return call.exchange->respond(HttpResponse::error(404, "unknown_peer", "the map has no such bank"));
  answer_from_disk(loop_, call.exchange,
                   [ledger = ledger_, day = *day, bank] { return ledger->read_day(day, bank).map(copied); });
}

void Service::get_bill(const Call& call) {
  const WallTime now = loop_.wall_time();
  const auto day = call.argument(0) == "today" ? node::day_of(now) : day_in(*call.exchange, call.argument(0));
  if (!day) return;
  if (billing_.use_count() > kMostBills)
    return call.exchange->respond(HttpResponse::error(429, "busy", "try again in a moment"));
  answer_from_disk(loop_, call.exchange,
                   [settings = node::MapSettings(settings_), current = node::SignedMap{shelf_.map(), shelf_.bytes()},
                    ledger = ledger_, day = *day, now, turn = billing_] {
                     return day_bill_json(settings, current, *ledger, day, now).map([](const std::string& page) {
                       return HttpResponse::json(200, page);
                     });
                   });
}

void Service::get_incidents(const Call& call) {
  const std::optional<node::Day> day = day_in(*call.exchange, call.argument(0));
  if (day) answer_from_disk(loop_, call.exchange, [read = incidents_.day_reader(*day)] { return read().map(copied); });
}

}  // namespace relaymesh::coordinator
