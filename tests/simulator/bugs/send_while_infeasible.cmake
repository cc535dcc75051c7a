# A sender ignores its session's state.
set(checker restraint)
set(scenario crashes)
set(source src/protocol/sending/transmitter.cc)
set(right [[SessionState::kInfeasible && send_next()]])
set(wrong [[SessionState{9} && send_next()]])
