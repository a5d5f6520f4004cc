# A slow upload never heard its refusal

An outside tester (a model) found it in 0.3.0. Its script was `refused-upload-ends-in-a-broken-pipe`.

**How it showed.** Python's client got a broken pipe in place of 403, since it reads only after it has sent.

**Cause.** The gateway discarded input for 1 s and then closed.

**Fix.** A body that goes on arriving gets the time that it would have had if it had been taken. A gateway that is stopping still waits only 1 s.

**Test.** `scenarios.crowds.a_slow_upload_hears_its_refusal`.
