#include "fuzz/target.h"

#include "base/codec.h"

namespace relaymesh::fuzz {

std::vector<Step> read_script(ByteView input) {
  constexpr size_t kMostSteps = 48;
  std::vector<Step> steps;
  for (Reader in(input); in.remaining() > 0 && steps.size() < kMostSteps;) {
    Step& step = steps.emplace_back(Step{in.fixed<uint8_t>(), in.fixed<uint8_t>()});
    const size_t size = in.varint();
    step.bytes = copy_of(in.raw(std::min(size, in.remaining())));
  }
  return steps;
}

Bytes write_script(const std::vector<Step>& steps) {
  Writer out;
  for (const Step& step : steps) out.fixed(step.action).fixed(step.argument).blob(step.bytes);
  return out.take();
}

Bytes tampered(ByteView sound, const Step& step) {
  Bytes bytes = copy_of(sound);
  const size_t start = step.argument % (bytes.size() + 1);
  bytes.resize(step.bytes.empty() ? start : std::max(bytes.size(), start + step.bytes.size()));
  for (size_t i = 0; i < step.bytes.size(); ++i) bytes[start + i] ^= step.bytes[i];
  return bytes;
}

}  // namespace relaymesh::fuzz
