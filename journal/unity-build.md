# Compiling the files of a directory together

**Problem.** A clean build of 0.4.0 took 53 CPU-minutes for 622 files (32 cores, g++ 12, `-O2 -g1`), so a newcomer with two cores waited half an hour.
Parsing headers and instantiating their templates was about three quarters of a typical file's time.

| Option | CPU-minutes for `obt` | Verdict |
|---|---|---|
| One command for each file | 53.4 | 0.4.0 |
| 83 units of at most 12 files, with lazy `OBT_FIELDS` | 21.5 | Chosen |

Both are single runs on one machine, partly at the same time. An earlier review had measured the other options on 17 files, against about 200 CPU s: `-g0` 188, `-O1` 152,
precompiled library headers 170, lazy fields 134, lazy fields with precompiled project headers 100, two unity units 72 to 87. It found that lazy fields add nothing to a unity build.
They stay because they help the 175 test files, which are still compiled singly and take 19 CPU-minutes.

**Why not CMake's `UNITY_BUILD`.** Its units include absolute paths, so a compiler cache shares nothing between checkouts, and its batches cross directories, so a new file could make any two
file-local names collide. `cmake/layers.cmake` writes relative includes and keeps a unit within one directory. With ccache, a second checkout builds in 3 s.

**Why tests are not in units.** Nearly every test file has file-local fixtures with common names, and a test is edited and rebuilt more often than anything else.

**What it cost.** 24 file-local names were renamed. One collision was with a header's `StreamSnapshot`, and showed as errors inside that header. Three classes had members of a type in an anonymous namespace,
which g++ accepts only in the main file. Inlining across files raised one false `-Wmaybe-uninitialized`. `misc-unused-using-decls` checks only main files, so `make lint` runs it by itself on the files with such a declaration.
A missing `#include` can now go unnoticed; `-DUNITY_UNITS=OFF` shows it.

**Layout.** The 29 libraries became nine. `push/` and `pull/` had each been split by role inside, and no file of one role included another role's except in three places, so they were regrouped as `roles/orbital`, `station` and `gateway`.
The review's sketch had `messaging` in `transport/`, but it depends on the custody store, so it is in `custody/`. `status/` is in `archive/` until deletions stop using its catalog.

**A later check.** With the outbox and crosslinks added, a fresh clone took 21.9 CPU-minutes (58 s on 32 idle cores), and its largest compiler process 1.2 GiB. Four files already lacked an `#include`.

**CI.** It took about 50 minutes with its stages in sequence. It now builds one old release instead of two, runs the linters and the other builds at low priority beside the system tests, and starts the largest
test files first: with the default order, one file of 70 tests ran alone for the last five minutes. One run then took 1,245 s, on a machine that had other work. The system tests are 563 s of that.
A compiler cache that rewrites paths breaks the arm64 build, because CMake then misses the sysroot among the implicit include directories.
