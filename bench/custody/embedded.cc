// What LMDB and RocksDB take to keep the store's names: each by its number and by its id, with a look-up before it is
// added, and a sync for every 150.
//
//   bench_embedded FOLDER lmdb|rocksdb fill|run NAMES_BEFORE NAMES
//
// `fill` adds names as fast as it can, with no syncs. `run` adds 10,000 a second.

#include <lmdb.h>
#include <rocksdb/c.h>

#include <fstream>
#include <functional>
#include <thread>

#include "base/check.h"
#include "base/time.h"
#include "crypto/hash.h"
#include "usage.h"

namespace relaymesh {
namespace {

using Clock = std::chrono::steady_clock;

struct Name {
  explicit Name(uint64_t seq)
      : number(fmt::format("{:010}", seq)), id(to_hex(crypto::sha256(as_bytes(number))).substr(0, 22)), record(id) {
    // Stands for the batch's hash, size and place.
    record += as_text(crypto::sha256(as_bytes(id)));
    record += number;
  }

  std::string number;
  /// As scattered as a UUID.
  std::string id;
  std::string record;
};

/// Adds the names in [first, end) in one commit.
using Commit = std::function<void(uint64_t first, uint64_t end)>;

void with_lmdb(const char* folder, bool syncs, const std::function<void(const Commit&)>& use) {
  MDB_env* store = nullptr;
  RM_CHECK(mdb_env_create(&store) == 0 && mdb_env_set_maxdbs(store, 2) == 0);
  RM_CHECK(mdb_env_set_mapsize(store, size_t{1} << 36) == 0);
  RM_CHECK(mdb_env_open(store, folder, MDB_NORDAHEAD | (syncs ? 0 : MDB_NOSYNC | MDB_WRITEMAP), 0600) == 0);
  use([&](uint64_t first, uint64_t end) {
    MDB_txn* changes = nullptr;
    MDB_dbi by_id = 0;
    MDB_dbi by_number = 0;
    RM_CHECK(mdb_txn_begin(store, nullptr, 0, &changes) == 0 && mdb_dbi_open(changes, "ids", MDB_CREATE, &by_id) == 0);
    RM_CHECK(mdb_dbi_open(changes, "numbers", MDB_CREATE, &by_number) == 0);
    for (uint64_t seq = first; seq < end; ++seq) {
      Name name(seq);
      MDB_val id{name.id.size(), name.id.data()};
      MDB_val number{name.number.size(), name.number.data()};
      MDB_val record{name.record.size(), name.record.data()};
      RM_CHECK(mdb_put(changes, by_id, &id, &number, MDB_NOOVERWRITE) == 0);
      RM_CHECK(mdb_put(changes, by_number, &number, &record, MDB_APPEND) == 0);
    }
    RM_CHECK(mdb_txn_commit(changes) == 0);
  });
  mdb_env_sync(store, 1);
  mdb_env_close(store);
}

void with_rocksdb(const char* folder, bool syncs, const std::function<void(const Commit&)>& use) {
  rocksdb_options_t* options = rocksdb_options_create();
  rocksdb_options_set_create_if_missing(options, 1);
  rocksdb_options_increase_parallelism(options, 4);
  rocksdb_block_based_table_options_t* tables = rocksdb_block_based_options_create();
  rocksdb_block_based_options_set_filter_policy(tables, rocksdb_filterpolicy_create_bloom_full(10));
  rocksdb_options_set_block_based_table_factory(options, tables);
  rocksdb_readoptions_t* reading = rocksdb_readoptions_create();
  rocksdb_writeoptions_t* writing = rocksdb_writeoptions_create();
  rocksdb_writeoptions_set_sync(writing, syncs ? 1 : 0);
  char* error = nullptr;
  rocksdb_t* store = rocksdb_open(options, folder, &error);
  RM_CHECK(error == nullptr);
  use([&](uint64_t first, uint64_t end) {
    rocksdb_writebatch_t* changes = rocksdb_writebatch_create();
    for (uint64_t seq = first; seq < end; ++seq) {
      const Name name(seq);
      const std::string number = "~" + name.number;
      size_t size = 0;
      RM_CHECK(!syncs || rocksdb_get(store, reading, name.id.data(), name.id.size(), &size, &error) == nullptr);
      rocksdb_writebatch_put(changes, name.id.data(), name.id.size(), number.data(), number.size());
      rocksdb_writebatch_put(changes, number.data(), number.size(), name.record.data(), name.record.size());
    }
    rocksdb_write(store, writing, changes, &error);
    RM_CHECK(error == nullptr);
    rocksdb_writebatch_destroy(changes);
  });
  rocksdb_close(store);
}

double written_bytes() {
  std::ifstream counts("/proc/self/io");
  double count = 0;
  for (std::string name; counts >> name >> count && name != "write_bytes:";) continue;
  return count;
}

void add_names(const Commit& commit, bool is_paced, uint64_t before, uint64_t names) {
  const uint64_t group = is_paced ? 150 : 100'000;
  const auto began = Clock::now();
  std::vector<double> waits_ms;
  for (uint64_t done = 0; done < names; done += group) {
    if (is_paced) std::this_thread::sleep_until(began + done * 100us);
    const auto start = Clock::now();
    commit(before + done, before + std::min(done + group, names));
    waits_ms.insert(waits_ms.end(), is_paced ? group : 1, std::chrono::duration<double>(Clock::now() - start) / 1ms);
  }
  const double seconds = std::chrono::duration<double>(Clock::now() - began).count();
  fmt::print("{:.0f} s, {:.0f} bytes written for each name, slowest commit {:.0f} ms{}\n", seconds,
             written_bytes() / static_cast<double>(names), std::ranges::max(waits_ms),
             is_paced ? ", " + describe_run(waits_ms, seconds) : "");
}

}  // namespace
}  // namespace relaymesh

int main(int argc, char** argv) {
  using namespace relaymesh;
  const std::vector<std::string> words(argv + 1, argv + argc);
  if (words.size() != 5) {
    fmt::print(stderr, "usage: bench_embedded FOLDER lmdb|rocksdb fill|run NAMES_BEFORE NAMES\n");
    return 2;
  }
  const bool runs = words[2] == "run";
  (words[1] == "lmdb" ? with_lmdb : with_rocksdb)(words[0].c_str(), runs, [&](const Commit& commit) {
    add_names(commit, runs, std::stoull(words[3]), std::stoull(words[4]));
  });
}
