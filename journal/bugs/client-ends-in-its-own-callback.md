# A client whose last owner was a callback aborted its program

An outside tester (a model) found it in 0.3.0.

**How it showed.** A callback kept a `shared_ptr` to the client, and the program dropped its own. It ended with "Resource deadlock avoided".

**Cause.** The destructor joined its own thread.

**Fix.** On that thread it only asks it to stop. The thread then ends the other calls, and frees the client.

**Test.** `client.Lifetime.ItsLastOwnerMayBeACallback`.
