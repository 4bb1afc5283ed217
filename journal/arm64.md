# Building for arm64

## Problem

Orbital computers are mostly Arm. The packet cipher used intel-ipsec-mb, partly through symbols that its header does not declare,
and SHA-256 had an AVX-512 path without a guard.

## Options

| Decision | Alternative | Why it lost |
|---|---|---|
| intel-ipsec-mb on x86-64, OpenSSL on arm64 | OpenSSL on both | Version 3.0 has no VAES code for GCM, and the sender's CPU time is a target. Not measured again. |
| `init_mb_mgr_auto()` | Our own choice among the library's symbols | They are private. The price is about 3 MB of the library's pages in memory. |
| A sysroot of unpacked arm64 packages | Multiarch packages on the host | It needs root, and forces the host's libraries to the same versions. |
| The Depends field from the sysroot's `shlibs` | `dpkg-shlibdeps` | It needs the libraries installed. Our field is stricter than necessary. |

The sysroot takes 40 s and 390 MB to create. The only other source change was for a `std::array` of Highway vectors, which g++ 12
cannot construct for NEON.

## Tests

qemu runs the simulations of links and fleets too slowly for CI: about 60 tests exceeded 15 s on a busy machine. Those suites are
left out, as are the tests of socket options that qemu-user lacks. No speed was measured on Arm hardware.
