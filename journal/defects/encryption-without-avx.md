# Every program died in its first handshake if the kernel had disabled AVX

## Symptom

A tester, which is a model, found it in release 1.2.0. After a boot with `clearcpuid=avx`, each command and server ended with SIGILL in `libIPSec_MB`.

## Cause

`init_mb_mgr_auto` of intel-ipsec-mb 1.3 reads only CPUID, and not XCR0; see its `lib/x86_64/cpu_feature.c`. Its AVX2 code also uses MOVBE without a
test.

## Fix

The program selects the code by the x86-64 levels of `__builtin_cpu_supports`, which include both conditions.

## Test

`tests/cluster/platform/test_processor_models.py`. `Haswell,-xsave` and `Haswell,-movbe` failed.

## Cost

A processor with AVX but without AVX2 now uses the SSE code. That was not measured.
