# A refused cluster file cut TLS connections

`hosts-9-refused-cluster-file-cuts-tls-connections`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** With a stray letter in the file's `id`, a gateway closed one sound connection a second.

**Cause.** Reading the hexadecimal left an error in OpenSSL's queue for that thread, and `SSL_get_error` took it for the next read's.

**Fix.** Every TLS call goes through one function that clears the queue first. The hexadecimal is read without OpenSSL, so a program that embeds a client gets no stale error either.

**Test.** `scenarios.cluster_file.a_refused_file_cuts_no_tls_connection`.
