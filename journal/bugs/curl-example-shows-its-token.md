# The curl example showed its token to every user

An outside tester (a model) found it in 0.3.0. Its script was `guards-5`.

**How it showed.** `ps` had the operator's token among curl's arguments.

**Cause.** The example and the manual passed the header as an argument.

**Fix.** curl reads it from its input, or from a pipe.

**Test.** `scenarios.examples.the_curl_example_has_no_token_among_its_arguments`.
