# Creations that timed out all had the ID 0

An outside tester (a model) found it while trying the fixes for 0.4.0. Its script was `clients-1-timed-out-creations-all-get-the-id-zero`.

**How it showed.** A program called `create_event` without an ID while group 0 was silent, and retried with `reply.id`, as the manual says. The second such retry got `id_reused`, or an archived event's answer.

**Cause.** A creation now begins with a look-up, which takes no ID, and one that ends there is now unknown.

**Fix.** A creation that has taken no ID by its end gets a random one. Drawing it at the start was rejected, since the steps treat a creation with an ID as a possible retry, and refuse some such before the switch.

**Test.** `client.SilentGroup.EachCreationThatTimesOutNamesAnIdOfItsOwn`.
