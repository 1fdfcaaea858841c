# A write invoked after its fence explained a read

A tester, a model, compared `history check` with a brute-force checker. It passed this history: a write is acknowledged, a fence is
reported, the fenced attachment invokes a discard that fails, and a read returns zeros. A failed write likewise explained a false miscompare.

**Cause.** Only a write that an operation had named was tested for an empty interval. Zeros and miscompares name no write, so the
search could still append the failed one.

**Fix.** A failed write whose fence precedes its invocation is removed before the ambiguous observations are analyzed. It costs nothing.

**Tests.** `CheckerTest.Rejects*InvokedAfterItsFence`. The comparison with an exhaustive search had no fences;
`CheckerPropertyTest.AgreesWithExhaustiveSearchOnHistoriesWithAFence` adds 100,000 histories with one.
