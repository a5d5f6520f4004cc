# A client that was made after a fork hung for ever

An outside tester (a model) found it in 0.3.0. Its script was `library-5`.

**How it showed.** Workers that were forked within milliseconds of their parent's first call never got an answer or a timeout.

**Cause.** The parent's client thread was loading OpenSSL's algorithms, and the child inherited the locks without the thread.

**Fix.** The first client's constructor loads them, on the caller's thread.

**Test.** `client.Lifetime.OneMayBeMadeAfterAForkBesideTheFirstCall`.
