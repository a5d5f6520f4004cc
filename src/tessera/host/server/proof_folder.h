// Where a replica keeps its proof, and whether the next start will find it there.
#pragma once

#include "tessera/host/server/server.h"
#include "tessera/host/storage/proof.h"

namespace tessera::server {

std::filesystem::path proofs_folder(const Options& options);

struct ProofPlace {
  std::shared_ptr<storage::Memory> memory;  // Null for a group of one, or if there is no place.
  std::string problem;  // Why no proof will outlive this process, for the operator. Or empty.
};
ProofPlace open_proof_place(const Options& options);

}  // namespace tessera::server
