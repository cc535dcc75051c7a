#include "gateway/api/meaning.h"

#include <fmt/format.h>

#include <boost/beast/core/string.hpp>

#include "gateway/api/properties.h"

namespace relaymesh::gateway {
namespace {

using boost::beast::iequals;

struct Rule {
  std::string_view header;
  /// A value that changes nothing.
  std::string_view harmless;
  std::string_view advice;

  [[nodiscard]] bool allows(std::string_view value) const {
    // RFC 2045 has three words for bytes that are not encoded.
    if (harmless == "binary" && (iequals(value, "7bit") || iequals(value, "8bit"))) return true;
    return !harmless.empty() && iequals(value, harmless);
  }
};

constexpr std::string_view kWhole = "a batch is sent whole, in one request, so send it again from its start";
constexpr std::string_view kPlain = "a receipt is for the bytes as they come, so send the file itself";
constexpr std::string_view kNotHere = "this operation does not take it";
constexpr std::string_view kOfOneBatch = "it goes on a PUT, or on each part of a request for many batches";

constexpr auto kRules = std::to_array<Rule>({
    {"Content-Range", "", kWhole},
    {"X-Update-Range", "", kWhole},
    {"Upload-Offset", "", kWhole},
    {"Upload-Length", "", kWhole},
    {"Upload-Complete", "?1", kWhole},
    {"Upload-Incomplete", "?0", kWhole},
    {"Content-Encoding", "identity", kPlain},
    {"Content-Transfer-Encoding", "binary", kPlain},
    {"X-Amz-Decoded-Content-Length", "", kPlain},
    {"Trailer", "", "trailers are not read, so send it as a header"},
    {"Expect", "100-continue", "the only expectation is 100-continue"},
    {"X-HTTP-Method-Override", "", "use the method itself"},
    {"X-HTTP-Method", "", "use the method itself"},
    {"X-Method-Override", "", "use the method itself"},
    {"Range", "", kNotHere},
    {"If-Range", "", kNotHere},
    {"If-Match", "", kNotHere},
    {"If-None-Match", "", kNotHere},
    {"If-Unmodified-Since", "", kNotHere},
    {"After", "", kNotHere},
    {"Previous-Chain", "", kNotHere},
    {"Batch-Id", "", "the id is in the path"},
    {"Batch-Name", "", kNotHere},
    {"Peer-Keys", "", kNotHere},
    {"After-Outcome", "", kNotHere},
    {"Batch-Sent-Before", "", kOfOneBatch},
    {kPropertiesHeader, "", kOfOneBatch},
    {"Batch-Expires", "", kOfOneBatch},
});

bool has_body(const io::HttpRequest& request) { return request.method == "PUT" || request.method == "POST"; }

Status check_header(const io::HttpRequest& request, const Honoured& honoured, std::string_view name,
                    std::string_view value) {
  const auto is_named = [name](std::string_view other) { return iequals(name, other); };
  if (std::ranges::any_of(honoured.headers, is_named)) {
    if (request.headers.count(name) > 1 && !is_named(kPropertiesHeader))
      return fail("the header {} is given twice", name);
    return {};
  }
  const auto* rule = std::ranges::find_if(kRules, is_named, &Rule::header);
  if (rule != kRules.end() && !rule->allows(value)) {
    return fail("the header {} is refused: {}", name, rule->advice);
  }
  if (has_body(request) && !honoured.digests && io::names_digest(name)) {
    return fail("the header {} is refused: {}", name, kNotHere);
  }
  const bool brings_batches = has_body(request) && (honoured.digests || honoured.forms);
  if (brings_batches && !io::names_digest(name) && iequals(name.substr(0, 5), "Batch"))
    return fail("there is no header {}: docs/openapi.json lists those of a batch", name);
  constexpr std::string_view kForm = "multipart/form-data";
  if (has_body(request) && !honoured.forms && is_named("Content-Type") &&
      iequals(value.substr(0, kForm.size()), kForm)) {
    return fail("a form is refused: {}, as `curl -T FILE` does", kPlain);
  }
  return {};
}

}  // namespace

Status check_meaning(const io::HttpRequest& request, const Honoured& honoured, bool names_a_peer) {
  for (const auto& [name, value] : request.query) {
    // A script's unset variable must not read and collect another application's batches.
    if (name == "channel" && value.empty()) return fail("channel is empty. For the unnamed one, leave it out");
    if (std::ranges::count(honoured.parameters, name) > 0 || (names_a_peer && name == "channel")) continue;
    return fail("there is no parameter {} here. This operation takes {}", io::percent_encode(name),
                honoured.parameters.empty() ? "none" : fmt::to_string(fmt::join(honoured.parameters, " and ")));
  }
  for (const auto& [name, value] : request.headers.fields) RM_TRY(check_header(request, honoured, name, value));
  return {};
}

}  // namespace relaymesh::gateway
