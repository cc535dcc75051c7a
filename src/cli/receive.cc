#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/client/stop_guard.h"
#include "bank/folders/collector.h"
#include "base/block_heap.h"
#include "cli/gateway_access.h"
#include "cli/progress.h"
#include "cli/run.h"
#include "io/acceptor.h"

namespace relaymesh::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kLongestPoll = 30s;
constexpr Duration kRetryInterval = 1s;
constexpr int kStopCheckMs = 100;
/// Of a poll. Proxies often refuse a line of over 8 KiB.
constexpr size_t kMostPositionBytes = 6 * 1024;

struct ReceiveOptions {
  GatewayAccess gateway;
  std::string peer;
  /// With `all`, nothing means every channel.
  std::optional<std::string> channel;
  std::string folder;
  double wait_seconds = 0;
  bool follow = false;
  bool all = false;
};

/// It begins only once the line has room, so that a kill seldom leaves it in doubt.
Status print_path(const fs::path& file, const std::function<Status()>& begin) {
  // A reader that has stalled must not make the process deaf.
  for (pollfd output{.fd = STDOUT_FILENO, .events = POLLOUT}; ::poll(&output, 1, kStopCheckMs) <= 0;) {
    if (bank::StopGuard::is_stop_asked()) return fail("stopped");
  }
  const std::string line = file.lexically_normal().string() + "\n";
  RM_TRY(begin());
  std::fputs(line.c_str(), stdout);
  return flush_output();
}

/// Only a file and a pipe can promise any. A pipe's pages may be half empty, and one may be partly read.
size_t room_in_output() {
  struct stat output {};
  if (::fstat(STDOUT_FILENO, &output) != 0) return 0;
  if (S_ISREG(output.st_mode) || (S_ISCHR(output.st_mode) && ::isatty(STDOUT_FILENO) == 0)) return SIZE_MAX;
  int unread = 0;
  if (!S_ISFIFO(output.st_mode) || ::ioctl(STDOUT_FILENO, FIONREAD, &unread) != 0) return 0;
  return std::max(0L, ::fcntl(STDOUT_FILENO, F_GETPIPE_SZ) / 2 - ::sysconf(_SC_PAGESIZE) - unread);
}

class Receiver {
 public:
  Receiver(bank::Client& client, bank::LeaseKeeper& leases, const ReceiveOptions& options)
      : client_(client), leases_(leases), options_(options) {}

  /// Saves and prints some of what is new, and says how many.
  Result<size_t> receive(Duration wait) {
    if (options_.all) return receive_from_all(wait);
    const PeerChannel peer(options_.peer, options_.channel.value_or(""));
    // A mistyped peer leaves no folder behind.
    if (collectors_.empty()) {
      const Result<bank::Page> listed = client_.list_received(peer, 0);
      if (!listed && !client_.gateway_is_away()) return tl::unexpected(listed.error());
    }
    return receive_from(peer, options_.folder, wait);
  }

  /// A channel that has left the map is not listed if this disk has nothing in it, though the disk may be an old one.
  /// And one may have begun since the last list. Says whether there is more, which `receive` then takes.
  Result<bool> check_unlisted_channels() {
    if (!options_.all || options_.channel || has_named_channels_) return false;
    const Result<boost::json::value> news = client_.get("/v1/inbox?channel=*", "/batches");
    // A gateway of 0.3.3 refuses the parameter, and has no channels.
    if (!news && !client_.was_turned_down()) return tl::unexpected(news.error());
    has_named_channels_ = news && !bank::list_at(*news, "/batches").empty();
    return has_named_channels_;
  }

  /// Whether an inbox waits for another collector. One that has been silent may have stopped for good.
  [[nodiscard]] bool awaits_collector(bool only_if_silent) const {
    return std::ranges::any_of(collectors_, [&](const auto& each) {
      const bank::Lease::Rival rival = each.second.rival();
      return only_if_silent ? rival == bank::Lease::Rival::kSilent : rival != bank::Lease::Rival::kNone;
    });
  }

  /// The faults that hold up single peers.
  std::map<PeerChannel, std::string> faults;

 private:
  Result<size_t> receive_from(const PeerChannel& peer, const fs::path& folder, Duration wait) {
    if (!collectors_.contains(peer)) {
      const auto print = [this](const fs::path& file, const std::function<Status()>& begin) {
        progress_.clear();
        return print_path(file, begin);
      };
      const bank::InboxFolders inbox = bank::InboxFolders::of_receive(folder, peer);
      RM_ASSIGN(auto opened,
                bank::Collector::open(client_, peer, inbox, bank::Collected::kOnceSaved, print, room_in_output));
      using Leasing = bank::Collector::Leasing;
      opened.use_lease(leases_, options_.follow ? Leasing::kAtOnce : Leasing::kForBatches);
      collectors_.emplace(peer, std::move(opened));
    }
    const auto show = [&](uint64_t done, uint64_t total) { progress_.show_transfer("receiving", done, total); };
    RM_ASSIGN(const auto files, collectors_.at(peer).collect(wait, show));
    progress_.clear();
    return files.size();
  }

  /// The peers with batches past their collectors. It leaves out those with faults.
  Result<std::set<PeerChannel>> await_news(Duration wait) {
    std::string after;
    // For an inbox that is left out, the gateway takes its collection.
    const auto skip = [&](const PeerChannel& peer, uint64_t seq) {
      if (after.size() < kMostPositionBytes)
        after += io::percent_encode(fmt::format("{}:{},", io::percent_encode(peer.label()), seq));
    };
    for (const auto& [peer, fault] : faults) skip(peer, std::numeric_limits<int64_t>::max());
    for (const auto& [peer, collector] : collectors_) {
      if (peer.channel.empty() && !faults.contains(peer)) skip(peer, collector.seq());
    }
    std::string target = "/v1/inbox?after=" + after;
    // A gateway of 0.3.3 refuses the parameter.
    if (const std::string channel = options_.channel.value_or(has_named_channels_ ? "*" : ""); !channel.empty())
      target += "&channel=" + channel;
    RM_ASSIGN(const boost::json::value news, client_.get(target, "/batches", wait));
    std::set<PeerChannel> peers;
    for (const boost::json::value& batch : bank::list_at(news, "/batches"))
      peers.emplace(bank::text_at(batch, "/from"), bank::text_at(batch, "/channel"));
    return peers;
  }

  Result<std::set<PeerChannel>> inbound_peers() {
    RM_ASSIGN(const boost::json::value listed, client_.list_peers());
    leases_.expect(listed);
    has_named_channels_ |= !bank::has_all_peers(listed);
    std::set<PeerChannel> peers;
    for (const boost::json::value& peer : bank::list_at(listed, "/peers")) {
      for (const PeerChannel& from : bank::channels_of(peer, "inbound")) {
        has_named_channels_ |= !from.channel.empty();
        if (from.channel == options_.channel.value_or(from.channel)) peers.insert(from);
      }
    }
    // To ask about a session that has left the map would be refused for ever.
    std::erase_if(collectors_, [&](const auto& known) { return !peers.contains(known.first); });
    return peers;
  }

  /// A peer is visited until it has nothing more. All are visited now and then: for what an earlier run left half
  /// done, and since only a read compares chains.
  Result<size_t> receive_from_all(Duration wait) {
    if (Clock::now() >= next_round_) {
      RM_ASSIGN(std::set<PeerChannel> peers, inbound_peers());
      busy_.merge(peers);
      next_round_ = Clock::now() + kLongestPoll;
    }
    wait = !busy_.empty() ? 0s : faults.empty() ? wait : std::min(wait, kRetryInterval);
    Result<std::set<PeerChannel>> news = await_news(wait);
    const bool was_refused = !news;
    if (was_refused) {
      // One peer's fault must not hold up the others, so each is asked in turn.
      std::this_thread::sleep_for(std::min(wait, kRetryInterval));
      next_round_ = {};
      news = inbound_peers();
    }
    RM_ASSIGN(std::set<PeerChannel> due, std::move(news));
    due.merge(std::exchange(busy_, {}));
    const size_t unskipped = std::erase_if(due, [&](const PeerChannel& peer) { return faults.contains(peer); });
    if (unskipped > 0 && due.empty() && !was_refused) std::this_thread::sleep_for(wait);
    std::set<PeerChannel> faulty;
    for (const auto& [peer, fault] : faults) faulty.insert(peer);

    RM_ASSIGN(size_t received, visit(due));
    // A sure answer waits for a silent peer, which must not come between every two groups of another's batches.
    if (options_.follow || received == 0 || Clock::now() >= next_retry_) {
      RM_ASSIGN(const size_t more, visit(faulty));
      received += more;
    }
    // If no peer was the cause, there may be one that the gateway does not know of.
    if (was_refused && received == 0 && faults.empty()) RM_TRY(await_news(0s));
    return received;
  }

  Result<size_t> visit(const std::set<PeerChannel>& peers) {
    size_t received = 0;
    const Clock::time_point began = Clock::now();
    bool has_waited = false;
    for (const PeerChannel& peer : peers) {
      // An inbox's first claim waits for a sender that is down, and such waits must not add up between two rounds.
      if (has_waited && !collectors_.contains(peer) && !faults.contains(peer)) {
        busy_.insert(peer);
        continue;
      }
      const Result<size_t> count =
          receive_from(peer, fs::path(options_.folder) / bank::file_name_for(peer.label()), 0s);
      RM_TRY(flush_output());
      received += count.value_or(0);
      if (count.value_or(0) > 0) busy_.insert(peer);
      if (count) {
        faults.erase(peer);
        continue;
      }
      next_retry_ = Clock::now() + kLongestPoll;
      has_waited = options_.follow && Clock::now() > began + kRetryInterval;
      if (std::exchange(faults[peer], count.error().message) != count.error().message) {
        fmt::print(stderr, "relaymesh: {}: {}\n", peer.label(), count.error().message);
      }
    }
    return received;
  }

  bank::Client& client_;
  bank::LeaseKeeper& leases_;
  const ReceiveOptions& options_;
  std::map<PeerChannel, bank::Collector> collectors_;
  std::set<PeerChannel> busy_;
  bool has_named_channels_ = false;
  Clock::time_point next_round_;
  /// Of the peers with faults, while others have batches.
  Clock::time_point next_retry_;
  ProgressLine progress_;
};

/// Tells of each new reason once.
void wait_after(const Error& fault, std::string& last_told) {
  if (std::exchange(last_told, fault.message) != fault.message)
    fmt::print(stderr, "relaymesh: waiting: {}\n", fault.message);
  std::this_thread::sleep_for(kRetryInterval);
}

Status follow(bank::Client& client, Receiver& receiver) {
  client.accept_stale_answers();
  for (std::string last_fault;;) {
    const Result<size_t> count = receiver.receive(kLongestPoll);
    RM_TRY(flush_output());
    if (!count && !client.gateway_is_away() && !receiver.awaits_collector(false)) return tl::unexpected(count.error());
    count ? last_fault.clear() : wait_after(count.error(), last_fault);
  }
}

Status receive_what_is_new(Receiver& receiver, const ReceiveOptions& options) {
  const Clock::time_point deadline = Clock::now() + from_seconds(options.wait_seconds);
  size_t received = 0;
  for (std::string last_fault;;) {
    const auto left = received > 0 ? 0s : std::chrono::duration_cast<Duration>(deadline - Clock::now());
    const Result<size_t> count = receiver.receive(std::clamp<Duration>(left, 0s, kLongestPoll));
    if (count.value_or(0) == 0 && receiver.awaits_collector(left <= 0s)) {
      count ? std::this_thread::sleep_for(kRetryInterval) : wait_after(count.error(), last_fault);
      continue;
    }
    RM_TRY(count);
    received += *count;
    if (*count > 0 || (received == 0 && Clock::now() < deadline)) continue;
    if (!receiver.faults.empty()) return fail("there may be more from {}", receiver.faults.begin()->first.label());
    RM_ASSIGN(const bool has_more, receiver.check_unlisted_channels());
    if (!has_more) break;
  }
  if (received == 0) fmt::print(stderr, "nothing new from {}\n", options.all ? "any peer" : options.peer);
  return {};
}

Status receive(ReceiveOptions options) {
  if (options.all && !options.folder.empty()) return fail("with --all, give only the folder");
  if (options.all) std::swap(options.peer, options.folder);
  if (!options.all && options.peer.empty()) return fail("name the sending bank, or give --all");
  if (options.folder.empty()) options.folder = ".";
  // Each inbox holds its folder's lock.
  io::raise_descriptor_limit();
  // Otherwise malloc gives the blocks of a large file back to the kernel, and each is faulted in afresh.
  BlockHeap::use_for_buffers();
  bank::StopGuard::catch_signals();
  // It would leave in doubt a path that nobody can have read.
  std::signal(SIGPIPE, SIG_IGN);
  RM_ASSIGN(const io::HttpClientOptions gateway, options.gateway.resolve());
  RM_ASSIGN(bank::Client client, bank::Client::create(gateway));
  RM_ASSIGN(const auto leases, bank::LeaseKeeper::start(gateway));
  Receiver receiver(client, *leases, options);
  return options.follow ? follow(client, receiver) : receive_what_is_new(receiver, options);
}

}  // namespace

void add_receive(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("receive", "Save another bank's new batches as files, and mark them collected");
  const auto options = std::make_shared<ReceiveOptions>();
  command.add_option("PEER", options->peer, "The sending bank, unless --all is given");
  command.add_option("FOLDER", options->folder, "Where the files go, instead of here");
  command.add_flag("--all", options->all, "Receive from every peer, into FOLDER/PEER and FOLDER/PEER@CHANNEL");
  const auto channel = std::make_shared<std::string>();
  const CLI::Option* named =
      add_channel_option(command, *channel, "Only this channel. Otherwise the unnamed one, or with --all every one");
  CLI::Option* wait =
      command.add_option("--wait", options->wait_seconds, "If nothing is new, wait this long for a batch")
          ->check(CLI::Range(0.0, 1e6).description(""))
          ->type_name("SECONDS");
  command.add_flag("--follow", options->follow, "Keep receiving until interrupted, even if the gateway restarts")
      ->excludes(wait);
  options->gateway.add_options(command);
  command.footer(
      "Prints each file's path. A file is named SEQ-NAME, and appears whole, in order and once.\n"
      "If a kill or a power loss leaves a file in doubt, it exits with 1 until `relaymesh files settle` is run.\n\n"
      "Examples:\n"
      "  relaymesh receive bank-01 incoming\n"
      "  relaymesh receive --all incoming\n"
      "  relaymesh receive bank-01 incoming --follow | while IFS= read -r file; do import \"$file\"; done");
  on_run(command, [=] {
    if (named->count() > 0) options->channel = *channel;
    return receive(*options);
  });
}

}  // namespace relaymesh::cli
