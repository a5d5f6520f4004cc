#include "tessera/net/cipher.h"

#ifdef TESSERA_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

namespace tessera::net {
namespace {

// Only its table of functions is used, so threads can share it.
const IMB_MGR* open_library() {
  constexpr uint64_t kNeeded = IMB_CPUFLAGS_AVX512 | IMB_FEATURE_VAES | IMB_FEATURE_VPCLMULQDQ;
  if ((imb_get_feature_flags() & kNeeded) != kNeeded) return nullptr;
  IMB_MGR* const library = alloc_mb_mgr(0);
  if (library == nullptr) throw std::bad_alloc();
  init_mb_mgr_avx512(library);
  return library;
}

class VectorCipher final : public Cipher {
 public:
  VectorCipher(const IMB_MGR* library, const Key& key) : library_(library) {
    IMB_AES128_GCM_PRE(library_, key.data(), &key_);
  }
  ~VectorCipher() override { OPENSSL_cleanse(&key_, sizeof key_); }

  void encrypt(ByteView header, ByteView head, ByteView tail, std::span<uint8_t> out) override {
    gcm_context_data context;
    IMB_AES128_GCM_INIT(library_, &key_, &context, header.last(kNonceBytes).data(), header.data(),
                        header.size());
    for (const ByteView part : {head, tail}) {
      if (part.empty()) continue;
      IMB_AES128_GCM_ENC_UPDATE(library_, &key_, &context, out.data(), part.data(), part.size());
      out = out.subspan(part.size());
    }
    IMB_AES128_GCM_ENC_FINALIZE(library_, &key_, &context, out.data(), kTagBytes);
  }

  bool decrypt(ByteView header, std::span<uint8_t> sealed) override {
    gcm_context_data context;
    std::array<uint8_t, kTagBytes> tag{};
    IMB_AES128_GCM_DEC(library_, &key_, &context, sealed.data(), sealed.data(),
                       sealed.size() - kTagBytes, header.last(kNonceBytes).data(), header.data(),
                       header.size(), tag.data(), kTagBytes);
    return CRYPTO_memcmp(tag.data(), sealed.last(kTagBytes).data(), kTagBytes) == 0;
  }

 private:
  alignas(64) gcm_key_data key_;  // The library needs this, and its header does not say so.
  const IMB_MGR* library_;
};

}  // namespace

std::unique_ptr<Cipher> make_vector_cipher(const Cipher::Key& key) {
  static const IMB_MGR* const library = open_library();
  if (library == nullptr) return nullptr;
  return std::make_unique<VectorCipher>(library, key);
}

}  // namespace tessera::net

#else

std::unique_ptr<tessera::net::Cipher> tessera::net::make_vector_cipher(const Cipher::Key& /*key*/) {
  return nullptr;
}

#endif
