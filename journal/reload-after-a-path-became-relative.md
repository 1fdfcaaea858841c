# A reload dropped drives whose paths a command had made relative

**Symptom.** A tester, which is a model, ran a target with a relative `--config` and absolute drive paths. After `drive add` and SIGHUP, the status listed each
healthy drive a second time, as `failed`. The target closed the drives once a pause had removed their replicas. No data was lost.

**Cause.** A command that edits `drives` saves files beside the configuration by their names. The reload recognized the absolute form of a relative path, but
not the reverse, so it took each drive for a new one and the old entry for a removed one.

**Wrong guess.** That seemed to be all. The script still failed, because `cluster status` of a local cluster also added an `unknown` row for a drive that was
reported by a relative path.

**Fix.** The reload compares the absolute forms of both paths, and the status recognizes the relative one. Symbolic links are not resolved, because a link can
move to another device: a replacement often gets the device name of its predecessor and is listed by a link, and `drive remove` would then not find its entry.
So a drive whose entry is changed to a link still needs a restart (`test_reload_keeps_a_drive_whose_path_became_a_link`, expected to fail).

**Cost.** None.

**Test.** `test_reload_keeps_a_drive_whose_absolute_path_became_relative`.
