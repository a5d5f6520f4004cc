# The journal, by decision

Each file has a problem, the options with their numbers, the choice, and what failed. It is a record
of its day: names, figures and even the mechanism may have changed since. [The manual](../docs/README.md)
describes the present, and [the concepts](../docs/concepts.md) have today's names.

## Bodies, ordering and replies

| Decision | In |
|---|---|
| Who acknowledges to whom, and who seals a repair | [acknowledgements](acknowledgements.md) |
| Five copies of a payload, or three | [payload-copies](payload-copies.md) |
| Which replicas keep a payload | [late-keepers](late-keepers.md) |
| When a client sends a body | [batching](batching.md) |
| What shorter gaps between batches gain and cost | [pace-and-wait](pace-and-wait.md) |
| Two rules in place of five controllers, stutters, and one show's rush | [two-rules-of-pace](two-rules-of-pace.md) |
| What one lost datagram costs | [lost-datagrams](lost-datagrams.md) |
| Which digests decide identity | [digests](digests.md) |
| How to tell a restored or cloned process from its original | [copies-of-a-process](copies-of-a-process.md), [the bug](bugs/restored-gateway-gets-anothers-hold.md) |
| How to compress payloads | [payload-compression](payload-compression.md) |
| Whom to ask for a lost body | [repair-source](repair-source.md) |
| How to mend a loss without a round trip | [parity](parity.md) |
| Which replica replies | [replier-choice](replier-choice.md) |
| When others step in for a replier, a keeper or a leader | [late-answers](late-answers.md) |
| How orders are read, and what a queue for the disk does in an overload | [reads-from-the-disk](reads-from-the-disk.md) |
| What the rules of format 4 cost the on-sale | [cost-of-format-4](cost-of-format-4.md) |

## Overload

| Decision | In |
|---|---|
| Who decides what clients may send | [admission](admission.md) |
| Where thousands of clients wait | [relay-metering](relay-metering.md) |
| Where a request waits, and what was tried against it | [stages](stages.md) |
| Which cores the threads run on, and at what priority | [cores](cores.md) |
| What the release before the grant measured | [figures-of-14945a9](figures-of-14945a9.md) |
| Which calls to shed when disks are slow | [overload](overload.md) |
| How to stay upright on a full network | [full-network](full-network.md) |
| How to keep purchases moving past capacity | [full-logs](full-logs.md) |
| How to tell a longer path from a queue | [lasting-delay](lasting-delay.md) |
| How to restart a replica without shedding | [restarts](restarts.md) |

## Failover and catching up

| Decision | In |
|---|---|
| How many syncs a failover may take | [slow-disk-failover](slow-disk-failover.md), [crawling-disks](crawling-disks.md) |
| How to know that a process has ended | [refusals](refusals.md) |
| What a group costs when it has little to do | [idle-groups](idle-groups.md) |
| How to fail over behind full queues | [full-queues](full-queues.md), [slow-link-margin](slow-link-margin.md), [busy-machines](busy-machines.md) |
| What to do when the quorum needs a replica that lags | [lagging-quorum](lagging-quorum.md), [far-followers](far-followers.md) |
| How a rebuild, a restart and a start cope with a large state | [catching-up-at-size](catching-up-at-size.md) |
| Letting a replica log ahead of its state, and what bounds that | [hollow-replicas](hollow-replicas.md), [hollow-memory](hollow-memory.md) |
| How a cluster is upgraded while it sells | [rolling-upgrades](rolling-upgrades.md) |
| Which code for releases before 0.4.0 is kept, and why | [old-programs](old-programs.md) |
| What format 5 may carry | [wire-before-the-switch](wire-before-the-switch.md) |

## The sale and its state

| Decision | In |
|---|---|
| How to lay out the inventory in memory | [apply-cache-misses](apply-cache-misses.md) |
| How near the apply thread is to its floor, and its pauses | [apply-floor](apply-floor.md) |
| What the apply thread spends on a request, what went, and what could go next | [apply-in-place](apply-in-place.md), [apply-once](apply-once.md), [apply-late-counters](apply-late-counters.md) |
| Who owns an event's seats, results and residence | [one-owner](one-owner.md) |
| The pace, who is late, and what is no queue | [one-pace](one-pace.md) |
| Five groups on separate machines | [five-groups](five-groups.md) |
| What five and twenty groups did on separate machines, and how the balancer chased busy hosts | [full-size-of-0.5.0](full-size-of-0.5.0.md) |
| How it compares with Aeron Cluster | [beside-aeron](beside-aeron.md) |
| How a date leads to its series, and what a change does to an order | [series](series.md) |
| Where the feed of orders keeps its records and its readers' places | [order-feed](order-feed.md) |
| How a waiting list orders and offers, and how holds are frozen | [waiting-list](waiting-list.md) |
| How an event is cancelled | [cancelling](cancelling.md) |
| How to save the inventory | [inventory-checkpoints](inventory-checkpoints.md), [many-events](many-events.md) |
| How to keep every result | [stored-results](stored-results.md), [random-keys](random-keys.md) |
| How to change an event that sells | [corrections](corrections.md) |
| How to move an event that sells, and which | [moves](moves.md) |
| Why the balancer churned | [balancer-churn](balancer-churn.md) |
| How to sell the sum of unequal groups | [balance-by-capacity](balance-by-capacity.md) |
| What log time does when clocks that were ahead are set right | [log-time](log-time.md) |
| How to keep a hold from ending early | [holds-stand-still](holds-stand-still.md) |
| What the CSV import refuses | [manifest-import](manifest-import.md), [importer-asks](importer-asks.md) |
| How an addition avoids selling a seat twice | [whole-venue](whole-venue.md) |
| How to get payloads off the disk | [erasure](erasure.md) |
| How archiving knows what the operator has seen | [archive-guard](archive-guard.md) |
| What to do with events that were stored without decimals | [assumed-decimals](assumed-decimals.md) |
| How the cluster knows its groups | [roster-of-groups](roster-of-groups.md) |
| How to keep a written-off group from selling | [enrolment](enrolment.md) |
| Where zones are written, and what `can-stop` counts | [zones](zones.md) |
| Where the alerts get sales and a backup's age | [alerts](alerts.md) |
| What a following backup copies | [following-backup](following-backup.md) |
| How a backup knows that it is complete | [backup-transport](backup-transport.md) |
| What identifiers mean after a restore | [restored-identifiers](restored-identifiers.md) |

## Disks

| Decision | In |
|---|---|
| How the log writes and syncs | [log-writes](log-writes.md) |
| How much of the disk the log goes round in | [log-footprint](log-footprint.md) |
| How to tell an old disk from a good one, and what that costs | [rollback-defences](rollback-defences.md), [mark-cost](mark-cost.md) |
| What a replica does in case its whole machine was rolled back | [probation](probation.md) |
| How a replica proves that its disk is its newest | [proof-in-memory](proof-in-memory.md) |
| Why a proof that stayed behind on a machine does not count | [stale-proofs](stale-proofs.md) |
| How to keep any number of old copies from acting | [lines-of-stays](lines-of-stays.md), which [vouch-only-reboots](vouch-only-reboots.md) supersedes |
| How to move a replica, and how callers find it | [replace](replace.md) |
| How to recover a group, and why four fences are enough | [recover](recover.md) |
| What a recovery can know of the time without its machines, and from whom | [witnesses](witnesses.md) |
| How a group that has lost sales finds out which events are its own | [settlement](settlement.md) |
| Where a container keeps its mark and its proof | [containers](containers.md) |
| How a copy shows that its log is whole | [end-block](end-block.md) |
| When set-aside files may go | [set-aside-files](set-aside-files.md) |
| How a forgotten vote is kept from counting twice | [late-votes](late-votes.md) |
| Why random seeds missed their time limits | [slow-seeds](slow-seeds.md) |
| How repairs and transfers share a link | [one-pull-window](one-pull-window.md) |
| How replicas notice that they differ | [divergence](divergence.md) |
| How to write checkpoints once | [checkpoint-files](checkpoint-files.md), [volumes](volumes.md), [checkpoint-pace](checkpoint-pace.md) |
| Why purchases had a long tail | [checkpoint-tails](checkpoint-tails.md) |
| How to keep recent clients and results off the disk | [warm-results](warm-results.md) |
| How to read the state at a start | [start-up](start-up.md), [side-by-side](side-by-side.md), [start-after-a-cut](start-after-a-cut.md) |

## Networks, threads and memory

| Decision | In |
|---|---|
| How to move and seal datagrams | [udp-path](udp-path.md) |
| What spoilt the first second, when a second thread reads, and how short the gaps get | [first-second-and-reader](first-second-and-reader.md) |
| Why five groups on one machine were void, and what stalled the keepers | [checkpoints-in-step](checkpoints-in-step.md) |
| What a byte costs from the socket to the disk, and why the mark stays on its path | [one-pass](one-pass.md), [bytes-and-wake-ups](bytes-and-wake-ups.md) |
| When to resolve names, and where answers leave from | [names-and-addresses](names-and-addresses.md) |
| How to find a path's size | [narrow-paths](narrow-paths.md) |
| How to keep dead machines from filling a socket | [dead-machines](dead-machines.md) |
| Which threads a replica has | [replica-threads](replica-threads.md) |
| Touching the heap ahead of its use | [first-touch](first-touch.md) |

## The gateway

| Decision | In |
|---|---|
| Its threads and its parser | [gateway](gateway.md) |
| How its threads share one client for each group | [gateway-senders](gateway-senders.md) |
| Where its processor time goes | [gateway-cost](gateway-cost.md) |
| What it does once refusals cannot keep up | [swamped-gateway](swamped-gateway.md) |
| How the clients for TypeScript and Python batch, retry and make keys | [web-clients](web-clients.md) |
| How its memory is bounded | [gateway-memory](gateway-memory.md) |
| HTTP/2, batches, overload and public maps | [gateway-http2](gateway-http2.md) |
| Who gives way at a full gateway, over HTTP/2 and in batches | [ranks-in-http2-and-batches](ranks-in-http2-and-batches.md) |
| Which calls may wait for a silent group | [waiting-for-groups](waiting-for-groups.md) |
| How the operator's screen learns that a group stalls | [the-operators-screen](the-operators-screen.md) |
| How a waiting list keeps seats from a bot that retakes them singly | [awaited-places](awaited-places.md) |
| How a shop hears of offers, and charges | [doors-to-the-waiting-list](doors-to-the-waiting-list.md) |
| How keys are rotated, and how tokens get scopes | [keys-and-tokens](keys-and-tokens.md) |

## Tests and tools

| Decision | In |
|---|---|
| What the simulator checks, and what it found | [simulator](simulator.md) |
| How to check every answer of a large run | [checker](checker.md) |
| How to check a waiting list | [checking-a-draw](checking-a-draw.md) |
| How to make the load | [load-generator](load-generator.md) |
| How to test faults on real processes | [fault-tests](fault-tests.md) |
| How to follow the runbooks at random | [runbooks-at-random](runbooks-at-random.md) |
| Why a browser test failed on a busy machine | [page-test-races](page-test-races.md) |
| Whether changed tests are as strict as they were | [changed-tests](changed-tests.md) |
| How the source tree is laid out | [layout](layout.md) |
| Which checks each commit must pass | [ci](ci.md) |

## Where the time went

| Question | In |
|---|---|
| Where did we start? | [baseline](baseline.md) |
| What did d131133 measure? | [figures-of-d131133](figures-of-d131133.md) |
| Which figures did the manual of 0.2.0 give? | [figures-of-0.2.0](figures-of-0.2.0.md) |
| What did the fixes of 0.2.0 cost? | [cost-of-the-fixes](cost-of-the-fixes.md) |
| How did 0.4.0 compare with 0.3.0? | [figures-of-0.4.0](figures-of-0.4.0.md) |
| Where does the time go in 0.4.0? | [time-at-0.4.0](time-at-0.4.0.md) |
| Where does it go after the merge of fc98a52f? | [time-after-the-merge](time-after-the-merge.md) |
| Where does it go after the two rules of pace, also under faults? | [time-after-the-two-rules](time-after-the-two-rules.md) |
| Where does it go after the reader and the shorter gaps? | [time-after-the-reader](time-after-the-reader.md) |
| Where does it go in release 0.5.0, beside 0.4.0 and the limit? | [time-of-0.5.0](time-of-0.5.0.md) |
| What limits one machine? | [one-machine](one-machine.md) |
| What does an hour under faults show? | [an-hour](an-hour.md) |
| Where does a replica's processor time go? | [processor-time](processor-time.md) |
| What makes the slow seconds on separate machines? | [spikes](spikes.md) |
| Why don't 20 groups answer four times what five do? | [growth](growth.md) |

## Independent checks of the promises

| Check | On one machine | On separate machines |
|---|---|---|
| First to fourth | [independent-check](independent-check.md) | |
| Fifth | [independent-check-5](independent-check-5.md) | In the same file |
| Sixth | [independent-check-6](independent-check-6.md) | [independent-check-6-machines](independent-check-6-machines.md) |
| Seventh | [independent-check-7](independent-check-7.md) | [independent-check-7-machines](independent-check-7-machines.md) |
| Eighth | [independent-check-8](independent-check-8.md) | [independent-check-8-machines](independent-check-8-machines.md) |
| Ninth | [independent-check-9](independent-check-9.md) | In the same file |
| Tenth | [independent-check-10](independent-check-10.md) | In the same file |
| Eleventh | [independent-check-11](independent-check-11.md) | |
| Twelfth | [independent-check-12](independent-check-12.md) | |
| Thirteenth | [independent-check-13](independent-check-13.md) | |
| Fourteenth | [independent-check-14](independent-check-14.md) | |
| Fifteenth | [independent-check-15](independent-check-15.md) | |
| Sixteenth | [independent-check-16](independent-check-16.md) | |
| Seventeenth | [independent-check-17](independent-check-17.md) | |
| Eighteenth | [independent-check-18](independent-check-18.md) | |
| Nineteenth | [independent-check-19](independent-check-19.md) | |
| Twentieth | [independent-check-20](independent-check-20.md) | |
| Those for 0.4.0, and where the refused work is kept | [independent-check-21](independent-check-21.md), [independent-check-22](independent-check-22.md), [independent-check-23](independent-check-23.md), [independent-check-24](independent-check-24.md) | |
| Where the features of 0.5.0 meet the fixes of 0.4.0 | [independent-check-25](independent-check-25.md) | |
| `replace` and `recover`, from the manual | [independent-check-26](independent-check-26.md) | |
| The promises of 0.5.0, and how each was checked | [outside-check-of-0.5.0](outside-check-of-0.5.0.md) | |

[A first use from the manual alone](newcomer.md) tried the features of fc98a52f.

## Bugs

Each file says who found it, how it showed, its cause, the fix or what was tried, and its test.
Other pages have [what became of the leads](leads.md), and [the promises that are weaker](weaker-promises.md) than d131133's.

| Bug | In |
|---|---|
| After a call-off, two groups sold one event | [call-off-lets-two-groups-sell-one-event](bugs/call-off-lets-two-groups-sell-one-event.md) |
| `recover` sold a seat twice in four ways | [recover-trusted-files-and-silence](bugs/recover-trusted-files-and-silence.md) |
| A date's stored refusals were lost | [a-dates-refusals-were-lost](bugs/a-dates-refusals-were-lost.md) |
| Archiving named no consumers of the feed | [archiving-without-consumers](bugs/archiving-without-consumers.md) |
| A counted key ran twice between a gateway and the library | [counted-key-runs-twice](bugs/counted-key-runs-twice.md) |
| Two releases stored a series' refusal under different keys | [series-filed-by-name-before-the-switch](bugs/series-filed-by-name-before-the-switch.md) |
| An exchange that took effect was called not done (partly open) | [retry-meets-an-archived-date](bugs/retry-meets-an-archived-date.md) |
| A key without a draw ran twice across the switch | [key-without-a-draw-runs-twice](bugs/key-without-a-draw-runs-twice.md) |
| Seats on opposite sides were sold as a pair | [opposite-sides-are-sold-as-a-pair](bugs/opposite-sides-are-sold-as-a-pair.md) |
| A request ran twice across a restore and a second switch | [strand-id-runs-twice-after-a-restore](bugs/strand-id-runs-twice-after-a-restore.md) |
| A spare that 0.2.0 restored gave out a lost cursor | [older-spare-takes-a-lost-cursor](bugs/older-spare-takes-a-lost-cursor.md) |
| A program of 0.2.0 said "not done" to a retry (partly open) | [older-program-disowns-a-retry](bugs/older-program-disowns-a-retry.md) |
| The other finds of the fifteenth and seventeenth checks | [what-two-checks-left](what-two-checks-left.md) |
| The finds that were still open before 0.3.0 | [open-bugs](open-bugs.md) |
| An older `add-group` founded a group that did not wait | [older-add-group-founds-a-group-that-does-not-wait](bugs/older-add-group-founds-a-group-that-does-not-wait.md) |
| A rounded number merged two buyers | [rounded-buyer-number-is-accepted](bugs/rounded-buyer-number-is-accepted.md) |
| A body without a length made a refund whole | [late-body-makes-a-refund-whole](bugs/late-body-makes-a-refund-whole.md) |
| The page hid, disowned and doubted its own sales | [page-misreports-its-own-sale](bugs/page-misreports-its-own-sale.md) |
| A call timed out while its answer arrived | [a-call-timed-out-while-its-answer-arrived](bugs/a-call-timed-out-while-its-answer-arrived.md) |
| A look-up that got no thread blamed the name server | [a-look-up-without-a-thread-blamed-the-name-server](bugs/a-look-up-without-a-thread-blamed-the-name-server.md) |
| A rename's payload outlived its event | [a-renames-payload-outlives-its-event](bugs/a-renames-payload-outlives-its-event.md) |
| An addition in yen was priced as if it had cents | [addition-in-a-currency-with-other-decimals](bugs/addition-in-a-currency-with-other-decimals.md) |
| A forced archive took `seen` 0 for none | [archive-with-seen-0](bugs/archive-with-seen-0.md) |
| A backup saved an outdated copy of a moved event | [backup2-1](bugs/backup2-1-backup-saves-an-outdated-copy-of-a-moved-event.md) |
| A move to group 0 that was called off let a stale copy thaw | [backup2-2](bugs/backup2-2-called-off-move-lets-two-groups-sell.md) |
| A spare from a draining group gave out the other copy's hold IDs | [backup2-3](bugs/backup2-3-draining-spare-reissues-hold-ids.md) |
| A spare gave out the other copy's event IDs | [backup2-4](bugs/backup2-4-spare-reissues-event-ids.md) |
| A suspended backup missed its lapsed lease | [backup2-5](bugs/backup2-5-suspended-backup-misses-a-lapsed-lease.md) |
| A new leader whose file lacked the target left events frozen | [backup2-6](bugs/backup2-6-new-leader-without-the-target-leaves-events-frozen.md) |
| The operator's key was enough to obtain what guards a move's steps | [backup2-7](bugs/backup2-7-operator-key-obtains-the-service-key.md) |
| Reading a spare ended its time as a spare | [backup2-8](bugs/backup2-8-reading-a-spare-ends-its-time-as-a-spare.md) |
| A group that sold was taken for retired | [backup4-1](bugs/backup4-1-upgraded-open-group-is-taken-for-retired.md) |
| Commands asked for a cluster file that did not exist | [backup4-2](bugs/backup4-2-upgraded-cluster-asks-for-a-file-that-does-not-exist.md) |
| A restore had two live events of one name | [backup4-3](bugs/backup4-3-restore-has-two-live-events-of-one-name.md) |
| A restored reservation was archived when its group retired | [backup4-4](bugs/backup4-4-restored-reservation-is-archived-at-retirement.md) |
| A retirement failed a backup, which blamed the clocks | [backup4-5](bugs/backup4-5-retirement-fails-a-backup-and-blames-the-clocks.md) |
| A backup archived an event that was selling | [backup4-6](bugs/backup4-6-backup-archives-an-event-that-sells.md) |
| A written-off group that was given the new file kept selling | [backup6-1](bugs/backup6-1-written-off-group-with-the-new-file-keeps-selling.md) |
| A retirement deleted the last copy of lost sales | [backup6-2](bugs/backup6-2-retirement-deletes-the-last-copy-of-lost-sales.md) |
| An event went to a group that was added during its creation | [backup6-3](bugs/backup6-3-event-is-placed-in-a-group-added-during-the-survey.md) |
| A host with an older file denied an event that exists | [backup6-4](bugs/backup6-4-gateway-with-older-file-denies-an-existing-event.md) |
| A partial refund without a length refunded the whole order | [body-without-a-length-refunds-all](bugs/body-without-a-length-refunds-all.md) |
| Callbacks that doubled filled a closing client's memory | [callbacks-that-doubled-filled-a-closing-clients-memory](bugs/callbacks-that-doubled-filled-a-closing-clients-memory.md) |
| An empty argument refunded the whole order | [clients-1](bugs/clients-1-empty-argument-refunds-the-whole-order.md) |
| The gateway's labels took more than 64 bytes a seat | [clients-10](bugs/clients-10-labels-take-more-than-64-bytes-a-seat.md) |
| `event archive --yes=false` archived | [clients-11](bugs/clients-11-archive-takes-yes-false-for-a-yes.md) |
| A busy client never got a read that took the disk over 40 ms | [clients-12](bugs/clients-12-busy-client-never-gets-a-slow-read.md) |
| An amendment was "not done" and changed the prices | [clients-2](bugs/clients-2-amend-is-not-done-yet-takes-effect.md) |
| A retried refusal had another body | [clients-3](bugs/clients-3-retried-refusal-has-another-body.md) |
| A burst of seat maps stopped a relay for 2 s | [clients-4](bugs/clients-4-relay-leaves-reads-unanswered-for-2-s.md) |
| A retry on a host with an older cluster file was "not done" | [clients-5](bugs/clients-5-retry-on-a-host-with-the-older-file-is-not-done.md) |
| A live event was called archived | [clients-6](bugs/clients-6-live-event-is-called-archived.md) |
| The curl example broke on its own retry | [clients-7](bugs/clients-7-curl-example-breaks-on-its-own-retry.md) |
| Streams without a cursor each read a whole seat map | [clients-8](bugs/clients-8-streams-that-start-now-time-out.md) |
| A forked child hung on its parent's client | [clients-9](bugs/clients-9-forked-child-hangs-for-good.md) |
| Purchases were shed with the read of their labels | [clients3-1](bugs/clients3-1-purchases-are-shed-with-their-label-read.md) |
| The page needed group 0 to sell | [clients3-2](bugs/clients3-2-page-needs-group-0-to-sell.md) |
| A reference went on the next customer's order | [clients3-3](bugs/clients3-3-page-gives-a-reference-to-the-next-customer.md) |
| A name waited for its archived event's group | [clients3-4](bugs/clients3-4-cached-name-waits-for-an-archived-events-group.md) |
| `--seats` dropped square brackets | [clients3-5](bugs/clients3-5-seats-flag-strips-brackets.md) |
| `event amend` dropped its payload | [clients3-6](bugs/clients3-6-amend-drops-its-payload.md) |
| A hold waited behind operators' imports | [clients3-7](bugs/clients3-7-holds-wait-behind-operators-imports.md) |
| A UTF-8 file that was read as windows-1252 sold a venue twice | [clients5-1](bugs/clients5-1-utf8-file-read-as-1252-sells-seats-twice.md) |
| Some respellings passed the look-alike rule | [clients5-2](bugs/clients5-2-apostrophe-and-stroke-pass-the-look-alike-rule.md) |
| A column of line numbers became the seat | [clients5-3](bugs/clients5-3-line-number-column-becomes-the-seat.md) |
| The command advised a retry that settles nothing | [clients5-4](bugs/clients5-4-the-command-advised-a-retry-that-settles-nothing.md) |
| The page said "Bought" for the website's purchase | [clients5-5](bugs/clients5-5-page-claims-the-websites-purchase.md) |
| The page gave up at a gateway with an older cluster file | [clients5-6](bugs/clients5-6-page-gives-up-at-a-gateway-with-the-older-file.md) |
| A garbled row, a lost letter and the date made of `MAR1` went on sale twice | [clients7-1](bugs/clients7-1-garbled-rows-and-glued-dates-sell-twice.md) |
| An amendment with a price and a taken name was half done | [clients7-2](bugs/clients7-2-amend-with-a-taken-name-is-unknown-for-good.md) |
| Three cells were read without regard to the rest of the file | [clients7-3](bugs/clients7-3-cells-that-another-line-puts-in-doubt.md) |
| Large reads that shared a client starved | [clients9-1](bugs/clients9-1-large-reads-starve.md) |
| Labels that DOS, Shift_JIS or Big5 had garbled went on sale twice | [clients9-2](bugs/clients9-2-dos-and-two-byte-garblings-sell-twice.md) |
| After a 504 the page retried a hold in another cluster | [clients9-3](bugs/clients9-3-page-writes-to-another-cluster-after-a-504.md) |
| A very long cell swelled the gateway, or stalled the importer | [clients9-4](bugs/clients9-4-long-cells-stall-the-importer.md) |
| A section that had become a date in another language went on sale twice | [clients9-5](bugs/clients9-5-dates-in-other-languages-sell-twice.md) |
| A host with an older file lost an event that had moved back to its birthplace | [clients9-6](bugs/clients9-6-older-file-loses-an-event-that-moved-back-home.md) |
| A tab and its copy were both told "Bought" | [copied-tab-says-bought-too](bugs/copied-tab-says-bought-too.md) |
| A rolled-back replica forgot its witness | [core-1](bugs/core-1-rolled-back-replica-forgets-its-witness.md) |
| A witness with slow syncs was taken for hung | [core-2](bugs/core-2-a-witness-with-slow-syncs-is-taken-for-hung.md) |
| A slow start skipped its listening | [core-3](bugs/core-3-a-slow-start-skips-listening.md) |
| A hand-over never finished with slow syncs | [core-4](bugs/core-4-hand-over-never-finishes-with-slow-syncs.md) |
| A loss was silent after a hollow quorum | [core-5](bugs/core-5-loss-is-silent-after-a-hollow-quorum.md) |
| A snapshot during the copy of a witness's log aborted the replica | [core-6](bugs/core-6-snapshot-during-a-witness-copy-aborts.md) |
| An old machine with the same name hid its successor | [core-7](bugs/core-7-old-machine-with-the-same-name-hides-its-successor.md) |
| A step back counted in only one kind of outage | [core10-1](bugs/core10-1-step-back-in-an-outage-still-unlogged.md) |
| A peer that was heard but deaf no longer helped to tell the time | [core10-2](bugs/core10-2-one-way-cut-hides-clocks-and-looks.md) |
| One slow clock stopped time in a group of three | [core2-1](bugs/core2-1-one-slow-clock-stops-time-in-a-group-of-three.md) |
| `vouch --yes=false` vouched | [core2-10](bugs/core2-10-vouch-takes-yes-false-for-a-yes.md) |
| `vouch` promised a vote to a broken state | [core2-11](bugs/core2-11-vouch-promises-a-vote-to-a-broken-state.md) |
| A slow learner got no vote under load | [core2-12](bugs/core2-12-a-slow-learner-gets-no-vote-under-load.md) |
| A foothold during the copy of a witness's log aborted the replica | [core2-13](bugs/core2-13-foothold-during-a-witness-copy-aborts.md) |
| `vouch` accepted a directory with no log | [core2-2](bugs/core2-2-vouch-accepts-a-directory-with-no-log.md) |
| A snapshot brought back the operator's word | [core2-3](bugs/core2-3-snapshot-after-vouch-ignores-receipts.md) |
| A failed `stat` was taken for damage | [core2-4](bugs/core2-4-a-failed-stat-is-taken-for-damage.md) |
| A read-only marks volume cost the vote | [core2-5](bugs/core2-5-a-read-only-marks-volume-costs-the-vote.md) |
| No snapshot ended with a heartbeat of over a second | [core2-6](bugs/core2-6-no-snapshot-ends-with-a-heartbeat-over-a-second.md) |
| A foothold hid a known rollback | [core2-7](bugs/core2-7-a-foothold-hides-a-known-rollback.md) |
| A repaired peer stopped a healthy replica | [core2-8](bugs/core2-8-a-repaired-peer-stops-a-healthy-replica.md) |
| A good disk was told to rejoin | [core2-9](bugs/core2-9-a-good-disk-is-told-to-rejoin.md) |
| A rolled-back replica went on when the holders rejoined | [core4-1](bugs/core4-1-rolled-back-replica-goes-on-when-the-holders-rejoin.md) |
| `vouch` counted waiting replicas as voters | [core4-2](bugs/core4-2-vouch-counts-waiting-replicas-as-voters.md) |
| `vouch` failed without shared memory | [core4-3](bugs/core4-3-vouch-fails-without-shared-memory.md) |
| `vouch` brought back the older of two copies | [core4-4](bugs/core4-4-vouch-brings-back-the-older-of-two-copies.md) |
| `vouch` as root locked the replica out | [core4-5](bugs/core4-5-vouch-as-root-locks-the-replica-out.md) |
| A refused `vouch` destroyed the mark in use | [core4-6](bugs/core4-6-refused-vouch-destroys-the-live-mark.md) |
| Five ways to miss, repeat or invent a step of the clocks | [core6-steps-of-the-clocks](bugs/core6-steps-of-the-clocks.md) |
| A new disk forgot whom its place had elected | [core8-4](bugs/core8-4-new-disk-forgets-who-leads-so-two-leaders.md) |
| An old look hid a step forward, and a step back during an outage revived a hold | [core8-old-looks-and-steps-back](bugs/core8-old-looks-and-steps-back.md) |
| Answers about a new or archived event lacked `Tessera-Group` | [created-event-lacks-its-group-header](bugs/created-event-lacks-its-group-header.md) |
| An erased payload stayed in a snapshot that was given up | [disk-1](bugs/disk-1-erased-payload-stays-in-an-abandoned-snapshot.md) |
| A damaged follower kept a new replica out | [disk-2](bugs/disk-2-rotten-follower-keeps-a-new-replica-out.md) |
| A damaged follower failed every backup | [disk-3](bugs/disk-3-rotten-follower-fails-every-backup.md) |
| A damaged footer aborted every start | [disk-4](bugs/disk-4-damaged-table-footer-aborts-every-start.md) |
| A failed erasure was hidden, and stopped the group later | [disk-5](bugs/disk-5-hidden-write-failure-stops-the-group-later.md) |
| A snapshot overfilled the disk, and blocked every start | [disk-6](bugs/disk-6-snapshot-overfills-a-disk-of-the-planned-size.md) |
| An empty line before a request got 400 | [empty-line-before-a-request](bugs/empty-line-before-a-request.md) |
| A far follower asked the clients in vain, and a failover took 3.6 s | [far-follower-asks-the-clients-in-vain](bugs/far-follower-asks-the-clients-in-vain.md) |
| A new group's names took addresses from running replicas | [far8-1](bugs/far8-1-new-groups-names-stop-the-running-groups.md) |
| `vouch` refused intact logs after `log_bytes` was raised | [far8-2](bugs/far8-2-vouch-refuses-intact-logs-after-log-bytes-was-raised.md) |
| A leader waited for a far laggard that no other leader would need | [far8-4](bugs/far8-4-leader-waits-over-3-s-for-a-far-laggard.md) |
| Calls were shed when the majority came to need followers that had got far | [far8-5](bugs/far8-5-newly-far-quorum-still-sheds.md) |
| Three fault tests failed under ThreadSanitizer | [fault-tests-starved-each-other](bugs/fault-tests-starved-each-other.md) |
| A gateway refused a cluster file in silence | [gateway-refuses-a-file-in-silence](bugs/gateway-refuses-a-file-in-silence.md) |
| A write-off that group 0 refused still shut the group's events out | [groups10-1](bugs/groups10-1-refused-write-off-strands-live-events.md) |
| Rarer dates and code pages still go on sale twice | [groups10-2](bugs/groups10-2-rarer-spoilings-sell-twice.md) |
| `add-seats` refused true venues as spoilt | [groups10-3](bugs/groups10-3-true-venues-are-refused-as-spoilt.md) |
| Group 0 replaced a group's addresses with those of its own older file | [groups10-4](bugs/groups10-4-group-0s-stale-names-replace-right-ones.md) |
| A host with an older file lost a moved event while its birthplace was down | [groups8-1](bugs/groups8-1-older-file-loses-a-moved-event-when-its-birthplace-is-down.md) |
| Large reads that shared a body waited for each other, and then timed out | [groups8-2](bugs/groups8-2-callers-who-share-a-body-wait-and-get-504.md) |
| A retirement overtook a backup that had begun | [groups8-3](bugs/groups8-3-retirement-overtakes-a-backup-that-has-begun.md) |
| An event left a written-off group, and sold on outside every backup | [groups8-4](bugs/groups8-4-written-off-event-moves-out-sells-on-and-backups-drop-it.md) |
| A read mixed two revisions | [history-1](bugs/history-1-availability-mixes-two-revisions.md) |
| On long paths thin clients kept leaving healthy relays | [history-2](bugs/history-2-thin-clients-leave-healthy-relays-and-time-out.md) |
| A large answer timed out behind a short queue | [history-3](bugs/history-3-large-answer-times-out-on-a-100-mbit-link.md) |
| A rolled-back machine sold a seat twice | [history-known-1](bugs/history-known-1-rolled-back-machine-sells-a-seat-twice.md) |
| With slow syncs, a failover takes over 3 s | [history-known-12](bugs/history-known-12-slow-syncs-pass-3-s.md) |
| A rush on slow links lowered the answers (partly open) | [history-known-24](bugs/history-known-24-a-rush-on-slow-links-halves-the-answers.md) |
| Two wrong clocks of five expired every live hold | [history-known-5](bugs/history-known-5-two-wrong-clocks-expire-live-holds.md) |
| A stall of all replicas shed half of the calls that waited (partly open) | [history-known-a](bugs/history-known-a-a-stall-sheds-the-calls-of-thin-clients.md) |
| A far follower never got ready under load | [history-known-e](bugs/history-known-e-a-far-follower-never-gets-ready.md) |
| `name_reused` named an archived event | [history3-1](bugs/history3-1-name-reused-gives-an-archived-id.md) |
| Clocks that were behind for a second expired every hold | [history3-2](bugs/history3-2-clocks-behind-at-boot-expire-all-holds.md) |
| The seventh drain in a row failed | [history3-3](bugs/history3-3-seventh-drain-in-a-row-fails.md) |
| After a boot with clocks in 1970, a moved event was in the year 9999 for good | [history3-4](bugs/history3-4-moved-event-is-stuck-in-year-9999.md) |
| `vouch` took the older copy if the newer was damaged | [history4-1](bugs/history4-1-vouch-takes-the-older-copy-if-the-newer-is-damaged.md) |
| A restored replica went on once the other holders had new disks | [history4-2](bugs/history4-2-an-uncommitted-tail-hides-a-rollback-from-a-receipt.md) |
| The page sent an unsettled hold to another cluster | [hold-went-to-another-cluster](bugs/hold-went-to-another-cluster.md) |
| A hollow replica that the group needed paused for entries that were committed already | [hollow-replica-paces-committed-entries](bugs/hollow-replica-paces-committed-entries.md) |
| A renumbered replica went mute | [hosts-1](bugs/hosts-1-renumbered-replica-goes-mute-and-stays-ready.md) |
| `cluster down` left a replica running | [hosts-10](bugs/hosts-10-cluster-down-leaves-a-replica-running.md) |
| A stalled reader of standard error stopped the group | [hosts-2](bugs/hosts-2-stalled-standard-error-stops-the-group.md) |
| A replica did not listen on an address that its name had gained | [hosts-3](bugs/hosts-3-name-with-a-second-address-is-not-listened-on.md) |
| Viewers that had left kept buyers out | [hosts-4](bugs/hosts-4-closed-viewers-keep-their-places.md) |
| Two `replace` at once lost one change | [hosts-5](bugs/hosts-5-two-replaces-lose-one-from-the-file.md) |
| An edit of the cluster file dropped its mode and owner | [hosts-6](bugs/hosts-6-rewritten-cluster-file-loses-its-mode.md) |
| A forked worker never resolved its names again | [hosts-7](bugs/hosts-7-forked-worker-never-resolves-again.md) |
| `/v1/cluster` took any cluster file | [hosts-8](bugs/hosts-8-cluster-view-takes-any-cluster-file.md) |
| A refused cluster file cut TLS connections | [hosts-9](bugs/hosts-9-refused-cluster-file-cuts-tls-connections.md) |
| A replica on a shared port never followed its name | [hosts4-1](bugs/hosts4-1-replica-on-a-shared-port-never-follows-its-name.md) |
| A renamed replica went mute when its old name was reused | [hosts4-2](bugs/hosts4-2-renamed-replica-goes-mute-when-its-old-name-is-reused.md) |
| `--listen 0.0.0.0` needed netlink | [hosts4-3](bugs/hosts4-3-listen-on-all-needs-netlink.md) |
| Destroying a client whose callbacks retry corrupted the heap | [hosts4-4](bugs/hosts4-4-closing-client-runs-callbacks-on-freed-memory.md) |
| Viewers that had left stopped the gateway from accepting | [hosts4-5](bugs/hosts4-5-viewers-that-left-stop-the-gateway-accepting.md) |
| Answers left from a replica's former address | [hosts4-6](bugs/hosts4-6-answers-leave-from-the-former-address.md) |
| A renamed replica did not follow its new name | [hosts4-7](bugs/hosts4-7-renamed-replica-does-not-follow-its-new-name.md) |
| An export timed out where its pieces went in slices | [hosts4-8](bugs/hosts4-8-export-times-out-where-pieces-go-in-slices.md) |
| A replica that listened on every address took no rename | [hosts5-1](bugs/hosts5-1-rename-not-taken-group-goes-mute.md) |
| Successors that took the usual names were still sought under their temporary ones | [hosts5-2](bugs/hosts5-2-rename-to-a-name-that-was-left.md) |
| An old machine that had been renamed shut its successor out | [hosts5-3](bugs/hosts5-3-renamed-old-machine-shuts-out-its-successor.md) |
| After a rename, `status` warned of the old name | [hosts5-4](bugs/hosts5-4-status-warns-of-a-name-that-no-file-has.md) |
| A replica that was being renumbered took its neighbour's port | [hosts5-5](bugs/hosts5-5-renumbering-takes-a-neighbours-port.md) |
| A TLS viewer that sent close_notify kept its place | [hosts5-6](bugs/hosts5-6-tls-viewer-that-closes-keeps-its-place.md) |
| A process that was refused memory aborted in silence | [hosts5-7](bugs/hosts5-7-out-of-memory-aborts-in-silence.md) |
| A huge section name was copied before it was refused | [huge-section-name-is-copied](bugs/huge-section-name-is-copied.md) |
| Calls wait over 3 s when the majority is far away | [known-10](bugs/known-10-failover-to-a-far-majority.md) |
| Behind slow links, purchases wait over 3 s after answers have resumed | [known-11](bugs/known-11-calls-wait-behind-slow-links.md) |
| A leader had no foothold to offer | [known-17](bugs/known-17-a-leader-with-no-foothold.md) |
| A replica that stayed hollow through two outages overfilled, and stopped the group | [known-18](bugs/known-18-a-hollow-replica-overfills.md) |
| A call waits over 3 s for a hollow replica's ration, or behind a very slow link | [known-19](bugs/known-19-a-hollow-ration-and-very-slow-links.md) |
| The loss of the last requests was silent, though a disk held a trace | [known-2](bugs/known-2-a-lost-tail-was-silent.md) |
| Two failovers nearly took 3 s on a busy machine | [known-20](bugs/known-20-two-near-misses-on-a-busy-machine.md) |
| Calls failed in a rolling restart, and mute followers cut the answers (not reproduced) | [known-23](bugs/known-23-25-restarts-and-mute-followers.md) |
| A replica said that it was ready before it had caught up | [known-26](bugs/known-26-ready-before-caught-up.md) |
| A client's path was followed in 4 s, or in a minute | [known-35](bugs/known-35-a-clients-path-is-followed-slowly.md) |
| Tests that went with the client's own window | [known-36](bugs/known-36-deleted-tests-of-the-client.md) |
| Seeds that had failed were in no test | [known-37](bugs/known-37-failing-seeds-in-no-test.md) |
| Two seeds failed once, and were not traced | [known-38](bugs/known-38-two-seeds-that-were-not-traced.md) |
| A replier test failed once, and two runs shed a little | [known-39](bugs/known-39-a-replier-test-failed-once.md) |
| A test of relief may have passed for another reason | [known-40](bugs/known-40-relief-passed-for-another-reason.md) |
| A failover behind slow links can take over 3 s | [known-9](bugs/known-9-failover-behind-slow-links.md) |
| A slow group was refused new events as closed | [known-b](bugs/known-b-slow-group-is-refused-as-closed.md) |
| With syncs of 300 ms, a few of thousands of clients waited over 3 s | [known-b](bugs/known-b-slow-syncs-and-thousands-of-clients.md) |
| A gateway among thin clients bore the excess (partly open) | [known-d](bugs/known-d-a-gateway-among-thin-clients-bears-the-excess.md) |
| A chaos run answered 37% of its load | [known-h](bugs/known-h-a-chaos-run-answered-a-third.md) |
| Two runs of seat maps had error answers of unknown status | [known-j](bugs/known-j-errors-beside-seat-maps.md) |
| The last lines of the log were lost at an abort | [last-lines-lost-at-an-abort](bugs/last-lines-lost-at-an-abort.md) |
| A restart in another time namespace ended every hold | [last-look-across-time-namespaces](bugs/last-look-across-time-namespaces.md) |
| A look that was a few seconds older than the log shortened a step forward | [last11-1](bugs/last11-1-older-look-shortens-a-step-forward.md) |
| A pause of under 5 s shrank a step back | [last11-2](bugs/last11-2-short-pause-shrinks-a-step-back.md) |
| A replica that saw a step back long before it could lead never logged it | [last11-3](bugs/last11-3-step-back-seen-live-in-an-outage-is-unlogged.md) |
| A late step of a retired group left an arrival open in group 0 for good | [late-step-of-a-retired-group-begins-an-arrival](bugs/late-step-of-a-retired-group-begins-an-arrival.md) |
| Moves were undone for "clocks too far apart" with one clock | [late-step-taken-for-a-wrong-clock](bugs/late-step-taken-for-a-wrong-clock.md) |
| One machine whose clocks both leapt expired every hold | [late4-1](bugs/late4-1-one-clock-ahead-expires-all-holds.md) |
| After a pause of all, the leader sold past the close | [late4-2](bugs/late4-2-closed-sale-still-sells-after-a-pause.md) |
| A written-off group that comes back sells outside every backup | [late4-3](bugs/late4-3-written-off-group-sells-outside-every-backup.md) |
| Currency cells were half read | [late4-4](bugs/late4-4-currency-cells-are-half-read.md) |
| A test of narrow paths failed now and then | [leader-had-not-yet-checked-its-paths](bugs/leader-had-not-yet-checked-its-paths.md) |
| A leader stepped down just before its far followers caught up | [leader-steps-down-before-a-far-foothold](bugs/leader-steps-down-before-a-far-foothold.md) |
| A gateway kept to the first addresses that it had learnt | [learnt-addresses-are-never-replaced](bugs/learnt-addresses-are-never-replaced.md) |
| The library could name an event like another's ID | [library-names-an-event-like-an-id](bugs/library-names-an-event-like-an-id.md) |
| A lone letter that had lost its accent went on sale twice | [lone-letter-without-its-accent-sells-twice](bugs/lone-letter-without-its-accent-sells-twice.md) |
| The page cut a long reference, or refused it vaguely | [long-reference-is-cut-or-vaguely-refused](bugs/long-reference-is-cut-or-vaguely-refused.md) |
| Paths that had got longer shed most calls once the quorum needed them | [longer-paths-that-the-quorum-needed-later-shed-calls](bugs/longer-paths-that-the-quorum-needed-later-shed-calls.md) |
| Many large answers pushed each other out | [many-large-answers-pushed-each-other-out](bugs/many-large-answers-pushed-each-other-out.md) |
| Rebooted replicas went by members that only a vanished learner had | [members-of-a-vanished-learner](bugs/members-of-a-vanished-learner.md) |
| More of a spreadsheet's errors, lists and dates loaded as labels | [more-spoilt-labels-load](bugs/more-spoilt-labels-load.md) |
| After a retirement a stale frozen copy thawed, and two groups sold one event | [moves-1](bugs/moves-1-retire-thaws-a-stale-copy-seat-sold-twice.md) |
| A first move to a group that the source's file lacked never ended | [moves-2](bugs/moves-2-first-move-from-one-group-hangs.md) |
| A restored catalogue named the wrong group for good | [moves-3](bugs/moves-3-restored-catalogue-names-wrong-group.md) |
| An event that was created while a group retired was archived at birth | [moves-4](bugs/moves-4-event-created-during-retirement-is-archived-at-birth.md) |
| One cut path left an event frozen | [moves-5](bugs/moves-5-one-cut-path-leaves-an-event-frozen.md) |
| A refused move hid an event from clients with an older file | [moves-6](bugs/moves-6-refused-move-hides-event-from-older-files.md) |
| A restored event could not be reached, and was then in two groups | [moves-7](bugs/moves-7-restored-event-unreachable-then-in-two-groups.md) |
| A late piece of a move left payloads in the target's log | [moves-8](bugs/moves-8-late-piece-leaves-erased-payloads-in-a-log.md) |
| Old word of a rush shed calls after it had ended | [old-word-of-a-rush-shed-calls-after-it](bugs/old-word-of-a-rush-shed-calls-after-it.md) |
| A TLS key that all users could read was accepted | [open-tls-key](bugs/open-tls-key.md) |
| A backup left out a group that was added later | [operator-1](bugs/operator-1-backup-omits-added-group.md) |
| `cluster down` left a replica running, as a second tester found | [operator-10](bugs/operator-10-cluster-down-leaves-a-replica-running.md) |
| An event was restored both archived and on sale | [operator-11](bugs/operator-11-restored-event-is-archived-and-sells.md) |
| A copy from `init` voted in a group that had sold | [operator-2](bugs/operator-2-init-copy-votes-after-a-move.md) |
| After the upgrade, a repeated creation in yen was refused | [operator-3](bugs/operator-3-upgrade-refuses-a-repeated-yen-import.md) |
| `vouch` took damage for a torn tail | [operator-4](bugs/operator-4-vouch-accepts-a-damaged-log.md) |
| `add-group` founded a second group under a number in use | [operator-5](bugs/operator-5-add-group-founds-a-number-twice.md) |
| One changed bit failed every backup | [operator-6](bugs/operator-6-one-damaged-follower-fails-every-backup.md) |
| A new machine kept to a damaged source | [operator-7](bugs/operator-7-new-machine-keeps-to-a-damaged-source.md) |
| A spare called a lost cursor invalid | [operator-8](bugs/operator-8-spare-calls-a-lost-cursor-invalid.md) |
| An interrupted `vouch` parted the state from its log | [operator-9](bugs/operator-9-interrupted-vouch-splits-the-files.md) |
| A kept order number refunded a stranger, in an event that was created again | [operator3-1](bugs/operator3-1-recreated-event-reissues-order-numbers.md) |
| A group that moved back to replaced addresses never elected | [operator3-10](bugs/operator3-10-group-moved-back-to-replaced-addresses-never-elects.md) |
| A restore gave out a revision again | [operator3-2](bugs/operator3-2-restore-reissues-revisions.md) |
| A restored group without its state began empty | [operator3-3](bugs/operator3-3-restored-group-without-its-state-begins-empty.md) |
| A retired group kept its buyers' payloads | [operator3-4](bugs/operator3-4-retired-group-keeps-erased-payloads.md) |
| A move that was undone left its event pinned | [operator3-5](bugs/operator3-5-undone-move-leaves-the-event-pinned.md) |
| A step of the clocks ended a backup's lease unseen | [operator3-6](bugs/operator3-6-clock-step-ends-a-backups-lease-unseen.md) |
| The balancer and the operator's commands did not learn of a `replace` | [operator3-7](bugs/operator3-7-drain-does-not-follow-a-replaced-machine.md) |
| A leader that handed over during a move erased nothing again | [operator3-8](bugs/operator3-8-leader-deposed-during-a-move-never-erases-again.md) |
| After an erasure, `vouch` called every log damaged | [operator3-9](bugs/operator3-9-vouch-refuses-every-log-after-an-erasure.md) |
| After an erasure, a backup needed 256 MiB | [operator5-1](bugs/operator5-1-backup-fails-under-256-mib-free.md) |
| A new event went to a group that was down | [operator5-2](bugs/operator5-2-new-event-goes-to-a-down-or-dropped-group.md) |
| An erased payload stayed in the log of a leader that was cut off | [operator5-3](bugs/operator5-3-erased-payload-stays-in-a-cut-off-leaders-log.md) |
| A backup that thawed an event gave out cursors again | [operator7-2](bugs/operator7-2-backup-that-thaws-an-event-reissues-cursors.md) |
| An empty group retired under a backup | [operator7-3](bugs/operator7-3-empty-group-retires-under-a-backup.md) |
| A new event went to a group that had been dropped | [operator7-4](bugs/operator7-4-event-is-placed-in-a-group-dropped-in-the-file.md) |
| A neighbour's slow or unknown name stopped a restart on a shared port | [operator7-5](bugs/operator7-5-slow-neighbour-name-stops-a-restart.md) |
| A `log_bytes` that did not fit left the disk full | [operator9-1](bugs/operator9-1-raised-log-bytes-fills-the-disk-for-good.md) |
| A failed deletion left an erased payload in a backup | [operator9-2](bugs/operator9-2-backup-keeps-an-unpurged-scratch-copy.md) |
| A change of leader failed a backup at once | [operator9-4](bugs/operator9-4-hand-over-fails-a-backup-at-once.md) |
| The basket kept the old price of picked seats | [page-1](bugs/page-1-basket-keeps-old-price-of-picked-seats.md) |
| "Find a seat" denied seats labelled A7 | [page-10](bugs/page-10-find-a-seat-denies-seats-labelled-a7.md) |
| A correction reset the chosen area | [page-2](bugs/page-2-correction-resets-area-and-sells-other-places.md) |
| Buy sold fewer seats than the basket showed | [page-3](bugs/page-3-buy-sells-fewer-seats-than-the-basket-shows.md) |
| Two clerks were both told "Bought" for one hold | [page-4](bugs/page-4-two-clerks-are-both-told-bought.md) |
| A correction cut off what the clerk was typing | [page-5](bugs/page-5-correction-cuts-off-a-typed-reference.md) |
| The menu of events kept old names | [page-6](bugs/page-6-event-menu-keeps-old-names.md) |
| An archived event kept a live basket | [page-7](bugs/page-7-archived-event-keeps-a-live-basket.md) |
| With six tabs open, nothing sold | [page-8](bugs/page-8-six-tabs-blame-the-gateway.md) |
| Every seat showed as sold until the map arrived | [page-9](bugs/page-9-all-seats-sold-until-the-map-arrives.md) |
| The page lost sight of a purchase in another event | [page-forgets-a-purchase-in-another-event](bugs/page-forgets-a-purchase-in-another-event.md) |
| UTF-8 and GBK were taken for each other, and seats went on sale twice | [page6-2](bugs/page6-2-utf8-and-gbk-are-taken-for-each-other.md) |
| A replica on a shared port could not restart while it was renumbered | [page6-4](bugs/page6-4-shared-port-replica-cannot-restart-while-renumbering.md) |
| A client's path is checked later than the first tests asked | [paths-of-clients-are-checked-late](bugs/paths-of-clients-are-checked-late.md) |
| The proofs of deleted clusters piled up in `/dev/shm` | [proofs-pile-up](bugs/proofs-pile-up.md) |
| A replica confirmed a sale into deleted files | [emptied-directory](bugs/emptied-directory-still-votes.md) |
| An erased payload came back to the disk in a spill | [erased-payload-returns-in-a-spill](bugs/erased-payload-returns-in-a-spill.md) |
| `vouch` took a grown log that lacked its newest file | [vouch-misses-a-segment](bugs/vouch-misses-a-segment.md) |
| A thin client's calls waited for seconds after an outage | [record11-1](bugs/record11-1-calls-stay-stuck-after-an-outage-with-relays.md) |
| A crash just after a step back hides a later step forward | [record12-1](bugs/record12-1-crash-just-after-a-step-back-hides-a-step-forward.md) |
| Two clocks that were 4.5 s ahead decided the time after a restart | [record5-1](bugs/record5-1-two-clocks-under-5-s-ahead-decide-after-a-restart.md) |
| A restored leader forgot its hand-over, and voted twice | [record7-1](bugs/record7-1-restored-leader-forgets-its-hand-over.md) |
| A new leader that had heard only the old one dropped a step of the clocks | [record7-2](bugs/record7-2-new-leader-that-heard-few-clocks-drops-a-step.md) |
| `vouch` refused intact logs after `log_bytes` was lowered | [record7-3](bugs/record7-3-vouch-refuses-intact-logs-after-log-bytes-was-lowered.md) |
| Two followers in a far site never caught up under load | [record9-1](bugs/record9-1-two-far-followers-in-one-site-never-get-ready.md) |
| A partial partition beside two far laggards took up to 6 s | [record9-2](bugs/record9-2-far-laggards-in-a-partial-partition-take-up-to-6-s.md) |
| `vouch` called a whole copy of a growing segment cut short | [record9-3](bugs/record9-3-vouch-overwrites-the-filler-and-calls-the-log-cut-short.md) |
| Statuses that waited through a pause made a false step of the clocks | [record9-4](bugs/record9-4-statuses-that-waited-in-a-pause-make-a-false-step.md) |
| A replaced machine that ran on kept a rebooted learner waiting for good | [replaced-machine-keeps-a-rebooted-learner-waiting](bugs/replaced-machine-keeps-a-rebooted-learner-waiting.md) |
| A target that restarted in mid-copy ran old keys again | [restart-in-mid-copy-forgets-old-keys](bugs/restart-in-mid-copy-forgets-old-keys.md) |
| A test's restored cluster lost a port | [restored-test-cluster-lost-its-port](bugs/restored-test-cluster-lost-its-port.md) |
| A retired replica that was killed, or whose disk was full, kept its payloads | [retired-replica-keeps-its-files](bugs/retired-replica-keeps-its-files.md) |
| A retried refusal has other words after an upgrade | [retried-refusal-across-an-upgrade](bugs/retried-refusal-across-an-upgrade.md) |
| A name that `replace` had left stayed out in silence | [review-a](bugs/review-a-replaced-name-stays-out-in-silence.md) |
| An edit of the cluster file dropped its ACL, or failed too late | [review-cluster-file-loses-its-acl](bugs/review-cluster-file-loses-its-acl.md) |
| Followers cancelled a move whose last round was slow | [review-followers-cancel-a-slow-last-round](bugs/review-followers-cancel-a-slow-last-round.md) |
| Inherited archives stalled group 0 | [review-inherited-archives-stall-group-0](bugs/review-inherited-archives-stall-group-0.md) |
| `group retire` gave up during a backup | [review-retirement-gives-up-during-a-backup](bugs/review-retirement-gives-up-during-a-backup.md) |
| Two restores of a backup could give out the same numbers | [review-two-restores-repeat-revisions](bugs/review-two-restores-repeat-revisions.md) |
| An I/O error within RocksDB aborted the replica | [rocksdb-asserts-on-a-disk-error](bugs/rocksdb-asserts-on-a-disk-error.md) |
| Blocking the row `--` blocked its whole section | [row-named-with-two-dashes-blocks-its-section](bugs/row-named-with-two-dashes-blocks-its-section.md) |
| A gateway went on fetching answers whose callers had left | [rush6-1](bugs/rush6-1-gateway-pulls-abandoned-exports-for-minutes.md) |
| A hand-over to a replica that had just got far shed a few calls | [rush6-2](bugs/rush6-2-hand-over-to-a-newly-far-replica-sheds.md) |
| `add-seats` sold a respelt section twice | [sale-1](bugs/sale-1-add-seats-sells-a-respelt-section-twice.md) |
| An open quotation mark dropped the rest of a venue | [sale-2](bugs/sale-2-unclosed-quote-drops-the-rest-of-a-venue.md) |
| A total went on sale | [sale-3](bugs/sale-3-a-total-line-goes-on-sale.md) |
| A second header was sold as a seat | [sale-4](bugs/sale-4-repeated-header-becomes-a-seat.md) |
| A set-aside at the manifest's limit aborted every gateway | [sale-5](bugs/sale-5-set-aside-at-the-manifest-limit-aborts-gateways.md) |
| The feed misstated a channel's standing places | [sale-6](bugs/sale-6-feed-misstates-standing-places-of-a-channel.md) |
| After an upgrade, an event's own file doubled its seats | [sale-7](bugs/sale-7-after-the-upgrade-the-same-file-doubles-the-seats.md) |
| Ranges and dates passed when two shared an end | [sale-8](bugs/sale-8-ranges-and-dates-pass-when-two-share-an-end.md) |
| A price in won was stored a hundred times over | [sale-9](bugs/sale-9-price-in-won-is-stored-a-hundred-times-over.md) |
| A sale key could take an operator's idempotency key, or read its result | [sale-key-under-an-operators-id](bugs/sale-key-under-an-operators-id.md) |
| A callback that retried never let its client close | [sale2-1](bugs/sale2-1-retrying-callback-never-lets-the-client-close.md) |
| A stream went on in another event | [sale2-2](bugs/sale2-2-resumed-stream-follows-another-event.md) |
| A cell under an empty heading was dropped | [sale2-3](bugs/sale2-3-cell-under-an-empty-heading-sells-for-1.00.md) |
| Seats that were sorted above the header were dropped | [sale2-4](bugs/sale2-4-seats-sorted-above-the-header-are-dropped.md) |
| `add-seats` revived a presale that had ended | [sale2-5](bugs/sale2-5-add-seats-revives-an-ended-presale.md) |
| A block of many rows stopped its group | [sale2-6](bugs/sale2-6-block-of-many-rows-stops-the-group.md) |
| Many amendments slowed every start | [sale2-7](bugs/sale2-7-many-amendments-slow-every-start.md) |
| A path that got 10 ms longer was taken for an overload | [sale2-8](bugs/sale2-8-a-longer-path-is-taken-for-an-overload.md) |
| A machine that was suspended decided the time | [sale4-1](bugs/sale4-1-paused-machine-decides-the-time.md) |
| An amendment from before the upgrade was "not done" | [sale4-2](bugs/sale4-2-amend-from-before-the-upgrade-is-not-done.md) |
| An import from before the upgrade was "not done" | [sale4-3](bugs/sale4-3-import-from-before-the-upgrade-is-not-done.md) |
| `set-aside --standing` read octal | [sale4-4](bugs/sale4-4-set-aside-reads-octal.md) |
| The importer still misread odd files, and refused ordinary ones | [sale4-5](bugs/sale4-5-importer-still-misreads-in-silence.md) |
| The retry of a refused import in yen created the event | [sale4-6](bugs/sale4-6-refused-yen-import-is-created-by-its-retry.md) |
| A leader that woke from a pause sold after the close | [sale4-7](bugs/sale4-7-closed-sale-sells-after-a-pause.md) |
| A far replica's transfer timed out before any answer could come | [slot-times-out-within-a-round-trip](bugs/slot-times-out-within-a-round-trip.md) |
| A slow move starved into "interrupted" | [slow-move-starves](bugs/slow-move-starves.md) |
| A leader under ThreadSanitizer handed over in a test that forbids it | [slowed-leader-handed-over](bugs/slowed-leader-handed-over.md) |
| An unkeyed hold's `sold_out` said `unknown` | [sold-out-is-unknown-under-a-reused-name](bugs/sold-out-is-unknown-under-a-reused-name.md) |
| Streams lacked the cluster's headers | [streams-lacked-the-clusters-headers](bugs/streams-lacked-the-clusters-headers.md) |
| A thread that failed, or could not start, gave no useful message | [threads-that-fail](bugs/threads-that-fail.md) |
| A total with a price of its own went on sale | [total-with-its-own-price-goes-on-sale](bugs/total-with-its-own-price-goes-on-sale.md) |
| Two leads about 429, which needed no change | [two-leads-about-429](bugs/two-leads-about-429.md) |
| Two steps back at the start of an outage lengthen holds | [two-steps-back-as-an-outage-begins](bugs/two-steps-back-as-an-outage-begins.md) |
| Past capacity the load may not get even | [uneven-load-past-capacity](bugs/uneven-load-past-capacity.md) |
| Set-aside files that could not be read stopped a healthy replica | [unreadable-set-aside-files](bugs/unreadable-set-aside-files.md) |
| A receipt overturned the vouch for an unused founder | [vouch-for-an-unused-founder](bugs/vouch-for-an-unused-founder.md) |
| `vouch` was refused just after the others had started | [vouch-just-after-a-start](bugs/vouch-just-after-a-start.md) |
| `vouch` took a file that was cut short, once `log_bytes` was lowered | [vouch-takes-a-cut-file-after-log-bytes-was-lowered](bugs/vouch-takes-a-cut-file-after-log-bytes-was-lowered.md) |
| A written-off event sells in a group that was added later | [written-off-event-sells-in-a-later-group](bugs/written-off-event-sells-in-a-later-group.md) |
| A script of wrong clocks failed on a quarter of its seeds | [wrong-clocks-script-heard-the-dead](bugs/wrong-clocks-script-heard-the-dead.md) |
| A build at -O1 crashed when it moved an event | [a-build-at-O1-crashes-in-a-move](bugs/a-build-at-O1-crashes-in-a-move.md) |
| A copy took the mark of its running original | [a-copy-takes-its-originals-mark](bugs/a-copy-takes-its-originals-mark.md) |
| A replica called its damaged manifest sound | [a-damaged-manifest-is-called-sound](bugs/a-damaged-manifest-is-called-sound.md) |
| A slow sale left one more file every 10 s | [a-file-for-each-checkpoint](bugs/a-file-for-each-checkpoint.md) |
| A power cut soon after a copied state started lost the group | [a-fresh-copy-is-not-synced](bugs/a-fresh-copy-is-not-synced.md) |
| A copy without its state passed for a hollow replica | [a-missing-state-passes-for-hollow](bugs/a-missing-state-passes-for-hollow.md) |
| A reboot hid a move from the next vouch | [a-reboot-hides-a-move](bugs/a-reboot-hides-a-move.md) |
| A restore that was copied over old directories gave out an order number again | [a-restore-over-old-directories](bugs/a-restore-over-old-directories.md) |
| A vacated host started on an empty directory | [a-vacated-host-starts-empty](bugs/a-vacated-host-starts-empty.md) |
| A replica whose directory vanished made a new one, over its mark | [a-vanished-directory-is-made-anew](bugs/a-vanished-directory-is-made-anew.md) |
| A cluster file with a wrong group size was taken | [a-wrong-group-size-is-taken](bugs/a-wrong-group-size-is-taken.md) |
| A zeroed `marks-folder` stopped every start | [a-zeroed-marks-folder-record](bugs/a-zeroed-marks-folder-record.md) |
| An `add-group` that was cut short at its end could not be repeated | [add-group-cannot-be-repeated-at-its-end](bugs/add-group-cannot-be-repeated-at-its-end.md) |
| Added seats were a pair across a sold one | [added-seats-pair-across-a-sold-one](bugs/added-seats-pair-across-a-sold-one.md) |
| `All areas` after a single line sold the house twice | [all-areas-sells-the-house-twice](bugs/all-areas-sells-the-house-twice.md) |
| An old mark hid a move back to an earlier host | [an-old-mark-hides-a-move-back](bugs/an-old-mark-hides-a-move-back.md) |
| Archiving empty events shed another event's holds | [archiving-walks-every-events-keys](bugs/archiving-walks-every-events-keys.md) |
| A large event that arrived stalled its target for a second | [arriving-event-stalls-its-target](bugs/arriving-event-stalls-its-target.md) |
| `restore` ignored `--log-format`, and `verify-backup` passed a longer `contents` | [backup-tools-ignore-input](bugs/backup-tools-ignore-input.md) |
| A batch of creations stopped the group's other sales | [batch-of-creations-stops-other-sales](bugs/batch-of-creations-stops-other-sales.md) |
| `tessera bench` passed false answers, and failed true ones | [bench-passes-a-false-not-done](bugs/bench-passes-a-false-not-done.md) |
| A busy client took healthy groups for closed | [busy-client-takes-groups-for-closed](bugs/busy-client-takes-groups-for-closed.md) |
| Busy disks shed an urgent read, and ended an export | [busy-disks-shed-an-urgent-read](bugs/busy-disks-shed-an-urgent-read.md) |
| Changes of channels used up the amendments | [channel-changes-use-up-amendments](bugs/channel-changes-use-up-amendments.md) |
| A client that was made after a fork hung for ever | [client-after-a-fork-hangs](bugs/client-after-a-fork-hangs.md) |
| A client whose last owner was a callback aborted its program | [client-ends-in-its-own-callback](bugs/client-ends-in-its-own-callback.md) |
| Clients behind one NAT address shared a path | [clients-behind-one-address-share-a-path](bugs/clients-behind-one-address-share-a-path.md) |
| `cluster up` failed after a retirement that was cut short | [cluster-up-fails-after-half-a-retirement](bugs/cluster-up-fails-after-half-a-retirement.md) |
| Warming took most of a small memory limit, and CPU quotas were ignored | [container-limits-are-passed](bugs/container-limits-are-passed.md) |
| A creation after half an archiving was unknown for ever | [creation-after-half-an-archiving-stays-unknown](bugs/creation-after-half-an-archiving-stays-unknown.md) |
| Two events could not be created under the same key | [creations-share-one-scope-of-keys](bugs/creations-share-one-scope-of-keys.md) |
| The curl example failed although its purchase was done | [curl-example-does-not-retry](bugs/curl-example-does-not-retry.md) |
| The curl example failed after the tutorial | [curl-example-fails-after-the-tutorial](bugs/curl-example-fails-after-the-tutorial.md) |
| The curl example showed its token to every user | [curl-example-shows-its-token](bugs/curl-example-shows-its-token.md) |
| Three replicas with one flipped bit each gave up their votes together | [damaged-majority-drops-its-votes](bugs/damaged-majority-drops-its-votes.md) |
| A damaged replica gave up its vote while a peer only seemed ready | [damaged-replica-leaves-too-early](bugs/damaged-replica-leaves-too-early.md) |
| Files of no use kept a replica from starting on a full disk | [dead-files-block-a-start-on-a-full-disk](bugs/dead-files-block-a-start-on-a-full-disk.md) |
| A replica confirmed sales after files of its state were deleted | [deleted-state-files-go-unnoticed](bugs/deleted-state-files-go-unnoticed.md) |
| Deploying again stranded every sale | [deploying-again-strands-every-sale](bugs/deploying-again-strands-every-sale.md) |
| Dinars were given no decimals | [dinars-have-no-decimals](bugs/dinars-have-no-decimals.md) |
| The documented firewall stopped a second group | [documented-firewall-stops-a-group](bugs/documented-firewall-stops-a-group.md) |
| A price in "dollars and cents" sold at a hundredth | [dollars-and-cents-sell-at-a-hundredth](bugs/dollars-and-cents-sell-at-a-hundredth.md) |
| A drain alternated between two targets that failed | [drain-alternates-between-two-bad-targets](bugs/drain-alternates-between-two-bad-targets.md) |
| `dump-log` failed on a read-only disk | [dump-log-on-a-read-only-disk](bugs/dump-log-on-a-read-only-disk.md) |
| An empty body refunded or released everything | [empty-body-refunds-everything](bugs/empty-body-refunds-everything.md) |
| Exports and answers dropped bytes that are not UTF-8 | [export-drops-bytes](bugs/export-drops-bytes.md) |
| A buyer's text could steer a terminal or a spreadsheet | [export-passes-controls](bugs/export-passes-controls.md) |
| A far gateway showed healthy replicas as down | [far-gateway-shows-replicas-down](bugs/far-gateway-shows-replicas-down.md) |
| A fee became the price | [fee-column-becomes-the-price](bugs/fee-column-becomes-the-price.md) |
| A rejoin deleted another program's files | [foreign-files-are-deleted](bugs/foreign-files-are-deleted.md) |
| A client that gathered its calls shed them for ever after a rush | [gathering-client-sheds-for-ever](bugs/gathering-client-sheds-for-ever.md) |
| A group that was added during a switch was written off with its sales | [group-added-during-a-switch-is-written-off-with-its-sales](bugs/group-added-during-a-switch-is-written-off-with-its-sales.md) |
| SIGHUP ended a gateway without a word | [hang-up-ends-a-gateway](bugs/hang-up-ends-a-gateway.md) |
| Holds ran out on a standby, where nobody may pay | [holds-run-out-on-a-standby](bugs/holds-run-out-on-a-standby.md) |
| HTTP/1.0 requests got chunks and interim answers | [http-1-0-framing](bugs/http-1-0-framing.md) |
| Holds aged while a majority's disks hung | [hung-disks-age-holds](bugs/hung-disks-age-holds.md) |
| Replicas with hung disks were called ready | [hung-disks-called-ready](bugs/hung-disks-called-ready.md) |
| A creation that was cut short kept its name for good | [interrupted-creation-keeps-its-name](bugs/interrupted-creation-keeps-its-name.md) |
| An interrupted `verify-backup` left payloads in the temporary folder | [interrupted-verification-leaves-payloads](bugs/interrupted-verification-leaves-payloads.md) |
| One invalid manifest took a replica to 590 MiB | [invalid-manifest-takes-590-mib](bugs/invalid-manifest-takes-590-mib.md) |
| A JSON manifest sold look-alike seats twice | [json-sells-look-alike-seats](bugs/json-sells-look-alike-seats.md) |
| A leader vanished from `status` while many copies were kept for a backup | [kept-copies-overflow-the-status](bugs/kept-copies-overflow-the-status.md) |
| An ID without a draw ran twice across the switch from format 3 | [key-without-a-draw-runs-twice](bugs/key-without-a-draw-runs-twice.md) |
| Writes whose answers passed 16 MiB together were never answered | [large-answers-of-writes-never-arrive](bugs/large-answers-of-writes-never-arrive.md) |
| Large reads escaped shedding, and went before purchases | [large-reads-escape-shedding](bugs/large-reads-escape-shedding.md) |
| A last-seat column was dropped beside a count | [last-seat-column-is-dropped](bugs/last-seat-column-is-dropped.md) |
| A leader's planned restart stalled a snapshot for 8 s | [leaders-planned-restart-stalls-a-snapshot](bugs/leaders-planned-restart-stalls-a-snapshot.md) |
| A learner could forget a voter's stay | [learner-drops-a-voters-stay](bugs/learner-drops-a-voters-stay.md) |
| The library could not go into a shared object | [library-is-not-position-independent](bugs/library-is-not-position-independent.md) |
| The library took labels that are not UTF-8 | [library-takes-labels-that-are-not-utf-8](bugs/library-takes-labels-that-are-not-utf-8.md) |
| The line counter became the seat, beside `Seat ID` | [line-counter-beside-seat-id](bugs/line-counter-beside-seat-id.md) |
| A rebuild behind a very slow link can flood that link and start again | [long-queue-passes-for-distance-in-a-rebuild](bugs/long-queue-passes-for-distance-in-a-rebuild.md) |
| After an amendment, every reader fetched the whole manifest | [manifest-readers-each-fetch-it](bugs/manifest-readers-each-fetch-it.md) |
| Queries with thousands of parameters passed the bound on memory | [many-parameters-pass-the-memory-bound](bugs/many-parameters-pass-the-memory-bound.md) |
| A replica's metrics failed `promtool check metrics` | [metrics-with-abbreviated-units](bugs/metrics-with-abbreviated-units.md) |
| Missing seats were taken for a side | [missing-seats-are-taken-for-a-side](bugs/missing-seats-are-taken-for-a-side.md) |
| A flag without its value swallowed the next flag | [missing-value-swallows-a-flag](bugs/missing-value-swallows-a-flag.md) |
| A move read all erased payloads again for every piece | [move-rereads-erased-payloads](bugs/move-rereads-erased-payloads.md) |
| A move that fell behind neither ended nor failed | [move-that-falls-behind-never-ends](bugs/move-that-falls-behind-never-ends.md) |
| A move after a restore leapt an event's numbers a day ahead | [move-to-a-spare-leaps-a-day](bugs/move-to-a-spare-leaps-a-day.md) |
| A move without `vacate` sold a seat twice | [move-without-vacate-sells-twice](bugs/move-without-vacate-sells-twice.md) |
| The balancer ignored moved events after log time stepped back | [moved-events-rest-after-a-step-back](bugs/moved-events-rest-after-a-step-back.md) |
| A group of containers never sold again once they were made anew | [new-containers-never-sell-again](bugs/new-containers-never-sell-again.md) |
| No backup could be taken through a link with a short queue | [no-backup-through-a-short-queue](bugs/no-backup-through-a-short-queue.md) |
| A replica whose data is in an image's layer could not rejoin | [no-rejoin-on-an-overlay](bugs/no-rejoin-on-an-overlay.md) |
| Two copies that were left behind witness for each other | [old-copies-witness-for-each-other](bugs/old-copies-witness-for-each-other.md) |
| Old hosts kept a moved minority from rejoining | [old-hosts-hide-a-moved-minority](bugs/old-hosts-hide-a-moved-minority.md) |
| Old hosts took away the proofs of a moved majority | [old-hosts-outbid-a-moved-replica](bugs/old-hosts-outbid-a-moved-replica.md) |
| Events of earlier releases keep their false pairs | [older-events-keep-false-pairs](bugs/older-events-keep-false-pairs.md) |
| A gateway with an older cluster file refused a repeated creation | [older-file-refuses-a-repeated-creation](bugs/older-file-refuses-a-repeated-creation.md) |
| One clock or one reckoning decided the time of a bare majority | [one-clock-decides-the-time](bugs/one-clock-decides-the-time.md) |
| An order number under a reused name read another buyer's order | [order-number-reads-anothers-order](bugs/order-number-reads-anothers-order.md) |
| Ordinary files were refused by the new rules | [ordinary-columns-are-refused](bugs/ordinary-columns-are-refused.md) |
| Ordinary files were refused for a wrong reason | [ordinary-files-are-refused](bugs/ordinary-files-are-refused.md) |
| Seats in other digits were pairs across sides and gaps | [other-digits-pair-across-gaps](bugs/other-digits-pair-across-gaps.md) |
| Another file passes as a retry | [other-file-passes-as-a-retry](bugs/other-file-passes-as-a-retry.md) |
| An outage that followed a hiccup shed a light load | [outage-after-a-hiccup-sheds](bugs/outage-after-a-hiccup-sheds.md) |
| `replace` handed out a file with a dead address | [outdated-file-is-handed-out](bugs/outdated-file-is-handed-out.md) |
| `status` missed an outdated file when the new machine led | [outdated-file-unseen-when-the-new-machine-leads](bugs/outdated-file-unseen-when-the-new-machine-leads.md) |
| An overloaded disk causes silences and elections | [overloaded-disk-falls-silent](bugs/overloaded-disk-falls-silent.md) |
| After Back, the page told a clerk not to charge for a sale | [page-after-back-disowns-a-sale](bugs/page-after-back-disowns-a-sale.md) |
| The page counted a hold down to nothing in an outage | [page-counts-down-in-an-outage](bugs/page-counts-down-in-an-outage.md) |
| The page hid lines, messages and a limit | [page-hides-lines-and-messages](bugs/page-hides-lines-and-messages.md) |
| The page's messages outlived their facts | [page-messages-outlive-their-facts](bugs/page-messages-outlive-their-facts.md) |
| A heading in pence sold at a hundred times the price | [pence-heading-sells-at-a-hundred-times](bugs/pence-heading-sells-at-a-hundred-times.md) |
| A pool grew although its file misstated the channels | [pool-grows-with-misstated-channels](bugs/pool-grows-with-misstated-channels.md) |
| Positions fell at a rename, and in a restored cluster's list of events | [positions-fall-at-a-rename](bugs/positions-fall-at-a-rename.md) |
| A proof from before the switch sold a seat twice after it | [proof-from-before-the-switch](bugs/proof-from-before-the-switch.md) |
| A proof under another name proved an old disk | [proof-under-another-name](bugs/proof-under-another-name.md) |
| A range beside a quantity invented seats | [range-beside-a-quantity-invents-seats](bugs/range-beside-a-quantity-invents-seats.md) |
| A dead leader's recorded heartbeats kept a group from electing | [recordings-keep-a-dead-leader](bugs/recordings-keep-a-dead-leader.md) |
| Recorded datagrams reopened a closed sale | [recordings-reopen-a-closed-sale](bugs/recordings-reopen-a-closed-sale.md) |
| A refused write took effect after its group retired | [refusal-is-lost-when-its-group-retires](bugs/refusal-is-lost-when-its-group-retires.md) |
| A refusal was called unknown under a cached name | [refusal-under-a-cached-name-is-unknown](bugs/refusal-under-a-cached-name-is-unknown.md) |
| A slow upload never heard its refusal | [refused-upload-breaks-the-pipe](bugs/refused-upload-breaks-the-pipe.md) |
| Writes to events that do not exist swelled every later start | [refused-writes-swell-every-start](bugs/refused-writes-swell-every-start.md) |
| Thin clients sent calls twice on long paths | [relayed-calls-are-sent-twice](bugs/relayed-calls-are-sent-twice.md) |
| Releases disowned each other's imports | [releases-disown-each-others-imports](bugs/releases-disown-each-others-imports.md) |
| Remarks that changed a column's meaning passed | [remarks-change-a-column](bugs/remarks-change-a-column.md) |
| Renaming an archived event exited with "unknown" | [renaming-an-archived-event-is-unknown](bugs/renaming-an-archived-event-is-unknown.md) |
| Renumbering as documented cut a replica off | [renumbering-cuts-a-replica-off](bugs/renumbering-cuts-a-replica-off.md) |
| `replace` takes a live vote just as two others die | [replace-just-as-two-others-die](bugs/replace-just-as-two-others-die.md) |
| `replace` took away a witness of a replica that was catching up | [replace-takes-away-a-witness](bugs/replace-takes-away-a-witness.md) |
| Replaced machines returned with a lost sale, and the group sold on | [replaced-holder-is-not-compared](bugs/replaced-holder-is-not-compared.md) |
| Each boot of a replaced machine cost an election | [replaced-machine-deposes-the-leader](bugs/replaced-machine-deposes-the-leader.md) |
| A read that was run again went by the newest format | [reread-goes-by-the-newest-format](bugs/reread-goes-by-the-newest-format.md) |
| A target that restarted in mid-copy ran an old request again | [restart-in-mid-copy-forgets-old-keys](bugs/restart-in-mid-copy-forgets-old-keys.md) |
| A diverged replica stopped warning its peers after a restart | [restarted-replica-stops-warning](bugs/restarted-replica-stops-warning.md) |
| A replica that restarted often kept the space of archived events | [restarts-keep-archived-events-space](bugs/restarts-keep-archived-events-space.md) |
| A restore that was deployed again overwrote rejoined replicas | [restore-deployed-over-a-rejoined-replica](bugs/restore-deployed-over-a-rejoined-replica.md) |
| A sale that a restored leader lost stayed silent when its holders returned | [restored-leader-keeps-its-era](bugs/restored-leader-keeps-its-era.md) |
| A restored local cluster needed 16 times the disk | [restored-local-cluster-fills-the-disk](bugs/restored-local-cluster-fills-the-disk.md) |
| The clock of the host that ran `restore` ended holds and lowered numbers | [restoring-clock-decides](bugs/restoring-clock-decides.md) |
| An EventSource that reconnected in an outage stopped for good | [resumed-stream-is-given-up](bugs/resumed-stream-is-given-up.md) |
| A retirement deleted a group that had just given a backup its lease | [retirement-ignores-a-late-lease](bugs/retirement-ignores-a-late-lease.md) |
| Retries of old keys stop other sales while the disk is read | [retries-of-old-keys-stop-other-sales](bugs/retries-of-old-keys-stop-other-sales.md) |
| A retried addition was "not done", because its bytes had changed | [retry-is-known-by-packed-bytes](bugs/retry-is-known-by-packed-bytes.md) |
| A test passed although a replica had aborted | [rigs-restart-a-crashed-replica](bugs/rigs-restart-a-crashed-replica.md) |
| Seats sold that a column ruled out | [ruled-out-seats-sell](bugs/ruled-out-seats-sell.md) |
| A `run` column paired seats with others between them | [run-column-pairs-distant-seats](bugs/run-column-pairs-distant-seats.md) |
| A section's total went on sale | [section-totals-go-on-sale](bugs/section-totals-go-on-sale.md) |
| `set-aside Presale` makes a second channel beside `presale` | [set-aside-makes-a-look-alike-channel](bugs/set-aside-makes-a-look-alike-channel.md) |
| The set-aside copy of lost sales could not be listed | [set-aside-sales-cannot-be-listed](bugs/set-aside-sales-cannot-be-listed.md) |
| A client that had begun to shed went on without a leader | [shedding-goes-on-without-a-leader](bugs/shedding-goes-on-without-a-leader.md) |
| Opposite sides were a pair when the row had any other seat | [sides-pair-beside-other-seats](bugs/sides-pair-beside-other-seats.md) |
| Calls for a silent group locked out the other groups' buyers | [silent-group-fills-the-gateway](bugs/silent-group-fills-the-gateway.md) |
| A slewed clock passed for a queue | [slewed-clock-passes-for-a-queue](bugs/slewed-clock-passes-for-a-queue.md) |
| Slow syncs starved a gateway among thin clients | [slow-syncs-starve-a-gateway](bugs/slow-syncs-starve-a-gateway.md) |
| A small read outlived its timeout behind large answers | [small-read-outlives-its-timeout](bugs/small-read-outlives-its-timeout.md) |
| Small wrong details in answers | [small-wrong-details](bugs/small-wrong-details.md) |
| A split size and another currency were misread | [split-size-and-other-currency](bugs/split-size-and-other-currency.md) |
| Stalled TLS handshakes locked buyers out | [stalled-handshakes-hide-behind-buyers](bugs/stalled-handshakes-hide-behind-buyers.md) |
| Stalled readers took a gateway to three times its memory | [stalled-readers-keep-old-manifests](bugs/stalled-readers-keep-old-manifests.md) |
| A hold of standing places with an empty list of seats was refused | [standing-hold-with-empty-seats](bugs/standing-hold-with-empty-seats.md) |
| A static client crashed or hung its program at exit | [static-client-crashes-at-exit](bugs/static-client-crashes-at-exit.md) |
| A stream was silent for as long as revisions kept coming | [stream-chases-revisions](bugs/stream-chases-revisions.md) |
| `/livez` called a stuck start live | [stuck-start-called-live](bugs/stuck-start-called-live.md) |
| `upgrade finish` enrolled a waiting group, which could then never be written off | [switch-enrols-a-waiting-group](bugs/switch-enrols-a-waiting-group.md) |
| The packaged unit could not take `--marks` | [the-unit-cannot-take-marks](bugs/the-unit-cannot-take-marks.md) |
| Three tests failed CI by chance | [three-tests-failed-by-chance](bugs/three-tests-failed-by-chance.md) |
| One damaged replica stopped the sound ones in turn | [tie-stops-the-sound-replica](bugs/tie-stops-the-sound-replica.md) |
| A pool of 2,000 TLS connections lost half of them | [tls-pool-is-half-cut-off](bugs/tls-pool-is-half-cut-off.md) |
| Four replicas sell nothing after a power cut, if two clocks are 2 s off | [two-clocks-against-two](bugs/two-clocks-against-two.md) |
| Two local clusters could get the same ports | [two-local-clusters-get-the-same-ports](bugs/two-local-clusters-get-the-same-ports.md) |
| Two scripts of the simulator depended on their seeds | [two-scripts-depended-on-their-seeds](bugs/two-scripts-depended-on-their-seeds.md) |
| Unchecked bytes could be installed as checked | [unchecked-bytes-are-installed](bugs/unchecked-bytes-are-installed.md) |
| An unreadable `/dev/vmclock0` was ignored in silence | [unreadable-vmclock-is-silent](bugs/unreadable-vmclock-is-silent.md) |
| A vouch overruled stays that began after it | [unused-vouch-overrules-a-stay](bugs/unused-vouch-overrules-a-stay.md) |
| Vacated copies sold a sold seat again | [vacated-copies-still-start](bugs/vacated-copies-still-start.md) |
| `TESSERA_CONFIG` overruled `--config` | [variable-beats-flag](bugs/variable-beats-flag.md) |
| Viewers locked buyers out of a gateway | [viewers-lock-buyers-out](bugs/viewers-lock-buyers-out.md) |
| A mark from an earlier stay made `vouch` take a cut copy | [vouch-believes-a-stale-mark](bugs/vouch-believes-a-stale-mark.md) |
| `vouch` swapped a voter's files for a lost history | [vouch-brings-back-a-lost-history](bugs/vouch-brings-back-a-lost-history.md) |
| `vouch` missed a lost or cut file after `log_bytes` changed | [vouch-counts-files-by-todays-budget](bugs/vouch-counts-files-by-todays-budget.md) |
| `vouch` counted voters that could not elect a leader | [vouch-counts-voters-that-cannot-elect](bugs/vouch-counts-voters-that-cannot-elect.md) |
| `vouch` brought back files that the leader had shown to be short | [vouch-forgets-that-files-were-short](bugs/vouch-forgets-that-files-were-short.md) |
| `vouch` in a container reported a success that had no effect | [vouch-in-a-container-has-no-effect](bugs/vouch-in-a-container-has-no-effect.md) |
| `vouch` passed while the original led the group | [vouch-passes-while-the-original-leads](bugs/vouch-passes-while-the-original-leads.md) |
| `vouch` said that a withdrawn vote would count | [vouch-promises-a-withdrawn-vote](bugs/vouch-promises-a-withdrawn-vote.md) |
| `vouch` takes a second copy that broke off early | [vouch-takes-a-broken-off-second-copy](bugs/vouch-takes-a-broken-off-second-copy.md) |
| `vouch` took a log that ends in zeros | [vouch-takes-a-log-that-ends-in-zeros](bugs/vouch-takes-a-log-that-ends-in-zeros.md) |
| A call that waited for the client's thread ran twice in a copied process | [waiting-call-runs-twice-in-a-copied-client](bugs/waiting-call-runs-twice-in-a-copied-client.md) |
| A waiting founder never joined the group that had begun | [waiting-founder-never-joins](bugs/waiting-founder-never-joins.md) |
| A written-off group of format 3 sells on (open) | [written-off-group-of-format-3-sells-on](bugs/written-off-group-of-format-3-sells-on.md) |
| A backup's lease could be shed | [a-backups-lease-can-be-shed](bugs/a-backups-lease-can-be-shed.md) |
| A move that was called off stopped the group later | [a-called-off-move-stops-the-group](bugs/a-called-off-move-stops-the-group.md) |
| A copy waited for a dead peer, and `vouch` refused to end the wait | [a-copy-waits-for-a-dead-peer](bugs/a-copy-waits-for-a-dead-peer.md) |
| A copy that had lost its vouch needed only three witnesses | [a-copy-without-its-vouch-needs-only-three](bugs/a-copy-without-its-vouch-needs-only-three.md) |
| In format 3, one move without `vacate` sold a seat twice | [a-move-in-format-3-begins-no-line](bugs/a-move-in-format-3-begins-no-line.md) |
| A power cut brought back an end block | [a-power-cut-brings-back-an-end-block](bugs/a-power-cut-brings-back-an-end-block.md) |
| A `vacate` that was cut short and repeated left the log unmended | [a-repeated-vacate-mends-nothing](bugs/a-repeated-vacate-mends-nothing.md) |
| A file that was replaced under a running replica went unnoticed | [a-replaced-file-goes-unnoticed](bugs/a-replaced-file-goes-unnoticed.md) |
| A start before the vouch hid that a copy had broken off | [a-start-overwrites-the-end-note](bugs/a-start-overwrites-the-end-note.md) |
| Erasing a payload under load made replicas exit | [a-wipe-passes-for-a-replaced-segment](bugs/a-wipe-passes-for-a-replaced-segment.md) |
| A replica with another cluster's key was shown as ready, or blamed its peers | [another-clusters-key-goes-unnamed](bugs/another-clusters-key-goes-unnamed.md) |
| One host's report of a silent group refused another host's creation | [another-hosts-report-refuses-a-creation](bugs/another-hosts-report-refuses-a-creation.md) |
| `bench` reported a false flaw after an outage in format 3 and a switch | [bench-forgets-an-outage-at-the-switch](bugs/bench-forgets-an-outage-at-the-switch.md) |
| A Block, Side or Level column was dropped, and a party sat apart | [block-column-is-dropped-and-a-pair-sits-apart](bugs/block-column-is-dropped-and-a-pair-sits-apart.md) |
| A move of an event that is busy with random keys sheds calls (partly open) | [busy-move-sheds-calls](bugs/busy-move-sheds-calls.md) |
| Calling a move off can stop the group as diverged | [calling-a-move-off-can-split-the-history](bugs/calling-a-move-off-can-split-the-history.md) |
| The documents disagreed in 24 places | [documents-disagree](bugs/documents-disagree.md) |
| `group drain` gave up during a long copy, after one failed move | [drain-gives-up-during-a-long-copy](bugs/drain-gives-up-during-a-long-copy.md) |
| The rename with the lower position won | [earlier-rename-wins](bugs/earlier-rename-wins.md) |
| The end block put one more sync in a row | [end-block-adds-a-sync-in-a-row](bugs/end-block-adds-a-sync-in-a-row.md) |
| A group stayed down when each replica had another payload damaged | [every-state-is-damaged](bugs/every-state-is-damaged.md) |
| With every state damaged, an export with payloads gives nothing | [export-meets-every-replicas-damage](bugs/export-meets-every-replicas-damage.md) |
| A file that parts the odd and even sides passed as a retry | [file-with-parted-sides-passes-as-a-retry](bugs/file-with-parted-sides-passes-as-a-retry.md) |
| A foothold cost a replica a state that nobody could give it again | [foothold-costs-the-only-sound-state](bugs/foothold-costs-the-only-sound-state.md) |
| A full link passed for a longer path, and the window opened again | [full-link-passes-for-a-longer-path](bugs/full-link-passes-for-a-longer-path.md) |
| In format 3, going back to 0.3.0 and upgrading again costs the proof (partly open) | [going-back-in-format-3-costs-the-proof](bugs/going-back-in-format-3-costs-the-proof.md) |
| A healthy group was called silent for an event that had left it | [healthy-group-is-blamed-for-a-moved-event](bugs/healthy-group-is-blamed-for-a-moved-event.md) |
| A leader that was held back took itself for deaf | [held-back-leader-takes-itself-for-deaf](bugs/held-back-leader-takes-itself-for-deaf.md) |
| `--payload=--json --json` was refused | [joined-value-taken-for-a-missing-one](bugs/joined-value-taken-for-a-missing-one.md) |
| A group of format 3 recorded no stays | [no-stays-in-format-3](bugs/no-stays-in-format-3.md) |
| Two old hosts that run 0.3.0 sold a seat twice | [old-hosts-of-0.3.0-sell-twice](bugs/old-hosts-of-0.3.0-sell-twice.md) |
| A copy forgot what its original had sold after the vouch | [original-runs-after-the-vouch](bugs/original-runs-after-the-vouch.md) |
| An event's own manifest was refused for a total | [own-manifest-is-refused-as-a-total](bugs/own-manifest-is-refused-as-a-total.md) |
| A paced creation outlived its timeout | [paced-creation-outlives-its-timeout](bugs/paced-creation-outlives-its-timeout.md) |
| After a reload in an outage, the page showed a hold's whole time as left | [page-forgets-its-last-look](bugs/page-forgets-its-last-look.md) |
| The rest of an operator's large answer was served to any role | [parcel-is-served-to-any-role](bugs/parcel-is-served-to-any-role.md) |
| Holds that waited for the clocks flooded their group | [put-off-holds-flood-the-group](bugs/put-off-holds-flood-the-group.md) |
| An import that was refused was done at its retry | [refused-import-is-done-at-its-retry](bugs/refused-import-is-done-at-its-retry.md) |
| The same file, saved again, was no retry | [resaved-file-is-no-retry](bugs/resaved-file-is-no-retry.md) |
| A restored cluster that sold showed an event as sold out by dead holds | [restored-group-waits-for-its-own-write](bugs/restored-group-waits-for-its-own-write.md) |
| A client that was resumed from an image timed out on a healthy group | [resumed-client-tries-every-used-number](bugs/resumed-client-tries-every-used-number.md) |
| `group retire` from an outdated file left the new machine's payloads | [retirement-misses-a-replaced-machine](bugs/retirement-misses-a-replaced-machine.md) |
| Returning viewers closed a buyer's new connection | [returning-viewers-close-a-buyers-connection](bugs/returning-viewers-close-a-buyers-connection.md) |
| A second price was ignored although the row did not sell at the first | [second-price-is-ignored-for-another-rows-price](bugs/second-price-is-ignored-for-another-rows-price.md) |
| A snapshot keeps a short queue full on a very slow link | [short-queue-stays-full-in-a-rebuild](bugs/short-queue-stays-full-in-a-rebuild.md) |
| A leader whose disk alone was slow kept the lead | [slow-leader-keeps-the-lead](bugs/slow-leader-keeps-the-lead.md) |
| A "Step-free access" column was taken for the seats' step | [step-free-column-is-taken-for-a-step](bugs/step-free-column-is-taken-for-a-step.md) |
| A TLS pool was still cut off if its hellos took over a second | [tls-handshakes-no-longer-take-turns](bugs/tls-handshakes-no-longer-take-turns.md) |
| A state that could not be opened cost a needed vote | [unopenable-state-costs-a-vote](bugs/unopenable-state-costs-a-vote.md) |
| Voters depose a candidate whose own vote is still being synced (open) | [voters-depose-a-candidate-that-syncs](bugs/voters-depose-a-candidate-that-syncs.md) |
| `vouch` spoilt an identity for 0.2.0 | [vouch-spoils-an-identity-for-0.2.0](bugs/vouch-spoils-an-identity-for-0.2.0.md) |
| An old host that had booted refused its replica's return | [a-booted-old-host-refuses-its-replica-back](bugs/a-booted-old-host-refuses-its-replica-back.md) |
| A minority that moved to an address that `replace` had left never voted | [a-minority-moved-to-a-replaced-address-never-votes](bugs/a-minority-moved-to-a-replaced-address-never-votes.md) |
| A replacement was told to stop when its old host booted | [a-replacement-is-told-to-stop](bugs/a-replacement-is-told-to-stop.md) |
| A mark that was rolled back was taken for a move | [a-rolled-back-mark-is-taken-for-a-move](bugs/a-rolled-back-mark-is-taken-for-a-move.md) |
| A light load was shed on a busy machine, and after a failover | [busy-machine-sheds-a-light-load](bugs/busy-machine-sheds-a-light-load.md) |
| A corrected file got a verdict that its key did not store | [corrected-file-gets-an-unstored-verdict](bugs/corrected-file-gets-an-unstored-verdict.md) |
| A disk that only answered late was taken for a full one | [late-writes-pass-for-a-full-disk](bugs/late-writes-pass-for-a-full-disk.md) |
| A leader whose link alone is narrow keeps the lead | [leader-behind-a-narrow-link-stays](bugs/leader-behind-a-narrow-link-stays.md) |
| A leader handed over for a queue that had gone | [leader-leaves-for-a-queue-that-has-gone](bugs/leader-leaves-for-a-queue-that-has-gone.md) |
| Moved copies wait although all replicas run | [moved-copies-wait-although-all-run](bugs/moved-copies-wait-although-all-run.md) |
| Other words for a step, a size or an aisle were ignored | [other-words-for-steps-sizes-and-aisles](bugs/other-words-for-steps-sizes-and-aisles.md) |
| The repeat of an unknown creation or archiving was called "not done" | [repeat-without-a-key-is-not-done](bugs/repeat-without-a-key-is-not-done.md) |
| A snapshot still flooded a slow link whose queue was short | [snapshot-floods-a-short-queue](bugs/snapshot-floods-a-short-queue.md) |
| Holds ended while no running replica had a state | [stateless-leader-ages-holds](bugs/stateless-leader-ages-holds.md) |
| More tests could fail by chance | [tests-that-could-fail-by-chance](bugs/tests-that-could-fail-by-chance.md) |
| `touch` on an older segment stopped its replica | [touch-stops-a-replica](bugs/touch-stops-a-replica.md) |
| `vouch` told a vacated copy that it would catch up | [vouch-promises-a-vacated-copy-a-start](bugs/vouch-promises-a-vacated-copy-a-start.md) |
| `vouch` sometimes refused a replica of the history that was to stand | [vouch-refuses-the-history-that-stands](bugs/vouch-refuses-the-history-that-stands.md) |
| A copy takes a stay that a power cut undid for another copy's (open) | [a-copy-takes-its-own-lost-stay-for-anothers](bugs/a-copy-takes-its-own-lost-stay-for-anothers.md) |
| Replicas that went back to 0.3.0 were refused for want of a deed | [a-deed-is-asked-of-a-line-from-format-3](bugs/a-deed-is-asked-of-a-line-from-format-3.md) |
| Originals forgot at a restart that they had overruled their copies | [a-restart-forgets-an-overruling](bugs/a-restart-forgets-an-overruling.md) |
| Columns about aisles were guessed at | [aisle-columns-were-guessed-at](bugs/aisle-columns-were-guessed-at.md) |
| An event's own file was refused when places were added | [an-events-own-file-is-refused](bugs/an-events-own-file-is-refused.md) |
| Columns in unknown words are ignored (open) | [columns-in-unknown-words-are-ignored](bugs/columns-in-unknown-words-are-ignored.md) |
| Originals ignored a peer's sale if their copies had begun no line | [copies-without-a-line-are-overruled-blindly](bugs/copies-without-a-line-are-overruled-blindly.md) |
| A disk's hiccups are taken for an overload | [hiccups-pass-for-a-full-disk](bugs/hiccups-pass-for-a-full-disk.md) |
| Killed seats and ditto marks went on sale | [killed-seats-and-ditto-marks-go-on-sale](bugs/killed-seats-and-ditto-marks-go-on-sale.md) |
| Holds aged by 9 s if the leader died just as hung disks recovered | [leader-dies-as-a-hang-ends](bugs/leader-dies-as-a-hang-ends.md) |
| A new leader got a second allowance, so holds aged by up to 9 s in an outage | [new-leader-gets-a-second-allowance](bugs/new-leader-gets-a-second-allowance.md) |
| A move was called off, and nobody could tell the originals that their copies had sold | [no-peer-can-tell-the-originals](bugs/no-peer-can-tell-the-originals.md) |
| The steps for lost copies left the group stopped, with no next step | [originals-of-rejoined-copies-get-no-advice](bugs/originals-of-rejoined-copies-get-no-advice.md) |
| A refused creation's retry gave another reason | [refused-creation-has-two-reasons](bugs/refused-creation-has-two-reasons.md) |
| `replace` took the address of a freed spare for a repeat (open) | [replace-takes-a-freed-spare-for-a-repeat](bugs/replace-takes-a-freed-spare-for-a-repeat.md) |
| The page's seat search ignored other digits, and dropped a picked seat | [seat-search-drops-digits-and-seats](bugs/seat-search-drops-digits-and-seats.md) |
| Slow checkpoints fill every log | [slow-checkpoints-fill-every-log](bugs/slow-checkpoints-fill-every-log.md) |
| Each step of an idle group's clocks lengthened a hold by up to a second | [steps-of-the-clocks-lengthen-idle-holds](bugs/steps-of-the-clocks-lengthen-idle-holds.md) |
| `dump-log --orders` lacks an event that arrived after the checkpoint | [stored-orders-lack-a-late-arrival](bugs/stored-orders-lack-a-late-arrival.md) |
| A stored refusal is unknown once its file is refused too | [stored-refusal-of-a-refused-file](bugs/stored-refusal-of-a-refused-file.md) |
| The command called the repeat of an archiving not done | [the-commands-repeated-archiving-is-not-done](bugs/the-commands-repeated-archiving-is-not-done.md) |
| Creations that timed out all had the ID 0 | [timed-out-creations-share-an-id](bugs/timed-out-creations-share-an-id.md) |
| A written-off group of format 4 stayed open when it returned, and backups failed | [written-off-group-of-format-4-stays-open](bugs/written-off-group-of-format-4-stays-open.md) |
