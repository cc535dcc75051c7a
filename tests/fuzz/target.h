#pragma once

#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace relaymesh::fuzz {

/// `run` fails by an RM_CHECK or a sanitizer. Seeds come from the real encoders, so they follow a change of format.
struct Target {
  std::string_view name;
  void (*run)(ByteView input);
  std::vector<Bytes> (*seeds)();
  /// For the short run: about ten seconds' worth.
  int inputs = 100'000;
};

std::vector<Target> codec_targets();
std::vector<Target> custody_targets();
std::vector<Target> file_targets();
std::vector<Target> link_targets();
std::vector<Target> mesh_targets();
std::vector<Target> socket_targets();

inline Bytes copy_of(ByteView bytes) { return {bytes.begin(), bytes.end()}; }
inline Bytes copy_of(std::string_view text) { return copy_of(as_bytes(text)); }

/// A target with state reads its input as a script.
struct Step {
  uint8_t action = 0;
  uint8_t argument = 0;
  Bytes bytes;
};

std::vector<Step> read_script(ByteView input);
Bytes write_script(const std::vector<Step>& steps);

/// XORs the step's bytes into a sound message at the step's argument, which may lengthen it. With none, cuts it there.
Bytes tampered(ByteView sound, const Step& step);

}  // namespace relaymesh::fuzz
