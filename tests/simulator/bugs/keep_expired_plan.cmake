# A plan is renewed by the steady clock alone.
set(checker progress)
set(scenario crashes)
set(source src/protocol/sending/transmitter.cc)
set(right [[context_.runtime.wall_time()]])
set(wrong [[WallTime()]])
