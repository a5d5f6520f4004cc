#include "tessera/base/digests.h"

#ifdef TESSERA_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its old names, such as SHA1, are OpenSSL's too.
#include <intel-ipsec-mb.h>
#endif

#include <algorithm>
#include <memory>

#include "tessera/base/check.h"
#include "tessera/base/xxh3.h"

namespace tessera {

#ifdef TESSERA_IPSEC_MB
namespace {

// All 16 lanes take as long as the longest, which is about six times as long as it takes alone.
bool lanes_pay(std::span<const ByteView> inputs) {
  constexpr size_t kLanesThatPay = 7;
  constexpr size_t kMostLaneBytes = 32 * kKiB;  // A lane counts its bytes in 16 bits.
  size_t total = 0;
  size_t longest = 1;
  for (const ByteView input : inputs) {
    total += input.size();
    longest = std::max(longest, input.size());
  }
  return total >= kLanesThatPay * longest && longest <= kMostLaneBytes;
}

void digest_in_lanes(std::span<const ByteView> inputs, std::span<Digest> digests) {
  thread_local const auto owner = [] {
    std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> made(alloc_mb_mgr(0), free_mb_mgr);
    TESSERA_CHECK(made != nullptr);
    init_mb_mgr_auto(made.get(), nullptr);
    return made;
  }();
  IMB_MGR* lanes = owner.get();
  std::vector<std::array<uint64_t, 4>> whole(inputs.size());
  for (size_t i = 0; i < inputs.size(); ++i) {
    IMB_JOB* job = IMB_GET_NEXT_JOB(lanes);
    job->cipher_mode = IMB_CIPHER_NULL;
    job->cipher_direction = IMB_DIR_ENCRYPT;
    job->chain_order = IMB_ORDER_HASH_CIPHER;
    job->hash_alg = IMB_AUTH_SHA_256;
    job->src = inputs[i].data();
    job->hash_start_src_offset_in_bytes = 0;
    job->msg_len_to_hash_in_bytes = inputs[i].size();
    job->auth_tag_output = reinterpret_cast<uint8_t*>(whole[i].data());
    job->auth_tag_output_len_in_bytes = sizeof whole[i];
    for (job = IMB_SUBMIT_JOB_NOCHECK(lanes); job != nullptr; job = IMB_GET_COMPLETED_JOB(lanes)) {
      TESSERA_CHECK(job->status == IMB_STATUS_COMPLETED);
    }
  }
  while (const IMB_JOB* job = IMB_FLUSH_JOB(lanes)) {
    TESSERA_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
  clear_vector_state();
  for (size_t i = 0; i < inputs.size(); ++i) digests[i] = {{whole[i][0], whole[i][1], whole[i][2]}};
}

}  // namespace
#endif

void digests_of(std::span<const ByteView> inputs, std::span<Digest> digests) {
#ifdef TESSERA_IPSEC_MB
  if (lanes_pay(inputs)) return digest_in_lanes(inputs, digests);
#endif
  std::ranges::transform(inputs, digests.begin(), digest_of);
}

}  // namespace tessera
