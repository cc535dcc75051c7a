#include "lab/running/processes.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/personality.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <fstream>

namespace relaymesh::lab {
namespace {

constexpr unsigned kAskPersonality = 0xffffffff;

/// The process finds `inherited` from `Board::kInheritedMemory` on.
Result<pid_t> spawn(std::vector<std::string> words, const std::filesystem::path& log,
                    const std::vector<Descriptor>& inherited) {
  if (!std::ranges::all_of(inherited, &Descriptor::valid))
    return fail("too few descriptors for this mesh: raise `ulimit -n`");
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  int next = Board::kInheritedMemory;
  for (const Descriptor& source : inherited) posix_spawn_file_actions_adddup2(&files, source.get(), next++);
  posix_spawn_file_actions_addclosefrom_np(&files, next);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);

  // In a group of its own, a node hears of Ctrl-C only through the supervisor.
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETPGROUP);

  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  pid_t pid = 0;
  const int error = posix_spawn(&pid, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  if (error != 0) return cannot("start", words[0]);
  return pid;
}

double seconds_of(const timeval& time) { return static_cast<double>(time.tv_sec) + time.tv_usec / 1e6; }

}  // namespace

double cpu_seconds_of(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) return 0;
  return static_cast<double>(time.tv_sec) + time.tv_nsec / 1e9;
}

double status_mb(pid_t pid, std::string_view field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::strtod(line.c_str() + field.size() + 1, nullptr) * 1024 / 1e6;
  }
  return 0;
}

Processes::Processes(const Layout& layout, const Board& board, const Descriptor& socket, const MeshOptions& options)
    : layout_(layout),
      board_(board),
      options_(options),
      program_(std::filesystem::read_symlink("/proc/self/exe")),
      entries_(layout.berths.size()) {
  // Each is kept above all the numbers that a node will have them under, so that placing one overwrites no other.
  const auto keep = [&](const Descriptor& source) {
    inherited_.emplace_back(fcntl(source.get(), F_DUPFD_CLOEXEC, Board::kFirstInheritedTimer + entries_.size()));
  };
  keep(board.memory());
  keep(socket);
  for (size_t slot = 0; slot < entries_.size(); ++slot) {
    keep(Descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)));
  }
}

Status Processes::start(NodeId slot) {
  Entry& entry = entries_[index(slot)];
  if (entry.running) return {};
  const Berth& berth = layout_.berth(slot);
  std::vector<std::string> words{
      program_, "node",          std::string(kRoleNames[static_cast<size_t>(berth.role)]), berth.settings_file(),
      "--map",  layout_.map_file};
  words.insert(words.end(),
               {fmt::format("--slot={}", index(slot)), fmt::format("--member={}", berth.member),
                fmt::format("--copies={}", options_.copies), fmt::format("--sites={}", options_.sites.count),
                fmt::format("--witness={}", options_.sites.witness),
                fmt::format("--site-latency-ms={}", options_.sites.latency_ms)});
  // Nodes that take turns on a core then share what its branch predictor has learnt.
  const int own_personality = personality(kAskPersonality);
  if (berth.host.starts_with("127.")) personality(own_personality | ADDR_NO_RANDOMIZE);
  const Result<pid_t> pid = spawn(std::move(words), berth.log_file(), inherited_);
  personality(own_personality);
  RM_ASSIGN(entry.pid, pid);
  entry.running = true;
  return {};
}

Status Processes::create_group(NodeId bank) {
  const std::vector<NodeId>& members = layout_.berth(bank).members;
  const Berth& founder = layout_.berth(members.front());
  std::vector<std::string> words{program_.parent_path() / "relaymesh", "group", "create", founder.settings_file()};
  for (const NodeId slot : members) {
    const Berth& berth = layout_.berth(slot);
    words.push_back(fmt::format("--{}={}={}", berth.member == options_.sites.witness ? "witness" : "member",
                                berth.member, berth.group_address));
    if (options_.sites.count != 0) words.back() += fmt::format("@{}", options_.sites.site_of(berth.member));
  }
  RM_ASSIGN(const pid_t pid, spawn(std::move(words), founder.log_file(), inherited_));
  int status = 0;
  while (waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  if (status != 0) return fail("`relaymesh group create` failed: see {}", founder.log_file().string());
  return {};
}

void Processes::kill(std::span<const NodeId> slots) {
  for (const NodeId slot : slots) {
    entries_[index(slot)].past_peak_rss_mb = peak_rss_mb(slot);
    signal(slot, SIGKILL);
  }
  for (const NodeId slot : slots) {
    if (running(slot)) bury(entries_[index(slot)]);
  }
}

void Processes::signal(NodeId slot, int number) const {
  if (running(slot)) ::kill(pid(slot), number);
}

int Processes::bury(Entry& entry) {
  int status = 0;
  rusage usage{};
  while (wait4(entry.pid, &status, 0, &usage) < 0 && errno == EINTR) continue;
  entry.running = false;
  entry.past_cpu_seconds += seconds_of(usage.ru_utime) + seconds_of(usage.ru_stime);
  board_.nodes()[&entry - entries_.data()].stage = Stage::kStarting;
  return status;
}

std::vector<Processes::Exit> Processes::reap() {
  std::vector<Exit> exits;
  for (siginfo_t child{}; waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0 && child.si_pid != 0; child = {}) {
    const auto entry =
        std::ranges::find_if(entries_, [&](const Entry& e) { return e.running && e.pid == child.si_pid; });
    if (entry == entries_.end()) {
      waitpid(child.si_pid, nullptr, 0);
      continue;
    }
    const int status = bury(*entry);
    const int number = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    exits.push_back({static_cast<NodeId>(entry - entries_.begin()),
                     number == SIGKILL || number == SIGTERM || status == 0,
                     number != 0 ? strsignal(number) : fmt::format("exit status {}", WEXITSTATUS(status))});
  }
  return exits;
}

double Processes::cpu_seconds(NodeId slot) const {
  return entries_[index(slot)].past_cpu_seconds + (running(slot) ? cpu_seconds_of(pid(slot)) : 0);
}

double Processes::peak_rss_mb(NodeId slot) const {
  return std::max(entries_[index(slot)].past_peak_rss_mb, running(slot) ? status_mb(pid(slot), "VmHWM") : 0);
}

}  // namespace relaymesh::lab
