# An empty option value selected the default

A tester, a model, ran `volume delete data --yes --cluster "$UNSET"`, which deleted the volume of the default cluster.

**Cause.** Options keep their value in a string, and an empty one meant "absent". `--config`, `--exec`, `--state-directory` and others
had the same flaw.

**Fix.** One validator on every option and argument makes an empty value a usage error. An empty `TWINBLOCK_CLUSTER` still counts as
unset, as is usual for environment variables.

**Cost.** A script that passed an empty value to get the default must omit the option.

**Test.** `test_empty_option_value_does_not_select_the_default`.
