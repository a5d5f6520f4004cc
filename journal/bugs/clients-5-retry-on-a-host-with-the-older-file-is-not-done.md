# A retry on a host with an older cluster file was "not done"

`clients-5-retry-on-a-host-with-the-older-file-is-not-done`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** A confirmed purchase exited with 2, and a repeated import got `id_reused`.

**Cause.** The command line had its own rule for rejections. And a reservation's content has its sender's count of the groups, of which only smaller ones were tried.

**Fix.** The command line uses `client::Operation`. On `id_reused` a creation asks group 0 how many groups there are, and tries each count.

**Test.** `scenarios.answers.a_retry_on_a_host_with_an_older_file_is_never_not_done`.
