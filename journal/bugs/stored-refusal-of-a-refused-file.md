# A stored refusal is unknown once its file is refused too

An outside tester (a model) found it. Its script was `venues-3-a-stored-refusal-of-an-import-becomes-unknown-after-the-upgrade`. It is still open.

**How it shows.** 0.3.0 answers a keyed import with `name_taken` or `mismatch`. If this release refuses the file, the retry gets `invalid_manifest` with the outcome `unknown`. No seat changes, and the answer is not false.

**Cause.** The gateway sends 0.3.0's reading of a refused file only if that could add nothing.

**Why it stays.** Only a write shows what a key has stored, and the gateway cannot know that the key is used. Under a new key, that reading would put a refused file on sale.
A write that cannot take effect would use the key up, so the corrected file would get `id_reused` under it. That would hit every caller who mends a file, to spare one retry across an upgrade.

**Test.** `scenarios.previous_imports.its_refusal_stands_though_the_file_is_now_refused_too` is expected to fail.
