# A new frame tells a neighbour the version in force, whenever it sends an envelope. One that hears 6 counts it among
# the dropped frames as `muted`, where a test can see it.
set(source src/protocol/hop/exchange.cc)
set(right [[  if (!courier.admit(neighbour, envelope, bytes)) return;]])
set(wrong [[  if (!courier.admit(neighbour, envelope, bytes)) return;
  context.queues.send_to_each_member(neighbour, {{99, static_cast<uint8_t>(context.keyring.map()->wire_version)}});]])
set(also_right [[  if (wire::is_of_unknown_kind(]])
set(also_wrong [[  if (bytes == 2 && frame.data()[0] == 99) return frame.data()[1] == 6 ? context.tally.drop(Drop::kMuted) : void();
  if (wire::is_of_unknown_kind(]])
