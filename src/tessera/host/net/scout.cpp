#include "tessera/host/net/scout.h"

#include "tessera/base/codec.h"
#include "tessera/replication/wire/client_messages.h"

namespace tessera::net {

Scout::Scout(Atlas& atlas, Gazetteer& gazetteer, Endpoint& endpoint, KeyKind role)
    : atlas_(atlas),
      gazetteer_(gazetteer),
      endpoint_(endpoint),
      role_(role),
      group_turn_(endpoint.run().low) {}

void Scout::ask(GroupId group, std::span<const std::string> names) {
  wire::MembersAsk question;
  // Even a group that has never moved names itself, for a machine whose cluster file lacks it.
  if (own_) question.own = Whereabouts{.group = *own_};
  for (Whereabouts& heard : gazetteer_.all()) {
    question.known.push_back(heard.version());
    if (heard.group == own_) question.own = std::move(heard);
  }
  const Bytes message = encode(wire::ToReplica(std::move(question)));
  for (const std::string& name : names) {
    const Address to = atlas_.resolve(name);
    if (to != Address{}) endpoint_.send(group, {&to, 1}, role_, message, {});
  }
}

void Scout::ask_one(GroupId group) {
  const std::vector<std::string> names = gazetteer_.names_given(group, atlas_.group(group).names);
  uint64_t& turn = replica_turns_.try_emplace(group, endpoint_.run().high).first->second;
  if (!names.empty()) ask(group, {&names[++turn % names.size()], 1});
}

void Scout::ask_all(GroupId group) {
  const std::vector<std::string> listed = atlas_.group(group).names;
  std::vector<std::string> names = gazetteer_.names_given(group, listed);
  for (size_t id = 0; id < listed.size(); ++id) {
    if (names[id] != listed[id]) names.push_back(listed[id]);
  }
  ask(group, names);
}

std::optional<GroupId> Scout::next_group(std::optional<GroupId> except) {
  const size_t count = atlas_.group_count();
  for (size_t step = 0; step < count; ++step) {
    const auto group = static_cast<GroupId>(++group_turn_ % count);
    if (group != except && !atlas_.group(group).retired) return group;
  }
  return std::nullopt;
}

bool Scout::raise_generations() {
  bool raised = false;
  for (const Whereabouts& heard : gazetteer_.all()) {
    raised |= heard.generation > endpoint_.generation(heard.group);
    endpoint_.raise_generation(heard.group, heard.generation);
  }
  return raised;
}

bool Scout::hear(const Datagram& reply) {
  static const auto tag = static_cast<uint8_t>(wire::ClientNews(Whereabouts{}).index());
  wire::FeedbackHead feedback;
  Run run;
  uint8_t kind = 0;
  Reader reader(reply.message);
  if (!reader.get(feedback, run, kind) || run != endpoint_.run()) return false;
  if (kind == tag) {
    if (Whereabouts heard; reader.get(heard)) gazetteer_.learn(heard);
  }
  return feedback.leader != kNoReplica;
}

std::optional<GroupId> group_of_scout(const Datagram& datagram) {
  if (datagram.key != KeyKind::kOperator) return std::nullopt;
  const auto message = decode<wire::ToReplica>(datagram.message);
  const auto* ask = message ? std::get_if<wire::MembersAsk>(&*message) : nullptr;
  return ask != nullptr && ask->own ? std::optional(ask->own->group) : std::nullopt;
}

std::vector<Bytes> answers_to_scout(const Datagram& datagram, ReplicaId from,
                                    const Gazetteer& gazetteer) {
  std::vector<Bytes> answers;
  const auto message = decode<wire::ToReplica>(datagram.message);
  const auto* ask = message ? std::get_if<wire::MembersAsk>(&*message) : nullptr;
  if (ask == nullptr) return answers;
  for (Whereabouts& heard : ask->news_among(gazetteer.all())) {
    answers.push_back(encode(wire::ToClient{{from}, datagram.run, std::move(heard)}));
  }
  return answers;
}

}  // namespace tessera::net
