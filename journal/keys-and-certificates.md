# Keys on a token, and clients' certificates

The options were weighed on paper. Only those in bold were built.

## A node's key

| Option | Why not |
|---|---|
| Sign on the token | Each receipt's head would wait for it, and an absent token would stop the node. The same seed also gives the node's X25519 key, which PKCS #11 cannot derive |
| Derive the key from a signature by the token | A construction of our own |
| A wrapped key in a file | Two things to keep in step, and a setting that names both |
| **A wrapped key in a data object beside its wrapping key** | One URI stands for the file. The same wraps a TLS key, so no OpenSSL engine is needed, and no handshake waits for the token |

## When a certificate is checked

OpenSSL can refuse one in the handshake. The client then sees only an alert, and a connection that is open outlives a withdrawal. **So the handshake proves only that the client has the key, and `X509_verify_cert` judges each request,**
at most once a second for a connection.

The first draft forgot that nodes reach the coordinator by another way in. With no node token, `require_client_certificate` did not apply to them. Its test found that.
