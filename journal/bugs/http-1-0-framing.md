# HTTP/1.0 requests got chunks and interim answers

An outside tester (a model) found it in 0.3.0. Its script was `http-1-0-framing`.

**How it showed.** A chunked HTTP/1.0 hold was made and its connection kept. `Expect` got a 100.

**Cause.** The head's checks ignored the version. A proxy in front may frame such a request otherwise.

**Fix.** Chunks in HTTP/1.0 are malformed, which closes the connection, and its `Expect` is ignored.

**Test.** `scenarios.slips.http_1_0_has_no_chunks_and_no_interim_answer`.
