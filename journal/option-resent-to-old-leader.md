# A leader of release 1.0.0 ignored the options of a resent command

**Found by** a tester, which is a model. After a failover during the upgrade, `volume update --protect --copies 3` exited with 0 and changed nothing.

**Cause.** The command checked the leader's version only before its first transmission.

**Fix.** `ManagerConnection` checks every transmission. The error says if an earlier leader may have applied the command.

**Test.** `test_resent_option_is_not_ignored_by_an_old_leader`.

**Cost.** None.
