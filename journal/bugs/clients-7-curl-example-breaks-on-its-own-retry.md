# The curl example broke on its own retry

An outside tester (a model) found it, as `clients-7-curl-example-breaks-on-its-own-retry`. After one 504 it left two
seats held, and bought nothing.

**Cause.** curl cannot take a failed try's body back from a pipe, so the script read two answers as one.

**Fix.** Answers go to a file, which curl empties between tries. The import has a key too, since it is also retried.

**Test.** `scenarios.web_host.the_curl_example_outlasts_a_timeout_of_each_step`.
