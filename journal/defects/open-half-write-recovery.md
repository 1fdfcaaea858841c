# Three open losses around a write that reached one replica

**Found by** a tester, which is a model, on real processes. Each has an expected failure in `KnownIssueOfHalfWrites`. No fix was built; these options were examined by reading.

| Defect | Option | Why it was not taken |
|---|---|---|
| A salvage marks a block as lost whose acknowledged content is intact below a fenced write. | Use the complete report of [received writes](acceptance-skipped-resent-write.md) as a proof. | It is unsound. A lower write can be superseded on the holder, stored on the mirror and acknowledged. The content below the fenced write is then outdated. Replicas must first store the writes that an unsettled version supersedes. |
| Restored members serve old data, although a former mirror returns 3 s later with the resent write. | Wait for the former mirror. | A bounded wait only moves the limit. Without a bound, a lost target and a later power loss need an operator. |
| After a restart of its holder, a corrupt half-write tears a block that the returned mirror has intact. | Store the last epoch in which a reply depended on such a write. | One number per group covers only a group in which no such block was read. It also adds a commit to the first resend after most failovers. |
