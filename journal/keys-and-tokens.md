# Rotating keys, and scoped tokens

A leaked key could be changed only by stopping everything, and a token that scraped metrics could also refund.

## Keys

| Option | Verdict |
|---|---|
| Send the new key through the log, or in an operator's message | No. There is no forward secrecy, so whoever has the leaked key reads the new one, and backups would hold it |
| A key number in the datagram's header | No. It changes the wire, and saves only one trial for each sender and epoch |
| A second file beside each key | No. Two files do not change together, and the gateways' manifest lists its files by name |
| Two bare lines in the key's file | No. Its first half is a valid file that lacks a key, and nothing says which step is next |
| Two labelled lines: `use`, and `next` or `previous` | Chosen |

A receiver remembers which secret opened a sender's datagrams, so a datagram still costs one decryption. A failed trial destroys the message, but GCM is a stream cipher, so a second call restores it, and no datagram is copied. A forged datagram now costs two passes for each of up to three secrets.
Any change of keys empties the receiver's cache, which is what ends a thief's session. A sender's counters go on, so going back to a key repeats no nonce.
A replica answers with the secret that the caller last used. A forgotten host is therefore served after `switch`, and holds up `retire`, which names it.
The secret that was retired last stays in memory, only to seal the notice that it is retired. That notice changes no outcome, since the thief can forge it. After a restart the replica is merely silent.

Only one other thing is derived from these keys: the seal on a move's steps. It is checked before a step is ordered, against both replica keys. Hold IDs, content hashes, the cluster's ID and backups depend on `service.key` alone, and proofs and request IDs on no key. So a retry across a rotation gets its first answer.

## Tokens

The files stay, and a line may now have three labelled fields. `TOKEN scopes=...` was rejected: cut short, it is a token with every scope. A cut token is dangerous too, since `tessera_operator_` and 7 digits pass the least length. So a named line, or one that looks like the start of a generated token, must have its line break.
A file cut between lines cannot be told from a revocation. The gateway therefore takes only what it has read twice, a second apart. Each file is judged alone, so that a broken one does not hold up a revocation in the other.
The first parser, like 0.2.0's, took every word of a plain line as a token. So `TOKEN scope=read,sell,refund,metrics`, with one letter missing, gave two tokens with every scope, one of them guessable. A plain line now has one word.
A file with no token counts as broken and revokes nothing. Otherwise `fetch-secret > sale.token` would stop the sale whenever the fetch was slow or failed.
Cancelling has its own scope, since under `manage` a token without `refund` could refund every order. So has the feed, since an acknowledgement is a write that lets an event be archived, and `export` only reads.
A route's scope follows from its role, method and path, so a new route cannot be left without one.

## What testing found

An outside tester (a model) put the operator key in place of one replica's replica key. `status` took that replica for the furthest, and blamed the seven others. It now goes by the keys that most replicas share.
A gateway whose key had been retired answered 504 and logged nothing. It now logs the reason for a timeout, at most every 10 s for each thread and key.

`scenarios.keys` rotates all three keys under 800 requests a second, with moves and backups, and no request fails, also under ASan. Under TSan on two shared cores, a third of the gateway's calls were shed: 734 and 804 of about 2,400.
With the rotation taken out it was 757, so the keys are not the cause. TSan reported no race.

## Where rotation met 0.4.0

That release had replicas compare a tag of their sale keys, so that one with another cluster's key answers nobody. The tag was taken at the start. So after `switch`, the first replica to restart called itself wrong, and one that had really missed the new key passed.
Comparing the live tags for equality would still blame whoever is one step behind, which every rotation has. A status therefore carries both tags, and a replica is wrong only if it lacks the key that a quorum *uses*. `status` judges the replica key likewise.
The defence against replayed statuses goes by runs and echoes, which a change of keys leaves alone.

## A test that was changed

`it_switches_no_group_while_a_member_is_down_and_may_be_repeated` gained one assertion: `keys add` refuses during an upgrade. Nothing was taken out.

## Details that the manual leaves out

As they stood at 66795804.

- *What it does not protect.* Sealing does not detect replays. The protocol treats one as a duplicate. A peer counts as running only once
  its status has echoed the receiver's present run, and its clock and its claim to lead count only with an echo of the last 5 s.
- *Operator messages.* A message whose first byte is from 128 to 251 goes to one replica, outside the log (`host/admin/envelope.h`). Its
  answer has at most 64 KiB. So that a recorded message cannot act twice, the replica first challenges the caller with a ticket that lasts 5
  s by its own clock, and then remembers the call for 10 s. A status request needs no ticket.
