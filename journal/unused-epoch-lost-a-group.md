# A salvage lost a whole group because a node knew an unused epoch

- **Found by:** The simulator, in seeds 9400048310, 10000076431 and 9500027620 (`--destroy-data`) at b494ea7d. It was not run on real processes.
- **Symptom:** The manager published an epoch, the metadata was lost before a replica stored that activation, and one replica was destroyed. After
  `recover-metadata` the group waited for a salvage, which marked every block as lost although the other replica was intact.
- **Cause:** A node's later epoch disputed the record until every replica had registered (R5), and the destroyed one never did.
- **Wrong guess:** That the oracle was too strict, because the product followed R5. A review, also by a model, rejected that change.
- **Fix:** The dispute also ends if an `in_sync` replica has installed exactly that epoch and never activated it, and has stayed up or has its
  counter or a confirmation. Each IO needs all replicas (C1), so that epoch answered none. M4 and M5 decide about later epochs, as without a node.
- **Tests:** `UnactivatedEpochTest`. The three seeds pass without a salvage. The model has no node that knows an epoch, so it does not cover this rule.
- **Cost:** A false confirmation of a drive that was restored to just after that install now also returns old data while its mirror is absent.
- **Open:** A drive stores only its last install. After a later proposal it no longer shows that it belonged to the disputed epoch, so the salvage still loses
  the group (seeds 10300030838, 10500031570 and 10500075158). `KnownIssueOfUnactivatedEpoch` is expected to fail.
- **Failed attempt:** A new stored field of `ReplicaReport` held the first of a replica's consecutive installs, and such installs ended the dispute. The seeds passed, but a
  stricter unit test showed that the group still did not serve. The change was not kept.
- **Second fix:** In seed 20000030337 the unused epoch ended a rebuild, and the source was destroyed. The recovered record listed the finished copy as `syncing`,
  so its install did not end the dispute. C1 includes `syncing` replicas, so the install of any member now counts. The seed and `DisputedPromotionTest` pass.
