# A sender ignores its session's state.
set(checker restraint)
set(scenario crashes)
set(source src/protocol/sending/transmitter.cc)
set(right [[book_->state() != SessionState::kInfeasible && send_next()]])
set(wrong [[send_next()]])
