#include "bank/folders/hot_folders.h"

#include <fmt/format.h>
#include <unistd.h>

#include <future>

#include "bank/client/fields.h"
#include "bank/client/file_names.h"
#include "bank/client/stop_guard.h"
#include "bank/folders/dispatcher.h"
#include "bank/folders/peer_keys.h"
#include "base/threads.h"
#include "io/acceptor.h"
#include "io/log.h"

namespace relaymesh::bank {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr Duration kScanInterval = 250ms;
constexpr Duration kLongestScanInterval = 3s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kLookInterval = 1s;
/// So that a large `done`, or an outbox full of waiting files, takes little of the time.
constexpr int kLooksBetweenLooks = 10;
constexpr Duration kPeersInterval = 2s;
constexpr size_t kMostReportedFiles = 20;
constexpr size_t kMostReportedNames = 20'000;
constexpr size_t kMostNamedFiles = 5;
constexpr std::string_view kMainJob = "listing peers";
constexpr std::string_view kHeldBatches =
    "{} has batches that the bank may have had, as from the gateway's old backup: import any that it has not, and move "
    "them all to {}";

Instant read_clock() { return std::chrono::time_point_cast<Duration>(Clock::now()); }

/// Tells these folders' reports from a standby's, and outlasts a restart.
std::string name_reporter(const fs::path& root) {
  std::array<char, 65> host{};
  ::gethostname(host.data(), host.size() - 1);
  std::error_code unknown;
  return to_hex(crypto::sha256(as_bytes(fmt::format("{}:{}", host.data(), fs::absolute(root, unknown).string()))));
}

struct Job {
  std::string action;
  /// The label of its peer or channel, which ends its name. Empty if it has none.
  std::string peer;

  [[nodiscard]] std::string name() const { return action + peer; }
  auto operator<=>(const Job&) const = default;
};

/// Threads for each channel and direction, so that a large file or a stalled session delays no other.
class HotFolders {
 public:
  HotFolders(io::HttpClientOptions gateway, fs::path root, FolderRules rules, FolderLock lock, LeaseKeeper& leases)
      : gateway_(std::move(gateway)),
        leases_(leases),
        root_(std::move(root)),
        rules_(std::move(rules)),
        lock_(std::move(lock)) {}

  using Step = std::function<Status()>;

  /// For ever, and more slowly while it fails.
  [[noreturn]] void repeat(const Job& job, const Step& step) {
    while (true) {
      const Status status = keep_lock().and_then(step);
      note(job, status);
      if (!status) std::this_thread::sleep_for(kRetryInterval);
    }
  }

  /// No job takes a step without it, so none works beside another process, or on the mount point of an absent volume.
  Status keep_lock() {
    const std::lock_guard turn(lock_mutex_);
    return lock_.keep().map([this](bool /*is_other_folder*/) { rules_.keep_root(); });
  }

  /// Files that are dropped for the peers of an earlier run are taken even while the gateway is away, and their inboxes
  /// are looked at.
  void resume() {
    for (const std::string& name : names_in(root_ / "inbox")) start_first_look(name);
    for (const std::string& name : names_in(root_ / "sending")) {
      if (std::error_code error; !fs::is_directory(root_ / "sending" / name, error)) continue;
      // A bank's own name may look like a channel's label. If nothing says which it is, the gateway's list will.
      const PeerChannel to = PeerChannel::from_label(name);
      if (std::error_code error; to.channel.empty() || fs::exists(mark_of_channel(to), error)) try_sending(to);
    }
  }

  Status follow_peers(Client& client) {
    RM_ASSIGN(const json::value peers, client.list_peers());
    leases_.expect(peers);
    follow_inboxes(peers);
    for (const json::value& peer : list_at(peers, "/peers")) {
      const std::string name = text_at(peer, "/name");
      if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
        note({"serving ", name}, fail("its name cannot be a folder's"));
        continue;
      }
      std::vector<std::string> keys;
      for (const json::value& key : list_at(peer, "/keys")) keys.push_back(text_at(key, ""));
      // The gateway will send nothing to that firm, and the operator may undo the map that named it.
      if (flag_at(peer, "/another_firm")) keys.clear();
      for (const PeerChannel& to : channels_of(peer, "outbound")) {
        const auto follow = [&] { return follow_peer_keys(root_, to.label(), keys, peer_keys_[to.label()]); };
        note({"keeping the keys of ", to.label()}, keep_lock().and_then(follow));
        try_sending(to);
      }
      for (const PeerChannel& from : channels_of(peer, "inbound")) {
        note({"starting to receive from ", from.label()},
             start({"receiving from ", from.label()}, [&] { return receiving(from); }));
      }
    }
    RM_TRY(point_out_strays());
    RM_TRY(client.post("/v1/folders", report()));
    reported_at_ = read_clock();
    return {};
  }

 private:
  struct Tally {
    uint64_t sending_files = 0;
    uint64_t unread_files = 0;
    uint64_t vanished_files = 0;
    std::string oldest_unread;
  };

  /// To ask about an inbox that the gateway no longer lists would be refused, and logged, for ever.
  void follow_inboxes(const json::value& peers) {
    std::set<PeerChannel> listed;
    for (const json::value& peer : list_at(peers, "/peers")) {
      for (const PeerChannel& from : channels_of(peer, "inbound")) listed.insert(from);
    }
    const std::lock_guard lock(mutex_);
    if (has_all_peers(peers)) inboxes_.clear();
    inboxes_.merge(listed);
  }

  bool has_inbox(const PeerChannel& from) {
    const std::lock_guard lock(mutex_);
    return inboxes_.contains(from);
  }

  /// One job's fault stops no other. A lasting one is logged once for each reason.
  void note(const Job& job, const Status& status) {
    const std::string fault = status ? "" : status.error().message;
    const std::lock_guard lock(mutex_);
    if (std::exchange(faults_[job], fault) == fault) return;
    status ? io::log_info("folders_resumed", {{"job", job.name()}})
           : io::log_warning("folders_waiting", {{"job", job.name()}, {"reason", fault}});
  }

  [[nodiscard]] fs::path mark_of_channel(const PeerChannel& to) const {
    return root_ / kPrivateFolder / "channels" / to.label();
  }

  /// The bank may import a file that a lost cursor had passed, before any collector can start.
  void start_first_look(const std::string& label) {
    if (first_looks_.contains(label)) return;
    const InboxFolders inbox = InboxFolders::of_hot_folders(root_, PeerChannel::from_label(label));
    if (is_absent(inbox.own) && is_absent(inbox.done)) return;
    // The collector looks again, and reports any fault.
    const auto look = [inbox] { std::ignore = ShownAhead(inbox).look(); };
    first_looks_[label] = std::async(std::launch::async | std::launch::deferred, look);
  }

  void try_sending(const PeerChannel& to) { note({"starting to send to ", to.label()}, start_sending(to)); }

  /// Does nothing if the job runs already.
  Status start(const Job& job, const std::function<Result<Step>()>& prepare) {
    if (jobs_.contains(job)) return {};
    RM_ASSIGN(const Step step, prepare());
    RM_ASSIGN(jobs_[job], start_thread(job.name(), [this, job, step] { repeat(job, step); }));
    return {};
  }

  Status start_sending(const PeerChannel& to) {
    const std::string peer = to.label();
    if (!senders_.contains(peer)) {
      if (!to.channel.empty()) RM_TRY(make_folder(mark_of_channel(to)));
      RM_ASSIGN(auto opened, SendingFolder::open(root_, peer, rules_.sending(to)));
      senders_[peer] = std::move(opened);
      const std::lock_guard lock(mutex_);
      tallies_.try_emplace(peer);
    }
    SendingFolder& folder = *senders_[peer];
    RM_TRY(start({"taking files for ", peer}, [&folder]() -> Step {
      return [&folder, is_quiet = std::make_shared<bool>()]() -> Status {
        const Instant began = read_clock();
        RM_TRY(folder.take_files_by(read_clock));
        const Duration rest = *is_quiet ? kLooksBetweenLooks * (read_clock() - began) : 0s;
        *is_quiet = !DropFolder::await_change(std::clamp(rest, kScanInterval, kLongestScanInterval));
        return {};
      };
    }));
    return start({"sending to ", peer}, [&] { return sending(folder, to); });
  }

  [[nodiscard]] Result<std::shared_ptr<Client>> new_client() const {
    RM_ASSIGN(Client client, Client::create(gateway_));
    client.accept_stale_answers();
    return std::make_shared<Client>(std::move(client));
  }

  Result<Step> sending(SendingFolder& folder, const PeerChannel& to) {
    RM_ASSIGN(const auto client, new_client());
    const auto dispatcher =
        std::make_shared<Dispatcher>(*client, folder, root_ / kPrivateFolder / "to" / folder.peer(), to);
    return [this, client, dispatcher, &folder] {
      folder.check_sent(read_clock());
      Status stepped = dispatcher->step(kScanInterval);
      const std::lock_guard lock(mutex_);
      tallies_[folder.peer()].sending_files = dispatcher->files_on_their_way();
      return stepped;
    };
  }

  Result<Step> receiving(const PeerChannel& peer) {
    RM_ASSIGN(const auto client, new_client());
    RM_ASSIGN(Collector opened,
              Collector::open(*client, peer, InboxFolders::of_hot_folders(root_, peer), rules_.collecting(peer)));
    opened.use_lease(leases_, Collector::Leasing::kAtOnce);
    const auto collector = std::make_shared<Collector>(std::move(opened));
    return [this, client, collector, peer, first_look = first_looks_[peer.label()],
            next_look = std::make_shared<Clock::time_point>()]() -> Status {
      if (first_look.valid()) first_look.wait();
      const bool has_ended = !has_inbox(peer);
      if (has_ended) {
        collector->release_lease();
        std::this_thread::sleep_for(kRetryInterval);
      }
      if (Clock::now() >= *next_look) {
        RM_ASSIGN(const InboxFolders::Survey survey, collector->look(std::time(nullptr)));
        *next_look = Clock::now() + std::max<Clock::duration>(kLookInterval, kLooksBetweenLooks * survey.listing_time);
        tally_inbox(peer, survey, name_files(*client, peer, survey.absent, kMostNamedFiles));
      }
      if (has_ended) return {};
      RM_ASSIGN(const auto files, collector->collect(kLookInterval));
      for (const fs::path& file : files)
        io::log_info("file_received", {{"peer", peer.label()}, {"file", file.string()}});
      return {};
    };
  }

  void tally_inbox(const PeerChannel& from, const InboxFolders::Survey& survey,
                   const std::vector<std::string>& vanished) {
    const std::string peer = from.label();
    const InboxFolders inbox = InboxFolders::of_hot_folders(root_, from);
    const bool has_held = !names_in(inbox.held()).empty();
    note({"held from ", peer}, has_held ? fail(kHeldBatches, inbox.held().string(), inbox.done.string()) : Status());
    note({"checking done/", peer}, survey.unchecked.empty() ? Status() : fail("{}", survey.unchecked));
    const char* more = boost::icl::length(survey.absent) > vanished.size() ? " and more" : "";
    const Status named = fail("{}{}: see `relaymesh files vanished {} {}`", fmt::join(vanished, ", "), more,
                              root_.string(), from.arguments());
    note({"vanished from inbox/", peer}, vanished.empty() ? Status() : named);
    const SeqSet present = survey.in_view + survey.held;
    const std::lock_guard lock(mutex_);
    Tally& tally = tallies_[peer];
    tally.unread_files = boost::icl::length(present);
    tally.vanished_files = boost::icl::length(survey.absent);
    tally.oldest_unread =
        !vanished.empty() && (present.empty() || survey.absent < present) ? vanished[0] : survey.oldest;
  }

  Status point_out_strays() {
    RM_TRY(make_folder(root_ / "outbox"));
    RM_ASSIGN(const auto names, list_names(root_ / "outbox"));
    Notices::Reasons reasons;
    for (const std::string& name : names) {
      if (name.starts_with('.') || senders_.contains(name)) continue;
      reasons[name] = PeerChannel::from_label(name).channel.empty()
                          ? "files go in outbox/PEER, and no peer has this name"
                          : "the map has no such peer and channel";
    }
    strays_.post(Notices::Stage::kOutbox, std::move(reasons));
    return {};
  }

  /// So that `withdraw` does not take a pending file for a later one of its name, which the gateway has yet to see.
  /// It adds nothing unless it can name them all, within what is left of `room`.
  Status add_later_names(const std::string& peer, size_t& room, json::object& part) const {
    const auto is_unsent = Dispatcher::unsent_test(root_ / kPrivateFolder / "to" / peer);
    // In the order in which files move, so that none slips between the two lists.
    RM_ASSIGN(const auto dropped, list_names(root_ / "outbox" / peer));
    RM_ASSIGN(const std::vector<NumberedFile> taken, list_numbered(root_ / "sending" / peer));
    std::set<std::string> unsent(dropped.begin(), dropped.end());
    std::set<std::string> seen;
    std::set<std::string> repeated;
    for (const NumberedFile& file : taken) {
      if (is_unsent(file)) unsent.insert(file.name);
      if (!seen.insert(file.name).second) repeated.insert(file.name);
    }
    if (unsent.size() + repeated.size() > room) return fail("there are too many names");
    room -= unsent.size() + repeated.size();
    for (const auto& [key, names] : {std::pair("unsent_names", &unsent), std::pair("repeated_names", &repeated)}) {
      json::array& list = part[key].emplace_array();
      for (const std::string& name : *names) list.emplace_back(as_utf8(name));
    }
    return {};
  }

  /// For the gateway's status and metrics, where the bank's monitoring looks.
  json::value report() {
    const Duration rest = reported_at_ ? read_clock() - *reported_at_ : 0s;
    std::unique_lock lock(mutex_);
    const auto tallies = tallies_;
    json::array problems;
    json::array problem_peers;
    const auto add_problem = [&](const std::string& peer, const std::string& text) {
      problems.emplace_back(as_utf8(text));
      problem_peers.emplace_back(as_utf8(peer));
    };
    for (const auto& [job, fault] : faults_) {
      if (!fault.empty() && job.action != kMainJob) add_problem(job.peer, fmt::format("{}: {}", job.name(), fault));
    }
    lock.unlock();

    const auto describe = [&](const std::string& peer, const Notices::Reasons& waiting) {
      const fs::path folder = peer.empty() ? "outbox" : peer;
      for (const auto& [name, reason] : waiting) {
        if (problems.size() >= kMostReportedFiles) break;
        add_problem(peer, fmt::format("{} waits: {}", (folder / file_name_for(name)).string(), reason));
      }
      return waiting.size();
    };
    describe("", strays_.all());
    json::array peers;
    size_t room_for_names = kMostReportedNames;
    for (const auto& [peer, tally] : tallies) {
      const auto sender = senders_.find(peer);
      for (const std::string& name : names_in(root_ / "reasons" / peer)) {
        if (!name.ends_with(kWithdrawnSuffix) || problems.size() >= kMostReportedFiles) continue;
        add_problem(peer, fmt::format("a withdrawn file may still be delivered: read reasons/{}/{}, and delete that",
                                      peer, name));
      }
      peers.push_back(
          {{"peer", peer},
           {"waiting_files", sender != senders_.end() ? describe(peer, sender->second->notices().all()) : 0},
           {"sending_files", tally.sending_files},
           {"failed_files", names_in(root_ / "failed" / peer).size()},
           {"unread_files", tally.unread_files},
           {"vanished_files", tally.vanished_files},
           {"oldest_unread", as_utf8(tally.oldest_unread)}});
      std::ignore = add_later_names(peer, room_for_names, peers.back().as_object());
    }
    return {{"reporter", reporter_},
            {"rest_ms", std::min<int64_t>(rest / 1ms, UINT32_MAX)},
            {"peers", std::move(peers)},
            {"problems", std::move(problems)},
            {"problem_peers", std::move(problem_peers)}};
  }

  io::HttpClientOptions gateway_;
  LeaseKeeper& leases_;
  fs::path root_;
  FolderRules rules_;
  std::string reporter_ = name_reporter(root_);
  /// When the gateway answered the last report.
  std::optional<Instant> reported_at_;
  Notices strays_{root_ / "reasons"};
  std::map<std::string, std::string> peer_keys_;
  std::map<std::string, std::unique_ptr<SendingFolder>> senders_;
  std::map<Job, std::jthread> jobs_;
  /// Empty for an inbox whose collector came first.
  std::map<std::string, std::shared_future<void>> first_looks_;

  std::mutex lock_mutex_;
  FolderLock lock_;

  std::mutex mutex_;
  std::map<std::string, Tally> tallies_;
  std::map<Job, std::string> faults_;
  std::set<PeerChannel> inboxes_;
};

}  // namespace

Status serve_hot_folders(const io::HttpClientOptions& gateway, const fs::path& root, FolderRules rules) {
  io::raise_descriptor_limit();
  StopGuard::catch_signals();
  RM_ASSIGN(Client client, Client::create(gateway));
  RM_ASSIGN(FolderLock lock, FolderLock::take(root / kPrivateFolder));
  rules.keep_root();
  RM_TRY(make_folder(root / "outbox"));

  RM_ASSIGN(const auto leases, LeaseKeeper::start(gateway));
  HotFolders folders(gateway, root, std::move(rules), std::move(lock), *leases);
  folders.resume();
  io::log_info("folders_started", {{"root", root.string()}, {"gateway", gateway.url}});
  folders.repeat({.action = std::string(kMainJob)}, [&]() -> Status {
    folders.resume();
    RM_TRY(folders.follow_peers(client));
    std::this_thread::sleep_for(kPeersInterval);
    return {};
  });
}

}  // namespace relaymesh::bank
