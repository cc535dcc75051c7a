# Proxies and stock clients

The commands assumed that a connection lasts as long as its request, and the gateway that clients keep to the RFCs.
`tests/api/proxies_test.py` has each case.

| Problem | Chosen | Not chosen |
|---|---|---|
| A proxy ends each answer after 40 MB, so a batch of 60 MB never arrived | Keep the draft and its running hash, and ask for the rest with `Range` and `If-Range`, while each try gets further. The batch's digest still judges the whole | A draft that outlives the call. It would survive an outage too, but is one more state on disk for every crash and restore |
| A proxy's limit of 20 s ended `receive --wait` | Ask once more with no wait. That gives a true answer, and each caller already polls again | A shorter fixed poll, which some proxy undercuts. Learning the limit, since a gateway's restart looks like a very short one |
| A kept connection closed under an upload | The client repeats it once, and sees both tries | Letting libcurl rewind the body. The first try may have been accepted, so a refusal of the hidden second would be reported as "not sent" |
| .NET adds `filename*`, which RFC 7578 forbids in a form | Read it as RFC 8187 says. A plain name beside it must agree, unless that is a MIME word | Letting `filename*` always win, as RFC 6266 has it for downloads. Two names that differ would be a guess at an id |
| Java 17 hangs on an answer in place of `100 Continue` (JDK-8286171) | A `100` first, for that `User-Agent` only | A `100` for all, which starts every refused upload. A refusal with no body, which loses its code |
| A client that wrote for over 10 s never saw its refusal | Each piece renews the 10 s, up to 10 minutes. Such a connection counts as idle, so it gives way when the server is full | No bound |

A poll is repeated only if it had lasted 0.5 s, and nothing is repeated that the client itself gave up on. So a silent member is left as soon as before.

## The rest of the RFCs

| Problem | Chosen | Not chosen |
|---|---|---|
| No `Date`, no `HEAD` in `Allow`, and `416` for `Bytes=` or another unit | As RFC 9110 says | |
| Text after a form's last boundary got `400`, though RFC 2046 has it ignored | Ignore it if every part states its length | Ignoring it always. A part that holds the closing boundary would be cut there, and get a receipt |
| An expired delta list, or list of the root, went unnoticed | Refuse the client, as an expired list of its issuer does. Only each authority's latest list counts | A warning, which leaves a revoked authority trusted |
| A certificate that was renewed ahead of its start stopped the hot folders | Show the old one until the new one begins | |
| A gateway could not call the coordinator through a proxy | A setting, and always a tunnel, so that TLS and the client's certificate run from end to end | `https_proxy`, which a machine may have set for other programs |
| An SFTP upload may be cut | OpenSSH on the hot folders, with their checksums | A server of our own. `--settle` with a rename, which nothing can enforce |
