// xxHash once more, compiled for AVX2 and with this prefix on its names. Debian's static library has only SSE2.
#if defined(__x86_64__)
#define XXH_NAMESPACE avx2_
#define XXH_STATIC_LINKING_ONLY
#define XXH_IMPLEMENTATION
#include <xxhash.h>
#endif
