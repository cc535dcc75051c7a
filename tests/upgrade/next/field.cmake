# Every envelope has a new field, which other nodes must pass on under its MACs.
set(source src/wire/frames.cc)
set(right [[  if (member == 0) return {};]])
set(wrong [[  if (member == 0) return {99, 2, 'v', '5'};]])
# And so has every plan that it passes on.
set(also_right [[  for (const Voucher& voucher : plan.vouchers) writer.raw(voucher);]])
set(also_wrong [[  for (const Voucher& voucher : plan.vouchers) writer.raw(voucher);
  write_extension(writer, 99, [](Writer& value) { value.varint(5); });]])
