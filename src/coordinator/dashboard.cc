#include "coordinator/dashboard.h"

namespace relaymesh::coordinator {
namespace {

struct File {
  std::string_view name;
  std::string_view content_type;
  std::string_view content;
};

constexpr File kFiles[] = {
    {
        "",
        "text/html; charset=utf-8",
#include "web/index.html.inc"
    },
    {
        "dashboard.css",
        "text/css; charset=utf-8",
#include "web/dashboard.css.inc"
    },
    {
        "dashboard.js",
        "text/javascript; charset=utf-8",
#include "web/dashboard.js.inc"
    },
    {
        "details.js",
        "text/javascript; charset=utf-8",
#include "web/details.js.inc"
    },
    {
        "overview.js",
        "text/javascript; charset=utf-8",
#include "web/overview.js.inc"
    },
    {
        "parts.js",
        "text/javascript; charset=utf-8",
#include "web/parts.js.inc"
    },
};

/// Inline styles are for the drawings. No script runs but those above, and nothing loads from elsewhere.
constexpr std::string_view kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self' 'unsafe-inline'; connect-src 'self'; img-src data:; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

}  // namespace

std::optional<io::HttpResponse> dashboard_file(const io::HttpRequest& request) {
  if (request.method != "GET" || request.path.size() > 1) return std::nullopt;
  for (const File& file : kFiles) {
    if (file.name != (request.path.empty() ? "" : request.path[0])) continue;
    auto response = io::HttpResponse::text(200, file.content_type, file.content);
    response.headers.add("Content-Security-Policy", std::string(kPolicy));
    response.headers.add("X-Content-Type-Options", "nosniff").add("Cache-Control", "no-cache");
    return response;
  }
  return std::nullopt;
}

}  // namespace relaymesh::coordinator
