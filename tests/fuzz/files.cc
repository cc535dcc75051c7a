// Files that people write.

#include <fstream>

#include "admin/invoice.h"
#include "base/files.h"
#include "fuzz/fixture.h"
#include "fuzz/target.h"
#include "gateway/settings.h"
#include "network/network_files.h"
#include "node/key_file.h"
#include "node/operator_keys_file.h"
#include "planner/certifier.h"
#include "planner/refine.h"
#include "support/scratch_folder.h"

namespace relaymesh::fuzz {
namespace {

constexpr char kNextFile = '\f';

std::filesystem::path save(std::string_view name, std::string_view text) {
  static const ScratchFolder folder;
  std::filesystem::path path = folder.path() / name;
  std::ofstream(path, std::ios::binary) << text;
  std::filesystem::permissions(path, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  return path;
}

/// Any network that loads can be planned, and every plan for it passes the certifier.
void run_network(ByteView input) {
  std::string_view rest = as_text(input);
  std::filesystem::path folder;
  for (const char* name : {"nodes.csv", "links.csv", "sessions.csv"}) {
    const std::string_view text = rest.substr(0, rest.find(kNextFile));
    folder = save(name, text).parent_path();
    rest.remove_prefix(std::min(text.size() + 1, rest.size()));
  }
  const Result<network::Network> network = network::load_network(folder);
  if (!network) return;
  for (const network::Session& session : network->sessions()) {
    for (const planner::Plan& plan : planner::refine(*network, session).plans) {
      RM_CHECK(planner::certify(*network, session, plan));
    }
  }
}

std::vector<Bytes> network_seeds() {
  const network::Network& network = small_network();
  std::string text = "id,kind,carrier,region,capacity_mbps\n";
  for (size_t id = 0; id < network.nodes().size(); ++id) {
    text += fmt::format("{},{},{},x,900\n", id, id < 2 ? "site" : "relay", id % 5);
  }
  text += kNextFile + std::string("from,to,price_per_gb,capacity_mbps,latency_ms\n");
  for (const network::Link& link : network.links()) {
    text += fmt::format("{},{},{:.3f},70,1\n", index(link.from), index(link.to), link.price_per_gb);
  }
  text += kNextFile + std::string("from,to,mbps,z,unit,surplus\n0,1,10,1,relay,full\n");
  std::string european = "\xEF\xBB\xBFNodes\n\n" + text;
  std::ranges::replace(european, ',', ';');
  std::ranges::replace(european, '.', ',');
  return {copy_of(text), copy_of(european)};
}

/// Any text that a table yields can be written out and read back the same.
void run_table(ByteView input) {
  const network::Columns columns{{"name", "amount"}, {"kind"}};
  const Result<network::Table> table = network::Table::parse("table", as_text(input), columns);
  if (!table) return;
  for (const network::Row& row : table->rows()) {
    const Result<double> amount = row.number("amount", -5, 1e9);
    RM_CHECK(!amount || (*amount >= -5 && *amount <= 1e9));
    RM_CHECK(row.whole_number("amount", 1000).value_or(0) <= 1000);
    RM_CHECK(row.choice("kind", {"site", "relay"}).value_or(0) < 2);
    network::TableWriter writer({"name", "amount"});
    writer.text(row.text("name")).whole_number(1).end_row();
    const network::Table again = network::Table::parse("again", writer.csv(), columns).value();
    RM_CHECK(again.size() == 1 && again.rows().front().text("name") == row.text("name"));
  }
}

std::vector<Bytes> table_seeds() {
  return {copy_of("name,amount,kind\r\n\"a, \"\"b\"\"\",1.5,site\r\n'=1,2e3,\r\n"),
          copy_of("Title\n\nAmount;Name\n1.250,5;\"two\nlines\"\n"), copy_of("name\tamount\nZ\xC3\xBCrich\t-0\n")};
}

void run_invoice(ByteView input) {
  const std::chrono::year_month january = std::chrono::year(2027) / 1;
  (void)admin::read_invoice(save("invoice.csv", as_text(input)), {january / 1, january / 31});
}

void run_settings(ByteView input) {
  // A setting may name any file, so none may lead out of the scratch folder.
  const std::string_view text = as_text(input);
  if (text.find_first_of("/\\") != std::string_view::npos) return;
  (void)gateway::load_settings(save("gateway.toml", text));
}

std::vector<Bytes> settings_seeds() {
  return {copy_of(R"(name = "bank-a"
data_dir = "data"
key_file = "node.key"
operator_key_file = "operator.pub"
listen = "[::1]:7400"
[api]
listen = "127.0.0.1:7480"
token = "0123456789abcdef0123456789abcdef"
[batches]
retention_seconds = 1e3
max_spool_bytes = 1_000_000
compression = true
[planning]
recoding = false
)"),
          copy_of("[~a]\n"), copy_of("name = Z\xC3\xBCrich\n\xC3\xA9 = 1\n"), copy_of("\xC3\xA9 = 1\n")};
}

void run_keys(ByteView input) {
  const std::filesystem::path path = save("node.key", as_text(input));
  (void)node::read_private_keys(path);
  (void)node::read_operator_keys(path);
}

std::vector<Bytes> keys_seeds() {
  const std::filesystem::path path = save("node.key", "");
  const crypto::Identity key({});
  RM_CHECK(node::write_private_keys(path, {&key, 1}));
  std::vector<Bytes> seeds{read_file(path, 4096).value()};
  RM_CHECK(node::write_public_keys(path, std::vector<crypto::PublicKey>{key.public_key()}));
  seeds.push_back(read_file(path, 4096).value());
  return seeds;
}

}  // namespace

std::vector<Target> file_targets() {
  return {{"network", run_network, network_seeds, 5000},
          {"table", run_table, table_seeds},
          {"invoice", run_invoice,
           [] { return std::vector<Bytes>{copy_of("day,from,to,gb,dollars\n2027-01-05,a,b,1.25,0.5\n")}; }, 20'000},
          {"settings", run_settings, settings_seeds, 20'000},
          {"keys", run_keys, keys_seeds, 10'000}};
}

}  // namespace relaymesh::fuzz
