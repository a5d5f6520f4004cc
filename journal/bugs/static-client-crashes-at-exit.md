# A static client crashed or hung its program at exit

An outside tester (a model) found it in 0.3.0. Its script was `library-1`.

**How it showed.** A call that was open at the end of `main`, or made by a static's destructor, ended in SIGSEGV or a broken invariant. Its callback never ran.

**Cause.** OpenSSL's clean-up at exit ran before the client's destructor. An embedded client also used three `thread_local`s, which end before any static, and a client that reads its cluster file again used a static table.

**Fix.** OpenSSL is told to leave out its clean-up, before the program's statics are made. `per_thread` makes a thread's value again if it is needed after its end, and the table is never destroyed. A context of OpenSSL of our own would not do, since its global locks go too.

**Test.** `client.Lifetime.AStaticClientWorksAtExit` and `AStaticEmbeddedClientWorksAtExit`.
