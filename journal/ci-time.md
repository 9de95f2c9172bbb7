# The time that CI takes

## Problem

CI took 21 minutes on 32 cores. It builds the code three times, and runs the tests on each build.

| Where the time went | Seen in |
|---|---|
| `ctest` ran one process for each folder, and `net_test` alone waited for 60 s | GoogleTest's report |
| Eleven end-to-end tests ran at once, and used about 11 cores | `pytest --durations`, and its processor time |
| Every file that could fail compiled its own `std::format`, and every command its own CLI11 | Timing eight sample files |

## Options

| Option | Result |
|---|---|
| **`Fail` formats out of line, and CLI11 is compiled once** | The sample files take 66 s of processor time in place of 92 |
| **One process for each unit test** | 17 s in place of 60 |
| **Compile the next step at idle priority while tests run** | Hides the TSan build and the linters |
| **16 end-to-end tests at once** | 122 s, though the tests have grown from 553 to 625 |
| Asio compiled once | No gain that could be told from noise |
| `-Og` for ASan | A fifth less to compile. Not taken, since the tests would run slower. |
| Precompiled headers | Not tried. Parsing is about 40% of a file's time, but clang-tidy reads the same compile commands and can't use GCC's. |

The release tests still run alone, since some race a timeout.

With a process for each test, two power-cut tests were the whole wait under TSan: 107 s with the machine idle. No clock
affects them, so they now run beside the end-to-end tests.

## Result

One run from a new clone, with an empty compiler cache, took 14 minutes 5 seconds.

| Step | Seconds |
|---|--:|
| The tool environment and the release build | 111 |
| Its tests | 141 |
| The ASan build | 134 |
| Its tests, beside the TSan build | 240 |
| The TSan tests, beside the linters and the fuzzers' build | 188 |
| Fuzzing | 32 |

That is 20,000 processor-seconds, so on two cores CI would take nearly three hours. The release build is 2,600 of them,
and the program alone 2,150.

## After workers, lakes and the patched engine

The end-to-end tests have grown from 625 to 1,402, and CI now misses its aim of 15 minutes. A run from a new clone of `4802b6a`,
with a warm compiler cache, took 22 minutes 26 seconds. The history checker shared the machine for the first six. A run that had to
compile more, at a load of 50 to 90, took 29 minutes. An empty cache adds the engine's 70 minutes of processor time and most of three
builds, and has not been timed as a whole.

| Step | Seconds |
|---|--:|
| The tool environment and the release build | 102 |
| Its tests | 254 |
| The ASan build | 35 |
| Its tests, beside the TSan build | 495 |
| The TSan tests, beside the linters and the fuzzers' build | 427 |
| Fuzzing | 33 |

The two sanitized runs are two thirds of it. We kept them whole, because TSan alone found a pair of locks taken in both orders, and
a slow ASan run showed that a scan still evicted the hot set. Running them side by side is untried.
