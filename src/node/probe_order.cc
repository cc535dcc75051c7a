#include "node/probe_order.h"

#include "base/codec_parts.h"
#include "base/extensions.h"
#include "wire/limits.h"

namespace relaymesh::node {

Bytes encode(const ProbeOrder& order) {
  Writer out;
  write_list(out.fixed(order.id), order.routes,
             [](Writer& to, const std::vector<NodeId>& route) { write_list(to, route, write_enum<NodeId>); });
  return out.take();
}

Result<ProbeOrder> decode_probe_order(ByteView bytes) {
  Reader in(bytes);
  ProbeOrder order{in.fixed<uint64_t>(), read_list(in, kMostOrderedRoutes, [](Reader& from) {
                     return read_list(from, wire::kMaxRouteNodes, read_node);
                   })};
  skip_extensions(in);
  if (!in.ok()) return fail("the list of routes to probe is malformed");
  return order;
}

}  // namespace relaymesh::node
