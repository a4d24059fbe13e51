# A new leader sent its callers to other members while it waited for reports

**Found by** a model that read the code after a run on 600 workers. There, closes waited 10 seconds after a new leader had come.

**Cause.** "Still waiting to hear from the workers" had the form of a follower's refusal. So a worker whose write got it forgot who leads, for all its calls. Its reports, which the leader was waiting for, then went to followers, at the price of new handshakes.

**Fix.** That answer now says that this is the leader.

**Test.** `TermTest`.

**Cost.** None.

**What this does not explain.** It is not known how much of the 10 seconds it saves, since the run was not repeated.

- The first guess was that a close waits for all workers. It doesn't. It waits for its own block's holders, and a new block waits 1.5 seconds at most for the rest. Both rules stay: without the first, a close would count copies of which nothing is known, and without the second it might miss a live rack.
- 34 of the 600 workers had sent no report after 5 seconds, though those whose logs were read had reached the scheduler within 2. The leader's cores were over 90% busy. Its queue of TLS handshakes, which serves the latest first, is a suspect.
- The run's repair delay was 5 seconds, so the leader then planned repairs for those 34, under the lock that closes need. Its log shows a gap of 3 seconds there. In a model with 600 workers and 10,000 groups, that first plan took 0.9 seconds on busy cores, and the ticks before it 0.02.
