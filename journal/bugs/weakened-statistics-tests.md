# Two tests of the scan's statistics had become weaker

Found by an independent model tester (`answers2`), by reading. No wrong row was behind either.

**How it showed.** `SameBytesTest` passed all 8 cases with the order of two sums changed. `CaseControlJudge` took nearly any BETA and SE where V is tiny, and a BETA that was a whole SE off where P ≥ 0.01.

**Cause.** The first relied on nearly perfect fits to bring a sum's last bits into six digits. Such rows are now fitted from their samples, so it had been given more noise. The second still allowed the score's error, which no row has any more.

**Fix.** `SameBytesTest` compares every bit of each row's statistics, through `ExactRowText`. The judge holds every row to Firth's fit: BETA within a quarter of SE or 5%, and SE within 10%.

**Test.** Two changes were planted together: `CarrierSums.addList` added up its score backwards, and `Vectors.dot` joined its four sums in another order with vectors of two doubles. 3 of the 8 cases then fail. **Cost.** None.
