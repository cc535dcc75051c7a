#include "cli/send_to_many.h"

#include <fmt/ranges.h>

#include <array>
#include <atomic>
#include <boost/json/serialize.hpp>
#include <thread>

#include "bank/client/fields.h"
#include "bank/client/position.h"
#include "cli/progress.h"
#include "cli/run.h"
#include "cli/text_table.h"
#include "custody/types.h"

namespace relaymesh::cli {
namespace {

using Clock = std::chrono::steady_clock;

/// A request may wait for a session's routes to be checked, and one sync serves all that are under way.
constexpr size_t kMostRequests = 16;
/// The gateway reads a spooled file again for each peer that shares it, and says nothing meanwhile. Requests that run
/// together share its disk, so too many would all time out.
constexpr uint64_t kMostBytesSharedAtOnce = 256 << 20;
constexpr Duration kRoundInterval = 500ms;

/// How far one peer has come.
struct Recipient {
  PeerChannel to;
  /// It counts the files that were ever accepted, and outlasts the loss of the gateway's disk.
  bank::Position position;
  /// The same with those whose requests got no sure answer.
  size_t offered = 0;
  /// So many of the files, from the front.
  size_t accepted = 0;
  std::vector<bank::Answer> receipts;
  /// Of the first file with no outcome.
  uint64_t sent_bytes = 0;
  /// The number and id of the batch that the next must follow.
  std::pair<uint64_t, std::string> latest;
  std::string problem;
  bool is_refused = false;
  /// For each file that is void or in doubt, its id and what the gateway says of it.
  std::vector<std::string> stopped;

  /// So many of the files, from the front, have a receipt or are stopped.
  [[nodiscard]] size_t decided() const { return receipts.size() + stopped.size(); }
};

struct Audience {
  std::vector<PeerChannel> peers;
  /// Unless the gateway may yet learn of more.
  bool is_whole = true;
};

Result<Audience> find_audience(bank::Client& client, const ManyOptions& options) {
  const Result<boost::json::value> listed = client.list_peers();
  std::set<std::string> unknown(options.peers.begin(), options.peers.end());
  if (unknown.empty() || client.gateway_is_away()) RM_TRY(listed);
  const bool is_complete = listed && bank::has_all_peers(*listed);
  Audience audience;
  if (!is_complete && !unknown.empty()) {
    // The token may not list them all, or the map is old. Each submission then says what is wrong with it.
    for (const std::string& peer : unknown) audience.peers.emplace_back(peer, options.channel);
    return audience;
  }
  audience.is_whole = is_complete;
  for (const boost::json::value& peer : bank::list_at(*listed, "/peers")) {
    for (const PeerChannel& to : bank::channels_of(peer, "outbound")) {
      if (to.channel == options.channel && (options.peers.empty() || unknown.erase(to.peer) > 0))
        audience.peers.push_back(to);
    }
  }
  if (!is_complete || (unknown.empty() && !audience.peers.empty())) return audience;
  return fail("this gateway has no session to {}{}, so nothing was sent",
              unknown.empty() ? "any bank" : *unknown.begin(),
              options.channel.empty() ? "" : " with the channel " + options.channel);
}

class Circular {
 public:
  Circular(std::vector<bank::Client> clients, const Audience& audience, const std::vector<bank::Submission>& files,
           const ManyOptions& options)
      : clients_(std::move(clients)), files_(files), options_(options) {
    add(audience);
  }

  void run() {
    uint64_t progress = 0;
    for (Clock::time_point moved = Clock::now();; std::this_thread::sleep_for(kRoundInterval)) {
      visit_all();
      if (!has_all_peers_) add(find_audience(clients_.front(), options_).value_or(Audience{.is_whole = false}));
      if (!awaits_map() && std::ranges::none_of(recipients_, std::bind_front(&Circular::is_waiting, this))) return;
      if (const uint64_t now = show_progress(); now > progress)
        std::tie(progress, moved) = std::pair(now, Clock::now());
      if (Clock::now() >= moved + options_.patience) return;
    }
  }

  Status report() {
    progress_.clear();
    std::vector<TextRow> rows{{"PEER", "RECEIPTS", "LAST BATCH", ""}};
    size_t unfinished = 0;
    for (const Recipient& one : recipients_) {
      unfinished += is_done(one) ? 0 : 1;
      const std::string last =
          one.receipts.empty() ? "" : std::to_string(bank::count_at(one.receipts.back().body, "/seq"));
      rows.push_back({one.to.label(), fmt::format("{} of {}", one.receipts.size(), files_.size()), last, explain(one)});
      if (!options_.json) continue;
      for (const bank::Answer& receipt : one.receipts) fmt::print("{}\n", boost::json::serialize(receipt.body));
      if (!is_done(one)) fmt::print(stderr, "relaymesh: {}: {}\n", one.to.label(), explain(one));
    }
    if (!options_.json) print_table(rows);
    RM_TRY(flush_output());
    if (!has_all_peers_) {
      return fail(
          "this gateway's map may lack sessions, so there may be more peers than these {}. Let it reach a "
          "coordinator, or give it the newest map. Then run the same command again, which sends only what is missing",
          recipients_.size());
    }
    if (unfinished == 0) return {};
    if (std::ranges::any_of(recipients_, [](const Recipient& one) { return !one.stopped.empty(); })) {
      return fail(
          "{} of {} peers lack some file. One that was stopped needs a new id to be sent again, to that peer only. Any "
          "other file would arrive twice under a new id",
          unfinished, recipients_.size());
    }
    return fail(
        "{} of {} peers lack some file. The gateway keeps trying those that are spooled: keep your copy, and run the "
        "same command again, which sends only what is missing",
        unfinished, recipients_.size());
  }

 private:
  void add(const Audience& audience) {
    has_all_peers_ = audience.is_whole;
    for (const PeerChannel& to : audience.peers) {
      if (std::ranges::count(recipients_, to, &Recipient::to) == 0) recipients_.push_back({to});
    }
  }

  [[nodiscard]] bool awaits_map() const { return !has_all_peers_ && !options_.no_wait; }
  [[nodiscard]] bool is_waiting(const Recipient& one) const {
    return !one.is_refused && (options_.no_wait ? one.accepted : one.decided()) < files_.size();
  }
  [[nodiscard]] bool is_done(const Recipient& one) const {
    return !one.is_refused && !is_waiting(one) && one.stopped.empty();
  }

  [[nodiscard]] std::string explain(const Recipient& one) const {
    if (one.receipts.size() == files_.size()) return "stored";
    std::vector<std::string> parts = one.stopped;
    if (one.decided() < one.accepted)
      parts.push_back(fmt::format("awaiting receipts from {} on", files_[one.decided()].id));
    if (one.decided() < files_.size()) {
      const std::string state =
          one.accepted == files_.size() ? "spooled" : files_[one.accepted].id + " is not known to be spooled";
      parts.push_back(one.problem.empty() ? state : state + ": " + one.problem);
    }
    return fmt::format("{}", fmt::join(parts, "; "));
  }

  void visit_all() {
    std::atomic<size_t> next = 0;
    const auto work = [&](bank::Client* client) {
      for (size_t place = next++; place < recipients_.size(); place = next++) {
        if (is_waiting(recipients_[place])) visit(*client, recipients_[place]);
      }
    };
    std::vector<std::future<void>> workers;
    workers.reserve(clients_.size());
    for (bank::Client& client : clients_)
      workers.push_back(std::async(std::launch::async | std::launch::deferred, work, &client));
    for (std::future<void>& worker : workers) worker.get();
  }

  void visit(bank::Client& client, Recipient& one) {
    one.problem.clear();
    if (one.accepted < files_.size()) check_none_dropped(client, one);
    while (one.accepted < files_.size() && one.problem.empty()) submit(client, one);
    while (one.decided() < one.accepted && take_receipts(client, one)) {
    }
  }

  /// Comes before any submission, and notes a problem unless that is safe.
  void check_none_dropped(bank::Client& client, Recipient& one) const {
    const Result<bank::Page> page = client.find_sent(one.to, bank::ids_of(files_));
    if (!page) {
      // For a gateway or token that allows no lookups, the submission says what else is wrong.
      if (one.offered <= one.accepted && !client.gateway_is_away()) return;
      one.problem = page.error().message;
      one.is_refused = !client.gateway_is_away();
      return;
    }
    one.position.follow(*page);
    // A script that runs this command again has not decided that a dropped file should go after all.
    for (const bank::Submission& file : std::span(files_).subspan(one.accepted)) {
      if (!page->names_as_dropped(to_hex(file.content.sha256)) ||
          std::ranges::count(page->batches, file.id, &bank::Batch::id) > 0)
        continue;
      one.is_refused = true;
      one.problem = fmt::format(
          "`relaymesh fork resolve` has dropped {}. If the peer should have it, use `relaymesh "
          "send {} FILE`",
          file.id, one.to.arguments());
      return;
    }
    for (size_t place = one.accepted; place < one.offered && !one.is_refused; ++place) {
      const Status kept = bank::check_not_dropped(files_[place], *page, place < one.position.doubted);
      const std::string& id = files_[place].id;
      if (place < one.position.undecided && std::ranges::count(page->batches, id, &bank::Batch::id) == 0)
        one.problem = fmt::format("the gateway has changed, and has yet to hear that no fork dropped {}", id);
      if (kept) continue;
      one.is_refused = true;
      one.problem = kept.error().message;
    }
  }

  void submit(bank::Client& client, Recipient& one) {
    const std::span rest = std::span(files_).subspan(one.accepted);
    const auto large = std::ranges::find_if(
        rest, [](const bank::Submission& file) { return file.content.stamp.bytes >= custody::kLeastSharedBytes; });
    const bank::Submitted done = large == rest.begin()
                                     ? share_or_upload(client, one, *large)
                                     : client.submit(one.to, {rest.begin(), large}, one.latest.second);
    for (const uint64_t seq : done.accepted) {
      // A repeated file keeps its old number, so it would not hold the next one behind those before it.
      if (seq == 0 || seq > one.latest.first) one.latest = {std::max(seq, one.latest.first), files_[one.accepted].id};
      ++one.accepted;
    }
    one.position.tried = std::max<uint64_t>(one.position.tried, one.accepted);
    one.offered = std::max(one.offered, one.accepted + done.perhaps_taken);
    if (done.stop) return;
    one.problem = done.stop.error().message;
    const bank::Submission& file = files_[one.accepted];
    std::error_code gone;
    const bool is_unchanged = bank::stamp_of(std::filesystem::canonical(file.file, gone))
                                  .value_or(bank::FileStamp())
                                  .has_same_writes(file.content.stamp);
    one.is_refused = !bank::will_pass(done.code) && !(done.code.empty() && client.gateway_is_away() && is_unchanged);
  }

  bank::Submitted share_or_upload(bank::Client& client, const Recipient& one, bank::Submission file) {
    const auto show = [&](uint64_t done, uint64_t total) { progress_.show_transfer(file.id, done, total); };
    const size_t lanes = std::clamp<uint64_t>(kMostBytesSharedAtOnce / file.content.stamp.bytes, 1, kMostRequests);
    const auto attempt = [&](bool is_spooled) {
      std::unique_lock lane(sharing_lanes_.at(static_cast<size_t>(&client - clients_.data()) % lanes), std::defer_lock);
      if (is_spooled) lane.lock();
      file.is_spooled = is_spooled;
      return client.submit(one.to, {&file, 1}, one.latest.second, "", show);
    };
    // The other two are from a gateway of 0.3.3, and for a token that may not use other peers' bytes.
    const auto needs_upload = [](const bank::Submitted& done) {
      return done.status == 410 || done.status == 400 || done.status == 403;
    };
    if (bank::Submitted done = attempt(true); !needs_upload(done)) return done;
    const std::lock_guard turn(upload_mutex_);
    // The upload that this waited for may have brought the bytes.
    if (bank::Submitted done = attempt(true); !needs_upload(done)) return done;
    return attempt(false);
  }

  /// Returns whether it learned any file's outcome.
  bool take_receipts(bank::Client& client, Recipient& one) const {
    const std::span pending = std::span(files_).first(one.accepted).subspan(one.decided());
    const auto note = [&](const std::string& problem) {
      if (one.problem.empty()) one.problem = problem;
      return false;
    };
    const auto answers = client.receipts(one.to, pending, 0s);
    if (!answers) return note(answers.error().message);
    const bank::Answer& first = answers->front();
    one.sent_bytes = bank::count_at(first.body, "/sent_bytes");
    if (first.is_stopped()) {
      one.stopped.push_back(fmt::format("{}: {}", pending.front().id, bank::text_at(first.body, "/message")));
      return true;
    }
    if (first.status == 202) return note(bank::text_at(first.body, "/problem"));
    if (first.code() == "unknown_batch") {
      // The gateway has lost its disk, or a fork was resolved.
      one = {one.to, one.position, one.offered};
    } else if (!first.succeeded()) {
      one.is_refused |= !bank::will_pass(first.code()) && !client.gateway_is_away();
    }
    if (!first.succeeded()) return note(first.refusal().value().message);
    // A batch in doubt still has its old receipt, though the peer may have lost it.
    const auto in_doubt = client.in_doubt(one.to);
    if (!in_doubt) return note(in_doubt.error().message);
    const auto doubted = in_doubt->value_or(std::map<std::string, bool>());
    for (const bank::Answer& receipt : *answers) {
      const std::string& id = files_[one.decided()].id;
      one.is_refused |= doubted.contains(id);
      if (doubted.contains(id))
        return note(fmt::format("{} is in doubt after a fork: see `relaymesh fork list {}`", id, one.to.arguments()));
      one.receipts.push_back(receipt);
    }
    return true;
  }

  /// Returns a number that grows as anything moves.
  uint64_t show_progress() {
    uint64_t steps = 0;
    uint64_t sent_bytes = 0;
    uint64_t all_bytes = 0;
    std::string problem;
    for (const Recipient& one : recipients_) {
      steps += one.accepted + one.decided();
      sent_bytes += one.sent_bytes;
      for (size_t place = 0; place < files_.size(); ++place) {
        all_bytes += files_[place].content.stamp.bytes;
        if (place < one.decided()) sent_bytes += files_[place].content.stamp.bytes;
      }
      if (problem.empty() && !one.problem.empty()) problem = fmt::format(". {}: {}", one.to.label(), one.problem);
    }
    progress_.show(fmt::format("{}{} of {} peers are done, and {} of {} sent on{}",
                               awaits_map() ? "Waiting for the newest map, which may have more peers. " : "",
                               std::ranges::count_if(recipients_, std::bind_front(&Circular::is_done, this)),
                               recipients_.size(), format_bytes(static_cast<double>(sent_bytes)),
                               format_bytes(static_cast<double>(all_bytes)), problem));
    return steps + sent_bytes;
  }

  std::vector<bank::Client> clients_;
  std::vector<Recipient> recipients_;
  bool has_all_peers_ = false;
  const std::vector<bank::Submission>& files_;
  const ManyOptions& options_;
  /// During a round it guards `progress_` too.
  std::mutex upload_mutex_;
  /// Each has one request to share a file at a time. The larger the file, the fewer are used.
  std::array<std::mutex, kMostRequests> sharing_lanes_;
  ProgressLine progress_;
};

}  // namespace

Status send_to_many(const GatewayAccess& gateway, const std::vector<bank::Submission>& files,
                    const ManyOptions& options) {
  std::vector<bank::Client> clients;
  RM_ASSIGN(bank::Client lister, gateway.client());
  RM_ASSIGN(const Audience audience, find_audience(lister, options));
  while (clients.size() < (audience.is_whole ? std::min(kMostRequests, audience.peers.size()) : kMostRequests)) {
    RM_ASSIGN(bank::Client client, gateway.client());
    // No request may wait for a peer that is down.
    client.accept_stale_answers();
    clients.push_back(std::move(client));
  }
  Circular circular(std::move(clients), audience, files, options);
  circular.run();
  return circular.report();
}

}  // namespace relaymesh::cli
