#include "tessera/base/digests.h"

#ifdef TESSERA_IPSEC_MB
#define NO_COMPAT_IMB_API_053  // Its old names, such as SHA1, are OpenSSL's too.
#include <intel-ipsec-mb.h>
#endif

#include <algorithm>
#include <memory>

#include "tessera/base/check.h"
#include "tessera/base/per_thread.h"
#include "tessera/base/prefetch.h"

namespace tessera {

#ifdef TESSERA_IPSEC_MB
namespace {

// A lane counts its bytes in 16 bits.
constexpr size_t kMostLaneBytes = 32 * kKiB;
// The inputs have mostly left the cache. The processor fetches the rest of a long one by itself.
constexpr size_t kPrefetchedBytes = kKiB;
constexpr size_t kInputsAhead = 2;

// A SHA instruction waits for the one before, so two inputs in step take little longer than one.
// Only the library's code for SSE uses those instructions.
IMB_MGR* lanes_of_this_thread() {
  return per_thread([] {
           std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> made(alloc_mb_mgr(0), free_mb_mgr);
           TESSERA_CHECK(made != nullptr);
           init_mb_mgr_sse(made.get());
           return made;
         })
      .get();
}

void start_digest(IMB_MGR* lanes, ByteView input, std::array<uint64_t, 4>& whole) {
  IMB_JOB* job = IMB_GET_NEXT_JOB(lanes);
  job->cipher_mode = IMB_CIPHER_NULL;
  job->cipher_direction = IMB_DIR_ENCRYPT;
  job->chain_order = IMB_ORDER_HASH_CIPHER;
  job->hash_alg = IMB_AUTH_SHA_256;
  job->src = input.data();
  job->hash_start_src_offset_in_bytes = 0;
  job->msg_len_to_hash_in_bytes = input.size();
  job->auth_tag_output = reinterpret_cast<uint8_t*>(whole.data());
  job->auth_tag_output_len_in_bytes = sizeof whole;
  for (job = IMB_SUBMIT_JOB_NOCHECK(lanes); job != nullptr; job = IMB_GET_COMPLETED_JOB(lanes)) {
    TESSERA_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
}

bool fits_a_lane(ByteView input) { return !input.empty() && input.size() <= kMostLaneBytes; }

void digest_in_lanes(std::span<const ByteView> inputs, std::span<Digest> digests) {
  IMB_MGR* lanes = lanes_of_this_thread();
  std::vector<std::array<uint64_t, 4>> whole(inputs.size());
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (i + kInputsAhead < inputs.size()) {
      const ByteView later = inputs[i + kInputsAhead];
      prefetch(later.data(), std::min(later.size(), kPrefetchedBytes));
    }
    start_digest(lanes, inputs[i], whole[i]);
  }
  while (const IMB_JOB* job = IMB_FLUSH_JOB(lanes)) {
    TESSERA_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
  for (size_t i = 0; i < inputs.size(); ++i) digests[i] = {{whole[i][0], whole[i][1], whole[i][2]}};
}

}  // namespace
#endif

void digests_of(std::span<const ByteView> inputs, std::span<Digest> digests) {
#ifdef TESSERA_IPSEC_MB
  if (inputs.size() > 1 && std::ranges::all_of(inputs, fits_a_lane))
    return digest_in_lanes(inputs, digests);
#endif
  std::ranges::transform(inputs, digests.begin(), digest_of);
}

}  // namespace tessera
