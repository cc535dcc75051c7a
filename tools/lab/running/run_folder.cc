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

std::string text_of(const json::value& object, std::string_view key) {
  return json::value_to<std::string>(object.at(key));
}

/// What `look` finds in lab.json, or nothing if the folder's lab has ended.
template <typename Look, typename Found = std::invoke_result_t<Look, json::value>>
Result<std::optional<Found>> read_index(const fs::path& dir, const Look& look) {
  const Descriptor lock(open((dir / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.valid()) return fail("{} holds no lab: give the --dir of `relaymesh lab up`", dir.string());
  if (flock(lock.get(), LOCK_SH | LOCK_NB) == 0) return std::nullopt;
  RM_ASSIGN(const Bytes text, read_file(dir / kIndexName, kMaxIndexBytes));
  try {
    const json::value index = json::parse(as_text(text));
    if (index.at("version") == kIndexVersion) return look(index);
  } catch (const std::exception&) {
    return fail("{} is damaged", (dir / kIndexName).string());
  }
  return fail("{} is not in version {} of the format", (dir / kIndexName).string(), kIndexVersion);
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
  return read_index(dir, [](const json::value& index) {
    const json::value& found = index.at("supervisor");
    return Supervisor{found.at("pid").to_number<pid_t>(), {text_of(found, "api"), text_of(found, "token")}};
  });
}

Result<std::map<std::string, std::string>> variables_for(const fs::path& dir, std::string_view bank) {
  const auto look = [&](const json::value& index) {
    std::map<std::string, std::string> variables{{"RELAYMESH_OPERATOR_KEY_FILE", dir / "operator.pub"}};
    for (const auto& [name, node] : index.at("nodes").as_object()) {
      const bool is_member = name.starts_with(fmt::format("{}.", bank));
      if (node.at("role") == "coordinator") variables["RELAYMESH_COORDINATOR"] = text_of(node, "api");
      if (node.at("role") != "gateway" || (name != bank && !is_member)) continue;
      std::string& urls = variables["RELAYMESH_GATEWAY"];
      urls += (urls.empty() ? "" : ",") + text_of(node, "api");
      variables["RELAYMESH_TOKEN"] = text_of(node, "token");
    }
    return variables;
  };
  RM_ASSIGN(const auto variables, read_index(dir, look));
  if (!variables) return fail("the lab in {} is down", dir.string());
  if (!variables->contains("RELAYMESH_TOKEN")) return fail("the lab in {} has no bank '{}'", dir.string(), bank);
  return *variables;
}

}  // namespace relaymesh::lab
