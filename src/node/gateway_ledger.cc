#include "node/gateway_ledger.h"

#include <utility>

#include "base/files.h"
#include "io/log.h"
#include "node/long_poll.h"

namespace relaymesh::node {
namespace {

/// An idle gateway's probes are a trickle, and not worth a sync each second.
constexpr uint64_t kTrickleBytes = 64 * 1024;
constexpr Duration kSaveTrickleWithin = 30s;

/// A link is billed by the carrier of the relay that sends on it, or else of the relay that a bank sends to.
BilledLink billed_link(const network::Network& network, const protocol::LinkUsage& usage) {
  const std::optional<LinkId> id = network.link_between(usage.from, usage.to);
  const network::Link link = id ? network.link(*id) : network::Link{usage.from, usage.to};
  const NodeId owner = network.is_relay(link.from) ? link.from : link.to;
  return {link.from, link.to, link.price_per_gb, network.node(owner).carrier};
}

Result<Bytes> read_page(const std::filesystem::path& path) {
  RM_ASSIGN(const Bytes bytes, read_file(path, kMaxMessageBytes));
  RM_ASSIGN(const Report report, open_report(ReportKind::kLedgerPage, bytes));
  return to_bytes(report.body);
}

}  // namespace

GatewayLedger::GatewayLedger(Runtime& runtime, const Membership& membership, io::HttpClient* client)
    : runtime_(runtime),
      membership_(membership),
      client_(client),
      folder_(membership.settings().data_dir / kLedgerFolder),
      writer_(runtime),
      save_timer_(runtime, [this] { save(); }) {}

GatewayLedger::~GatewayLedger() { save(); }

void GatewayLedger::record(const network::Network& network, const std::vector<protocol::LinkUsage>& usage) {
  if (usage.empty()) return;
  const Day today = day_of(runtime_.wall_time());
  if (!page_ || page_->day != today) {
    save();
    page_ = LedgerPage{.day = today, .id = runtime_.random().next()};
    forget_what_was_posted();
  }
  for (const protocol::LinkUsage& used : usage) {
    ByteCounts& counts = page_->lines[billed_link(network, used)];
    counts.bytes += used.bytes;
    counts.rejected_bytes += used.rejected_bytes;
    unsaved_bytes_ += used.bytes;
  }
  if (unsaved_bytes_ >= kTrickleBytes) return save();
  save_timer_.set_within(kSaveTrickleWithin);
}

void GatewayLedger::save() {
  save_timer_.cancel();
  if (!page_ || std::exchange(unsaved_bytes_, 0) == 0) return;
  const Path path = folder_ / fmt::format("{}-{:016x}.page", to_text(page_->day), page_->id);
  const Buffer body = Buffer::copy_of(encode(*page_));
  writer_.write(path, sign(body.view()));
  if (client_ != nullptr) unposted_[path] = body;
}

void GatewayLedger::forget_what_was_posted() {
  if (client_ == nullptr) return;
  auto paths = std::make_shared<std::vector<Path>>();
  runtime_.offload(
      Work::kDisk, [paths, folder = folder_] { *paths = list_files(folder, ".page").value_or(std::vector<Path>()); },
      lifetime_.guard([this, paths] {
        for (const Path& path : *paths) unposted_.emplace(path, Buffer());
      }));
}

void GatewayLedger::post() {
  if (!posting_) post_after({});
}

void GatewayLedger::post_after(const Path& previous) {
  const auto next = unposted_.upper_bound(previous);
  posting_ = next != unposted_.end();
  if (!posting_) return;
  const Path path = next->first;
  if (!next->second.empty()) return send(path, next->second);

  auto stored = std::make_shared<Result<Bytes>>();
  runtime_.offload(
      Work::kDisk, [stored, path] { *stored = read_page(path); }, lifetime_.guard([this, stored, path] {
        Buffer& body = unposted_[path];
        if (body.empty() && *stored) body = Buffer::copy_of(**stored);
        if (!body.empty()) return send(path, body);
        io::log_error("ledger_page_unusable", {{"file", path.string()}, {"reason", stored->error().message}});
        unposted_.erase(path);
        post_after(path);
      }));
}

void GatewayLedger::send(const Path& path, const Buffer& body) {
  client_->call(
      {.method = "POST", .target = "/v1/ledger", .body = sign(body.view()), .patience = 15s},
      lifetime_.guard([this, path, body](Result<io::HttpResponse> response) {
        posting_ = response.has_value();
        if (!posting_) return;
        if (const auto answer = successful_body(std::move(response)); !answer) {
          io::log_warning("ledger_page_refused", {{"file", path.string()}, {"reason", answer.error().message}});
        } else if (unposted_[path].data() == body.data()) {
          unposted_.erase(path);
          remove_if_old(path);
        }
        post_after(path);
      }));
}

void GatewayLedger::remove_if_old(const Path& path) {
  if (path.filename().string() >= to_text(day_of(runtime_.wall_time()) - kKeptFor)) return;
  std::error_code error;
  std::filesystem::remove(path, error);
}

Buffer GatewayLedger::sign(ByteView body) const {
  const network::Credentials& own = membership_.credentials();
  return Buffer::copy_of(sign_report(ReportKind::kLedgerPage, body, own.self, own.current(*membership_.map())));
}

}  // namespace relaymesh::node
