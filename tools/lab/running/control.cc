#include "lab/running/control.h"

#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <csignal>

#include "lab/links/meters.h"
#include "lab/running/mesh.h"

namespace relaymesh::lab {
namespace {

namespace json = boost::json;

constexpr Duration kStartCheckInterval = 10ms;

io::HttpResponse plain(int status, std::string_view text) { return io::HttpResponse::text(status, "text/plain", text); }

void answer_when_serving(Mesh& mesh, const io::HttpExchangePtr& exchange, const std::vector<NodeId>& slots,
                         bool starting) {
  std::string names;
  for (const NodeId slot : slots) {
    const Berth& berth = mesh.layout().berth(slot);
    names += berth.name + "\n";
    if (!starting || !berth.local || mesh.board().node(slot).stage != Stage::kStarting) continue;
    if (mesh.processes().running(slot)) {
      mesh.loop().schedule(mesh.loop().now() + kStartCheckInterval,
                           [&mesh, exchange, slots] { answer_when_serving(mesh, exchange, slots, true); });
    } else {
      exchange->respond(plain(500, fmt::format("{} did not start: see {}", berth.name, berth.log_file().string())));
    }
    return;
  }
  exchange->respond(plain(200, names));
}

void apply_fault(Mesh& mesh, const io::HttpExchangePtr& exchange) {
  auto query = exchange->request().query;
  const Result<Fault> fault = parse_fault(mesh.network(), query["action"], query["target"], query["arg"],
                                          mesh.options().members, mesh.options().sites);
  if (!fault) return exchange->respond(plain(400, fault.error().message));
  // Or a node that has only just ended would not be started.
  mesh.reap();
  const Result<std::vector<NodeId>> slots = mesh.saboteur().apply(*fault);
  if (!slots) return exchange->respond(plain(500, slots.error().message));
  answer_when_serving(mesh, exchange, *slots, fault->action == Action::kStart);
}

json::object to_json(const LinkTotals& totals) {
  return {{"bytes", totals.bytes},
          {"dollars", totals.dollars},
          {"recoded", totals.recoded_bytes},
          {"repair", totals.repair_bytes},
          {"control", totals.control_bytes},
          {"rejected", totals.rejected_bytes},
          {"bytes_on_the_wire", totals.wire_bytes},
          {"dollars_on_the_wire", totals.wire_dollars}};
}

std::string meters_json(const Mesh& mesh) {
  const network::Network& network = mesh.network();
  const Meters meters = Meters::read(mesh.board());
  json::array links;
  for (size_t i = 0; i < network.links().size(); ++i) {
    const network::Link& link = network.links()[i];
    json::object entry{{"from", network.node(link.from).name}, {"to", network.node(link.to).name}};
    for (const auto& field : to_json(meters.link(network, static_cast<LinkId>(i)))) entry.insert(field);
    links.push_back(std::move(entry));
  }
  return json::serialize(json::object{{"total", to_json(meters.total(network))}, {"links", std::move(links)}}) + "\n";
}

Result<std::string> request(const std::filesystem::path& dir, io::HttpCall call) {
  RM_ASSIGN(const std::optional<Supervisor> supervisor, find_supervisor(dir));
  if (!supervisor) return fail("the lab in {} is down: start it with `relaymesh lab up`", dir.string());
  RM_ASSIGN(auto client, io::BlockingHttpClient::create(supervisor->api));
  RM_ASSIGN(const io::HttpResponse response, client.call(std::move(call)));
  if (response.status != 200) return fail("{}", response.body_text());
  return std::string(response.body_text());
}

}  // namespace

Result<std::unique_ptr<io::HttpServer>> serve_control(Mesh& mesh, std::string token) {
  const auto handle = [&mesh, token = std::move(token)](const io::HttpExchangePtr& exchange) {
    const io::HttpRequest& request = exchange->request();
    const std::string resource = request.path.size() == 2 && request.path[0] == "v1" ? request.path[1] : "";
    if (!request.bears(token)) return exchange->respond(plain(401, "give the supervisor's token from lab.json"));
    if (request.method == "POST" && resource == "fault") return apply_fault(mesh, exchange);
    if (request.method == "GET" && resource == "meters") {
      return exchange->respond(io::HttpResponse::json(200, meters_json(mesh)));
    }
    exchange->respond(plain(404, "the supervisor serves POST /v1/fault and GET /v1/meters"));
  };
  return io::HttpServer::listen(mesh.loop(), {.listen = "127.0.0.1:0"}, handle);
}

Result<std::string> request_fault(const std::filesystem::path& dir, std::string_view action, std::string_view target,
                                  std::string_view argument) {
  return request(dir, {.method = "POST",
                       .target = fmt::format("/v1/fault?action={}&target={}&arg={}", io::percent_encode(action),
                                             io::percent_encode(target), io::percent_encode(argument))});
}

Result<std::string> request_meters(const std::filesystem::path& dir) { return request(dir, {.target = "/v1/meters"}); }

Status request_down(const std::filesystem::path& dir) {
  RM_ASSIGN(const std::optional<Supervisor> supervisor, find_supervisor(dir));
  if (!supervisor) return {};
  const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, supervisor->pid, 0)));
  if (!process.valid() || kill(supervisor->pid, SIGTERM) != 0) {
    return errno == ESRCH ? Status() : cannot("stop the lab in", dir);
  }
  pollfd ended{.fd = process.get(), .events = POLLIN};
  while (poll(&ended, 1, -1) < 0 && errno == EINTR) continue;
  return {};
}

}  // namespace relaymesh::lab
