#pragma once

#include <set>

#include "custody/types.h"
#include "http/http.h"

// A batch's properties as HTTP headers.

namespace relaymesh::gateway {

inline constexpr std::string_view kPropertiesHeader = "Batch-Properties";

/// From all the headers of that name.
custody::Outcome<custody::Properties> stated_properties(const io::HttpHeaders& headers);
/// From the standard headers that become properties.
custody::Properties incidental_properties(const io::HttpHeaders& headers);

void add_properties(const custody::Properties& properties, io::HttpHeaders& headers);

/// The incidental properties of a request that its batches lack, of which its answer tells.
class DroppedProperties {
 public:
  void compare(const custody::Properties& incidental, const custody::Details& kept);
  [[nodiscard]] io::HttpHeaders headers() const;

 private:
  std::set<std::string> names_;
};

}  // namespace relaymesh::gateway
