# An owner of 0.6.0 dropped the expiry and properties of a `POST`'s parts

- **Found by:** a model, reading [the fix for single batches](unheard-format-taken-for-old.md). It was then reproduced.
- **Showed:** an upgraded member passed on a multipart body with no `details=required`, and an expired payment got a receipt.
- **Cause:** the member looked only at the request's own headers.
- **Fix:** on the way to such an owner, the member reads the parts' headers as the body passes, and answers `400` at the first with an expiry or properties. The owner takes nothing before the body's end, which it then never gets. The answer to any other submission names the standard headers that were left out, as a new owner's does.
- **Cost:** one more pass over a body of up to 4 MiB, only while its owner is old.
- **What no fix can reach:** a request that is put to a member of 0.6.0 that is also the owner. That needs `details=required`.
- **Test:** `test_an_upgraded_member_drops_nothing_of_a_part_on_the_way_to_an_old_owner`.
