# An IPv6 `advertised_host` without brackets broke `--exec`

**Symptom.** A tester, which is a model, found this on real processes.
With `advertised_host = "::1"`, IO worked, but `target stop --exec` failed with "the address of target-1 is unknown".

**Cause.** The target appended its port and advertised `::1:7100`, which `parse_address` refuses.

**Fix.** Reading the configuration adds the brackets.

**Cost.** None. A target of an earlier release still needs the brackets in its file.

**Test.** `test_exec_command_gets_an_advertised_ipv6_address_without_brackets`.
