// The functions of this folder are plain loops, which the compiler turns into vector instructions.
// It builds each for AVX-512, for AVX2 and for any x86-64, and the loader picks one of the three.
// All give the same bits.
#pragma once

// Before a loop whose output may be one of its inputs, but overlaps none otherwise.
#ifdef __clang__
#define LACUNA_IN_PLACE
#else
#define LACUNA_IN_PLACE _Pragma("GCC ivdep")
#endif

// The loader picks before a sanitizer has started, so a sanitized build has only the plainest.
#if defined(__clang__) || defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define LACUNA_CLONED [[gnu::flatten]]
#else
#define LACUNA_CLONED \
  [[gnu::flatten, gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#endif
