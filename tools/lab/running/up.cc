#include "lab/running/up.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "lab/running/readiness.h"

namespace relaymesh::lab {
namespace {

constexpr std::string_view kReady = "\n";

/// Lets go of the caller's terminal and pipes, or whoever reads those would wait for the lab to end.
void detach_output(const std::filesystem::path& log_file) {
  const Descriptor nothing(open("/dev/null", O_RDWR | O_CLOEXEC));
  const Descriptor log(open(log_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  dup2(nothing.get(), STDIN_FILENO);
  dup2(nothing.get(), STDOUT_FILENO);
  dup2(log.valid() ? log.get() : nothing.get(), STDERR_FILENO);
}

/// Closes `outcome` once the mesh is ready. Fails only before that.
Status supervise(const network::Network& network, const MeshOptions& options, Descriptor& outcome) {
  RM_ASSIGN(const std::unique_ptr<Mesh> mesh, Mesh::start(network, options));
  detach_output(options.dir / "lab.log");
  RM_TRY(make_ready(*mesh));
  prctl(PR_SET_PDEATHSIG, 0);
  if (!write_all(outcome, as_bytes(kReady))) return cannot("answer", "`lab up`");
  outcome = Descriptor();
  std::ignore = mesh->run_until([] { return false; });
  return {};
}

[[noreturn]] void become_supervisor(const network::Network& network, const MeshOptions& options, pid_t caller,
                                    int pipe) {
  setsid();
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() != caller) _exit(1);
  std::signal(SIGPIPE, SIG_IGN);
  // Whatever else the caller had open, a lock perhaps, is not the lab's to hold.
  constexpr int kOutcome = STDERR_FILENO + 1;
  dup2(pipe, kOutcome);
  closefrom(kOutcome + 1);
  Descriptor outcome(kOutcome);
  const Status status = supervise(network, options, outcome);
  if (!status) write_all(outcome, as_bytes(status.error().message));
  _exit(status ? 0 : 1);
}

std::string read_to_end(const Descriptor& pipe) {
  std::string text;
  std::array<char, 4096> piece{};
  for (ssize_t size = 0; (size = read(pipe.get(), piece.data(), piece.size())) > 0;) text.append(piece.data(), size);
  return text;
}

}  // namespace

Status bring_up(const std::filesystem::path& network_folder, const MeshOptions& options) {
  RM_ASSIGN(const network::Network network, load_lab_network(network_folder, options.surplus));
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) return cannot("create", "a pipe");
  const Descriptor from_supervisor(ends[0]);
  const pid_t caller = getpid();
  const pid_t supervisor = fork();
  if (supervisor == 0) become_supervisor(network, options, caller, ends[1]);
  close(ends[1]);
  if (supervisor < 0) return cannot("start", "the lab's supervisor");

  const std::string outcome = read_to_end(from_supervisor);
  if (outcome == kReady) return {};
  waitpid(supervisor, nullptr, 0);
  if (outcome.empty()) return fail("the lab's supervisor ended: see {}", (options.dir / "lab.log").string());
  return fail("{}", outcome);
}

}  // namespace relaymesh::lab
