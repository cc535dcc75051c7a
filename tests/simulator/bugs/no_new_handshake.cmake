# A sender does not notice that its receiver has forgotten the handshake.
set(checker progress)
set(scenario crashes)
set(source src/protocol/sending/caller.cc)
set(right [[may_have_moved || (epoch_ && wake.unknown_epoch == epoch_->id())]])
set(wrong [[false]])
