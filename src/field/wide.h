#pragma once

#include "base/bytes.h"
#include "field/scalar.h"

/// GF(2^16), as GF(2^8) with a root w of x^2 + 2x + 1. An element a + bw is the bytes a and b.
///
/// Multiplying by p + qw is the matrix with rows (p, q) and w times that. So a matrix of such elements acts as one of
/// GF(2^8) with twice the rows and columns, and needs no kernels of its own.
namespace relaymesh::field {

/// `out` is w times each element of `in`. They do not overlap.
inline void times_w(ByteView in, uint8_t* out) {
  for (size_t at = 0; at + 1 < in.size(); at += 2) {
    out[at] = in[at + 1];
    out[at + 1] = in[at] ^ times_x(in[at + 1]);
  }
}

}  // namespace relaymesh::field
