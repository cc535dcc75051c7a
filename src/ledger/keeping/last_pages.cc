#include "ledger/keeping/last_pages.h"

#include "base/files.h"
#include "io/log.h"
#include "ledger/keeping/poster.h"

namespace relaymesh::node {
namespace {

constexpr Duration kPatience = 2s;
/// A running gateway posts every two seconds, in which a new day or map may have closed a page or two.
constexpr size_t kMostPages = 4;

std::vector<io::HttpCall> calls_for_last_pages(const NodeSettings& settings, const network::Map& map,
                                               const network::Credentials& own) {
  auto paths = list_files(settings.data_dir / kLedgerFolder, ".page").value_or(std::vector<std::filesystem::path>());
  std::ranges::sort(paths, std::greater(), sequence_in);
  paths.resize(std::min(paths.size(), kMostPages));
  std::vector<io::HttpCall> calls;
  for (const std::filesystem::path& path : paths) {
    if (const Result<Bytes> body = read_page_body(path)) calls.push_back(page_post(sign_page(map, own, *body)));
  }
  return calls;
}

}  // namespace

void post_last_pages(const NodeSettings& settings, const network::Map& map, const network::Credentials& own) {
  const std::vector<io::HttpCall> calls = calls_for_last_pages(settings, map, own);
  io::EventLoop loop;
  const auto clients = CoordinatorClient::create(loop, settings.coordinator, own.keys);
  if (!clients || clients->empty() || calls.empty()) return;
  std::map<std::string, size_t> stored;
  size_t unanswered = clients->size() * calls.size();
  for (const auto& client : *clients) {
    for (const io::HttpCall& call : calls) {
      client->call(call, [&, url = client->url()](Result<io::HttpResponse> response) {
        stored[url] += successful_body(std::move(response)) ? 1 : 0;
        if (--unanswered == 0) loop.stop();
      });
    }
  }
  Timer end(loop, [&] { loop.stop(); });
  end.set_after(kPatience);
  loop.run();
  for (const auto& client : *clients) {
    if (stored[client->url()] == calls.size()) continue;
    io::log_warning("ledger_pages_unposted",
                    {{"coordinator", client->url()}, {"action", "keep `data_dir`: the next start posts them"}});
  }
}

}  // namespace relaymesh::node
