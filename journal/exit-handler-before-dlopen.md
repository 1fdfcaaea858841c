# Exit handlers could not use a library that was loaded later

## Symptom

A tester, which is a model, found it. An exit handler that was registered before `dlopen` could neither write nor
detach.

## Cause

The library halted its event loops in an exit handler of its own, which ran first.

## Fix

It halts them in an ELF destructor, after all exit handlers, or when OpenSSL is cleaned up. Its exit handler only stops
using spdlog's registry.

## Test

`tests/cluster/test_library_host.py`: `test_exit_handler_from_before_dlopen_may_close_a_node`.

## Cost

A handler still cannot use the library after OpenSSL's own cleanup, which exists if the program initialized OpenSSL
first.
