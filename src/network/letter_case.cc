#include "network/letter_case.h"

#include <unicase.h>

#include <memory>

#include "base/bytes.h"
#include "base/check.h"

namespace relaymesh::network {

std::string case_folded(std::string_view text) {
  size_t size = 0;
  const std::unique_ptr<uint8_t, decltype(&std::free)> folded(
      u8_casefold(as_bytes(text).data(), text.size(), nullptr, UNINORM_NFC, nullptr, &size), &std::free);
  RM_CHECK(folded != nullptr);
  return std::string(as_text({folded.get(), size}));
}

}  // namespace relaymesh::network
