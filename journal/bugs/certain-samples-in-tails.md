# P depended on where a fit without an end had stopped

Found by the project's random designs.

**How it showed.** With a dosage of about one minor allele, log10 P was −11.3 in the scan and −10.6 in the test's own fit.

**Cause.** Where covariates predict some samples for certain, their log odds grow until the fit stops. The saddlepoint tilted them back: in both designs they gave over 90% of its curvature. The scan and the test stopped at different points, and both were wrong. The first guess, Chernoff's bound, played no part.

**Fix.** Samples whose log odds still move when nothing is left to gain have μ = 0 or 1, and no term in the tails. The test's fit finds them by going on for five more steps.

**Test.** `RandomDesignsTest.tinyDosagesInASmallStudy`. **Cost.** None known.
