#include "tessera/host/server/hold.h"

#include <spdlog/spdlog.h>

#include "tessera/host/admin/responder.h"
#include "tessera/host/config/address.h"
#include "tessera/host/os/generation.h"
#include "tessera/host/rocks/rocks_backend.h"
#include "tessera/host/server/checkpoint_record.h"
#include "tessera/host/server/founding_state.h"
#include "tessera/host/server/marks_folder.h"
#include "tessera/host/server/recover.h"
#include "tessera/host/server/testimony.h"

namespace tessera::server {
namespace {

constexpr Duration kHoldTurn = 100ms;
constexpr const char* kFencedText =
    "it is fenced. If its group has no leader, run `tessera recover` again. If the group has moved "
    "to other machines, this one can be wiped. After --accept-loss, first save its orders with "
    "`tessera dump-log`";

std::optional<CheckpointMeta> checkpoint_despite_damage(const storage::Path& folder) {
  const storage::Path state = storage::state_folder_of(folder);
  try {
    if (std::optional<CheckpointMeta> meta = checkpoint_in(state)) return meta;
  } catch (const state::Damaged& damage) {
    spdlog::warn("in {}, {}", state.string(), damage.what());
  } catch (const MustRejoin& damage) {
    spdlog::warn("in {}, {}", state.string(), damage.what());
  }
  const std::optional<Bytes> recorded = recorded_checkpoint(state);
  return recorded ? decode_meta(*recorded) : std::nullopt;
}

class Hold final : private recovery::HolderPorts {
 public:
  Hold(const Options& options, const HoldOptions& how, Whereabouts& whereabouts, Link& link)
      : options_(options),
        how_(how),
        whereabouts_(whereabouts),
        link_(link),
        directory_(disk_, directory_options(options), checkpoint_despite_damage),
        holder_(describe_files(), directory_.fence(), *this),
        responder_(options.replica, link.run(), link, std::bind_front(&Hold::answer, this)) {}

  void run() {
    if (how_.charter) holder_.on_call({recovery::PutFence{*how_.charter}});
    if (how_.lent && options_.cluster.groups.size() > 1 && directory_.fence().charters.empty())
      testimony_ = testimony_of(directory_, options_);
    announce(holder_.on_call({}));
    link_.discard_waiting();
    while (!over_) {
      std::array<pollfd, 4> inputs{{{how_.stop_fd, POLLIN},
                                    {link_.socket(Link::Port::kData).fd(), POLLIN},
                                    {link_.socket(Link::Port::kControl).fd(), POLLIN},
                                    {mailbox_.fd(), POLLIN}}};
      holder_.poll(net::now());
      mailbox_.wait(inputs, net::now() + kHoldTurn);
      if (inputs[0].revents != 0) throw StoppedWaiting();
      link_.set_keys(whereabouts_.keys());
      link_.follow(whereabouts_.binding());
      for (const Link::Port port : {Link::Port::kData, Link::Port::kControl}) {
        link_.receive(port, [this](const Datagram& datagram) { on_datagram(datagram); });
      }
      if (const auto& later = link_.later_generation(); later && later->at != Address{}) {
        holder_.on_called_by(later->generation, config::to_string(later->at));
      }
      mailbox_.run_tasks();
      if (!over_) founding_.close_idle(net::now());
      link_.flush(false);
    }
  }

 private:
  recovery::Holding describe_files() {
    recovery::Holding files = directory_.holding();
    files.lent = how_.lent;
    for (size_t id = 0; id < options_.group_size(); ++id) {
      files.names.push_back(whereabouts_.name_of(id));
    }
    return files;
  }

  void announce(const recovery::Holding& holding) const {
    const std::string log = fmt::format(
        "Its best log reaches index {}{}", number(holding.log.last),
        holding.doubt.empty() ? "" : ". Its fence does not count, because " + holding.doubt);
    if (!how_.lent) return spdlog::warn("{}. {}", kFencedText, log);
    fmt::print("Lending {} to `tessera recover`, as replica {} of group {} at {}. {}.\n",
               options_.data_folder.string(), options_.replica, options_.group,
               whereabouts_.name_of(options_.replica), log);
    std::fflush(stdout);
  }

  void on_datagram(const Datagram& datagram) {
    if (os::machine_generation() != how_.machine_generation) throw MachineRestored();
    if (!over_ && admin::Responder::claims(datagram.message)) {
      responder_.on_datagram(datagram, net::now());
    } else if (datagram.key == KeyKind::kSale || datagram.key == KeyKind::kOperator) {
      const KeyKind key =
          wire::Origin{datagram.from, datagram.key == KeyKind::kOperator}.reply_key();
      if (const auto group = net::group_of_scout(datagram)) whereabouts_.note_group(*group);
      for (const Bytes& answer :
           net::answers_to_scout(datagram, options_.replica, *whereabouts_.gazetteer())) {
        link_.send({&datagram.from, 1}, key, answer, {});
      }
    }
  }

  void answer(const admin::Request& request, const admin::Responder::Respond& respond) {
    const auto encoded = [respond]<class T>(const admin::Answered<T>& given) {
      respond({given.value ? std::optional(encode(*given.value)) : std::nullopt, given.error});
    };
    if (const auto* call = std::get_if<recovery::Call>(&request)) {
      recovery::Holding holding = holder_.on_call(*call);
      holding.groups = whereabouts_.groups().size();
      holding.groups_known = whereabouts_.groups_known();
      // Once it is fenced, a later generation may log what these files lack.
      if (holding.charters.empty()) holding.testimony = testimony_;
      respond({encode(holding)});
    } else if (const auto* where = std::get_if<admin::GetWhereabouts>(&request)) {
      respond({encode(whereabouts_.gazetteer()->of(where->group))});
    } else if (const auto* open = std::get_if<admin::OpenBackup>(&request)) {
      founding_.source_of(*open).open(net::now(), encoded);
    } else if (const auto* read = std::get_if<admin::ReadBackup>(&request)) {
      founding_.source_of(read->id).read(*read, net::now(), encoded);
    } else if (const auto* close = std::get_if<admin::CloseBackup>(&request)) {
      founding_.source_of(close->id).close(close->id);
      respond({encode(admin::Done{})});
    } else {
      respond({.error = how_.lent ? "it only lends its files to `tessera recover`" : kFencedText});
    }
  }

  void write_fence(const recovery::Fence& fence) override {
    directory_.write_fence(fence);
    spdlog::warn("fenced for generation {}", number(fence.charters.back().generation));
  }

  void found(const Lineage& lineage, Incarnation incarnation) override {
    founding_.close();
    directory_.found(lineage, incarnation);
    spdlog::info("founding generation {}", number(lineage.generation));
    over_ = true;
  }

  void join(const Lineage& lineage) override {
    founding_.close();
    disk_.remove(directory_.founding_folder());
    if (!how_.lent) directory_.join(lineage);
    spdlog::info("generation {} of its group has a leader", number(lineage.generation));
    over_ = true;
  }

  void build(const recovery::Build& build, Done done) override {
    founding_.build(build, whereabouts_.keys(), std::move(done));
  }

  void fetch(const recovery::Fetch& fetch, Done done) override {
    founding_.fetch(fetch, whereabouts_.keys(), std::move(done));
  }

  void ask(const std::vector<std::string>& names, const recovery::Call& call,
           std::function<void(std::vector<recovery::Holding>)> done) override {
    asker_.post([this, names, call, done = std::move(done)] {
      if (!client_) client_.emplace(options_.cluster, whereabouts_.keys());
      std::vector<admin::Client::Call> calls;
      calls.reserve(names.size());
      for (const std::string& name : names)
        calls.push_back({{options_.group, kNoReplica}, call, name});
      std::vector<recovery::Holding> answers;
      for (auto& answer : client_->call_named<recovery::Holding>(calls, kAskPatience)) {
        if (answer.value) answers.push_back(std::move(*answer.value));
      }
      mailbox_.post([done, answers = std::move(answers)] { done(answers); });
    });
  }

  void point_to(const recovery::Holding& ready) override {
    if (ready.log.members.since > ready.log.commit) return;
    whereabouts_.learn({options_.group, ready.lineage.generation, ready.log.members});
  }

  bool is_here(const std::string& name) override {
    const std::string own = whereabouts_.name_of(options_.replica);
    const Address there = whereabouts_.resolve(name);
    return name == own || (there != Address{} && there == whereabouts_.resolve(own));
  }

  // The hold cannot end during an ask, so a longer one would hold up the replica's start.
  static constexpr Duration kAskPatience = 400ms;

  const Options& options_;
  const HoldOptions& how_;
  Whereabouts& whereabouts_;
  Link& link_;
  bool over_ = false;
  storage::RealDisk disk_;
  net::Mailbox mailbox_;
  holding::HeldDirectory directory_;
  recovery::Holder holder_;
  std::optional<recovery::Testimony> testimony_;
  admin::Responder responder_;
  FoundingState founding_{options_, directory_, mailbox_};
  std::optional<admin::Client> client_;  // Belongs to `asker_`.
  Worker asker_{"holder", mailbox_};
};

}  // namespace

void yield_to_later_generation(const Link& link) {
  const std::optional<Link::Later>& later = link.later_generation();
  if (!later) return;
  std::vector<std::string> names;
  if (later->at != Address{}) names.push_back(config::to_string(later->at));
  throw MustHold(recovery::hearsay(later->generation, names));
}

void yield_to_later_generation(const Host& host) {
  const GroupId group = host.options.group;
  const auto told = host.whereabouts.gazetteer()->of(group);
  if (!told || told->generation <= host.directory.lineage().generation) return;
  throw MustHold(
      recovery::hearsay(told->generation, told->members, host.whereabouts.groups()[group].names));
}

void hold(const Options& options, const HoldOptions& how, Whereabouts& whereabouts, Link& link) {
  Hold(options, how, whereabouts, link).run();
}

}  // namespace tessera::server
