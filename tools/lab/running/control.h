#pragma once

#include <filesystem>

#include "http/http_server.h"

// How `lab fault`, `lab meters` and `lab down` reach the supervisor of a folder's lab.

namespace relaymesh::lab {

class Mesh;

/// Listens on loopback.
Result<std::unique_ptr<io::HttpServer>> serve_control(Mesh& mesh, std::string token);

/// Returns once the fault is in force, and a node that it starts is serving. Gives the nodes acted on, one a line.
Result<std::string> request_fault(const std::filesystem::path& dir, std::string_view action, std::string_view target,
                                  std::string_view argument);

/// The meters of each link since the start, as JSON.
Result<std::string> request_meters(const std::filesystem::path& dir);

/// Returns once every process has ended. A lab that is already down is no error.
Status request_down(const std::filesystem::path& dir);

}  // namespace relaymesh::lab
