#pragma once

#include <vector>

#include "link/core/packet.h"

namespace relaymesh::io {

/// How large a link's datagrams are, and whether several may go to the kernel at once. It trusts the interface until a
/// repair is lost too. Then it tests that size. If the tests vanish while acknowledgements
/// still come, it tries the usual sizes one by one. If the old size then passes alone, either the path has mended or
/// the fault is in sending them together. So they go one by one until a train of probes passes.
class PathMtu {
 public:
  /// Padded datagrams that leave together.
  struct Probe {
    size_t bytes = 0;
    size_t count = 1;
  };

  /// `ip_udp_bytes` is what the path adds to a datagram.
  PathMtu(size_t interface_mtu, size_t ip_udp_bytes);

  [[nodiscard]] size_t datagram_bytes() const { return size_; }
  [[nodiscard]] bool segments() const { return size_ < failed_size_; }
  /// Whether trains have gone on vanishing for seconds while their datagrams pass alone.
  [[nodiscard]] bool blames_segmenting() const;
  [[nodiscard]] size_t safe_bytes() const { return std::min(kSafeDatagramBytes, size_); }
  /// A test ends only with an acknowledgement.
  [[nodiscard]] bool testing() const { return doubted_size_ > 0; }
  /// Whether data had better go in safe datagrams, one by one, until the tests end.
  [[nodiscard]] bool in_doubt() const { return failed_tests_ > 0; }

  void set_interface_mtu(size_t mtu);
  /// The repair of a datagram of this size was lost as well.
  void on_lost_twice(size_t bytes, Instant now);
  /// With the largest probe that an acknowledgement reports, and the time that an answer may take.
  void on_acknowledged(size_t largest, Duration timeout, Instant now);

  /// An idle link finishes what it has begun, and looks no further. A slow one looks for no size over `most_bytes`.
  std::optional<Probe> take_probe(bool has_data, size_t most_bytes, Instant now);

 private:
  void search(Instant now);

  size_t ip_udp_bytes_;
  size_t ceiling_ = 0;
  size_t size_ = 0;

  size_t doubted_size_ = 0;
  std::optional<Instant> tested_;  ///< Until the test has had its time.
  int failed_tests_ = 0;
  Instant trusted_until_;

  size_t failed_size_ = SIZE_MAX;  ///< No train of this size has passed since one failed.
  Instant train_at_;
  Duration train_gap_{};
  std::vector<size_t> probes_;
  Instant search_at_;
  Duration search_gap_{};
};

}  // namespace relaymesh::io
