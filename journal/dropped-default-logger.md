# The library crashed after the program shut spdlog down

## Symptom

A tester, which is a model, found it. After `spdlog::drop_all()`, the library's next warning caused SIGSEGV.

## Cause

The library logged through the default logger of the registry that it shares with the program.

## Fix

The library has a logger outside the registry. It forwards each message to the program's default logger if there is one
with a name.

## Test

`tests/cluster/test_library_host.py`: `LogsAfterTheProgramDropsItsLogger`.

## Cost

The program's logger gets no debug messages. The library no longer replaces spdlog's built-in default logger.
