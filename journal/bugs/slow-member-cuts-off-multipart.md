# A slow member's network cut off a multipart request again and again

- **Found by:** an independent tester (a model), on client histories.
- **Showed:** At 8 Mbit/s, one request of 4 MB got `504`, after the member had sent it many times.
- **Cause:** Its body crossed as one message. Pulses queued behind that, so the owner took the tunnel for silent.
- **Fix:** A part is 256 KiB, or 1 MiB while they come within 150 ms. A reply in any tunnel shows that the member is in touch. The request now takes 4.6 s.
- **Test:** `Tunnels.ASlowMemberCutsOffNoUploadAndIsAskedForFewLateParts`.
- **Wrong guess:** We first let any message count. A member that sends but cannot hear would then have kept tunnels open for good.
- **Cost:** A forwarded body of over 256 KiB takes more round trips. Under about 0.85 Mbit/s a part still outlasts the 2.5 s.
