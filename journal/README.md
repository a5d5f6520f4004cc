# The journal, by decision

Each file has a problem, the options with their numbers, the choice, and what failed. It is a record
of its day: names, figures and even the mechanism may have changed since. [The manual](../docs/architecture.md)
describes the present, and [the glossary](../docs/glossary.md) has today's names.

## Bodies, ordering and replies

| Decision | In |
|---|---|
| Who acknowledges to whom, and who seals a repair | [acknowledgements](acknowledgements.md) |
| Five copies of a payload, or three | [payload-copies](payload-copies.md) |
| Which replicas keep a payload | [late-keepers](late-keepers.md) |
| When a client sends a body | [batching](batching.md) |
| Which digests decide identity | [digests](digests.md) |
| How to compress payloads | [payload-compression](payload-compression.md) |
| Whom to ask for a lost body | [repair-source](repair-source.md) |
| How to mend a loss without a round trip | [parity](parity.md) |
| Which replica replies | [replier-choice](replier-choice.md) |
| When others step in for a replier, a keeper or a leader | [late-answers](late-answers.md) |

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
| How to fail over behind full queues | [full-queues](full-queues.md), [slow-link-margin](slow-link-margin.md), [busy-machines](busy-machines.md) |
| What to do when the quorum needs a replica that lags | [lagging-quorum](lagging-quorum.md), [far-followers](far-followers.md) |
| Letting a replica log ahead of its state, and what bounds that | [hollow-replicas](hollow-replicas.md), [hollow-memory](hollow-memory.md) |

## The sale and its state

| Decision | In |
|---|---|
| How to lay out the inventory in memory | [apply-cache-misses](apply-cache-misses.md) |
| How to save the inventory | [inventory-checkpoints](inventory-checkpoints.md) |
| How to keep every result | [stored-results](stored-results.md) |
| How to change an event that sells | [corrections](corrections.md) |
| How to move an event that sells, and which | [moves](moves.md) |
| What log time does when clocks that were ahead are set right | [log-time](log-time.md) |
| What the CSV import refuses | [manifest-import](manifest-import.md) |
| How to get payloads off the disk | [erasure](erasure.md) |
| How archiving knows what the operator has seen | [archive-guard](archive-guard.md) |
| What to do with events that were stored without decimals | [assumed-decimals](assumed-decimals.md) |
| How a backup knows that it is complete | [backup-transport](backup-transport.md) |
| What identifiers mean after a restore | [restored-identifiers](restored-identifiers.md) |

## Disks

| Decision | In |
|---|---|
| How the log writes and syncs | [log-writes](log-writes.md) |
| How much of the disk the log goes round in | [log-footprint](log-footprint.md) |
| How to tell an old disk from a good one, and what that costs | [rollback-defences](rollback-defences.md), [mark-cost](mark-cost.md) |
| What a replica does in case its whole machine was rolled back | [probation](probation.md) |
| How a forgotten vote is kept from counting twice | [late-votes](late-votes.md) |
| Why random seeds missed their time limits | [slow-seeds](slow-seeds.md) |
| How repairs and transfers share a link | [one-pull-window](one-pull-window.md) |
| How replicas notice that they differ | [divergence](divergence.md) |
| How to write checkpoints once | [checkpoint-files](checkpoint-files.md), [volumes](volumes.md) |
| How to keep recent clients and results off the disk | [warm-results](warm-results.md) |
| How to read the state at a start | [start-up](start-up.md), [side-by-side](side-by-side.md), [start-after-a-cut](start-after-a-cut.md) |

## Networks, threads and memory

| Decision | In |
|---|---|
| How to move and seal datagrams | [udp-path](udp-path.md) |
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
| How its memory is bounded | [gateway-memory](gateway-memory.md) |

## Tests and tools

| Decision | In |
|---|---|
| What the simulator checks, and what it found | [simulator](simulator.md) |
| How to check every answer of a large run | [checker](checker.md) |
| How to make the load | [load-generator](load-generator.md) |
| How to test faults on real processes | [fault-tests](fault-tests.md) |
| Why a browser test failed on a busy machine | [page-test-races](page-test-races.md) |
| How the source tree is laid out | [layout](layout.md) |
| Which checks each commit must pass | [ci](ci.md) |

## Where the time went

| Question | In |
|---|---|
| Where did we start? | [baseline](baseline.md) |
| What limits one machine? | [one-machine](one-machine.md) |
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
