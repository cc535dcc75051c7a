#include "network/view_delta.h"

#include <zstd.h>

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/codec.h"

namespace relaymesh::network {
namespace {

constexpr std::string_view kDeltaMagic = "RMDIF\x01";
constexpr size_t kLargePieceBytes = 1024;
constexpr size_t kMostPieces = 16;
constexpr int kLeastWindowLog = 10;

Bytes pack(ByteView old_piece, ByteView piece) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  // As `zstd --patch-from` does: a match lies a whole piece back, beyond the usual window and hash table.
  const int window_log = std::max<int>(kLeastWindowLog, std::bit_width(old_piece.size() + piece.size()));
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  ZSTD_CCtx_refPrefix(context.get(), old_piece.data(), old_piece.size());
  Bytes frame(ZSTD_compressBound(piece.size()));
  const size_t size = ZSTD_compress2(context.get(), frame.data(), frame.size(), piece.data(), piece.size());
  RM_CHECK(ZSTD_isError(size) == 0);
  return to_bytes(ByteView(frame).first(size));
}

std::optional<Buffer> unpack(ByteView old_piece, ByteView frame, size_t most_bytes) {
  // The values that mean "unknown" and "error" are the largest.
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size == 0 || size > most_bytes) return std::nullopt;
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_DCtx_refPrefix(context.get(), old_piece.data(), old_piece.size());
  Buffer piece = Buffer::allocate(size);
  if (ZSTD_decompressDCtx(context.get(), piece.writable().data(), size, frame.data(), frame.size()) != size) {
    return std::nullopt;
  }
  return piece;
}

}  // namespace

std::string view_name(ByteView view) { return to_hex(crypto::sha256(view)); }

std::optional<Buffer> ViewDeltas::of(NodeId node, std::string_view held) {
  const std::vector<Buffer> old_pieces = before_.pieces(node);
  const std::vector<Buffer> pieces = after_.pieces(node);
  if (old_pieces.size() != pieces.size() || view_name(flatten(old_pieces).view()) != held) return std::nullopt;
  Writer out;
  out.raw(as_bytes(kDeltaMagic)).varint(pieces.size());
  for (size_t at = 0; at < pieces.size(); ++at) {
    out.varint(old_pieces[at].size()).blob(packed(old_pieces[at], pieces[at]));
  }
  return Buffer::copy_of(out.view());
}

Bytes ViewDeltas::packed(const Buffer& old_piece, const Buffer& piece) {
  if (piece.size() < kLargePieceBytes) return pack(old_piece.view(), piece.view());
  Bytes& frame = large_pieces_[{old_piece.data(), piece.data()}];
  if (frame.empty()) frame = pack(old_piece.view(), piece.view());
  return frame;
}

bool is_view_delta(ByteView bytes) { return as_text(bytes).starts_with(kDeltaMagic); }

Result<Buffer> apply_view_delta(ByteView held, ByteView delta) {
  Reader in(delta);
  in.raw(kDeltaMagic.size());
  std::vector<Buffer> pieces;
  for (size_t left = std::max<size_t>(1, in.count(kMostPieces)); left > 0; --left) {
    const ByteView old_piece = held.first(in.varint(held.size()));
    held = held.subspan(old_piece.size());
    std::optional<Buffer> piece = unpack(old_piece, in.blob(in.remaining()), kMaxSignedMapBytes - size_of(pieces));
    if (!piece) return fail("the changes to the map are damaged, or are not for this node's map");
    pieces.push_back(std::move(*piece));
  }
  return flatten(pieces);
}

}  // namespace relaymesh::network
