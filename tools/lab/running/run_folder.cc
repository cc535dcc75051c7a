#include "lab/running/run_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <boost/json.hpp>

#include "base/files.h"

namespace relaymesh::lab {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr std::string_view kLockName = "lab.lock";
constexpr std::string_view kIndexName = "lab.json";
constexpr size_t kMaxIndexBytes = 64'000'000;
constexpr int kIndexVersion = 1;

/// Whether anything has that name.
bool taken(const fs::path& path) {
  std::error_code error;
  return fs::exists(fs::symlink_status(path, error));
}

}  // namespace

Result<Descriptor> claim_folder(const fs::path& dir) {
  RM_TRY(make_folder(dir));
  for (const char* name : {"nodes", "map", "operator.key", "operator.pub"}) {
    if (taken(dir / name) && !taken(dir / kLockName)) {
      return fail("{} was not made by a lab, and would be replaced: choose another --dir", (dir / name).string());
    }
  }
  Descriptor lock(open((dir / kLockName).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!lock.valid()) return cannot("create", dir / kLockName);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return fail("a lab is running in {}: stop it with `relaymesh lab down`, or choose another --dir", dir.string());
  }
  for (const fs::path& old : {dir / kIndexName, dir / "nodes"}) {
    std::error_code error;
    fs::remove_all(old, error);
    if (error) return fail("cannot remove {}: {}", old.string(), error.message());
  }
  return lock;
}

Status publish(const fs::path& dir, const Supervisor& supervisor, const Layout& layout, const Processes& processes) {
  json::object nodes;
  for (const NodeId slot : layout.local_slots()) {
    if (processes.pid(slot) == 0) continue;
    const Berth& berth = layout.berth(slot);
    nodes[berth.name] = {{"pid", processes.pid(slot)},
                         {"running", processes.running(slot)},
                         {"role", kRoleNames[static_cast<size_t>(berth.role)]},
                         {"data_dir", berth.data_dir().string()},
                         {"settings", berth.settings_file().string()},
                         {"log", berth.log_file().string()},
                         {"api", berth.api_url()},
                         {"token", berth.token}};
  }
  const json::object index{
      {"version", kIndexVersion},
      {"supervisor", {{"pid", supervisor.pid}, {"api", supervisor.api.url}, {"token", supervisor.api.token}}},
      {"nodes", std::move(nodes)}};
  return replace_file(dir / kIndexName, as_bytes(json::serialize(index) + "\n"), Readers::kOwnerOnly);
}

Result<std::optional<Supervisor>> find_supervisor(const fs::path& dir) {
  const Descriptor lock(open((dir / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.valid()) return fail("{} holds no lab: give the --dir of `relaymesh lab up`", dir.string());
  if (flock(lock.get(), LOCK_SH | LOCK_NB) == 0) return std::nullopt;
  RM_ASSIGN(const Bytes text, read_file(dir / kIndexName, kMaxIndexBytes));
  try {
    const json::value index = json::parse(as_text(text));
    if (index.at("version") == kIndexVersion) {
      const json::value& found = index.at("supervisor");
      return Supervisor{found.at("pid").to_number<pid_t>(),
                        {json::value_to<std::string>(found.at("api")), json::value_to<std::string>(found.at("token"))}};
    }
  } catch (const std::exception&) {
    return fail("{} is damaged", (dir / kIndexName).string());
  }
  return fail("{} is not in version {} of the format", (dir / kIndexName).string(), kIndexVersion);
}

}  // namespace relaymesh::lab
