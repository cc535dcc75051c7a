# A sender ignores its session's state, and the hold that comes before it.
set(checker restraint)
set(scenario crashes)
set(source src/protocol/sending/transmitter.cc)
set(right [[if (session_.holds_batches())]])
set(wrong [[if (false)]])
