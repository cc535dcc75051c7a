#include "coordinator/backfill.h"

#include "base/files.h"
#include "io/log.h"

namespace relaymesh::coordinator {
namespace {

constexpr uint64_t kMostVersionsBack = 1000;
/// As long as gateways keep their ledger pages.
constexpr std::chrono::days kMostDaysBack{100};
/// A coordinator can also be cut off from some banks while it runs.
constexpr Duration kRoundEvery = 1h;
constexpr Duration kRetryAfter = 10s;

}  // namespace

Backfill::Backfill(Runtime& runtime, const node::MapSettings& settings, const MapShelf& shelf, IncidentLog& incidents,
                   node::CoordinatorClient& peer)
    : runtime_(runtime),
      settings_(settings),
      shelf_(shelf),
      incidents_(incidents),
      peer_(peer),
      first_open_day_(node::day_of(runtime.wall_time()) - kMostDaysBack) {
  timer_.set_after(0s);
}

void Backfill::begin_round() {
  round_.renew();
  errands_.clear();
  const uint64_t newest = shelf_.map()->version;
  for (uint64_t back = 1; back < newest && back <= kMostVersionsBack; ++back) {
    const uint64_t version = newest - back;
    if (std::error_code error; std::filesystem::exists(node::archived_map_path(settings_, version), error)) continue;
    errands_.push_back({fmt::format("/v1/maps/{}", version), std::bind_front(&Backfill::keep_map, this, version)});
  }
  const node::Day today = node::day_of(runtime_.wall_time());
  for (node::Day day = first_open_day_; day <= today; day += std::chrono::days(1)) {
    errands_.push_back({"/v1/incidents/" + node::to_text(day), [this, day, today](const Buffer& bytes) {
                          incidents_.merge(day, bytes, shelf_.map());
                          first_open_day_ = std::min(day, today - std::chrono::days(1));
                        }});
  }
  run_next();
}

void Backfill::run_next() {
  if (errands_.empty()) return timer_.set_within(kRoundEvery);
  peer_.call({.target = errands_.front().target, .max_gathered_bytes = network::kMaxSignedMapBytes},
             round_.guard([this](Result<io::HttpResponse> response) {
               // The poll for its map says why a peer cannot be reached.
               if (!response) return timer_.set_within(kRetryAfter);
               if (const Result<Buffer> body = node::successful_body(std::move(response))) errands_.front().take(*body);
               errands_.pop_front();
               run_next();
             }));
}

void Backfill::keep_map(uint64_t version, const Buffer& bytes) {
  const auto keep = [settings = settings_, newest = shelf_.map(), version, bytes]() -> Status {
    RM_ASSIGN(const network::Map earlier, network::verify_map(bytes.view(), network::keys_for_earlier_maps(*newest)));
    if (earlier.version != version) return fail("it is version {}", earlier.version);
    if (earlier.view_of) return fail("it is only a node's view");
    RM_TRY(network::check_succession(earlier, *newest));
    return replace_file(node::archived_map_path(settings, version), bytes.view());
  };
  runtime_.offload(
      Work::kBackground,
      [keep, version] {
        if (const Status kept = keep(); !kept)
          io::log_warning("earlier_map_not_kept", {{"version", version}, {"reason", kept.error().message}});
      },
      [] {});
}

}  // namespace relaymesh::coordinator
