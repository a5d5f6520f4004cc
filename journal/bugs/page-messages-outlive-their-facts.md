# The page's messages outlived their facts

An outside tester (a model) found it in 0.3.0.

**How it showed.** "Bought" stayed after a refund, and "The sale is paused" after it resumed. Picked seats left the basket without a word.

**Cause.** A message was only text, and nothing looked at it again.

**Fix.** A message keeps its subject. A refund in the feed has the order read again, and an open sale clears the refusal. A hold names the picked seats that it leaves out.

**Test.** `test_messages_follow_their_facts`.
