#pragma once

#include <variant>

#include "tessera/replication/consensus/follower.h"
#include "tessera/replication/consensus/leader.h"
#include "tessera/replication/consensus/probation.h"

namespace tessera::consensus {

struct Candidate {
  ReplicaSet votes = 0;  // Its own among them.
  Instant asked = kNever;
  std::vector<Ballot> ballots;  // Of the others.
};

// Terms, elections and the commit. Every change of role passes through here.
class Node {
 public:
  Node(Parts parts, wire::StoredVote vote, Proof proof);

  // Comes first for every peer message.
  void observe_term(Term term);
  // A peer logs stays, and this disk has not pledged to. Every voter pledges before the switch, so
  // it is an old disk, whatever its proof says. No stay would show a move from that long ago.
  void on_missed_switch();
  // False if the leader knows of an acknowledgement that this disk has lost.
  [[nodiscard]] bool on_append(const wire::PeerHeader& from, wire::Append append);
  void on_inquiry(const peers::Sender& from, const wire::Inquiry& inquiry);
  void on_testimony(const wire::PeerHeader& from, wire::Testimony testimony);
  // The roster has passed over its status. By its members, which are newer, it may be a witness.
  void on_unheard(const peers::Sender& from);
  void on_receipt(const wire::Receipt& receipt);
  void on_stay_ask(const peers::Sender& from, wire::StayAsk ask);
  void on_stay_answer(ReplicaId from, wire::StayAnswer answer);
  void on_tail_ask(ReplicaId from, const wire::TailAsk& ask);
  void on_tail(ReplicaId from, wire::Tail tail);
  void on_vote_ask(const peers::Sender& from, const wire::VoteAsk& ask);
  void on_vote(const wire::PeerHeader& from, const wire::Vote& vote);
  void on_take_over(const wire::PeerHeader& from);
  [[nodiscard]] VouchAnswer vouch();
  // Passes the news to the log. An election won here lets the no-op share the turn's sync.
  void on_synced(WriteId write, Duration mark_wait = {});

  // Counts the acknowledgements in the roster. Followers do it too, so that a replier need not
  // wait for the leader's word.
  void advance_commit();
  // Moves the entries whose bodies have come to the log, until those bodies fill `room`.
  void append_ready(uint64_t room);
  void poll();

  // The log is known to equal this term's leader's up to here.
  [[nodiscard]] Index matched() const;
  // What this replica may acknowledge: the durable part of that.
  [[nodiscard]] Index acknowledged() const;
  [[nodiscard]] Role role() const;
  // What its probation allows, whether or not it is a member: kWithheld, kMayVote or kProven.
  [[nodiscard]] Readiness readiness() const;
  // These four are explained in Probation and Stays.
  [[nodiscard]] bool on_probation() const { return probation_.has_value(); }
  [[nodiscard]] bool left_behind() const { return stays_.left_behind(); }
  [[nodiscard]] bool awaits_witnesses() const { return probation_ && probation_->waiting(); }
  [[nodiscard]] ReplicaSet awaited() const { return probation_ ? probation_->awaited() : 0; }
  // Whether it stood in this term because the last leader asked it to.
  [[nodiscard]] bool is_heir() const { return inherited_term_ == parts_.context.term; }
  Leader* leader() { return std::get_if<Leader>(&role_); }
  Follower* follower() { return std::get_if<Follower>(&role_); }

 private:
  template <class NewRole, class... Args>
  void become(const char* reason, Args&... args);
  void announce(const char* reason);
  void set_vote(Term term, ReplicaId voted_for);
  // How long the last leader may be silent before it is taken for gone.
  [[nodiscard]] Duration patience() const;
  // When this replica's turn to stand comes, in a silence that is given `timeout`.
  [[nodiscard]] Duration turn_after(Duration timeout) const;
  [[nodiscard]] Instant election_due() const;
  void restart_timer();
  // A leader that rests sends no heartbeats, and counts as heard until its excuse ends.
  void excuse_leader();
  void ask_for_votes(bool trial);
  void give_way(ReplicaId rival, const wire::VoteAsk& ask);
  void stand(const char* reason);
  void count_votes();
  void take_receipts();
  void on_later_stay();
  // Returns whether that is news.
  bool lose_proof(std::string_view why);
  void poll_election();
  void poll_probation();
  // Has the follower take a witness's log, or else the leader's again. A copy is as safe as late
  // appends from the leader that wrote it.
  void copy_from(ReplicaId witness);
  [[nodiscard]] bool copying() const { return parts_.context.witness != kNoReplica; }
  [[nodiscard]] bool abstains() const { return probation_ && probation_->abstains(); }
  [[nodiscard]] bool may_stand() const;
  [[nodiscard]] Ballot ballot() const;

  Parts parts_;
  std::variant<Candidate, Follower, Leader> role_;
  Role announced_ = Role::kCandidate;
  ReplicaId voted_for_;
  Stays stays_;
  std::optional<Probation> probation_;
  Chain copied_end_;  // Of the witness's log, when it last answered.
  Instant tail_due_;
  // Waits for the disk, and dies with the term.
  std::optional<std::pair<peers::Sender, Run>> vote_to_send_;
  std::optional<Instant> vote_written_;  // While it is on its way there.
  ReplicaSet trial_votes_ = 0;           // Empty unless a pre-vote is under way.
  Instant gave_way_ = kNever;  // The first time since it last heard a leader or a new term.

  Instant leader_heard_ = Instant::min();
  ReplicaId last_leader_ = kNoReplica;
  Term inherited_term_{};
  Instant election_due_;
  Instant disks_due_;  // No new election starts before this.
};

}  // namespace tessera::consensus
