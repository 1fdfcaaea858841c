# `advertised_host` accepted a port

**Symptom.** A tester, which is a model, suspected it, and a test on real processes confirmed it.
`target run --check` accepted `advertised_host = "store-1:7100"`. The target then advertised `store-1:7100:PORT`, which no client can dial.

**Cause.** The key had no validation.

**Fix.** A value of the form `HOST:PORT` is refused. An IPv6 address is still accepted with or without brackets.

**Cost.** None.

**Test.** `test_configuration_check_refuses_an_advertised_host_with_a_port`.

A second tester found that an [IPv6 address without brackets](advertised-ipv6-host-without-brackets.md) broke `--exec`.
