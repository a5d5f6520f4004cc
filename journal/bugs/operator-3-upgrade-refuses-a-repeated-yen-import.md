# After the upgrade, a repeated creation in yen was refused

`operator-3-upgrade-refuses-a-repeated-yen-import`

**Found by.** An outside tester (a model), at d131133.

**How it showed.** It got `id_reused` or `name_taken`, for an event that existed.

**Cause.** Build 14945a9 left the decimals out of a manifest's checksum, and the later one has them unless they are 2.

**Fix.** On those two refusals a creation tries the manifest as format 1 knew it. An entry that has a digest still refuses that, so no later event is confused with it. No entry changes its effect.

**Test.** `old_data.WithoutDigests.ACreationIsRepeatedInAnyCurrency`.
