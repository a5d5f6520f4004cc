# A name waited for its archived event's group

`clients3-4-cached-name-waits-for-an-archived-events-group`

**Found by.** An outside tester (a model), at d131133, in a later search.

**How it showed.** One gateway gave 504 for a healthy event while another group was down.

**Cause.** A cached name was looked up again only when its old event answered.

**Fix.** A timeout under a cached name looks it up again, for the next call.

**Test.** `scenarios.answers.a_name_is_not_held_up_by_its_archived_events_group`.
