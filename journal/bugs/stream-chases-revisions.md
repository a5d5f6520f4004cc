# A stream was silent for as long as revisions kept coming

An outside tester (a model) found it in 0.3.0.

**How it showed.** While a script set seats aside one by one, a stadium's viewers heard nothing for 8 s.

**Cause.** A page that needs newer labels is read again once they have loaded. By then it had grown, and needed newer ones still.

**Fix.** The second read asks for no more changes than the first gave.

**Test.** `scenarios.crowds.a_stream_goes_on_while_revisions_keep_coming`.
