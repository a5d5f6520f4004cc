# The curl example failed although its purchase was done

An outside tester (a model) found it in 0.3.0. Its script was `gateway-9`.

**How it showed.** A broken connection ended it with the code of a refusal. `sell.py` ended with a traceback if an error's body was cut short.

**Cause.** `curl --retry` does not cover a closed connection. `sell.py` read that body outside its `try`.

**Fix.** Both repeat until they get a success or `not_done`. `sell.sh` exits with 3 and names its cart if it never does.

**Test.** `scenarios.examples.a_purchase_whose_answer_is_cut_short_is_settled`.
