#pragma once

#include <map>

#include "http/http_client.h"
#include "lab/running/processes.h"

// The files by which a lab in a folder is found.

namespace relaymesh::lab {

/// Clears what an earlier lab left in the folder, and keeps others out while the result is open.
Result<Descriptor> claim_folder(const std::filesystem::path& dir);

struct Supervisor {
  pid_t pid = 0;
  io::HttpClientOptions api;
};

/// Writes lab.json.
Status publish(const std::filesystem::path& dir, const Supervisor& supervisor, const Layout& layout,
               const Processes& processes);

/// Nothing if the folder's lab has ended.
Result<std::optional<Supervisor>> find_supervisor(const std::filesystem::path& dir);

/// The variables by which `relaymesh` finds that bank's gateway, the coordinator and the operator's public key.
Result<std::map<std::string, std::string>> variables_for(const std::filesystem::path& dir, std::string_view bank);

}  // namespace relaymesh::lab
