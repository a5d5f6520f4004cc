# Replicas of two releases filed a series' refusal differently

Found before the release of 0.5.0, by a scenario that sends every new request to the real 0.4.0 and to the new release, and retries each through the other.

**What happened.** In format 5, a keyed `POST /v1/series` is refused as `invalid` by both releases. But the retry got a new position from 0.4.0, if the new release had stored the first answer.
Replicas that ran side by side would have differed in their digests of results, and the minority would have stopped.

**Why.** `previous::as_read` hides a new command from the rules, but results are filed by the request as it was logged, since its bytes are its content.
From format 5 a creation's key belongs to its name, so the filing decodes a reservation. The new release could decode one with `is_series`, and filed it under the name. Release 0.4.0 could not, and filed it under the bare key.
In 0.4.0 that was safe, because every rule of the filing began with format 5, whose fields were also the newest.

**The fix.** The filing and the identity are skipped for a command that the entry's format lacks. Nothing else decodes a logged command to decide what is stored.

**The lesson.** A unit test that both releases *answer* `invalid` passed. Only the real program showed it, and only through a retry after going back.
The same day, a new field of `api::Availability` changed the sample that replicas compare, which encoded that struct whole. An upgraded replica stopped within 16 entries.
`previous_features_test.py` now runs every command on replicas of both releases, and compares their states.
