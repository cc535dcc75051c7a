# An empty part got a receipt for the next part's bytes

- **Found by:** An independent tester (a model), on the API.
- **How it showed:** Werkzeug writes an empty file as its headers, an empty line and the next boundary. The gateway signed for that file with the whole next part as its content, and that
  part was never delivered. A line feed or a byte order mark before the first boundary likewise dropped the first part. Both got `200`.
- **Cause:** The reader looked only for CRLF and the boundary together. After an empty part it had already taken that CRLF as the end of the head. Any other boundary out of place passed for text.
- **Fix:** One search finds every boundary, and then looks at what is before it. At the start of a body or a part it needs no CRLF. In the preamble, after a bare CR or LF, or among a part's headers, it
  gets `400`. So does padding before the last two dashes.
- **Test:** `tests/api/multipart_test.py` compares 800 seeded bodies, sound and spoiled, with Python's `email`, and cuts ten at every point. `tests/http/multipart_test.cc` reads bodies in pieces of every size.
- **Cost:** A part with no `Content-Length` may not hold its boundary after a bare CR or LF.
- **What stays:** A part that states its `Content-Length` may still hold its boundary, where `email` would cut it. Its writer has said which bytes it means.
