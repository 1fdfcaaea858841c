# A resize during an attach never reached the device

**Found by** a tester, which is a model, in a guest.

**Symptom.** A volume grew after the kernel had connected its `nbd-device`, and before `attach` returned. The status showed the new size, and the device kept the old one.

**Cause.** The export gets its resize callback when it is published. It had already noted the size, so no later change reported it. The saved size stayed old too, for every front end.

**Fix.** An attach compares the sizes once it has published the export, as a resumption does.

**Cost.** None.

**Test.** `test_resize_during_the_attach_reaches_the_device` in `tests/guest/test_device_connections.py`.
