# A sender ignores its session's state, and the hold that comes before it.
set(checker restraint)
set(scenario crashes)
set(source src/protocol/sending/transmitter.cc)
set(right [[SessionState::kInfeasible && send_next()]])
set(wrong [[SessionState{9} && send_next()]])
set(also_right [[flow_.held_until()]])
set(also_wrong [[Instant()]])
