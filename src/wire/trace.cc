#include "wire/trace.h"

#include "wire/fields.h"

namespace relaymesh::wire {
namespace {

constexpr uint64_t kCatchingUpTag = 2;

void write_report(Writer& writer, const HopReport& report) {
  writer.varint(static_cast<uint8_t>(report.input)).fixed(report.input_symbols).fixed(report.input_marks);
  writer.varint(static_cast<uint8_t>(report.output)).fixed(report.output_symbols).fixed(report.output_marks);
  writer.varint(report.output_waited).varint(static_cast<uint8_t>(report.next)).varint(report.held_ms);
}

HopReport read_report(Reader& reader) {
  return {read_enum(reader, Input::kCorrupt),
          reader.fixed<uint8_t>(),
          reader.fixed<uint8_t>(),
          read_enum(reader, Output::kDown),
          reader.fixed<uint8_t>(),
          reader.fixed<uint8_t>(),
          read_flag(reader),
          read_enum(reader, NextLink::kOverdue),
          static_cast<uint32_t>(reader.varint(UINT32_MAX))};
}

}  // namespace

Layer layer_of(const HopReport& report, Bytes inner) {
  Writer extensions;
  if (report.next_is_catching_up) write_extension(extensions, kCatchingUpTag, [](Writer&) {});
  return {report, {}, std::move(inner), extensions.take()};
}

Bytes encode(const TraceQuery& query) {
  Writer writer;
  for (uint16_t timeout_ms : query.timeouts_ms) writer.varint(timeout_ms);
  writer.varint(!query.edges.empty());
  if (query.edges.empty()) return writer.take();
  for (uint16_t edge : query.edges) writer.varint(edge);
  write_plan_id(writer, query.plan);
  return writer.varint(query.generation).take();
}

std::optional<TraceQuery> parse_trace_query(ByteView bytes, size_t route_links) {
  Reader reader(bytes);
  TraceQuery query{std::vector<uint16_t>(route_links)};
  for (uint16_t& timeout_ms : query.timeouts_ms) timeout_ms = reader.varint(kMaxWaitMs);
  if (read_flag(reader)) {
    query.edges.resize(route_links);
    for (uint16_t& edge : query.edges) edge = reader.varint(kMaxEdges - 1);
    query.plan = read_plan_id(reader);
    query.generation = reader.varint();
  }
  skip_extensions(reader);
  return reader.ok() ? std::optional(std::move(query)) : std::nullopt;
}

Bytes encode(const Layer& layer) {
  Writer writer;
  write_report(writer, layer.report);
  return writer.blob(layer.extensions).raw(layer.mac).raw(layer.inner).take();
}

Bytes authenticated_bytes(const Stamp& stamp, const Layer& layer) {
  Writer writer;
  // No envelope starts with a zero, so one key serves both.
  write_stamp(writer.fixed<uint8_t>(0), stamp);
  write_report(writer, layer.report);
  return writer.blob(layer.extensions).raw(layer.inner).take();
}

std::optional<Layer> parse_layer(ByteView bytes) {
  Reader reader(bytes);
  Layer layer{read_report(reader)};
  layer.extensions = read_kept_extensions(reader, kMaxLayerBytes);
  Reader extensions(layer.extensions);
  read_extensions(extensions, [&](uint64_t tag, Reader&) {
    if (tag == kCatchingUpTag) layer.report.next_is_catching_up = true;
  });
  layer.mac = reader.array<8>();
  layer.inner = to_bytes(reader.rest());
  return reader.ok() ? std::optional(std::move(layer)) : std::nullopt;
}

}  // namespace relaymesh::wire
