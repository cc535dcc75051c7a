# A gateway drops a property, extends each expiry, and calls a batch void that was withdrawn too late.
set(checker true_properties true_expiry one_outcome)
set(episode kill --channels pay --instant pay)
set(source src/gateway/api/outbox.cc)
set(right [[  submission->id = id;]])
set(wrong [[  submission->id = id;
  submission->properties.erase("Key.0");
  if (submission->expires_at) submission->expires_at = *submission->expires_at + 1h;]])
set(also_right [[    call.refuse(409, "too_late",]])
set(also_wrong [[    return call.answer(200, {{"outcome", "void"}, {"proof", json::parse(custody::to_json(*receipt))}});
    call.refuse(409, "too_late",]])
