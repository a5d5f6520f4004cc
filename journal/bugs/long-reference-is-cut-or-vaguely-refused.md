# The page cut a long reference, or refused it vaguely

An outside tester (a model) gave the lead.

**How it showed.** A reference of 65 accented letters got a refusal that named no cause. One of over 128 letters lost its end in silence.

**Cause.** The field counted characters, and the limit is 128 bytes.

**Fix.** The field takes any text. Buy counts its bytes, and says by how much to shorten it.

**Test.** `test_a_long_reference_is_neither_cut_nor_sent` in `tests/frontends/gateway/page_basket_test.py`.
