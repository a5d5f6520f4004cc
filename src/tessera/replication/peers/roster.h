#pragma once

#include "tessera/replication/peers/clocks.h"
#include "tessera/replication/peers/paths.h"
#include "tessera/replication/ports/address_book.h"
#include "tessera/replication/wire/peer_messages.h"

namespace tessera::peers {

// One replica's last word. The roster holds one for this replica too.
struct Peer {
  Instant arrived = Instant::min();
  // The same, once its run has echoed this one. Until then the status may be a recording, and
  // serves only to answer it.
  Instant heard = Instant::min();
  Instant followed = Instant::min();  // When it last said that this replica leads.
  // It has said that it rests, so its silence counts only from here. That may be in the future.
  Instant excused = Instant::min();
  Run run;
  // The runs before this one, newest first, with the last serial heard from each.
  std::array<std::pair<Run, uint64_t>, 3> earlier_runs;
  wire::PeerHeader header;
  wire::Status status;    // Without its lists.
  Address source;         // Where that came from.
  bool answers = false;   // Its status echoes one of this run's, so it is no older than this run.
  Duration round_trip{};  // By that echo, or zero without one.
  bool from_a_pause = false;  // Its status may have waited here through one.
  bool refused = false;       // Since its last status, its host has said that nobody has its port.

  // Its echo shows that it was sent within the last few seconds.
  [[nodiscard]] bool is_recent() const {
    return answers && static_cast<UnixMs>(round_trip / 1ms) <= kMostClockGapMs;
  }

  // The last committed entry that it has synced. Unlike an acknowledgement, this outlives a term.
  Index reached{};
  // It keeps up if it reaches `goal`, the commit at `goal_set`, soon after.
  Index goal{};
  Instant goal_set;
  Instant slow_until = Instant::min();
};

// What each replica of the group last said, and what follows from that.
class Roster {
 public:
  Roster(Context& context, Directory& directory);

  // False for a report that is out of date, or comes from a machine that has been replaced.
  bool hear(const wire::PeerHeader& header, Run run, const wire::Status& status,
            Address source = {});
  // The host of this address has refused a datagram. Anybody can forge that word.
  void on_refused(Address to);
  // Fills in the clock readings of this replica's next status.
  void stamp(wire::Status& status);
  // Works out healthy() and failing() anew.
  void poll();

  // A **successor** runs on a new machine, and is to take a place that another still has. Until it
  // does, the replicas **tutor** it: they keep it in the guest's slot, send it their statuses, and
  // let it fetch what is committed. It counts in nothing. In a group of one, the successor in turn
  // keeps its only tutor in that slot.
  //
  // This makes it the guest for a few seconds, in place of any other.
  void tutor(const Replacement& replacement);
  [[nodiscard]] bool has_another_guest(const Replacement& replacement) const;
  // Whether it runs, as the guest or in its place.
  [[nodiscard]] bool hears_successor(const Replacement& replacement) const;
  // Takes the status if it is the guest's, and returns whether it is.
  bool hear_guest(const wire::PeerHeader& header, Run run, const wire::Status& status,
                  Address source);
  [[nodiscard]] bool is_guest(const wire::PeerHeader& header) const {
    return header.from == context_.guests_place && header.incarnation == guest_.incarnation;
  }
  // Turns a stamped status into one for the guest.
  void restamp_for_guest(wire::PeerHeader& header, wire::Status& status) const;
  [[nodiscard]] Directory& directory() const { return book_.directory(); }

  [[nodiscard]] const Peer& operator[](ReplicaId id) const { return peers_[id]; }
  // Zero if it is not known.
  [[nodiscard]] Address address(ReplicaId id) const;
  [[nodiscard]] NameTag name(ReplicaId id) const { return book_[id].name; }
  // As this host's cluster file has it.
  [[nodiscard]] std::string listed_name(ReplicaId id) const { return book_.listed_name(id); }
  // Whether its voter runs under a name that the place had left. Its files were moved back there.
  [[nodiscard]] bool moved_back(ReplicaId id) const {
    return votes(id) && context_.membership.members[id].has_left(peers_[id].header.name);
  }
  // A peer that rests counts as heard for as long as it is excused.
  [[nodiscard]] bool heard_within(ReplicaId id, Duration time) const {
    return std::max(peers_[id].heard, peers_[id].excused) >= context_.now - time;
  }
  // It has missed no more than two heartbeats.
  [[nodiscard]] bool alive(ReplicaId id) const {
    return heard_within(id, 3 * context_.settings.heartbeat);
  }
  // How long what a peer has said stands without being repeated. It spans an election.
  [[nodiscard]] Duration word_lasts() const {
    return std::max<Duration>(1s, 4 * context_.settings.heartbeat);
  }
  [[nodiscard]] bool heard_lately(ReplicaId id) const {
    return peers_[id].heard >= context_.now - word_lasts();
  }
  // Between the statuses of a replica that rests. If one is lost, the last still stands while its
  // sender is woken.
  [[nodiscard]] Duration rest_gap() const { return word_lasts() / 2; }
  // From now on, the silence of those that rest counts.
  void end_excuses();
  // The most rest that its peers allow this replica.
  [[nodiscard]] Activity rest_allowed() const;
  [[nodiscard]] ReplicaSet all_alive() const;
  [[nodiscard]] bool quorum_alive() const;
  // The same without excuses. An entry needs that, since its time comes from their clocks.
  [[nodiscard]] bool quorum_awake() const;
  // Whether any peer's last heartbeat, or the one before, has got through to here.
  [[nodiscard]] bool others_heard() const;
  // Whether it and a quorum of voters hear each other, as far as is known here.
  [[nodiscard]] bool electable(ReplicaId id) const;
  [[nodiscard]] bool votes(ReplicaId id) const {
    return context_.membership.votes(id, peers_[id].header.incarnation);
  }
  // By its last word, and the members here.
  [[nodiscard]] Readiness readiness(ReplicaId id) const;
  [[nodiscard]] bool would_vote(ReplicaId id) const { return readiness(id) >= Readiness::kMayVote; }
  // Whether a message comes from another process than the one that this replica sends to, such as
  // a replaced machine.
  [[nodiscard]] bool is_stray(const wire::PeerHeader& header, Run run, Address source) const;
  // Whether it votes, and has said within `time` that this replica leads. A later word to the
  // contrary does not count: one heartbeat held up behind a burst is enough to cause it.
  [[nodiscard]] bool follows(ReplicaId id, Duration time) const {
    const Peer& peer = peers_[id];
    const Instant excused = peer.status.leader == context_.id ? peer.excused : Instant::min();
    return votes(id) && std::max(peer.followed, excused) >= context_.now - time;
  }
  // Whether it has just been heard, and said that it leads or had yet to begin this term.
  [[nodiscard]] bool may_lead(ReplicaId id) const;
  // What it has acknowledged in the current term.
  [[nodiscard]] Index matched(ReplicaId id) const {
    return peers_[id].header.term == context_.term ? peers_[id].status.matched : Index{};
  }
  // The most that a quorum of voters has acknowledged, counting only those in `among`.
  [[nodiscard]] Index matched_by_quorum(ReplicaSet among) const;
  // Those that were not hollow when last heard.
  [[nodiscard]] ReplicaSet whole() const;
  // How long it has been short of something that is committed.
  [[nodiscard]] Duration lag(ReplicaId id) const;
  // When the furthest commit that anyone has reported was first reported.
  [[nodiscard]] Instant commit_moved() const { return commit_moved_; }
  // The leader's commit when this replica last got back in touch with it, or ended a catch-up.
  // Empty until then.
  [[nodiscard]] std::optional<Index> commit_on_return() const { return commit_on_return_; }
  // The voters that are alive, keep up, and can take duties.
  [[nodiscard]] ReplicaSet healthy() const { return healthy_; }
  [[nodiscard]] const Paths& paths() const { return paths_; }
  // How long ago a status should have come here, from any peer.
  [[nodiscard]] Duration own_queue() const;
  void on_body(Duration waited) { paths_.on_body(waited); }
  // The usual round trip to the peers that are worth asking, with the wait in this replica's
  // socket.
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // The same on empty paths.
  [[nodiscard]] Duration distance() const { return distance_; }
  // The newest grant that anyone has reported, or that this replica has issued.
  [[nodiscard]] const wire::IssuedGrant& grant() const { return grant_; }
  [[nodiscard]] bool grant_is_live() const {
    return grant_.under_way &&
           std::max(granted_, leader_excused()) >= context_.now - 3 * context_.settings.heartbeat;
  }
  [[nodiscard]] Instant leader_excused() const {
    return context_.leader == kNoReplica ? Instant::min() : peers_[context_.leader].excused;
  }
  // `age` is how long it has queued on its way here.
  void take(const wire::IssuedGrant& grant, Duration age = {});
  // Those of them that have the state to answer from.
  [[nodiscard]] ReplicaSet repliers() const {
    return healthy_ & whole() & ~in_doubt_ & ~wrong_keyed_;
  }
  // Those that no reply should wait for: silent, an election timeout behind, or without a vote.
  [[nodiscard]] ReplicaSet failing() const { return failing_; }
  // Those that take bodies. One that has missed a heartbeat may not be running, and then cannot say
  // that its queue is filling.
  [[nodiscard]] ReplicaSet open() const { return open_; }
  // How often a peer's status has not followed on from its last: it restarted, or time passed.
  [[nodiscard]] uint64_t breaks() const { return breaks_; }
  // Of those whose statuses are timely.
  [[nodiscard]] Clocks clocks() const;
  // The time for an entry. Empty while the clocks that are heard are too few, or cannot be told
  // apart.
  [[nodiscard]] std::optional<Reading> time() const;
  // Whether enough are heard, and have yet given no time for longer than late statuses explain.
  [[nodiscard]] bool clocks_are_split() const { return split_since_ < context_.now - word_lasts(); }
  // Those that lack the sale key that a quorum uses. No client hears them.
  [[nodiscard]] ReplicaSet wrong_keyed() const { return wrong_keyed_; }

 private:
  struct Guest {
    std::string name;  // Empty for a tutor.
    Incarnation incarnation = Incarnation::kNone;
    Address address;
    Instant until;
  };

  void receive_guest(ReplicaId place, Guest guest);
  void poll_guest();
  // Whether that is a reading of this run's clock, as a peer echoes it.
  [[nodiscard]] bool is_own_echo(uint64_t echo_us) const {
    return echo_us >= first_us_ && echo_us <= run_clock_us() + context_.settings.heartbeat.count();
  }
  // Zero if it has been silent.
  [[nodiscard]] uint64_t echo_for(ReplicaId id) const {
    const Peer& peer = peers_[id];
    return arrived_lately(id) ? peer.status.sent_us + (context_.now - peer.arrived).count() : 0;
  }
  [[nodiscard]] bool arrived_within(ReplicaId id, Duration time) const {
    return std::max(peers_[id].arrived, peers_[id].excused) >= context_.now - time;
  }
  [[nodiscard]] bool arrived_lately(ReplicaId id) const {
    return peers_[id].arrived >= context_.now - word_lasts();
  }
  [[nodiscard]] bool awake(ReplicaId id) const {
    return peers_[id].heard >= context_.now - 3 * context_.settings.heartbeat;
  }
  [[nodiscard]] bool is_timely(ReplicaId id) const;
  [[nodiscard]] bool replaced(const Peer& peer) const;
  // Whether it comes from a run or a machine that has lost the place's name to the one last heard.
  [[nodiscard]] bool displaced(const Peer& peer) const;
  [[nodiscard]] bool outdated(const wire::PeerHeader& header, Run run,
                              const wire::Status& status) const;

  void wake_rested(ReplicaSet rested);
  void note_return();
  void compare_keys();
  void time_paths();
  void note_turn();
  [[nodiscard]] uint64_t run_clock_us() const {
    return first_us_ + (context_.now - began_).count();
  }
  void reckon_time();
  [[nodiscard]] std::optional<UnixMs> reckoning() const;

  Context& context_;
  Paths paths_;
  Duration round_trip_{};
  Duration distance_{};
  wire::IssuedGrant grant_;
  Instant granted_ = Instant::min();
  AddressBook book_;
  Instant began_;
  Instant last_turn_;
  Instant backlog_read_ = Instant::min();  // What came in the last long gap between turns.
  uint64_t first_us_;  // Random, so that an echo of an earlier run's clock is out of range.
  std::array<Peer, kMaxPeerSlots> peers_;
  Guest guest_;
  // The group's time, and when it was that.
  std::optional<std::pair<UnixMs, Instant>> known_time_;
  bool time_is_borrowed_ = true;  // It has yet to see a quorum's clocks agree.
  Instant split_since_ = kNever;
  Index furthest_commit_{};
  Instant commit_moved_;
  std::optional<Index> commit_on_return_;
  ReplicaSet healthy_ = 0;
  ReplicaSet failing_ = 0;
  ReplicaSet open_ = 0;
  ReplicaSet in_doubt_ = 0;
  ReplicaSet wrong_keyed_ = 0;
  uint64_t breaks_ = 0;
};

}  // namespace tessera::peers
