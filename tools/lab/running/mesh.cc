#include "lab/running/mesh.h"

#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "io/log.h"
#include "lab/running/control.h"

namespace relaymesh::lab {
namespace {

constexpr Duration kAskEvery = 10ms;
constexpr Duration kReapEvery = 100ms;
constexpr int kSocketBufferBytes = 4 * 1024 * 1024;
constexpr Duration kApiPatience = 30s;

void allow_all_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

Mesh::Mesh(const network::Network& network, MeshOptions options)
    : network_(network),
      options_(std::move(options)),
      message_(kSocketBufferBytes, 0),
      reap_timer_(loop_, [this] { reap(); }) {
  loop_.on_signals({SIGINT, SIGTERM, SIGHUP}, [this] { abort({"interrupted"}); });
}

void Mesh::abort(Error error) {
  status_ = tl::unexpected(std::move(error));
  loop_.stop();
}

Result<std::unique_ptr<Mesh>> Mesh::start(const network::Network& network, MeshOptions options) {
  allow_all_descriptors();
  options.dir = std::filesystem::absolute(options.dir);
  std::unique_ptr<Mesh> mesh(new Mesh(network, std::move(options)));
  RM_TRY(mesh->set_up());
  return mesh;
}

Status Mesh::set_up() {
  RM_ASSIGN(const RealNetwork real, load_real_network(network_, options_.real_links));
  RM_ASSIGN(lock_, claim_folder(options_.dir));
  RM_ASSIGN(layout_, lay_out(network_, options_));
  RM_ASSIGN(board_, Board::create(layout_.berths.size(), network_.links().size()));
  board_->describe(real);

  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return cannot("create", "a socket");
  own_socket_ = Descriptor(ends[0]);
  nodes_socket_ = Descriptor(ends[1]);
  setsockopt(nodes_socket_.get(), SOL_SOCKET, SO_SNDBUF, &kSocketBufferBytes, sizeof(kSocketBufferBytes));
  hearing_ = std::make_unique<io::Watch>(loop_, own_socket_.get(), [this](bool, bool) { hear_nodes(); });
  hearing_->want(true, false);

  processes_ = std::make_unique<Processes>(layout_, *board_, nodes_socket_, options_);
  saboteur_ = std::make_unique<Saboteur>(loop_, network_, layout_, *board_, *processes_, [this] { republish(); });
  const std::string token = make_token();
  RM_ASSIGN(control_, serve_control(*this, token));
  supervisor_ = {getpid(), {"http://" + control_->address(), token}};

  reap();
  RM_TRY(launch(Role::kEtcd));
  return launch(Role::kCoordinator);
}

Status Mesh::prepare_for(const Schedule& faults) {
  if (options_.hosts.size() == 1) return {};
  RM_ASSIGN(post_, PlanPost::open(loop_, network_, options_, *saboteur_));
  for (const auto& [at_ms, fault] : faults) {
    if (const auto* cut = std::get_if<ThinnestCutOf>(&fault.target)) post_->follow(cut->session);
  }
  return {};
}

Status Mesh::launch(Role role) {
  board_->header().has_every_node = std::ranges::all_of(layout_.berths, &Berth::local);
  for (const NodeId slot : layout_.local_slots()) {
    const Berth& berth = layout_.berth(slot);
    if (berth.role != role) continue;
    if (berth.member == 1) RM_TRY(processes_->create_group(berth.node));
    RM_TRY(processes_->start(slot));
  }
  return publish(options_.dir, supervisor_, layout_, *processes_);
}

Mesh::~Mesh() {
  if (!control_) return;
  processes_->kill(layout_.local_slots());
  republish();
}

void Mesh::republish() {
  if (const Status written = publish(options_.dir, supervisor_, layout_, *processes_); !written) {
    io::log_error("lab_json_failed", {{"reason", written.error().message}});
  }
}

void Mesh::hear_nodes() {
  const ssize_t size = recv(own_socket_.get(), message_.data(), message_.size(), MSG_DONTWAIT);
  if (size <= 0) return;
  Result<Observations> notes = decode_observations(std::string_view(message_).substr(0, size));
  RM_CHECK(notes);
  for (const SessionView& view : notes->views) {
    saboteur_->on_plan(view.session, view.plan);
    if (post_) post_->on_view(view);
  }
  if (recording_) append(seen_, std::move(*notes));
}

void Mesh::reap() {
  reap_timer_.set_after(kReapEvery);
  const std::vector<Processes::Exit> exits = processes_->reap();
  for (const Processes::Exit& exit : exits) {
    saboteur_->on_exit(exit.slot);
    if (exit.killed) continue;
    const Berth& berth = layout_.berth(exit.slot);
    crashes_.push_back(fmt::format("{} ended ({}): see {}", berth.name, exit.how, berth.log_file().string()));
    io::log_error("node_crashed", {{"node", berth.name}, {"how", exit.how}});
  }
  if (!exits.empty()) republish();
}

Status Mesh::run_until(const std::function<bool()>& condition) {
  Timer ask(loop_, [&] { condition() ? loop_.stop() : ask.set_after(kAskEvery); });
  ask.set(loop_.now());
  while (status_ && ask.armed()) loop_.run();
  return status_;
}

Status Mesh::run_for(Duration duration) {
  const Instant end = loop_.now() + duration;
  return run_until([&] { return loop_.now() >= end; });
}

Result<io::HttpResponse> Mesh::get(NodeId slot, std::string target) {
  const Berth& berth = layout_.berth(slot);
  RM_ASSIGN(const auto client, io::HttpClient::create(loop_, {berth.api_url(), berth.token}));
  std::optional<Result<io::HttpResponse>> answer;
  client->call({.target = std::move(target), .patience = kApiPatience},
               [&](Result<io::HttpResponse> response) { answer = std::move(response); });
  RM_TRY(run_until([&] { return answer.has_value(); }));
  return std::move(answer).value_or(fail("no answer"));
}

}  // namespace relaymesh::lab
