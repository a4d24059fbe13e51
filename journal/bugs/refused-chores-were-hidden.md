# The leader hid its background work's refusals

A review by a model found that six background loops logged every refusal at debug level, so work that could never be done left no trace.

**Fix.** Each loop warns of a refusal, once a minute at most, unless it is one that ends every term. **Test.** `ChoreFailuresTest`. **Cost.** None.
